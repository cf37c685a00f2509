#include "log/feed_client.h"

#include <algorithm>
#include <utility>

#include "base/logging.h"
#include "cluster/cluster_directory.h"
#include "log/epoch_store.h"
#include "log/feed_tree.h"

namespace sivf::replication {
namespace {

// Building the tree takes time linear in the node count, so it is cached.
constexpr Duration kTreeLifetime = 500ms;

// How long a source that failed is avoided.
constexpr Duration kSourcePenalty = 3s;

// A new log's parent opens it within milliseconds, so retries start quickly.
constexpr Duration kMinRetryDelay = 2ms;
constexpr Duration kMaxRetryDelay = 500ms;

// A parent that sends large batches is congested, not paused. If every node
// then fetched the same entries from the replicas, their links would saturate.
// The same holds while a large entry, such as a commit, descends the tree.
constexpr Duration kHedgePausePerByte = 500ns;

// Covers a leader change.
constexpr Duration kRequestLifetime = 3s;

// Every read of these nodes waits for the latest entries, and their event loops
// limit the rate of searches.
std::vector<NodeId> GetDedicatedCoordinatorIds(
    const ClusterDirectory* directory) {
  std::vector<NodeId> node_ids;
  if (directory == nullptr) return node_ids;
  if (const auto view = directory->GetView()) {
    for (const auto& [node_id, member] : view->members) {
      if (member.is_live && member.registration.is_coordinator() &&
          !member.registration.is_worker())
        node_ids.push_back(node_id);
    }
  }
  return node_ids;
}

}  // namespace

FeedClient::FeedClient(LogContext& context, Applier& applier,
                       PeerHealth& health, const ReadIndexClient& read_index,
                       LogService::GetLiveNodeIds get_live_node_ids)
    : context_(context),
      applier_(applier),
      health_(health),
      read_index_(read_index),
      get_live_node_ids_(std::move(get_live_node_ids)) {}

Task<> FeedClient::Run() {
  EventLoop& loop = context_.node.loop;
  Duration retry_delay = kMinRetryDelay;
  while (!context_.is_dropped) {
    if (context_.replica.IsLeader() ||
        context_.GetTime() < context_.replication_expiry_time) {
      co_await SleepFor(loop, kHeartbeatInterval);
      continue;
    }
    const NodeId parent = SelectParent();
    const LogIndex old_index = context_.replica.GetStableIndex();
    const MonotonicTime start_time = context_.GetTime();
    if ((co_await Fetch(parent, /*is_parent=*/true)).ok()) {
      // A replica polls only if it lags, so it tries its sources in turn.
      if (context_.replica.IsStoring() &&
          context_.replica.GetStableIndex() == old_index) {
        failure_times_[parent] = context_.GetTime();
      }
      retry_delay = kMinRetryDelay;
      if (ShouldPacePolls(old_index)) {
        if (GetMissingIndex() != 0) context_.feed_pacer.RecordWait();
        co_await context_.feed_pacer.WaitForNextPoll();
      }
      continue;
    }
    failure_times_[parent] = context_.GetTime();
    if (retry_delay == kMaxRetryDelay ||
        context_.GetTime() - start_time >= 2 * kCallTimeout) {
      // All replicas that this node knows may have been replaced.
      (co_await ReadStoredEpoch(context_)).IgnoreError();
    }
    co_await SleepFor(loop, retry_delay);
    retry_delay = std::min(2 * retry_delay, kMaxRetryDelay);
  }
}

void FeedClient::RequestIndex(LogIndex index) {
  if (index <= context_.replica.GetStableIndex()) return;
  context_.feed_pacer.RecordWait();
  if (context_.GetTime() >= request_expiry_time_) requested_index_ = 0;
  if (index >= requested_index_) {
    requested_index_ = index;
    request_expiry_time_ = context_.GetTime() + kRequestLifetime;
  }
  if (!std::exchange(is_fetching_missing_entries_, true)) {
    context_.SpawnTask(FetchMissingEntries());
  }
}

NodeId FeedClient::SelectParent() {
  const MonotonicTime now = context_.GetTime();
  if (now >= sources_expiry_time_) {
    const NodeId& node_id = context_.node.node_id;
    const std::vector<NodeId> replica_ids =
        GetMembers(context_.replica.GetConfiguration());
    const std::vector<NodeId> live_ids = get_live_node_ids_();
    const std::vector<NodeId> leaf_ids =
        GetDedicatedCoordinatorIds(context_.options.directory);
    sources_ = GetFeedSources(node_id, replica_ids, live_ids,
                              context_.collection_id, leaf_ids);
    is_below_relay_ = sources_.size() > replica_ids.size();
    is_paced_ = HasFeedRelays(live_ids.size(), replica_ids.size()) &&
                !context_.replica.IsStoring() &&
                std::ranges::count(leaf_ids, node_id) == 0;
    // Only the leader is certain to hold what a lagging replica lacks.
    if (context_.replica.IsStoring() && !context_.last_leader_node_id.empty()) {
      sources_.insert(sources_.begin(), context_.last_leader_node_id);
    }
    sources_expiry_time_ = now + kTreeLifetime;
  }
  std::erase_if(failure_times_, [&](const auto& failure) {
    return now >= failure.second + kSourcePenalty;
  });
  // The first source without a failure, or else the one that failed first.
  return std::ranges::min(sources_, {}, [this](const NodeId& node_id) {
    const auto failure = failure_times_.find(node_id);
    return failure == failure_times_.end() ? MonotonicTime::min()
                                           : failure->second;
  });
}

// A large batch is a part of a backlog, or already amortizes its messages.
bool FeedClient::ShouldPacePolls(LogIndex old_index) const {
  return is_paced_ && context_.replica.GetStableIndex() > old_index &&
         last_response_bytes_ < context_.options.batch_bytes / 2;
}

LogIndex FeedClient::GetMissingIndex() const {
  const LogIndex index = std::max(
      applier_.GetAwaitedIndex(),
      context_.GetTime() < request_expiry_time_ ? requested_index_ : 0);
  return index > context_.replica.GetStableIndex() ? index : 0;
}

Task<> FeedClient::FetchMissingEntries() {
  const Replica& replica = context_.replica;
  for (LogIndex index = GetMissingIndex(); index != 0 && !context_.is_dropped;
       index = GetMissingIndex()) {
    const bool has_arrived = co_await context_.WaitUntil(
        context_.GetTime() + kHedgeDelay,
        [&] { return replica.GetStableIndex() >= index; });
    if (!has_arrived && context_.is_loaded &&
        context_.GetTime() >= earliest_direct_fetch_time_) {
      StartDirectFetch();
    }
  }
  is_fetching_missing_entries_ = false;
}

void FeedClient::StartDirectFetch() {
  const LogIndex witness_index = read_index_.GetWitness().position().index();
  for (const NodeId& node_id :
       health_.Rank(GetMembers(context_.replica.GetConfiguration()),
                    context_.node.loop.GenerateRandomBits())) {
    // A pending fetch suffices, unless it lacks the witness of a missing entry.
    const auto pending = direct_fetches_.find(node_id);
    if (node_id == context_.node.node_id ||
        (pending != direct_fetches_.end() &&
         witness_index <=
             std::max(pending->second, context_.replica.GetStableIndex()))) {
      continue;
    }
    direct_fetches_[node_id] = witness_index;
    context_.SpawnTask(Fetch(node_id, /*is_parent=*/false),
                       [this, node_id](const absl::Status& status) {
                         direct_fetches_.erase(node_id);
                         if (!status.ok())
                           health_.MarkSuspect(node_id, context_.GetTime());
                       });
    return;
  }
}

Task<absl::Status> FeedClient::Fetch(NodeId node_id, bool is_parent) {
  proto::LogFetchRequest request;
  request.set_after_index(context_.replica.GetStableIndex());
  *request.mutable_witness() = read_index_.GetWitness();
  request.set_is_urgent(is_parent && context_.feed_pacer.StartPoll());
  request.set_omits_large_entries(!is_parent && is_below_relay_ &&
                                  !has_awaited_large_entry_);
  const MonotonicTime start_time = context_.GetTime();
  AdaptiveTimeout& timeout =
      fetch_timeouts_.try_emplace(node_id, kCallTimeout, kMaxTransferTimeout)
          .first->second;
  auto result =
      co_await context_.Call(node_id, kFetch, request, timeout.GetTimeout());
  timeout.RecordCall(result.status(), context_.GetTime() - start_time);
  SIVF_CO_ASSIGN_OR_RETURN(proto::LogFetchResponse response, std::move(result));
  if (is_parent) {
    last_response_bytes_ = response.ByteSizeLong();
    earliest_direct_fetch_time_ =
        context_.GetTime() + (kHedgePausePerByte * last_response_bytes_);
    has_awaited_large_entry_ = false;
  } else if (response.omitted_byte_count() > 0 &&
             context_.replica.GetStableIndex() == request.after_index()) {
    earliest_direct_fetch_time_ =
        context_.GetTime() +
        (kHedgePausePerByte * response.omitted_byte_count());
    has_awaited_large_entry_ = true;
  }
  Replica& replica = context_.replica;
  SIVF_CO_RETURN_IF_ERROR(context_.LearnHistory(
      node_id,
      {response.committed_configuration(), GetEndPosition(response.batch())}));
  SIVF_CO_RETURN_IF_ERROR(context_.CheckBatch(node_id, response.batch()));
  replica.LearnStableEntries(std::move(*response.mutable_batch()));
  context_.changed.NotifyAll();
  if (!response.needs_checkpoint() ||
      replica.GetStableIndex() > request.after_index()) {
    co_return absl::OkStatus();
  }
  if (std::exchange(is_fetching_checkpoint_, true)) {
    co_await context_.WaitUntil(context_.GetTime() + kPollDuration,
                                [this] { return !is_fetching_checkpoint_; });
    co_return absl::OkStatus();
  }
  const absl::Status status = co_await FetchCheckpoint(node_id);
  is_fetching_checkpoint_ = false;
  context_.changed.NotifyAll();
  co_return status;
}

Result<Checkpoint> FeedClient::DownloadCheckpoint(const NodeId& node_id) {
  const Semaphore::Permit slot = co_await context_.transfer_slots.Acquire();
  proto::LogCheckpointRequest request;
  request.set_after_index(context_.replica.GetStableIndex());
  Checkpoint checkpoint;
  do {
    request.set_offset(checkpoint.data.size());
    SIVF_CO_ASSIGN_OR_RETURN(
        const proto::LogCheckpointResponse response,
        co_await context_.Call(node_id, kReadCheckpoint, request,
                               kMaxTransferTimeout));
    if (request.offset() == 0) {
      checkpoint.header = response.header();
      checkpoint.data.reserve(checkpoint.header.byte_count());
    } else if (response.header().checksum() != checkpoint.header.checksum()) {
      co_return absl::AbortedError(
          absl::StrFormat("%s has replaced checkpoint %d", node_id,
                          checkpoint.header.position().index()));
    }
    checkpoint.data += response.chunk();
  } while (checkpoint.data.size() < checkpoint.header.byte_count());
  co_return checkpoint;
}

Task<absl::Status> FeedClient::FetchCheckpoint(const NodeId& node_id) {
  SIVF_CO_ASSIGN_OR_RETURN(Checkpoint checkpoint,
                           co_await DownloadCheckpoint(node_id));
  absl::Status status =
      co_await RunOn(context_.node.loop, context_.node.disk_executor,
                     [&] { return checkpoint.Verify(); });
  if (status.ok()) {
    auto parsed = co_await applier_.ParseCheckpoint(std::move(checkpoint));
    status = parsed.status();
    if (status.ok()) status = applier_.InstallCheckpoint(*std::move(parsed));
  }
  if (!status.ok()) {
    LogWarning("log %d: cannot restore the checkpoint of %s: %s",
               context_.collection_id, node_id, GetMessage(status));
  }
  co_return status;
}

}  // namespace sivf::replication
