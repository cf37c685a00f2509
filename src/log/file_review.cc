#include "log/file_review.h"

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

#include "absl/strings/str_join.h"
#include "base/logging.h"
#include "log/epoch_store.h"

namespace sivf::replication {
namespace {

constexpr Duration kMinSurveyDelay = 20ms;
constexpr Duration kMaxSurveyDelay = 500ms;

proto::LogReplicaStatus GetStoredStatus(const NodeContext& node,
                                        const StoredLog& stored) {
  Replica replica(node.node_id, node.instance_id, {});
  replica.Restore(stored.log, stored.state, stored.stable_index);
  proto::LogReplicaStatus status = replica.GetStatus();
  status.set_is_unconfirmed(true);
  return status;
}

}  // namespace

Task<HistoryVerdict> FileReview::ReviewHistory(const StoredLog& stored) {
  const proto::LogReplicaStatus own = GetStoredStatus(context_.node, stored);
  const Configuration& committed = own.committed_configuration();
  if (committed.position().index() == 0) co_return HistoryVerdict::kConfirmed;
  unconfirmed_status_ = own;
  HistoryVerdict verdict = co_await SurveyHistory(own);
  for (Duration delay = kMinSurveyDelay;
       verdict == HistoryVerdict::kUnknown && !context_.is_dropped;
       delay = std::min(2 * delay, kMaxSurveyDelay)) {
    if (wait_status_.ok()) {
      wait_status_ = absl::UnavailableError(absl::StrFormat(
          "etcd and the replicas %s have not confirmed epoch %d of this node's "
          "log files. Start them; or, if the data directory is of a clone, "
          "restart this node with its own or an empty one; or else run `sivf "
          "node recover --accept-data-loss`",
          absl::StrJoin(GetMembers(committed), ", "),
          committed.position().epoch()));
      LogWarning("log %d: %s", context_.collection_id,
                 GetMessage(wait_status_));
    }
    co_await context_.WaitUntil(context_.GetTime() + delay,
                                [this] { return is_forced_; });
    if (!context_.is_dropped) verdict = co_await SurveyHistory(own);
  }
  unconfirmed_status_.reset();
  wait_status_ = absl::OkStatus();
  co_return verdict;
}

Task<bool> FileReview::CanRecoverWithoutFiles() {
  if (!(co_await ReadStoredEpoch(context_)).ok()) co_return false;
  const Replica& replica = context_.replica;
  StatusMap statuses = co_await context_.CollectStatuses(
      GetMembers(replica.GetConfiguration()), kGetStatus,
      proto::LogStatusRequest(),
      [](const StatusMap& /*statuses*/) { return false; });
  // It has every entry, and cannot be deposed without this replica.
  const bool has_leader_of_pair =
      std::ranges::any_of(statuses, [](const auto& status) {
        return status.second.is_leader() && status.second.is_recovered() &&
               !GetExcludedNodeId(status.second.configuration()).empty();
      });
  statuses[context_.node.node_id] = {};
  co_return has_leader_of_pair ||
      HasElectionQuorum(replica.GetConfiguration(), statuses);
}

std::optional<proto::LogReplicaStatus> FileReview::HandleStatusRequest(
    const proto::LogStatusRequest& request) {
  is_forced_ |= unconfirmed_status_ && request.ends_confirmation();
  return request.accepts_unconfirmed() ? unconfirmed_status_ : std::nullopt;
}

Task<HistoryVerdict> FileReview::SurveyHistory(
    const proto::LogReplicaStatus& own) {
  HistoryEvidence evidence{.is_forced = is_forced_};
  std::set<NodeId> node_ids;
  const auto add_members = [&](const Configuration& configuration) {
    for (const NodeId& node_id : GetMembers(configuration)) {
      if (node_id != context_.node.node_id) node_ids.insert(node_id);
    }
  };
  add_members(own.committed_configuration());
  add_members(own.configuration());
  if (const auto stored = co_await ReadEpochRecord(context_); stored.ok()) {
    const Configuration& committed = stored->record.committed_configuration();
    if (ConfirmsHistory(committed, own)) co_return HistoryVerdict::kConfirmed;
    add_members(committed);
    evidence.record = stored->record;
  }
  // CollectStatuses would let the replica learn unconfirmed configurations.
  proto::LogStatusRequest request;
  request.set_accepts_unconfirmed(true);
  std::vector<Result<proto::LogReplicaStatus>> calls;
  calls.reserve(node_ids.size());
  for (const NodeId& node_id : node_ids) {
    calls.push_back(context_.Call(node_id, kGetStatus, request));
  }
  const auto responses =
      co_await WaitForAll(context_.node.loop, std::move(calls));
  auto response = responses.begin();
  for (const NodeId& node_id : node_ids) {
    if (response->ok()) evidence.peers[node_id] = **response;
    ++response;
  }
  evidence.have_all_responded = evidence.peers.size() == node_ids.size();
  co_return JudgeHistory(own, evidence);
}

}  // namespace sivf::replication
