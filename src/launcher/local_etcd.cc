#include "launcher/local_etcd.h"

#include <algorithm>
#include <array>
#include <string>
#include <utility>
#include <vector>

#include "absl/strings/str_join.h"
#include "base/logging.h"
#include "cluster/etcd_gateway.h"
#include "launcher/etcd_wal.h"

namespace sivf {
namespace {

namespace json = boost::json;
using MemberIndexes = std::vector<size_t>;

constexpr auto kEtcd = ProcessTable::Kind::kEtcd;
constexpr size_t kQuorumSize = (kEtcdMemberCount / 2) + 1;
constexpr Duration kCallTimeout = 2s;
// A new member exits if the peer that it asks has not applied its addition yet.
constexpr int kMaxJoinAttemptCount = 3;

constexpr const char* kJoinFlag = "--initial-cluster-state=existing";
constexpr std::array kCommonFlags = {
    // An election takes about 0.4 s instead of 1.5 s.
    "--heartbeat-interval=30", "--election-timeout=300", "--pre-vote",
    // The check refuses membership changes for 5 s after any member starts.
    "--strict-reconfig-check=false",
    // These bound the disk space.
    "--auto-compaction-mode=revision", "--auto-compaction-retention=1000",
    "--snapshot-count=10000", "--max-snapshots=2", "--max-wals=2",
    "--logger=zap", "--log-level=warn"};

class EtcdStarter {
 public:
  EtcdStarter(ProcessTable& table, const LocalEtcdOptions& options)
      : table_(table), options_(options) {}

  absl::Status StartMembers() {
    if (ListMembers(/*is_running=*/false).empty()) return absl::OkStatus();
    SIVF_RETURN_IF_ERROR(EstablishQuorum());
    table_.GetCluster().set_is_etcd_bootstrapped(true);
    SIVF_RETURN_IF_ERROR(table_.Save());
    for (const size_t index : ListMembers(/*is_running=*/false)) {
      SIVF_RETURN_IF_ERROR(ReplaceMember(index));
    }
    return absl::OkStatus();
  }

 private:
  struct StoppedMember {
    RaftPosition position;
    size_t index;
  };

  MemberIndexes ListMembers(bool is_running) const {
    MemberIndexes indexes;
    for (size_t index = 0; index < kEtcdMemberCount; ++index) {
      if (IsRunning(table_.GetProcess(kEtcd, index)) == is_running) {
        indexes.push_back(index);
      }
    }
    return indexes;
  }

  // Returns the stopped members that have a log, the most up-to-date one last.
  absl::StatusOr<std::vector<StoppedMember>> RankStoppedMembers() const {
    std::vector<StoppedMember> members;
    for (const size_t index : ListMembers(/*is_running=*/false)) {
      SIVF_RETURN_IF_ERROR(table_.WaitForExit(kEtcd, index, options_.deadline));
      if (const auto position = ReadLastEtcdPosition(
              GetPosixFileSystem(), table_.GetDataDirectory(kEtcd, index))) {
        members.push_back({*position, index});
      }
    }
    std::ranges::sort(members, {}, &StoppedMember::position);
    return members;
  }

  // Starts no more members under their old identities than a quorum needs, and
  // the most up-to-date ones, so that every possible leader has the best log.
  absl::Status EstablishQuorum() {
    SIVF_ASSIGN_OR_RETURN(std::vector<StoppedMember> candidates,
                          RankStoppedMembers());
    if (candidates.size() == kEtcdMemberCount &&
        candidates.front().position == candidates.back().position) {
      for (const StoppedMember& member : std::exchange(candidates, {})) {
        SIVF_RETURN_IF_ERROR(StartMember(member.index));
      }
    }
    while (true) {
      const MemberIndexes running = ListMembers(/*is_running=*/true);
      if (running.size() + candidates.size() < kQuorumSize) {
        if (candidates.empty()) return RecreateCluster(running);
        return RecreateCluster({candidates.back().index});
      }
      if (running.size() < kQuorumSize) {
        SIVF_RETURN_IF_ERROR(StartMember(candidates.back().index));
        candidates.pop_back();
        continue;
      }
      // A member that exits has a corrupt directory or a former identity.
      const absl::Status status = WaitUntilServing(running);
      if (!absl::IsFailedPrecondition(status)) return status;
      LogWarning("%s", status.message());
    }
  }

  // Starts a new cluster, with the data of the member in `survivors` if any.
  absl::Status RecreateCluster(const MemberIndexes& survivors) {
    if (table_.GetCluster().is_etcd_bootstrapped() &&
        !options_.accepts_data_loss) {
      return absl::FailedPreconditionError(
          absl::StrFormat("%d of the %d members of etcd have usable data, "
                          "expected at least %d; "
                          "restore their directories, such as %s, or pass "
                          "--accept-etcd-data-loss to risk losing collections",
                          survivors.size(), kEtcdMemberCount, kQuorumSize,
                          table_.GetDataDirectory(kEtcd, 0).string()));
    }
    SIVF_RETURN_IF_ERROR(table_.KillProcesses(kEtcd, options_.deadline));
    const MemberIndexes all = ListMembers(/*is_running=*/false);
    for (const size_t index : all) {
      if (survivors.empty() || survivors[0] != index) {
        SIVF_RETURN_IF_ERROR(RemoveData(index));
      }
    }
    const MemberIndexes& founders = survivors.empty() ? all : survivors;
    for (const size_t index : founders) {
      SIVF_RETURN_IF_ERROR(StartMember(
          index, survivors.empty()
                     ? std::vector{FormatInitialCluster(all)}
                     : std::vector<std::string>{"--force-new-cluster"}));
      SIVF_RETURN_IF_ERROR(WaitForPeerListener(index));
    }
    return WaitUntilServing(founders);
  }

  // A founding member queries its peers before it answers them, so members that
  // start at the same time block each other for 1 s per peer.
  absl::Status WaitForPeerListener(size_t index) const {
    AsioEventLoop loop;
    SIVF_ASSIGN_OR_RETURN(const std::unique_ptr<HttpClient> client,
                          HttpClient::Create(loop, GetPeerUrl(index)));
    const proto::LocalProcess& process = table_.GetProcess(kEtcd, index);
    const auto is_decided = [&] {
      return !IsRunning(process) ||
             loop.RunTask(client->Send({"GET", "/version"}, options_.deadline))
                 .ok();
    };
    PollUntil(is_decided, options_.deadline);
    return IsRunning(process) ? absl::OkStatus() : MakeExitError(process);
  }

  // Gives a stopped member a new identity and an empty directory, because its
  // old directory may lack votes and entries that the others rely on.
  absl::Status ReplaceMember(size_t index) {
    absl::Status status;
    for (int attempt = 0; attempt < kMaxJoinAttemptCount; ++attempt) {
      absl::StatusOr<MemberIndexes> members;
      PollUntil([&] { return (members = AssignNewIdentity(index)).ok(); },
                options_.deadline);
      SIVF_RETURN_IF_ERROR(
          AddContext(members.status(),
                     "cannot replace " + ProcessTable::GetName(kEtcd, index)));
      SIVF_RETURN_IF_ERROR(RemoveData(index));
      SIVF_RETURN_IF_ERROR(
          StartMember(index, {FormatInitialCluster(*members), kJoinFlag}));
      status = WaitUntilServing({index});
      if (!absl::IsFailedPrecondition(status)) break;
    }
    return status;
  }

  // Removes the member from the configuration and adds it again. Returns the
  // members of the new configuration.
  absl::StatusOr<MemberIndexes> AssignNewIdentity(size_t index) {
    const MemberIndexes running = ListMembers(/*is_running=*/true);
    SIVF_ASSIGN_OR_RETURN(
        const json::value old_configuration,
        CallMembers(running, "/v3/cluster/member/list", json::object()));
    if (const json::value* member = FindMember(old_configuration, index)) {
      const json::object removal = {{"ID", GetJsonString(*member, "/ID")}};
      SIVF_RETURN_IF_ERROR(
          CallMembers(running, "/v3/cluster/member/remove", removal).status());
    }
    const json::object addition = {
        {"peerURLs", json::array(1, json::string(GetPeerUrl(index)))}};
    SIVF_ASSIGN_OR_RETURN(
        const json::value new_configuration,
        CallMembers(running, "/v3/cluster/member/add", addition));
    MemberIndexes members;
    for (size_t other = 0; other < kEtcdMemberCount; ++other) {
      if (FindMember(new_configuration, other)) members.push_back(other);
    }
    return members;
  }

  const json::value* FindMember(const json::value& configuration,
                                size_t index) const {
    for (const json::value& member : GetJsonArray(configuration, "/members")) {
      if (GetJsonString(member, "/peerURLs/0") == GetPeerUrl(index)) {
        return &member;
      }
    }
    return nullptr;
  }

  // Waits until one of `members` answers a linearizable read. Returns
  // FailedPrecondition if one of them exits first.
  absl::Status WaitUntilServing(const MemberIndexes& members) {
    absl::Status status = absl::DeadlineExceededError(absl::StrFormat(
        "etcd%s run but have no quorum; if one is paused, resume it and run "
        "`sivf up` again. A stopped member cannot safely join without a quorum",
        absl::StrJoin(members, " and etcd")));
    const auto is_decided = [&] {
      for (const size_t index : members) {
        const proto::LocalProcess& process = table_.GetProcess(kEtcd, index);
        if (IsRunning(process)) continue;
        status = MakeExitError(process);
        return true;
      }
      const json::object read = {{"key", "AA=="}};  // Any key does.
      if (!CallMembers(members, "/v3/kv/range", read).ok()) return false;
      status = absl::OkStatus();
      return true;
    };
    PollUntil(is_decided, options_.deadline);
    return status;
  }

  absl::StatusOr<json::value> CallMembers(const MemberIndexes& members,
                                          std::string target,
                                          const json::value& request) const {
    std::vector<std::string> endpoints;
    for (const size_t index : members) {
      endpoints.push_back(table_.GetUrl(index, PortOffset::kEtcdClient));
    }
    AsioEventLoop loop;
    SIVF_ASSIGN_OR_RETURN(EtcdGateway gateway,
                          EtcdGateway::Create(loop, endpoints));
    SIVF_ASSIGN_OR_RETURN(
        EtcdGateway::Response response,
        loop.RunTask(gateway.Call(std::move(target), request,
                                  loop.GetTime() + kCallTimeout)));
    return std::move(response.body);
  }

  std::string GetPeerUrl(size_t index) const {
    return table_.GetUrl(index, PortOffset::kEtcdPeer);
  }

  std::string FormatInitialCluster(const MemberIndexes& members) const {
    return "--initial-cluster=" +
           absl::StrJoin(members, ",", [&](std::string* text, size_t index) {
             *text +=
                 ProcessTable::GetName(kEtcd, index) + "=" + GetPeerUrl(index);
           });
  }

  absl::Status RemoveData(size_t index) const {
    SIVF_RETURN_IF_ERROR(table_.WaitForExit(kEtcd, index, options_.deadline));
    // The directory itself may be a mount point.
    return GetPosixFileSystem().RemovePath(
        table_.GetDataDirectory(kEtcd, index) / "member");
  }

  // The default `flags` keep a member without a log from founding a cluster.
  absl::Status StartMember(size_t index,
                           std::vector<std::string> flags = {kJoinFlag}) {
    const std::string client_url =
        table_.GetUrl(index, PortOffset::kEtcdClient);
    std::vector<std::string> arguments = {
        options_.executable,
        "--name=" + ProcessTable::GetName(kEtcd, index),
        "--data-dir=" + table_.GetDataDirectory(kEtcd, index).string(),
        "--listen-client-urls=" + client_url,
        "--advertise-client-urls=" + client_url,
        "--listen-peer-urls=" + GetPeerUrl(index),
        "--initial-advertise-peer-urls=" + GetPeerUrl(index)};
    arguments.insert(arguments.end(), kCommonFlags.begin(), kCommonFlags.end());
    arguments.insert(arguments.end(), flags.begin(), flags.end());
    return table_.StartProcess(kEtcd, index, std::move(arguments),
                               options_.deadline);
  }

  ProcessTable& table_;
  const LocalEtcdOptions& options_;
};

}  // namespace

absl::Status StartLocalEtcd(ProcessTable& table,
                            const LocalEtcdOptions& options) {
  return EtcdStarter(table, options).StartMembers();
}

}  // namespace sivf
