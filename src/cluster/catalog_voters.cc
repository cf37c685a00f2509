// The Catalog's methods that change the voters. A change takes two writes.
// Between them, quorums of both the previous and the new voters are required.

#include <algorithm>
#include <functional>
#include <map>
#include <utility>

#include "absl/strings/str_join.h"
#include "base/logging.h"
#include "cluster/catalog.h"
#include "rpc/serialization.h"

namespace sivf {
namespace {

// Follows the expiry of the lease. Nodes that fail together leave together.
constexpr Duration kVoterAbsenceTimeout = 2s;
constexpr Duration kVoterCheckInterval = 250ms;
// Every node saves its file after each write.
constexpr Duration kVoterWriteIntervalPerNode = 10ms;

}  // namespace

Task<> Catalog::MaintainVoters() {
  std::map<NodeId, MonotonicTime> last_live_times;
  while (true) {
    if (!has_view_ || view_.controller_node_id != context_.node_id) {
      last_live_times.clear();
      co_await changed_.WaitUntil(MonotonicTime::max());
      continue;
    }
    const MonotonicTime now = loop_.GetTime();
    Absences absences;
    for (const auto& [node_id, member] : view_.members) {
      MonotonicTime& time =
          last_live_times.try_emplace(node_id, now).first->second;
      if (member.is_live) time = now;
      if (now - time < kVoterAbsenceTimeout) continue;
      absences.absent_ids.insert(node_id);
      if (now - time >= repair_delay_) absences.lost_ids.insert(node_id);
    }
    if (std::optional<proto::VoterSet> next = PlanVoterChange(absences)) {
      const absl::Status status =
          co_await ChangeVoters(*std::move(next), MonotonicTime::max());
      co_await SleepFor(
          loop_, (kVoterWriteIntervalPerNode * std::ssize(view_.members)) +
                     (status.ok() ? 0ms : kVoterCheckInterval));
    } else if (copy_.GetVoters().version() != 0 && !HasStoredClusterId()) {
      co_await AttemptClusterIdAssignment();
      co_await SleepFor(loop_, kVoterCheckInterval);
    } else {
      co_await changed_.WaitUntil(now + kVoterCheckInterval);
    }
  }
}

Task<> Catalog::AttemptClusterIdAssignment() {
  const MonotonicTime deadline = loop_.GetTime() + kStoreTimeout;
  const absl::Status status = co_await ConfirmCompleteness(deadline);
  if (!status.ok() || HasStoredClusterId() ||
      !CheckClusterIdIsRestored().ok()) {
    co_return;
  }
  const StoreMirror::Write write{
      MakeClusterKey(KeyKind::kClusterId, ""),
      std::to_string(loop_.GenerateRandomBits() | 1)};
  co_await mirror_.AttemptWrite(write, deadline);
}

std::optional<proto::VoterSet> Catalog::PlanVoterChange(
    const Absences& absences) const {
  const proto::VoterSet& voters = copy_.GetVoters();
  proto::VoterSet next;
  next.set_version(voters.version() + 1);
  if (!voters.previous_node_ids().empty()) {
    *next.mutable_node_ids() = voters.node_ids();
    return next;
  }
  const std::vector<NodeId> node_ids = SelectVoterIds(view_, voters, absences);
  next.mutable_node_ids()->Add(node_ids.begin(), node_ids.end());
  if (node_ids.size() < kMinVoterCount ||
      std::ranges::equal(node_ids, voters.node_ids())) {
    return std::nullopt;
  }
  const std::vector<NodeId> previous_ids =
      ListVoterGroups(view_, voters).front();
  next.mutable_previous_node_ids()->Add(previous_ids.begin(),
                                        previous_ids.end());
  return next;
}

Task<absl::Status> Catalog::ChangeVoters(proto::VoterSet next,
                                         MonotonicTime deadline) {
  const MonotonicTime quorum_deadline =
      std::min(deadline, loop_.GetTime() + kStoreTimeout);
  proto::CatalogFile current;
  *current.mutable_voters() = copy_.GetVoters();
  SIVF_CO_RETURN_IF_ERROR(CheckLiveNodeCount());
  // A file that has `next` must have every change that was acknowledged before.
  SIVF_CO_RETURN_IF_ERROR(co_await ConfirmCompleteness(quorum_deadline));
  if (next.previous_node_ids().empty()) {
    SIVF_CO_RETURN_IF_ERROR(
        co_await WaitForCopies(current, GetWriteQuorumSize, quorum_deadline));
  }
  if (!completeness_.ok() ||
      !AreVoterSetsEqual(current.voters(), copy_.GetVoters())) {
    co_return absl::AbortedError("the catalog changed before the write");
  }
  co_return co_await WriteVoters(std::move(next), deadline);
}

Task<absl::Status> Catalog::RemoveDrainingVoter(NodeId node_id,
                                                MonotonicTime deadline) {
  absl::Status status;
  while (view_.IsLive(node_id)) {
    const proto::VoterSet& voters = copy_.GetVoters();
    if (voters.version() != 0 &&
        std::ranges::count(voters.node_ids(), node_id) == 0 &&
        std::ranges::count(voters.previous_node_ids(), node_id) == 0) {
      proto::CatalogFile change;
      *change.mutable_voters() = voters;
      co_return co_await WaitForCopies(std::move(change), GetWriteQuorumSize,
                                       deadline);
    }
    std::optional<proto::VoterSet> next = PlanVoterChange({});
    // The cluster has no member that could succeed it.
    if (!next.has_value()) break;
    if (loop_.GetTime() >= deadline) {
      co_return absl::UnavailableError(absl::StrFormat(
          "node %s is still a voter of the catalog: %s", node_id,
          status.ok() ? "the change is in progress" : status.message()));
    }
    status = co_await ChangeVoters(*std::move(next), deadline);
    if (!status.ok()) co_await SleepFor(loop_, kStoreRetryDelay);
  }
  co_return absl::OkStatus();
}

bool Catalog::HasLiveReadQuorum() const {
  return FindUnsatisfiedQuorum(
             ListQuorums(std::bind_front(&Catalog::GetReadQuorumSize, this)),
             ListLiveNodeIds()) == nullptr;
}

Task<absl::Status> Catalog::ReplaceAbsentVoters(MonotonicTime deadline) {
  if (HasLiveReadQuorum()) co_return absl::OkStatus();
  do {
    const std::vector<NodeId> node_ids =
        SelectVoterIds(view_, proto::VoterSet(), /*absences=*/{});
    if (node_ids.size() < kMinCopyCount) {
      co_return absl::UnavailableError(absl::StrFormat(
          "%d nodes are live, expected at least %d to keep the catalog",
          node_ids.size(), kMinCopyCount));
    }
    proto::VoterSet next;
    next.set_version(copy_.GetVoters().version() + 1);
    next.mutable_node_ids()->Add(node_ids.begin(), node_ids.end());
    LogWarning("giving up the catalog's absent voters; the new ones are %s",
               absl::StrJoin(node_ids, ", "));
    SIVF_CO_RETURN_IF_ERROR(co_await WriteVoters(std::move(next), deadline));
  } while (!HasLiveReadQuorum());
  proto::CatalogFile change;
  *change.mutable_voters() = copy_.GetVoters();
  co_return co_await WaitForCopies(std::move(change), GetWriteQuorumSize,
                                   deadline);
}

Task<absl::Status> Catalog::WriteVoters(proto::VoterSet voters,
                                        MonotonicTime deadline) {
  const StoreMirror::Write write{MakeClusterKey(KeyKind::kVoters, ""),
                                 SerializeMessage(voters).value()};
  co_await mirror_.AttemptWrite(write, deadline);
  co_return co_await Refresh(
      std::min(deadline, loop_.GetTime() + kStoreTimeout));
}

}  // namespace sivf
