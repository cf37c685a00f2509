#include "launcher/etcd_integrity.h"

#include <algorithm>
#include <boost/json/parse.hpp>
#include <cstddef>
#include <cstdint>
#include <thread>

#include "absl/strings/escaping.h"
#include "absl/strings/match.h"
#include "cluster/etcd_gateway.h"
#include "cluster/etcd_store.h"
#include "launcher/etcd_calls.h"

namespace sivf {
namespace {

namespace json = boost::json;

// One observation may result from a compaction between two calls, or from the
// stale read that etcd 3.4.23 can return after a pause.
constexpr int kConfirmationCount = 3;
constexpr Duration kConfirmationDelay = 100ms;
constexpr const char* kProbeKey = "/sivf/etcd-probe";
// etcd refuses every put with this text while its NOSPACE alarm is active.
constexpr const char* kNoSpaceText = "database space exceeded";

// That of a compaction to a revision that is already compacted.
constexpr const char* kCompactedText = "has been compacted";
// About 1.5 MB of witnesses. A node whose view is older reads all keys again.
constexpr int64_t kRetainedRevisionCount = 5000;

// Returns the revision after a linearizable read.
absl::StatusOr<int64_t> ReadRevision(const EtcdMember& member) {
  SIVF_ASSIGN_OR_RETURN(
      const json::value response,
      CallEtcdMember(member, "/v3/kv/range", MakeQuorumRead()));
  return GetJsonInteger(response, "/header/revision");
}

absl::StatusOr<json::value> ReadStatus(const EtcdMember& member) {
  return CallEtcdMember(member, "/v3/maintenance/status", json::object());
}

absl::Status CompactRevisions(const EtcdMember& voter, int64_t revision) {
  return CallEtcdMember(voter, "/v3/kv/compaction", {{"revision", revision}})
      .status();
}

absl::StatusOr<int64_t> ReadAppliedIndex(const EtcdMember& member) {
  SIVF_ASSIGN_OR_RETURN(const json::value response, ReadStatus(member));
  return GetJsonInteger(response, "/raftAppliedIndex");
}

// Returns the hash of the history up to `revision`, and the compacted revision
// on which it depends. The gateway of etcd 3.4 has no path for HashKV, so this
// is the call that members make to each other.
absl::StatusOr<json::value> ReadHash(const EtcdMember& member,
                                     int64_t revision) {
  AsioEventLoop loop;
  SIVF_ASSIGN_OR_RETURN(
      const auto client,
      HttpClient::Create(loop, member.GetPeerUrl(), {member.client_tls}));
  SIVF_ASSIGN_OR_RETURN(const HttpResponse response,
                        loop.RunTask(client->Send(
                            {"GET", "/members/hashkv",
                             absl::StrFormat(R"({"revision":%d})", revision)},
                            loop.GetTime() + kEtcdCallTimeout)));
  json::error_code error;
  json::value hash = json::parse(response.body, error);
  // The header has the member's latest revision.
  if (hash.is_object() && hash.as_object().erase("header") == 1) return hash;
  return absl::UnavailableError(
      absl::StrFormat("%s has no hash of its store: %d %.200s", member.name,
                      response.status_code, response.body));
}

absl::StatusOr<bool> CompareStoresOnce(const EtcdMember& left,
                                       const EtcdMember& right) {
  SIVF_ASSIGN_OR_RETURN(const int64_t min_revision, ReadRevision(left));
  SIVF_ASSIGN_OR_RETURN(const int64_t revision, ReadRevision(right));
  SIVF_ASSIGN_OR_RETURN(const int64_t max_revision, ReadRevision(left));
  if (revision < min_revision || revision > max_revision) return false;
  SIVF_ASSIGN_OR_RETURN(const json::value left_hash, ReadHash(left, revision));
  SIVF_ASSIGN_OR_RETURN(const json::value hash, ReadHash(right, revision));
  return left_hash == hash;
}

// Returns whether `member` passes over the entries of writes through `writer`
// without applying them, as it does below a corrupt `consistent_index`.
absl::StatusOr<bool> IsFrozen(const EtcdMember& member,
                              const EtcdMember& writer) {
  SIVF_ASSIGN_OR_RETURN(const int64_t first_revision, ReadRevision(member));
  const json::object put = {{"key", absl::Base64Escape(kProbeKey)}};
  for (int attempt = 0; attempt < kConfirmationCount; ++attempt) {
    SIVF_ASSIGN_OR_RETURN(const int64_t old_index, ReadAppliedIndex(member));
    const absl::Status status =
        CallEtcdMember(writer, "/v3/kv/put", put).status();
    // The comparison of the stores still detects a member that skipped a write.
    if (absl::StrContains(status.message(), kNoSpaceText)) return false;
    // A frozen member never responds to a write. A sole one drops no proposal.
    if (writer.name != member.name || !absl::IsDeadlineExceeded(status)) {
      SIVF_RETURN_IF_ERROR(status);
    }
    SIVF_ASSIGN_OR_RETURN(const int64_t revision, ReadRevision(member));
    if (revision != first_revision) return false;
    SIVF_ASSIGN_OR_RETURN(const int64_t new_index, ReadAppliedIndex(member));
    if (new_index == old_index) {
      return absl::UnavailableError("it has not received a write");
    }
  }
  SIVF_ASSIGN_OR_RETURN(const int64_t last_revision, ReadRevision(member));
  return last_revision == first_revision;
}

absl::StatusOr<bool> HasChecksumMismatch(const EtcdMember& member) {
  AsioEventLoop loop;
  SIVF_ASSIGN_OR_RETURN(
      const auto store,
      CreateEtcdStore(loop, {{member.GetClientUrl()}, {member.client_tls}}));
  SIVF_ASSIGN_OR_RETURN(const KeyValueStore::Range range,
                        loop.RunTask(store->ReadPrefix(
                            "/sivf/", loop.GetTime() + kEtcdCallTimeout)));
  return std::ranges::count(range.entries, KeyValue::Integrity::kCorrupt,
                            &KeyValue::integrity) > 0;
}

}  // namespace

absl::StatusOr<bool> HaveEqualEtcdStores(const EtcdMember& left,
                                         const EtcdMember& right) {
  for (int attempt = 0; attempt < kConfirmationCount; ++attempt) {
    if (attempt > 0) std::this_thread::sleep_for(kConfirmationDelay);
    SIVF_ASSIGN_OR_RETURN(const bool are_equal, CompareStoresOnce(left, right));
    if (are_equal) return true;
  }
  return false;
}

absl::StatusOr<std::optional<std::string>> FindCorruptEtcdMember(
    std::span<const EtcdMember> voters) {
  const auto get_voter = [&](size_t index) -> const EtcdMember& {
    return voters[index % voters.size()];
  };
  absl::Status status;
  for (size_t index = 0; index < voters.size(); ++index) {
    const EtcdMember& voter = voters[index];
    const absl::StatusOr<bool> is_frozen =
        IsFrozen(voter, get_voter(index + 1));
    if (is_frozen.value_or(false)) return voter.name;
    // The writer may be the frozen member.
    status.Update(AddContext(is_frozen.status(), "cannot check " + voter.name));
  }
  SIVF_RETURN_IF_ERROR(status);
  for (size_t index = 0; index + 1 < voters.size(); ++index) {
    const EtcdMember& left = voters[index];
    const EtcdMember& right = voters[index + 1];
    SIVF_ASSIGN_OR_RETURN(const bool are_equal,
                          HaveEqualEtcdStores(left, right));
    if (are_equal) continue;
    if (voters.size() == kEtcdMemberCount) {
      const EtcdMember& third = get_voter(index + 2);
      SIVF_ASSIGN_OR_RETURN(const bool is_left_confirmed,
                            HaveEqualEtcdStores(left, third));
      SIVF_ASSIGN_OR_RETURN(const bool is_right_confirmed,
                            HaveEqualEtcdStores(right, third));
      if (is_left_confirmed != is_right_confirmed) {
        return is_left_confirmed ? right.name : left.name;
      }
    }
    return absl::DataLossError(absl::StrFormat(
        "the stores of %s and %s differ, and no third member confirms either; "
        "start the corrupt one with an empty directory",
        left.name, right.name));
  }
  return std::nullopt;
}

absl::StatusOr<bool> IsRefutedByChecksum(const EtcdMember& member,
                                         const EtcdMember& partner) {
  SIVF_ASSIGN_OR_RETURN(const bool has_mismatch, HasChecksumMismatch(member));
  if (!has_mismatch) return false;
  SIVF_ASSIGN_OR_RETURN(const bool has_partner_mismatch,
                        HasChecksumMismatch(partner));
  return !has_partner_mismatch;
}

absl::Status CompactEtcdHistory(const EtcdMember& voter) {
  SIVF_ASSIGN_OR_RETURN(const int64_t revision, ReadRevision(voter));
  // etcd has no hash at the compacted revision itself.
  return CompactRevisions(voter, revision - 1);
}

absl::Status EtcdLeaderMonitor::LimitHistory() {
  SIVF_ASSIGN_OR_RETURN(const int64_t latest_revision, RefreshStatus());
  const int64_t revision = latest_revision - kRetainedRevisionCount;
  if (leader_term_ == 0 ||
      revision < compacted_revision_ + (2 * kRetainedRevisionCount)) {
    return absl::OkStatus();
  }
  const absl::Status result = CompactRevisions(members_[index_], revision);
  if (!absl::StrContains(result.message(), kCompactedText)) {
    SIVF_RETURN_IF_ERROR(result);
  }
  compacted_revision_ = revision;
  return absl::OkStatus();
}

bool EtcdLeaderMonitor::DetectStalledLeader() {
  if (leader_term_ == 0) return false;
  // The call hangs if the disk blocks a commit of the database.
  RefreshStatus().IgnoreError();
  const auto has_later_term = [this](size_t other) {
    const absl::StatusOr<json::value> status = ReadStatus(members_[other]);
    return status.ok() && GetJsonInteger(*status, "/raftTerm") > leader_term_;
  };
  if (leader_term_ == 0 ||
      std::ranges::none_of(ListOtherEtcdMembers(index_), has_later_term)) {
    return false;
  }
  leader_term_ = 0;
  return true;
}

absl::StatusOr<int64_t> EtcdLeaderMonitor::RefreshStatus() {
  SIVF_ASSIGN_OR_RETURN(const json::value status, ReadStatus(members_[index_]));
  const bool is_leader = GetJsonString(status, "/leader") ==
                         GetJsonString(status, "/header/member_id");
  leader_term_ = is_leader ? GetJsonInteger(status, "/raftTerm") : 0;
  return GetJsonInteger(status, "/header/revision");
}

bool HasWholeEtcdLog(const EtcdMember& voter) {
  const absl::StatusOr<int64_t> index = ReadAppliedIndex(voter);
  return index.ok() && *index < kEtcdSnapshotEntryCount / 2;
}

absl::StatusOr<bool> IsEtcdLogDamaged(const EtcdMember& member,
                                      const Path& data_directory) {
  SIVF_ASSIGN_OR_RETURN(const int64_t applied_index, ReadAppliedIndex(member));
  const RaftPosition position =
      ReadLastEtcdPosition(GetPosixFileSystem(), data_directory)
          .value_or(RaftPosition());
  return std::cmp_less(position.index, applied_index);
}

}  // namespace sivf
