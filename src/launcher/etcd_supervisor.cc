#include "launcher/etcd_supervisor.h"

#include <future>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <utility>

#include "absl/algorithm/container.h"
#include "absl/cleanup/cleanup.h"
#include "absl/strings/str_join.h"
#include "base/logging.h"
#include "launcher/process.h"
#include "launcher/process_table.h"
#include "rpc/rpc.h"
#include "rpc/tcp_socket.h"
#include "rpc/tcp_transport.h"
#include "sivf/launcher.pb.h"

namespace sivf {
namespace {

using Action = EtcdRecoveryPlan::Action;

constexpr Method<proto::EtcdStateRequest, proto::EtcdState> kGetState{{1}};
constexpr Duration kCallTimeout = 1s;
constexpr Duration kRetryDelay = 100ms;
// The child of a killed supervisor releases its ports a moment later.
constexpr Duration kPortTimeout = 5s;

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
        transport_, TcpTransport::Listen(
                        loop_, members_[index_].name,
                        GetListenAddress(kEtcdSupervisorPortOffset).ToString(),
                        {.tls = tls}));
    for (const EtcdMember& member : members_) {
      transport_->SetAddress(
          member.name, member.GetAddress(kEtcdSupervisorPortOffset).ToString());
    }
    Rpc(loop_, *transport_).Serve(kGetState, [this](auto /*request*/, auto) {
      return ReportState();
    });
    const std::jthread state_server([this] { loop_.Run(); });
    const absl::Cleanup stopper = [this] { loop_.Stop(); };
    while (true) {
      SIVF_RETURN_IF_ERROR(RunMemberIfSafe());
      std::this_thread::sleep_for(kRetryDelay);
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
    absl::Status status;
    const auto are_free = [&] {
      status = ListenTcp(loop_.GetIoContext(), GetListenAddress(0)).status();
      status.Update(
          ListenTcp(loop_.GetIoContext(), GetListenAddress(1)).status());
      return status.ok();
    };
    PollUntil(are_free, loop_.GetTime() + kPortTimeout);
    return status;
  }

  Task<absl::StatusOr<proto::EtcdState>> ReportState() {
    const std::scoped_lock lock(mutex_);
    // A bootstrapping or joining member acquires a log while it runs.
    if (!state_.position.has_value()) {
      state_.position = ReadLastEtcdPosition(GetPosixFileSystem(),
                                             options_.process.data_directory);
    }
    proto::EtcdState state;
    state.set_is_running(state_.is_running);
    state.set_has_refused_log(state_.position.has_value() && !is_log_usable_);
    if (state_.position.has_value() && is_log_usable_) {
      state.mutable_position()->set_term(state_.position->term);
      state.mutable_position()->set_index(state_.position->index);
    }
    co_return state;
  }

  void SetState(bool is_running, bool is_log_usable) {
    const std::scoped_lock lock(mutex_);
    state_ = {.is_running = is_running};
    is_log_usable_ = is_log_usable;
  }

  absl::StatusOr<proto::EtcdState> RequestState(size_t index) {
    std::promise<absl::StatusOr<proto::EtcdState>> response;
    auto future = response.get_future();
    loop_.Post([&] {
      Spawn(loop_,
            Rpc(loop_, *transport_)
                .Call(members_[index].name, kGetState, {},
                      loop_.GetTime() + kCallTimeout),
            [response = std::move(response)](auto state) mutable {
              response.set_value(std::move(state));
            });
    });
    return future.get();
  }

  // Returns Unavailable if a member is unreachable, whose log may be the only
  // one with an acknowledged write, or if a new cluster would erase a log.
  absl::StatusOr<EtcdMemberStates> CollectStates() {
    EtcdMemberStates states;
    bool has_refused_log = false;
    for (size_t index = 0; index < kEtcdMemberCount; ++index) {
      const absl::StatusOr<proto::EtcdState> state = RequestState(index);
      if (!state.ok() && accepts_data_loss_) continue;
      if (!state.ok()) {
        return absl::UnavailableError(absl::StrFormat(
            "`sivf etcd` of %s at %s, whose log may be the most recent; if it "
            "is lost, start it with an empty directory, or pass "
            "--accept-data-loss to the other members",
            members_[index].name,
            members_[index].GetAddress(kEtcdSupervisorPortOffset).ToString()));
      }
      has_refused_log |= state->has_refused_log();
      states[index].is_running = state->is_running();
      if (state->has_position()) {
        states[index].position = {state->position().term(),
                                  state->position().index()};
      }
    }
    if (has_refused_log && !accepts_data_loss_ &&
        PlanEtcdRecovery(states).action == Action::kBootstrap) {
      return absl::UnavailableError(
          "an operator, since every member with a log has exited; remove the "
          "cause and restart `sivf etcd`, or pass --accept-data-loss to start "
          "an empty cluster");
    }
    return states;
  }

  absl::Status RunMemberIfSafe() {
    if (HasEtcdQuorum(members_, ListOtherEtcdMembers(index_))) return Rejoin();
    const absl::StatusOr<EtcdMemberStates> states = CollectStates();
    if (!states.ok()) return ReportWait(GetMessage(states.status()));
    const auto [action, indexes] = PlanEtcdRecovery(*states);
    const bool is_selected = absl::c_linear_search(indexes, index_);
    if (action == Action::kBootstrap) {
      SIVF_RETURN_IF_ERROR(RemoveEtcdData(options_.process.data_directory));
      return RunMember("in a new cluster", EtcdStartMode::kBootstrap);
    }
    if (action == Action::kRestart && is_selected) {
      return RunMember("with its log", EtcdStartMode::kJoin);
    }
    if (action == Action::kAwaitConsent && is_selected && accepts_data_loss_) {
      return RunMember("as the only member, which may lose writes",
                       EtcdStartMode::kForceNewCluster);
    }
    const std::string names =
        absl::StrJoin(indexes, " and ", [&](std::string* text, size_t index) {
          *text += members_[index].name;
        });
    if (action != Action::kAwaitConsent) {
      return ReportWait(names + " to form a quorum");
    }
    return ReportWait(
        absl::StrFormat("a second usable log, since only %s has one; restore a "
                        "directory and restart its member, or "
                        "restart %s with --accept-data-loss",
                        names, names));
  }

  absl::Status Rejoin() {
    const absl::StatusOr<EtcdMemberIndexes> configuration =
        AssignNewEtcdIdentity(members_, index_);
    if (!configuration.ok()) {
      return ReportWait(absl::StrFormat("a new identity: %s",
                                        configuration.status().message()));
    }
    SetState(/*is_running=*/true, /*is_log_usable=*/false);
    SIVF_RETURN_IF_ERROR(RemoveEtcdData(options_.process.data_directory));
    return RunMember("under a new identity", EtcdStartMode::kJoin,
                     *configuration);
  }

  // Returns once the member has exited.
  absl::Status RunMember(std::string_view description, EtcdStartMode mode,
                         const EtcdMemberIndexes& configuration = {0, 1, 2}) {
    const std::string& name = members_[index_].name;
    LogInfo("%s starts %s", name, description);
    waiting_reason_.clear();
    SetState(/*is_running=*/true, /*is_log_usable=*/true);
    SIVF_ASSIGN_OR_RETURN(
        const ChildProcess child,
        ChildProcess::Start(BuildEtcdArguments(
            members_, index_, options_.process, mode, configuration)));
    bool has_served = false;
    while (!has_served && !child.HasExited()) {
      has_served = HasEtcdQuorum(members_, {index_});
      if (!has_served) std::this_thread::sleep_for(kRetryDelay);
    }
    if (has_served) {
      LogInfo("%s serves at %s", name, members_[index_].GetClientUrl());
      accepts_data_loss_ = false;
    }
    const bool was_killed = child.WaitForExit();
    LogWarning("%s exited", name);
    // A member that refuses to serve has a corrupt directory or a former
    // identity.
    SetState(/*is_running=*/false, /*is_log_usable=*/has_served || was_killed);
    return absl::OkStatus();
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
  std::string waiting_reason_;

  // Has its own thread, so that peers get answers during blocking calls.
  AsioEventLoop loop_;
  std::unique_ptr<Transport> transport_;

  std::mutex mutex_;  // Guards the following.
  EtcdMemberState state_;
  bool is_log_usable_ = true;
};

}  // namespace

absl::Status RunEtcdSupervisor(const EtcdSupervisorOptions& options) {
  return EtcdSupervisor(options).Run();
}

}  // namespace sivf
