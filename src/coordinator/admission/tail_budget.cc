#include "coordinator/admission/tail_budget.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/logging.h"
#include "metadata/manifest.h"
#include "metadata/snapshot_memory.h"
#include "metadata/state_limits.h"
#include "metadata/transaction_edits.h"

namespace sivf {
namespace {

// Only a write compacts a tail, so its removed rows must not by themselves
// cause refusals.
constexpr uint64_t kRemovedBytesDivisor = 4;

// An upsert is refused as early as one into a tail of this multiple of its
// size, so bulk loads leave room for small writes.
constexpr uint64_t kUpsertWeight = 32;

// A history below this fraction of the limit causes no refusal: every fold
// starts late, and the blocked tails of other collections must not matter then.
constexpr uint64_t kHistoryBytesDivisor = 32;

// Other coordinators do not know this one's updates in flight, so these may add
// only a fraction of the limit to a tail. That refuses no update which is
// smaller by the second factor.
constexpr uint64_t kPendingGrowthDivisor = 8;
constexpr uint64_t kSmallGrowthFactor = 16;

constexpr Duration kProposalTimeout = 5s;

// A tail counts as blocked if its requested flush takes longer, whatever the
// cause. Clients retry for 30 s.
constexpr Duration kFlushTimeout = 20s;

size_t CountLiveWorkers(const ClusterDirectory& directory) {
  const auto view = directory.GetView();
  if (view == nullptr) return 0;
  return std::ranges::count_if(view->members, [](const auto& entry) {
    return entry.second.is_live && entry.second.AcceptsSegments();
  });
}

bool AwaitsImportedModel(const proto::Manifest& manifest) {
  return manifest.current_fingerprint().empty() &&
         std::ranges::any_of(manifest.jobs(), [](const proto::Job& job) {
           return job.kind() == proto::Job::IMPORT &&
                  job.state() == proto::Job::RUNNING;
         });
}

// No retraining replaces a model that has the collection's `list_count`.
bool WouldTrainFinalModel(const std::shared_ptr<Collection>& collection) {
  const proto::Manifest& manifest = *collection->GetLatestSnapshot().manifest;
  return manifest.current_fingerprint().empty() &&
         manifest.settings().list_count() != 0;
}

}  // namespace

TailBudget::TailBudget(EventLoop& loop, const ClusterDirectory& directory,
                       CollectionRegistry& registry, uint64_t limit_bytes)
    : loop_(loop),
      directory_(directory),
      registry_(registry),
      limit_bytes_(limit_bytes) {
  const auto memory = std::make_shared<TailMemory>(
      TailMemory{.max_removed_bytes = limit_bytes / kRemovedBytesDivisor,
                 .max_bytes = 2 * limit_bytes});
  registry.AddListener(
      {.on_open =
           [memory](const std::shared_ptr<Collection>& collection) {
             collection->SetTailMemory(memory);
           },
       .on_drop = [this](CollectionId id) { requests_.erase(id); }});
}

absl::StatusOr<std::shared_ptr<const TailBudget::Growth>>
TailBudget::AdmitWrite(Collection& collection, uint64_t request_bytes,
                       uint64_t growth_bytes) {
  std::erase_if(growths_, [](const auto& growth) { return growth.expired(); });
  const uint64_t pending_bytes = CountGrowthBytes(collection);
  if (std::min(pending_bytes, kSmallGrowthFactor * growth_bytes) >
      limit_bytes_ / kPendingGrowthDivisor) {
    return absl::ResourceExhaustedError(absl::StrFormat(
        "other updates by filter are adding %d bytes to the tail of collection "
        "'%s'; retry after them",
        pending_bytes, collection.GetName()));
  }
  auto growth =
      std::make_shared<const Growth>(collection.GetId(), growth_bytes);
  if (growth_bytes > 0) growths_.push_back(growth);
  const size_t worker_count = CountLiveWorkers(directory_);
  uint64_t flushable_bytes = 0;
  uint64_t blocked_bytes = 0;
  uint64_t total_history_bytes = 0;
  for (const auto& [id, owner] : registry_.GetCollections()) {
    total_history_bytes +=
        EstimateOverdueHistoryBytes(owner->GetLatestSnapshot());
    const uint64_t byte_count =
        owner->EstimateTailBytes() + CountGrowthBytes(*owner);
    if (byte_count == 0) continue;
    const bool is_flushable = FindFlushObstacle(*owner, worker_count).empty();
    (is_flushable ? flushable_bytes : blocked_bytes) += byte_count;
  }
  blocked_bytes += total_history_bytes;
  // Deletes are never refused, so a group can be far beyond its limit.
  const auto get_limit = [this](uint64_t other_group_bytes) {
    return limit_bytes_ -
           (std::min(4 * limit_bytes_ / 3, other_group_bytes) / 2);
  };
  if (flushable_bytes > get_limit(blocked_bytes)) {
    RequestFlushes(worker_count, get_limit(blocked_bytes) / 2);
  }
  if (total_history_bytes > limit_bytes_ / kHistoryBytesDivisor &&
      blocked_bytes > get_limit(flushable_bytes) / 2) {
    RequestFolds();
  }

  const auto is_admitted = [request_bytes](uint64_t own_bytes,
                                           uint64_t group_bytes,
                                           uint64_t limit) {
    own_bytes =
        std::max(own_bytes, std::min(kUpsertWeight * request_bytes, limit / 2));
    return (3 * group_bytes) + own_bytes < 4 * limit;
  };
  if (const uint64_t history_bytes =
          EstimateOverdueHistoryBytes(collection.GetLatestSnapshot());
      history_bytes > limit_bytes_ / kHistoryBytesDivisor &&
      !is_admitted(history_bytes, blocked_bytes, get_limit(flushable_bytes))) {
    return absl::ResourceExhaustedError(absl::StrFormat(
        "the unfolded writes of collection '%s' occupy %d bytes of this node's "
        "memory, and their limit together with the blocked tails is %d; retry "
        "after they are folded into the segments, or raise --memory-budget-mib",
        collection.GetName(), history_bytes, get_limit(flushable_bytes)));
  }
  const std::string_view obstacle = FindFlushObstacle(collection, worker_count);
  const auto [group_bytes, limit] =
      obstacle.empty() ? std::pair(flushable_bytes, get_limit(blocked_bytes))
                       : std::pair(blocked_bytes, get_limit(flushable_bytes));
  if (is_admitted(collection.EstimateTailBytes() + CountGrowthBytes(collection),
                  group_bytes, limit)) {
    return growth;
  }
  if (obstacle.empty()) {
    return absl::ResourceExhaustedError(absl::StrFormat(
        "the tails occupy %d bytes of this node's memory and their limit is "
        "%d; retry after their flush, or raise --memory-budget-mib",
        group_bytes, limit));
  }
  return absl::ResourceExhaustedError(absl::StrFormat(
      "the blocked tails occupy %d bytes of this node's memory and their limit "
      "is %d; the tail of collection '%s' is not flushed because %s",
      group_bytes, limit, collection.GetName(), obstacle));
}

uint64_t TailBudget::CountGrowthBytes(const Collection& collection) const {
  uint64_t byte_count = 0;
  for (const std::weak_ptr<const Growth>& pointer : growths_) {
    const auto growth = pointer.lock();
    if (growth != nullptr && growth->collection_id == collection.GetId()) {
      byte_count += growth->byte_count;
    }
  }
  return byte_count;
}

uint64_t TailBudget::CountFlushedBytes(const Collection& collection) const {
  return collection.GetLatestSnapshot().tail.GetStoredByteCount() +
         CountGrowthBytes(collection);
}

std::string_view TailBudget::FindFlushObstacle(const Collection& collection,
                                               size_t worker_count) {
  const proto::Manifest& manifest = *collection.GetLatestSnapshot().manifest;
  if (!manifest.settings().auto_compaction()) {
    return "auto_compaction is off; call compact";
  }
  if (worker_count < kMinReplicationFactor) {
    return "fewer than 2 workers are live";
  }
  if (AwaitsImportedModel(manifest)) return "its first import is running";
  if (!IsFlushRequested(manifest)) return "";
  PendingRequest& request = requests_[collection.GetId()];
  if (request.index <= manifest.flushed_index()) {
    request = {manifest.flush_request_index(), loop_.GetTime()};
  }
  if (loop_.GetTime() < request.observation_time + kFlushTimeout) return "";
  return "its flush is slow or fails; see the controller's log";
}

void TailBudget::RequestFlushes(size_t worker_count, uint64_t max_kept_bytes) {
  std::vector<std::shared_ptr<Collection>> candidates;
  uint64_t kept_bytes = 0;
  uint64_t final_model_bytes = 0;
  for (const auto& [id, collection] : registry_.GetCollections()) {
    if (CountFlushedBytes(*collection) == 0 || proposing_ids_.contains(id) ||
        IsFlushRequested(*collection->GetLatestSnapshot().manifest) ||
        !FindFlushObstacle(*collection, worker_count).empty()) {
      continue;
    }
    candidates.push_back(collection);
    kept_bytes += CountFlushedBytes(*collection);
    if (WouldTrainFinalModel(collection)) {
      final_model_bytes += CountFlushedBytes(*collection);
    }
  }
  // The ID breaks ties, so that all nodes select the same collections.
  std::ranges::sort(
      candidates, std::ranges::greater(), [this](const auto& collection) {
        return std::pair(CountFlushedBytes(*collection), collection->GetId());
      });
  for (const auto& collection : candidates) {
    if (kept_bytes <= max_kept_bytes) break;
    if (WouldTrainFinalModel(collection)) {
      if (final_model_bytes <= max_kept_bytes) continue;
      final_model_bytes -= CountFlushedBytes(*collection);
    }
    kept_bytes -= CountFlushedBytes(*collection);
    LogInfo("collection %s: requesting a flush to free %d bytes of memory",
            collection->GetName(), CountFlushedBytes(*collection));
    proto::Command command;
    command.mutable_request_flush();
    Spawn(loop_, ProposeRequest(collection, command, proposing_ids_));
  }
}

void TailBudget::RequestFolds() {
  for (const auto& [id, collection] : registry_.GetCollections()) {
    const Snapshot& snapshot = collection->GetLatestSnapshot();
    const uint64_t byte_count = EstimateOverdueHistoryBytes(snapshot);
    if (byte_count == 0 || fold_proposing_ids_.contains(id)) continue;
    const HistoryRetention retention(snapshot.manifest);
    if (IsFoldRequested(snapshot, retention.segment_index,
                        retention.segment_edit_index)) {
      continue;
    }
    LogInfo("collection %s: requesting a fold to free %d bytes of memory",
            collection->GetName(), byte_count);
    proto::Command command;
    command.mutable_request_fold();
    Spawn(loop_, ProposeRequest(collection, command, fold_proposing_ids_));
  }
}

// A later write repeats a proposal that has failed.
Task<> TailBudget::ProposeRequest(std::shared_ptr<Collection> collection,
                                  proto::Command command,
                                  std::set<CollectionId>& proposing_ids) {
  proposing_ids.insert(collection->GetId());
  (co_await collection->Propose(command, loop_.GetTime() + kProposalTimeout))
      .IgnoreError();
  proposing_ids.erase(collection->GetId());
}

}  // namespace sivf
