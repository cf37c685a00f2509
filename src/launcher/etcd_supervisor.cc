#include "launcher/etcd_supervisor.h"

#include <algorithm>
#include <chrono>
#include <memory>
#include <optional>
#include <string>
#include <thread>
#include <utility>

#include "absl/algorithm/container.h"
#include "absl/strings/str_join.h"
#include "base/logging.h"
#include "launcher/etcd_configuration.h"
#include "launcher/etcd_membership_keeper.h"
#include "launcher/etcd_state_exchange.h"
#include "launcher/process.h"
#include "launcher/process_table.h"
#include "rpc/tcp_socket.h"

namespace sivf {
namespace {

using Action = EtcdRecoveryPlan::Action;

constexpr Duration kRetryDelay = 100ms;
constexpr Duration kFullDiskDelay = 1s;
// At its start, etcd preallocates 64 MB for its write-ahead log.
constexpr uint64_t kMinAvailableBytes = uint64_t{64} << 20;
// The child of a killed supervisor releases its ports a moment later.
constexpr Duration kPortTimeout = 5s;
constexpr Duration kMaintenanceInterval = 500ms;
// A voter that does not serve for this long, while the others do, is replaced.
constexpr Duration kIsolationTimeout = 10s;

MonotonicTime GetTime() { return std::chrono::steady_clock::now(); }

class EtcdSupervisor {
 public:
  explicit EtcdSupervisor(const EtcdSupervisorOptions& options)
      : options_(options),
        members_(options.members),
        index_(options.member_index),
        accepts_data_loss_(options.accepts_data_loss) {}

  absl::Status Run() {
    SIVF_ASSIGN_OR_RETURN(const MutualTls tls, LoadTls());
    for (EtcdMember& member : members_) member.client_tls = tls.client;
    SIVF_RETURN_IF_ERROR(GetPosixFileSystem().CreateDirectories(
        options_.process.data_directory));
    SIVF_RETURN_IF_ERROR(WaitForFreePorts());
    SIVF_ASSIGN_OR_RETURN(
        exchange_,
        EtcdStateExchange::Start(members_[index_], options_.process, tls));
    while (true) {
      const absl::Status status = RunMemberIfSafe();
      if (!absl::IsResourceExhausted(status)) SIVF_RETURN_IF_ERROR(status);
      ReportError(status);
      std::this_thread::sleep_for(status.ok() ? kRetryDelay : kFullDiskDelay);
    }
  }

 private:
  absl::StatusOr<MutualTls> LoadTls() const {
    const SecurityOptions& security = options_.process.security;
    SIVF_RETURN_IF_ERROR(security.CheckListenHost(
        "--listen-host", options_.process.listen_host));
    if (!security.HasCredentials()) return MutualTls();
    return LoadMutualTls(security.GetTlsFiles(),
                         members_[index_].client_address.host);
  }

  NetworkAddress GetListenAddress(uint16_t offset) const {
    return {options_.process.listen_host,
            members_[index_].GetAddress(offset).port};
  }

  // Otherwise the member's exit would pass for a corrupt directory.
  absl::Status WaitForFreePorts() {
    boost::asio::io_context io_context;
    absl::Status status;
    const auto are_free = [&] {
      status = ListenTcp(io_context, GetListenAddress(0)).status();
      status.Update(ListenTcp(io_context, GetListenAddress(kEtcdPeerPortOffset))
                        .status());
      return status.ok();
    };
    PollUntil(are_free, GetTime() + kPortTimeout);
    return status;
  }

  EtcdMemberState ParseState(const proto::EtcdState& message) const {
    EtcdMemberState state{
        .is_running = message.is_running(),
        .has_moved = message.has_moved(),
        .forced_restart_count = message.forced_restart_count(),
        .is_learner = message.is_learner()};
    if (message.unix_time_ms() != 0) {
      state.clock_offset_ms = message.unix_time_ms() - GetUnixTimeMs();
    }
    if (message.has_refused_position()) {
      state.refused_position = {message.refused_position().term(),
                                message.refused_position().index()};
      // Its exclusions would leave no log to continue with.
      if (accepts_data_loss_) return state;
    }
    if (message.has_position()) {
      state.position = {message.position().term(), message.position().index()};
    }
    for (size_t index = 0; index < kEtcdMemberCount; ++index) {
      if (absl::c_linear_search(message.excluded_names(),
                                members_[index].name)) {
        state.excluded_indexes.push_back(index);
      }
    }
    return state;
  }

  // Returns Unavailable if a new cluster would erase a log.
  absl::StatusOr<EtcdRecoveryPlan> PlanRecovery() {
    EtcdMemberStates states;
    bool has_refused_log = false;
    bool has_unreachable_member = false;
    for (size_t index = 0; index < kEtcdMemberCount; ++index) {
      const absl::StatusOr<proto::EtcdState> state =
          exchange_->RequestState(members_[index], /*omits_position=*/false);
      if (state.ok()) {
        has_refused_log |= state->has_refused_log();
        max_planned_restart_count_ =
            std::max(max_planned_restart_count_, state->forced_restart_count());
        states[index] = ParseState(*state);
      } else {
        has_unreachable_member = true;
        states[index].is_reachable = accepts_data_loss_;
      }
    }
    ignores_member_ =
        accepts_data_loss_ && (has_unreachable_member || has_refused_log);
    EtcdRecoveryPlan plan = PlanEtcdRecovery(states);
    if (accepts_data_loss_) {
      if (plan.action == Action::kAwaitConsent && IsSelected(plan)) {
        plan.action = Action::kContinueAlone;
      }
    } else if (has_refused_log && plan.action == Action::kBootstrap) {
      return absl::UnavailableError(
          "an operator, since every member with a log has exited; remove the "
          "cause and restart `sivf etcd`, or pass --accept-data-loss to start "
          "an empty cluster");
    }
    return plan;
  }

  bool IsSelected(const EtcdRecoveryPlan& plan) const {
    return absl::c_linear_search(plan.member_indexes, index_);
  }

  std::string DescribeWait(const EtcdRecoveryPlan& plan) const {
    const std::string names = absl::StrJoin(
        plan.member_indexes, " and ", [&](std::string* text, size_t index) {
          *text += members_[index].name;
        });
    if (plan.action == Action::kAwaitStates) {
      const EtcdMember& member = members_[plan.member_indexes.front()];
      return absl::StrFormat(
          "`sivf etcd` of %s at %s, whose log may be the most recent; if it "
          "is lost, start it with an empty directory, or pass "
          "--accept-data-loss to the other members",
          member.name, member.GetAddress(kEtcdSupervisorPortOffset).ToString());
    }
    if (plan.action == Action::kAwaitChoice) {
      return absl::StrFormat(
          "an operator, since %s each continued with --accept-data-loss, and "
          "their clocks differ by more than the time between those restarts; "
          "before correcting the clocks, stop the members that were given up "
          "and start them with empty directories",
          names);
    }
    if (plan.action != Action::kAwaitConsent)
      return names + " to form a quorum";
    return absl::StrFormat(
        "a second usable log, since only %s has one; restore a "
        "directory and restart its member, or "
        "restart %s with --accept-data-loss",
        names, names);
  }

  absl::Status RunMemberIfSafe() {
    if (is_awaiting_space_ && CheckDiskSpace().ok()) {
      is_awaiting_space_ = false;
      exchange_->SetProcessState(/*is_running=*/false, /*is_log_usable=*/true);
    }
    if (HasEtcdQuorum(members_, ListOtherEtcdMembers(index_))) return Rejoin();
    const absl::StatusOr<EtcdRecoveryPlan> plan = PlanRecovery();
    if (!plan.ok()) return ReportWait(GetMessage(plan.status()));
    if (plan->action == Action::kBootstrap) {
      SIVF_RETURN_IF_ERROR(exchange_->RemoveData());
      if (accepts_data_loss_) {
        SIVF_RETURN_IF_ERROR(
            exchange_->SaveRecord(MakeRecord(/*is_forced=*/true)));
      }
      return RunMember("in a new cluster", EtcdStartMode::kBootstrap);
    }
    if (plan->action == Action::kRestart && IsSelected(*plan)) {
      has_uncounted_restart_ = ignores_member_;
      const absl::Status status =
          RunMember("with its log", EtcdStartMode::kJoin);
      has_uncounted_restart_ = false;
      return status;
    }
    if (plan->action == Action::kContinueAlone && IsSelected(*plan)) {
      return ContinueAlone();
    }
    return ReportWait(DescribeWait(*plan));
  }

  // Returns this member's count if no other supervisor responds.
  uint64_t FindMaxPeerRestartCount() {
    std::optional<uint64_t> count;
    for (const size_t other : ListOtherEtcdMembers(index_)) {
      const absl::StatusOr<proto::EtcdState> state =
          exchange_->RequestState(members_[other], /*omits_position=*/true);
      if (state.ok()) {
        count = std::max(count.value_or(0), state->forced_restart_count());
      }
    }
    return count.value_or(exchange_->GetForcedRestartCount());
  }

  // Returns a count above `peer_count` and this member's. The clock also puts
  // it above the counts of unreachable members.
  uint64_t ComputeNextRestartCount(uint64_t peer_count) const {
    return std::max(
        std::max(peer_count, exchange_->GetForcedRestartCount()) + 1,
        static_cast<uint64_t>(std::max<int64_t>(GetUnixTimeMs(), 0)));
  }

  // Call it once the member serves, so that a forced restart that never had a
  // quorum outranks no log. The partner adopts the count.
  absl::Status CountForcedRestart() {
    if (!has_uncounted_restart_) return absl::OkStatus();
    SIVF_RETURN_IF_ERROR(exchange_->RaiseForcedRestartCount(
        ComputeNextRestartCount(max_planned_restart_count_)));
    has_uncounted_restart_ = false;
    return absl::OkStatus();
  }

  // A forced restart outranks the logs of all members. Any other adopts the
  // highest count, lest it seem to have been given up.
  proto::EtcdMembershipRecord MakeRecord(bool is_forced) {
    proto::EtcdMembershipRecord record;
    record.set_forced_restart_count(
        is_forced ? ComputeNextRestartCount(FindMaxPeerRestartCount())
                  : max_planned_restart_count_);
    return record;
  }

  absl::Status ContinueAlone() {
    // The record keeps the others from starting with their logs.
    proto::EtcdMembershipRecord record = MakeRecord(accepts_data_loss_);
    for (const size_t other : ListOtherEtcdMembers(index_)) {
      record.add_excluded_names(members_[other].name);
    }
    SIVF_RETURN_IF_ERROR(CommitWholeEtcdLog(GetPosixFileSystem(),
                                            options_.process.data_directory));
    const auto read_term = [&] {
      return ReadEtcdTerm(GetPosixFileSystem(),
                          options_.process.data_directory);
    };
    const uint64_t start_term = read_term();
    proto::EtcdMembershipRecord previous_record = exchange_->GetRecord();
    if (!previous_record.has_position_before_failed_start()) {
      const RaftPosition position =
          ReadLastEtcdPosition(GetPosixFileSystem(),
                               options_.process.data_directory)
              .value_or(RaftPosition());
      proto::EtcdWalEntry& entry =
          *previous_record.mutable_position_before_failed_start();
      entry.set_term(position.term);
      entry.set_index(position.index);
    }
    SIVF_RETURN_IF_ERROR(exchange_->SaveRecord(record));
    absl::Status status =
        RunMember("as the only member, and the others join it",
                  EtcdStartMode::kForceNewCluster);
    // Without an election, it has taken no write that the others lack.
    if (read_term() == start_term) {
      status.Update(exchange_->ReplaceRecord(std::move(previous_record)));
    }
    return status;
  }

  absl::Status Rejoin() {
    const absl::StatusOr<EtcdConfiguration> configuration =
        AssignNewEtcdIdentity(members_, index_, /*is_learner=*/true);
    if (!configuration.ok()) {
      return ReportWait(absl::StrFormat("a new identity: %s",
                                        configuration.status().message()));
    }
    // A member can exit before it notices the second cluster. A learner's
    // directory is only a copy of a voter's.
    if (std::exchange(is_superseded_, false) ||
        (!exchange_->GetRecord().is_learner() &&
         FindMaxPeerRestartCount() != exchange_->GetForcedRestartCount())) {
      const auto path = SetEtcdDataAside(options_.process.data_directory);
      if (path.ok()) {
        LogWarning("%s keeps the data of the abandoned cluster in %s",
                   members_[index_].name, path->string());
        ReportError(ReleaseEtcdLogSpace(GetPosixFileSystem(), *path));
      } else if (!absl::IsNotFound(path.status())) {
        return path.status();
      }
    }
    SIVF_RETURN_IF_ERROR(exchange_->RemoveData());
    proto::EtcdMembershipRecord record;
    record.set_is_learner(true);
    SIVF_RETURN_IF_ERROR(exchange_->SaveRecord(record));
    return RunMember("under a new identity", EtcdStartMode::kJoin,
                     *configuration);
  }

  // Returns once the member has exited. It joins `joined_configuration` as a
  // learner, unless that is empty.
  absl::Status RunMember(std::string_view description, EtcdStartMode mode,
                         const EtcdConfiguration& joined_configuration = {}) {
    const EtcdMember& member = members_[index_];
    LogInfo("%s starts %s", member.name, description);
    waiting_reason_.clear();
    absl::Status space_status = CheckDiskSpace();
    exchange_->SetProcessState(/*is_running=*/true, /*is_log_usable=*/true);
    SIVF_ASSIGN_OR_RETURN(
        const ChildProcess child,
        ChildProcess::Start(BuildEtcdArguments(
            members_, index_, options_.process, mode,
            {joined_configuration.begin(), joined_configuration.end()})));
    EtcdMembershipKeeper keeper(members_, index_, *exchange_);
    if (!joined_configuration.empty()) {
      WaitForPromotion(child, keeper, joined_configuration);
    }
    const bool has_served = SuperviseVoter(child, keeper, mode);
    const bool was_killed = child.WaitForExit();
    LogWarning("%s exited", member.name);
    space_status.Update(CheckDiskSpace());
    // A member that refuses to serve although it has space has a corrupt
    // directory or a former identity.
    const bool has_refused = !has_served && !was_killed;
    exchange_->SetProcessState(/*is_running=*/false,
                               /*is_log_usable=*/!has_refused);
    is_awaiting_space_ = has_refused && !space_status.ok();
    return is_awaiting_space_ ? space_status : absl::OkStatus();
  }

  absl::Status CheckDiskSpace() const {
    const Path& directory = options_.process.data_directory;
    if (const auto space = GetPosixFileSystem().GetDiskSpace(directory);
        !space.ok() || space->available_bytes >= kMinAvailableBytes) {
      return absl::OkStatus();
    }
    return absl::ResourceExhaustedError(
        absl::StrFormat("%s has less than %d free bytes", directory.string(),
                        kMinAvailableBytes));
  }

  // Returns once the learner is a voter or has exited.
  void WaitForPromotion(const ChildProcess& child, EtcdMembershipKeeper& keeper,
                        const EtcdConfiguration& configuration) {
    const MonotonicTime report_time = GetTime() + kIsolationTimeout;
    while (!child.HasExited()) {
      const absl::Status status = keeper.PromoteLearner(configuration);
      // A promotion that failed may have been applied.
      if (SyncEtcdConfiguration(members_[index_]).ok()) {
        ReportError(exchange_->SaveRecord({}));
        return;
      }
      if (GetTime() >= report_time) {
        ReportError(AddContext(status, "cannot promote the learner"));
        // The configuration may have changed since the learner joined it.
        if (absl::IsNotFound(status)) child.Kill();
      }
      if (!status.ok()) std::this_thread::sleep_for(kRetryDelay);
    }
  }

  // Returns, once the member has exited, whether it ever served.
  bool SuperviseVoter(const ChildProcess& child, EtcdMembershipKeeper& keeper,
                      EtcdStartMode mode) {
    const EtcdMember& member = members_[index_];
    bool has_served = false;
    MonotonicTime isolation_deadline = MonotonicTime::max();
    while (!child.HasExited()) {
      if (IsEtcdServing(member)) {
        ReportError(CountForcedRestart());
        if (!std::exchange(has_served, true)) {
          LogInfo("%s serves at %s", member.name, member.GetClientUrl());
        }
        accepts_data_loss_ = false;
        isolation_deadline = MonotonicTime::max();
        const MonotonicTime next_round_time = GetTime() + kMaintenanceInterval;
        const absl::Status status = keeper.MaintainMembership();
        ReportError(status);
        if (const EtcdMember* other =
                status.ok() ? keeper.FindSupersedingMember() : nullptr) {
          LogError("%s stops, because %s has continued as a second cluster",
                   member.name, other->name);
          is_superseded_ = true;
          child.Kill();
        }
        PollUntil([&] { return child.HasExited(); }, next_round_time);
        continue;
      }
      if (HasEtcdQuorum(members_, ListOtherEtcdMembers(index_))) {
        if (GetTime() >= isolation_deadline) child.Kill();
        isolation_deadline =
            std::min(isolation_deadline, GetTime() + kIsolationTimeout);
      } else if (has_served || mode != EtcdStartMode::kForceNewCluster) {
        isolation_deadline = MonotonicTime::max();
        const absl::StatusOr<EtcdRecoveryPlan> plan = PlanRecovery();
        if (plan.ok() && plan->action == Action::kContinueAlone &&
            IsSelected(*plan)) {
          child.Kill();
        }
      }
      std::this_thread::sleep_for(kRetryDelay);
    }
    return has_served;
  }

  void ReportError(const absl::Status& status) {
    if (status.ok() || status == last_error_) return;
    last_error_ = status;
    LogWarning("%s: %s", members_[index_].name, status.message());
  }

  absl::Status ReportWait(std::string_view reason) {
    if (reason != waiting_reason_) {
      waiting_reason_ = reason;
      LogWarning("%s waits for %s", members_[index_].name, reason);
    }
    return absl::OkStatus();
  }

  const EtcdSupervisorOptions& options_;
  EtcdMembers members_;
  const size_t index_;
  bool accepts_data_loss_;
  // The latest plan disregarded an unreachable member or a refused log.
  bool ignores_member_ = false;
  // The member runs by such a plan, and its record does not yet say so.
  bool has_uncounted_restart_ = false;
  uint64_t max_planned_restart_count_ = 0;  // In the states of any plan.
  bool is_awaiting_space_ = false;  // The log was refused on a full disk.
  bool is_superseded_ = false;  // The member's data is of an abandoned cluster.
  std::string waiting_reason_;
  absl::Status last_error_;
  std::unique_ptr<EtcdStateExchange> exchange_;
};

}  // namespace

absl::Status RunEtcdSupervisor(const EtcdSupervisorOptions& options) {
  return EtcdSupervisor(options).Run();
}

}  // namespace sivf
