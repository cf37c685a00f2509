#include "launcher/local_etcd.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/algorithm/container.h"
#include "absl/strings/str_join.h"
#include "base/logging.h"
#include "launcher/etcd_calls.h"
#include "launcher/etcd_configuration.h"
#include "launcher/etcd_integrity.h"
#include "launcher/process.h"
#include "rpc/asio_event_loop.h"
#include "rpc/http_client.h"

namespace sivf {
namespace {

using Action = EtcdRecoveryPlan::Action;

constexpr auto kEtcd = ProcessTable::Kind::kEtcd;
// An election takes about 0.4 s instead of the default's 1.5 s.
constexpr Duration kElectionTimeout = 300ms;
// A new member exits if the peer that it asks has not applied its addition yet.
constexpr int kMaxJoinAttemptCount = 3;

class EtcdStarter {
 public:
  EtcdStarter(ProcessTable& table, const LocalEtcdOptions& options)
      : table_(table), options_(options) {
    for (size_t index = 0; index < kEtcdMemberCount; ++index) {
      members_[index] = {ProcessTable::GetName(kEtcd, index),
                         *ParseNetworkAddress(
                             table.GetAddress(index, PortOffset::kEtcdClient)),
                         options.client_tls};
    }
  }

  absl::Status StartMembers() {
    if (ListStoppedMembers().empty()) return absl::OkStatus();
    for (bool is_verified = false; !is_verified;) {
      SIVF_RETURN_IF_ERROR(EstablishQuorum());
      SIVF_ASSIGN_OR_RETURN(is_verified, VerifyStores());
    }
    table_.GetCluster().set_is_etcd_bootstrapped(true);
    SIVF_RETURN_IF_ERROR(table_.Save());
    for (const size_t index : ListStoppedMembers()) {
      SIVF_RETURN_IF_ERROR(ReplaceMember(index));
    }
    return absl::OkStatus();
  }

 private:
  EtcdMemberIndexes ListStoppedMembers() const {
    EtcdMemberIndexes indexes;
    for (size_t index = 0; index < kEtcdMemberCount; ++index) {
      if (!IsRunning(table_.GetProcess(kEtcd, index))) indexes.push_back(index);
    }
    return indexes;
  }

  absl::StatusOr<EtcdMemberStates> ReadStates() const {
    EtcdMemberStates states;
    states.fill({.is_running = true, .position = RaftPosition()});
    for (const size_t index : ListStoppedMembers()) {
      SIVF_RETURN_IF_ERROR(table_.WaitForExit(kEtcd, index, options_.deadline));
      states[index] = {};
      // A member that exits has a corrupt directory or a former identity.
      if (was_restarted_[index]) continue;
      states[index].position = ReadLastEtcdPosition(
          GetPosixFileSystem(), table_.GetDataDirectory(kEtcd, index));
    }
    return states;
  }

  absl::Status EstablishQuorum() {
    while (true) {
      SIVF_ASSIGN_OR_RETURN(const EtcdMemberStates states, ReadStates());
      const auto [action, indexes] = PlanEtcdRecovery(states);
      if (action == Action::kBootstrap) return RecreateCluster({});
      if (action == Action::kAwaitConsent) return RecreateCluster(indexes);
      if (action == Action::kRestart) {
        for (const size_t index : indexes) {
          was_restarted_[index] = true;
          SIVF_RETURN_IF_ERROR(StartMember(index, EtcdStartMode::kJoin));
        }
        continue;
      }
      const absl::Status status = WaitUntilServing(indexes);
      if (!absl::IsFailedPrecondition(status)) return status;
      LogWarning("%s", status.message());
    }
  }

  // Returns the running members, except one that does not serve in time.
  std::vector<EtcdMember> WaitForServingMembers() const {
    std::vector<EtcdMember> serving;
    for (size_t index = 0; index < kEtcdMemberCount; ++index) {
      const auto is_decided = [&] {
        if (!IsRunning(table_.GetProcess(kEtcd, index))) return true;
        if (!IsEtcdServing(members_[index])) return false;
        serving.push_back(members_[index]);
        return true;
      };
      PollUntil(is_decided,
                std::chrono::steady_clock::now() + kEtcdCallTimeout);
    }
    return serving;
  }

  // Returns whether the serving members have intact stores. Otherwise it has
  // stopped a corrupt member, started a third one to identify it, or found that
  // the quorum is lost again.
  absl::StatusOr<bool> VerifyStores() {
    absl::StatusOr<std::optional<std::string>> corrupt_name;
    bool has_quorum = true;
    const auto is_decided = [&] {
      const std::vector<EtcdMember> voters = WaitForServingMembers();
      const size_t running_count =
          kEtcdMemberCount - ListStoppedMembers().size();
      corrupt_name = absl::UnavailableError("etcd has lost its quorum");
      has_quorum = voters.size() >=
                   std::clamp<size_t>(running_count, 1, kEtcdQuorumSize);
      if (!has_quorum) return true;
      corrupt_name = FindCorruptEtcdMember(voters);
      return corrupt_name.ok() || absl::IsDataLoss(corrupt_name.status());
    };
    PollUntil(is_decided, options_.deadline);
    // A member may have been shutting down.
    if (!has_quorum && std::chrono::steady_clock::now() < options_.deadline)
      return false;
    if (absl::IsDataLoss(corrupt_name.status())) {
      // One of the two has the damaged directory, so the third is intact.
      SIVF_ASSIGN_OR_RETURN(const EtcdMemberStates states, ReadStates());
      for (const size_t index : ListStoppedMembers()) {
        if (!states[index].position.has_value()) continue;
        was_restarted_[index] = true;
        SIVF_RETURN_IF_ERROR(StartMember(index, EtcdStartMode::kJoin));
        return false;
      }
    }
    SIVF_RETURN_IF_ERROR(corrupt_name.status());
    for (size_t index = 0; index < kEtcdMemberCount; ++index) {
      if (members_[index].name != *corrupt_name) continue;
      LogWarning("%s has a corrupt database", members_[index].name);
      const proto::LocalProcess& process = table_.GetProcess(kEtcd, index);
      SIVF_RETURN_IF_ERROR(KillProcess({process.pid(), process.start_time()}));
      SIVF_RETURN_IF_ERROR(table_.WaitForExit(kEtcd, index, options_.deadline));
      SIVF_RETURN_IF_ERROR(
          SetEtcdDataAside(table_.GetDataDirectory(kEtcd, index)));
      return false;
    }
    return true;
  }

  // An unreadable log may be intact, and the only one with the latest writes.
  absl::Status SetUnreadableLogsAside() const {
    for (const size_t index : ListStoppedMembers()) {
      const Path directory = table_.GetDataDirectory(kEtcd, index);
      if (!IsEtcdLogUnreadable(GetPosixFileSystem(), directory)) continue;
      if (!options_.accepts_data_loss) {
        return absl::FailedPreconditionError(absl::StrFormat(
            "etcd has no quorum, and its log in %s cannot be read; repair the "
            "permissions or the disk, or pass --accept-etcd-data-loss to "
            "continue without that log",
            directory.string()));
      }
      SIVF_RETURN_IF_ERROR(SetEtcdDataAside(directory));
    }
    return absl::OkStatus();
  }

  // Starts a new cluster, with the data of the member in `survivors` if any.
  absl::Status RecreateCluster(const EtcdMemberIndexes& survivors) {
    SIVF_RETURN_IF_ERROR(SetUnreadableLogsAside());
    const bool is_bootstrapped = table_.GetCluster().is_etcd_bootstrapped();
    if (is_bootstrapped && !options_.accepts_data_loss) {
      return absl::FailedPreconditionError(
          absl::StrFormat("%d of the %d members of etcd have usable data, "
                          "expected at least %d; "
                          "restore their directories, such as %s, or pass "
                          "--accept-etcd-data-loss to risk losing collections",
                          survivors.size(), kEtcdMemberCount, kEtcdQuorumSize,
                          table_.GetDataDirectory(kEtcd, 0).string()));
    }
    SIVF_RETURN_IF_ERROR(table_.KillProcesses(kEtcd, options_.deadline));
    const EtcdMemberIndexes all = ListStoppedMembers();
    const bool keeps_data = is_bootstrapped && !survivors.empty();
    for (const size_t index : all) {
      if (!keeps_data || !absl::c_linear_search(survivors, index)) {
        SIVF_RETURN_IF_ERROR(RemoveData(index));
      }
    }
    const EtcdMemberIndexes& founders = keeps_data ? survivors : all;
    for (const size_t index : founders) {
      if (keeps_data) {
        SIVF_RETURN_IF_ERROR(CommitWholeEtcdLog(
            GetPosixFileSystem(), table_.GetDataDirectory(kEtcd, index)));
      }
      SIVF_RETURN_IF_ERROR(
          StartMember(index, keeps_data ? EtcdStartMode::kForceNewCluster
                                        : EtcdStartMode::kBootstrap));
      SIVF_RETURN_IF_ERROR(WaitForPeerListener(index));
    }
    return WaitUntilServing(founders);
  }

  // A founding member queries its peers before it answers them, so members that
  // start at the same time block each other for 1 s per peer.
  absl::Status WaitForPeerListener(size_t index) const {
    AsioEventLoop loop;
    SIVF_ASSIGN_OR_RETURN(const std::unique_ptr<HttpClient> client,
                          HttpClient::Create(loop, members_[index].GetPeerUrl(),
                                             {options_.client_tls}));
    const proto::LocalProcess& process = table_.GetProcess(kEtcd, index);
    const auto is_decided = [&] {
      return !IsRunning(process) ||
             loop.RunTask(client->Send({"GET", "/version"}, options_.deadline))
                 .ok();
    };
    PollUntil(is_decided, options_.deadline);
    return IsRunning(process) ? absl::OkStatus() : MakeExitError(process);
  }

  // Gives a stopped member a new identity and an empty directory.
  absl::Status ReplaceMember(size_t index) {
    absl::Status status;
    for (int attempt = 0; attempt < kMaxJoinAttemptCount; ++attempt) {
      absl::StatusOr<EtcdConfiguration> configuration;
      const auto assign_identity = [&] {
        configuration =
            AssignNewEtcdIdentity(members_, index, /*is_learner=*/false);
        return configuration.ok();
      };
      PollUntil(assign_identity, options_.deadline);
      SIVF_RETURN_IF_ERROR(AddContext(
          configuration.status(), "cannot replace " + members_[index].name));
      SIVF_RETURN_IF_ERROR(RemoveData(index));
      SIVF_RETURN_IF_ERROR(
          StartMember(index, EtcdStartMode::kJoin,
                      {configuration->begin(), configuration->end()}));
      status = WaitUntilServing({index});
      if (!absl::IsFailedPrecondition(status)) break;
    }
    return status;
  }

  // Waits until one of the members `indexes` answers a linearizable read.
  // Returns FailedPrecondition if one of them exits first.
  absl::Status WaitUntilServing(const EtcdMemberIndexes& indexes) {
    absl::Status status = absl::DeadlineExceededError(absl::StrFormat(
        "etcd%s run but have no quorum; if one is paused, resume it and run "
        "`sivf up` again. A stopped member cannot safely join without a quorum",
        absl::StrJoin(indexes, " and etcd")));
    const auto is_decided = [&] {
      for (const size_t index : indexes) {
        const proto::LocalProcess& process = table_.GetProcess(kEtcd, index);
        if (IsRunning(process)) continue;
        status = MakeExitError(process);
        return true;
      }
      if (!HasEtcdQuorum(members_, indexes)) return false;
      status = absl::OkStatus();
      return true;
    };
    PollUntil(is_decided, options_.deadline);
    return status;
  }

  absl::Status RemoveData(size_t index) const {
    SIVF_RETURN_IF_ERROR(table_.WaitForExit(kEtcd, index, options_.deadline));
    return RemoveEtcdData(table_.GetDataDirectory(kEtcd, index));
  }

  absl::Status StartMember(size_t index, EtcdStartMode mode,
                           const std::vector<EtcdMember>& configuration = {}) {
    if (mode == EtcdStartMode::kBootstrap || !configuration.empty()) {
      const Path directory = table_.GetDataDirectory(kEtcd, index);
      SIVF_RETURN_IF_ERROR(GetPosixFileSystem().CreateDirectories(directory));
      SIVF_RETURN_IF_ERROR(CheckSpaceForNewEtcdMember(directory));
    }
    const EtcdProcessOptions process = {
        options_.executable, table_.GetDataDirectory(kEtcd, index),
        kLoopbackHost, kElectionTimeout, options_.security};
    return table_.StartProcess(
        kEtcd, index,
        BuildEtcdArguments(members_, index, process, mode, configuration),
        options_.deadline);
  }

  ProcessTable& table_;
  const LocalEtcdOptions& options_;
  EtcdMembers members_;
  std::array<bool, kEtcdMemberCount> was_restarted_ = {};
};

}  // namespace

absl::Status StartLocalEtcd(ProcessTable& table,
                            const LocalEtcdOptions& options) {
  return EtcdStarter(table, options).StartMembers();
}

}  // namespace sivf
