#include "launcher/etcd_supervisor.h"

#include <algorithm>
#include <chrono>
#include <memory>
#include <optional>
#include <random>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "absl/algorithm/container.h"
#include "absl/strings/str_join.h"
#include "base/logging.h"
#include "launcher/etcd_calls.h"
#include "launcher/etcd_configuration.h"
#include "launcher/etcd_integrity.h"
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
// Each comparison of the others' stores writes to them.
constexpr Duration kIntegrityRetryDelay = 2s;
// A member that starts with its log preallocates 64 MB for the next file.
constexpr uint64_t kMinAvailableBytes = uint64_t{64} << 20;
// The child of a killed supervisor releases its ports a moment later.
constexpr Duration kPortTimeout = 5s;
constexpr Duration kMaintenanceInterval = 500ms;
// A voter that does not serve for this long, while the others do, is replaced.
constexpr Duration kIsolationTimeout = 10s;
// The others start to exclude it earlier, since a process whose disk hangs does
// not exit.
constexpr Duration kStallTimeout = 5s;

MonotonicTime GetTime() { return std::chrono::steady_clock::now(); }

uint64_t GenerateRestartId() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

class EtcdSupervisor {
 public:
  explicit EtcdSupervisor(const EtcdSupervisorOptions& options)
      : options_(options),
        members_(options.members),
        index_(options.member_index) {}

  absl::Status Run() {
    SIVF_ASSIGN_OR_RETURN(const MutualTls tls, LoadTls());
    for (EtcdMember& member : members_) member.client_tls = tls.client;
    SIVF_RETURN_IF_ERROR(GetPosixFileSystem().CreateDirectories(
        options_.process.data_directory));
    SIVF_RETURN_IF_ERROR(WaitForFreePorts());
    SIVF_RETURN_IF_ERROR(LoadConsent());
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

  // The file is outside `member`, so that it outlasts a new identity.
  Path GetUsedConsentPath() const {
    return options_.process.data_directory / "accept-data-loss.used";
  }

  absl::Status LoadConsent() {
    const Path path = GetUsedConsentPath();
    const absl::Status status =
        GetPosixFileSystem().GetFileVersion(path).status();
    if (absl::IsNotFound(status)) {
      accepts_data_loss_ = has_unrecorded_consent_ = options_.accepts_data_loss;
      return absl::OkStatus();
    }
    if (!options_.accepts_data_loss) {
      return GetPosixFileSystem().RemovePath(path);
    }
    LogWarning(
        "%s ignores --accept-data-loss, which an earlier start has used; "
        "remove the option, or remove %s and restart to consent again",
        members_[index_].name, path.string());
    return absl::OkStatus();
  }

  // Call it whenever the member serves.
  absl::Status ExpireConsent() {
    accepts_data_loss_ = false;
    // Recording the ID only now keeps a restart that never had a quorum from
    // outranking a log. The partner adopts it.
    if (has_unrecorded_restart_) {
      SIVF_RETURN_IF_ERROR(
          exchange_->ExtendLineage(ComputeLineage(/*is_forced=*/true)));
      has_unrecorded_restart_ = false;
    }
    if (has_unrecorded_consent_) {
      SIVF_RETURN_IF_ERROR(
          WriteFileAtomically(GetPosixFileSystem(), GetUsedConsentPath(), ""));
      has_unrecorded_consent_ = false;
    }
    return absl::OkStatus();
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
    EtcdMemberState state{.is_running = message.is_running(),
                          .has_moved = message.has_moved(),
                          .lineage = ParseLineage(message),
                          .is_learner = message.is_learner()};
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
        planned_lineage_.merge(ParseLineage(*state));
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
      if ((plan.action == Action::kAwaitConsent ||
           plan.action == Action::kAwaitChoice) &&
          IsSelected(plan) && states[index_].position.has_value()) {
        plan = {Action::kContinueAlone, {index_}};
      }
    } else if (has_refused_log && plan.action == Action::kBootstrap) {
      return absl::UnavailableError(
          "an operator, since every member with a log has exited or cannot "
          "read it; remove the "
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
          "an operator, since %s each continued with --accept-data-loss; "
          "restart the one whose data should remain with that option",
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
      SIVF_RETURN_IF_ERROR(
          CheckSpaceForNewEtcdMember(options_.process.data_directory));
      SIVF_RETURN_IF_ERROR(exchange_->RemoveData());
      if (accepts_data_loss_) {
        SIVF_RETURN_IF_ERROR(
            exchange_->ExtendLineage(ComputeLineage(/*is_forced=*/true)));
      }
      return RunMember("in a new cluster", EtcdStartMode::kBootstrap);
    }
    if (plan->action == Action::kRestart && IsSelected(*plan)) {
      has_unrecorded_restart_ = ignores_member_;
      const absl::Status status =
          RunMember("with its log", EtcdStartMode::kJoin);
      has_unrecorded_restart_ = false;
      return status;
    }
    if (plan->action == Action::kContinueAlone && IsSelected(*plan)) {
      return ContinueAlone();
    }
    return ReportWait(DescribeWait(*plan));
  }

  // A forced restart descends from the logs of all reachable members. Any other
  // adopts their IDs, lest it seem to have been given up.
  EtcdLineage ComputeLineage(bool is_forced) const {
    EtcdLineage lineage = planned_lineage_;
    if (is_forced) lineage.insert(GenerateRestartId());
    return lineage;
  }

  absl::Status ContinueAlone() {
    // The record keeps the others from starting with their logs.
    proto::EtcdMembershipRecord record;
    for (const uint64_t id : ComputeLineage(accepts_data_loss_)) {
      record.add_lineage(id);
    }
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
    const bool is_alone = exchange_->GetRecord().excluded_names_size() ==
                          record.excluded_names_size();
    // Without an election, or while frozen, it has taken no write that the
    // others lack.
    if (read_term() == start_term || (is_corrupt_ && is_alone)) {
      status.Update(exchange_->ReplaceRecord(std::move(previous_record)));
    }
    return status;
  }

  // Returns the states of the other supervisors that respond.
  std::vector<proto::EtcdState> RequestPeerStates() {
    std::vector<proto::EtcdState> states;
    for (const size_t other : ListOtherEtcdMembers(index_)) {
      absl::StatusOr<proto::EtcdState> state =
          exchange_->RequestState(members_[other], /*omits_position=*/true);
      if (state.ok()) states.push_back(*std::move(state));
    }
    return states;
  }

  bool HasLineageOf(const std::vector<proto::EtcdState>& states) const {
    return std::ranges::all_of(states, [&](const proto::EtcdState& state) {
      return ParseLineage(state) == exchange_->GetLineage();
    });
  }

  // Returns whether the member's log may still belong to a voter of the others.
  bool CanVoteWithLog() {
    const absl::StatusOr<proto::EtcdState> own_state =
        exchange_->RequestState(members_[index_], /*omits_position=*/false);
    const std::vector<proto::EtcdState> states = RequestPeerStates();
    const auto excludes_none = [](const proto::EtcdState& state) {
      return state.excluded_names().empty();
    };
    // The log of a sole member would serve by itself.
    return own_state.ok() && own_state->has_position() &&
           !own_state->has_moved() &&
           own_state->excluded_names_size() < std::ssize(members_) - 1 &&
           HasLineageOf(states) && std::ranges::all_of(states, excludes_none);
  }

  absl::Status Rejoin() {
    SIVF_RETURN_IF_ERROR(
        CheckSpaceForNewEtcdMember(options_.process.data_directory));
    absl::StatusOr<EtcdConfiguration> configuration =
        AssignNewEtcdIdentity(members_, index_, /*is_learner=*/true);
    if (absl::IsDataLoss(configuration.status())) {
      // One of the others has the damaged directory, so this one is intact.
      if (CanVoteWithLog()) {
        return RunMember("with its log, since the others' stores differ",
                         EtcdStartMode::kJoin);
      }
      configuration =
          AssignNewEtcdIdentity(members_, index_, /*is_learner=*/true,
                                /*accepts_replay=*/true);
      if (!configuration.ok())
        std::this_thread::sleep_for(kIntegrityRetryDelay);
    }
    if (!configuration.ok()) {
      return ReportWait(absl::StrFormat("a new identity: %s",
                                        configuration.status().message()));
    }
    // A member can exit before it notices the second cluster. A learner's
    // directory is only a copy of a voter's.
    if (std::exchange(keeps_data_, false) ||
        (!exchange_->GetRecord().is_learner() &&
         !HasLineageOf(RequestPeerStates()))) {
      SIVF_RETURN_IF_ERROR(SetEtcdDataAside(options_.process.data_directory));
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
    is_corrupt_ = false;
    const bool has_served = SuperviseVoter(child, keeper, mode);
    const bool was_killed = child.WaitForExit();
    LogWarning("%s exited", member.name);
    space_status.Update(CheckDiskSpace());
    // A member that refuses to serve although it has space has a corrupt
    // directory or a former identity.
    const bool has_refused = !has_served && !was_killed;
    exchange_->SetProcessState(/*is_running=*/false,
                               /*is_log_usable=*/!has_refused && !is_corrupt_);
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
    MonotonicTime isolation_time = MonotonicTime::max();
    EtcdLeaderMonitor leader_monitor(members_, index_);
    while (!child.HasExited()) {
      if (IsEtcdServing(member)) {
        ReportError(ExpireConsent());
        if (!std::exchange(has_served, true)) {
          LogInfo("%s serves at %s", member.name, member.GetClientUrl());
        }
        isolation_time = MonotonicTime::max();
        exchange_->SetStalled(false);
        const MonotonicTime next_round_time = GetTime() + kMaintenanceInterval;
        const absl::Status status = keeper.MaintainMembership();
        ReportError(status);
        if (status.ok() && MustAbandonData(keeper)) {
          keeps_data_ = true;
          child.Kill();
          break;
        }
        ReportError(leader_monitor.LimitHistory());
        PollUntil([&] { return child.HasExited(); }, next_round_time);
        continue;
      }
      if (HasEtcdQuorum(members_, ListOtherEtcdMembers(index_))) {
        isolation_time = std::min(isolation_time, GetTime());
        const Duration duration = GetTime() - isolation_time;
        exchange_->SetStalled(duration >= kStallTimeout);
        if (duration >= kIsolationTimeout) {
          child.Kill();
        } else if (leader_monitor.DetectStalledLeader()) {
          LogError("%s stops, because it has stalled as the leader",
                   member.name);
          child.Kill();
        }
      } else if (has_served || mode != EtcdStartMode::kForceNewCluster) {
        isolation_time = MonotonicTime::max();
        exchange_->SetStalled(false);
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

  bool MustAbandonData(EtcdMembershipKeeper& keeper) {
    const std::string& name = members_[index_].name;
    if (const EtcdMember* other = keeper.FindSupersedingMember()) {
      LogError("%s stops, because %s has continued as a second cluster", name,
               other->name);
      return true;
    }
    const absl::StatusOr<bool> is_corrupt = keeper.IsMemberCorrupt();
    ReportError(is_corrupt.status());
    is_corrupt_ = is_corrupt.value_or(false);
    if (is_corrupt_) {
      LogError("%s stops, because its database is corrupt", name);
    } else if (keeper.MustReplaceLog(options_.process.data_directory)) {
      LogError("%s stops, because its write-ahead log is damaged", name);
      is_corrupt_ = true;
    }
    return is_corrupt_;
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
  bool accepts_data_loss_ = false;
  bool has_unrecorded_consent_ = false;
  // The latest plan disregarded an unreachable member or a refused log.
  bool ignores_member_ = false;
  // The member runs by such a plan, and its record does not yet say so.
  bool has_unrecorded_restart_ = false;
  EtcdLineage planned_lineage_;     // The IDs in the states of any plan.
  bool is_awaiting_space_ = false;  // The log was refused on a full disk.
  // The member's data is corrupt or of an abandoned cluster.
  bool keeps_data_ = false;
  bool is_corrupt_ = false;  // The verdict that ended the latest run.
  std::string waiting_reason_;
  absl::Status last_error_;
  std::unique_ptr<EtcdStateExchange> exchange_;
};

}  // namespace

absl::Status RunEtcdSupervisor(const EtcdSupervisorOptions& options) {
  return EtcdSupervisor(options).Run();
}

}  // namespace sivf
