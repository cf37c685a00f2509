#include "launcher/etcd_state_exchange.h"

#include <algorithm>
#include <future>
#include <utility>

#include "base/logging.h"
#include "cluster/record_file.h"
#include "rpc/rpc.h"
#include "rpc/serialization.h"
#include "rpc/tcp_transport.h"

namespace sivf {
namespace {

constexpr Method<proto::EtcdStateRequest, proto::EtcdState> kGetState{{1}};
constexpr Duration kCallTimeout = 1s;

}  // namespace

absl::StatusOr<std::unique_ptr<EtcdStateExchange>> EtcdStateExchange::Start(
    const EtcdMember& member, const EtcdProcessOptions& process,
    const MutualTls& tls) {
  std::unique_ptr<EtcdStateExchange> exchange(
      new EtcdStateExchange(member, process.data_directory));
  // Without a record, the member claims no exclusion, which is always safe.
  const absl::Status status = ReadRecordFile(
      GetPosixFileSystem(), exchange->GetRecordPath(), exchange->record_);
  if (!status.ok() && !absl::IsNotFound(status)) {
    LogWarning("%s", status.message());
  }
  const NetworkAddress address = {
      process.listen_host, member.GetAddress(kEtcdSupervisorPortOffset).port};
  SIVF_ASSIGN_OR_RETURN(exchange->transport_,
                        TcpTransport::Listen(exchange->loop_, member.name,
                                             address.ToString(), {.tls = tls}));
  Rpc(exchange->loop_, *exchange->transport_)
      .Serve(kGetState, [self = exchange.get()](const auto& request, auto) {
        return self->ReportState(request.omits_position());
      });
  exchange->thread_ = std::jthread([&loop = exchange->loop_] { loop.Run(); });
  return exchange;
}

absl::StatusOr<proto::EtcdState> EtcdStateExchange::RequestState(
    const EtcdMember& member, bool omits_position) {
  proto::EtcdStateRequest request;
  request.set_omits_position(omits_position);
  std::promise<absl::StatusOr<proto::EtcdState>> response;
  auto future = response.get_future();
  loop_.Post([&] {
    transport_->SetAddress(
        member.name, member.GetAddress(kEtcdSupervisorPortOffset).ToString());
    auto call = Rpc(loop_, *transport_)
                    .Call(member.name, kGetState, request,
                          loop_.GetTime() + kCallTimeout);
    Spawn(loop_, std::move(call),
          [response = std::move(response)](auto state) mutable {
            response.set_value(std::move(state));
          });
  });
  return future.get();
}

void EtcdStateExchange::SetProcessState(bool is_running, bool is_log_usable) {
  const std::scoped_lock lock(mutex_);
  state_.Clear();
  state_.set_is_running(is_running);
  position_.reset();
  is_log_usable_ = is_log_usable;
}

absl::Status EtcdStateExchange::SaveRecord(proto::EtcdMembershipRecord record) {
  record.set_peer_url(peer_url_);
  EtcdLineage lineage = GetLineage();
  lineage.merge(ParseLineage(record));
  record.mutable_lineage()->Assign(lineage.begin(), lineage.end());
  return ReplaceRecord(std::move(record));
}

absl::Status EtcdStateExchange::ReplaceRecord(
    proto::EtcdMembershipRecord record) {
  if (SerializeMessage(record).value() == SerializeMessage(record_).value()) {
    return absl::OkStatus();
  }
  SIVF_RETURN_IF_ERROR(
      WriteRecordFile(GetPosixFileSystem(), GetRecordPath(), record));
  for (const std::string& name : record.excluded_names()) {
    LogWarning("this member records that %s is excluded until it joins again",
               name);
  }
  const std::scoped_lock lock(mutex_);
  record_ = std::move(record);
  return absl::OkStatus();
}

absl::Status EtcdStateExchange::ExtendLineage(const EtcdLineage& ids) {
  proto::EtcdMembershipRecord record = record_;
  record.mutable_lineage()->Add(ids.begin(), ids.end());
  return SaveRecord(std::move(record));
}

absl::Status EtcdStateExchange::RemoveData() {
  const std::scoped_lock lock(mutex_);
  record_.Clear();
  position_.reset();
  return RemoveEtcdData(data_directory_);
}

void EtcdStateExchange::SetRecordedMemberIds(
    const std::vector<std::string>& member_ids) {
  const std::scoped_lock lock(mutex_);
  state_.mutable_recorded_member_ids()->Assign(member_ids.begin(),
                                               member_ids.end());
}

void EtcdStateExchange::SetUnreachableMemberId(const std::string& member_id) {
  const std::scoped_lock lock(mutex_);
  state_.set_unreachable_member_id(member_id);
}

void EtcdStateExchange::SetStalled(bool is_stalled) {
  const std::scoped_lock lock(mutex_);
  state_.set_is_stalled(is_stalled);
}

void EtcdStateExchange::SetLogDamaged(bool has_damaged_log) {
  const std::scoped_lock lock(mutex_);
  state_.set_has_damaged_log(has_damaged_log);
}

// The record is below `member`, so that it shares the fate of etcd's files.
Path EtcdStateExchange::GetRecordPath() const {
  return data_directory_ / "member" / "membership";
}

Task<absl::StatusOr<proto::EtcdState>> EtcdStateExchange::ReportState(
    bool omits_position) {
  const std::scoped_lock lock(mutex_);
  proto::EtcdState state = state_;
  const auto add_record = [&] {
    *state.mutable_excluded_names() = record_.excluded_names();
    *state.mutable_lineage() = record_.lineage();
  };
  if (omits_position) {
    add_record();
    co_return state;
  }
  if (state.is_running() || !position_.has_value()) {
    position_ = ReadLastEtcdPosition(GetPosixFileSystem(), data_directory_);
  }
  // A learner can be part of no quorum.
  if (record_.is_learner()) state.set_is_running(false);
  state.set_is_learner(record_.is_learner());
  if (!position_.has_value()) {
    // A new cluster would erase it.
    state.set_has_refused_log(
        IsEtcdLogUnreadable(GetPosixFileSystem(), data_directory_));
    co_return state;
  }
  state.set_has_refused_log(!is_log_usable_ || record_.is_learner());
  // A member that a refused log excludes still lacks the later writes.
  add_record();
  if (record_.has_position_before_failed_start()) {
    const proto::EtcdWalEntry& entry = record_.position_before_failed_start();
    position_ = std::min(*position_, {entry.term(), entry.index()});
  }
  proto::EtcdWalEntry& position = state.has_refused_log()
                                      ? *state.mutable_refused_position()
                                      : *state.mutable_position();
  position.set_term(position_->term);
  position.set_index(position_->index);
  if (state.has_refused_log()) co_return state;
  state.set_has_moved(
      record_.has_position_before_failed_start() ||
      (!record_.peer_url().empty() && record_.peer_url() != peer_url_));
  co_return state;
}

}  // namespace sivf
