#include "coordinator/admission/tail_budget.h"

#include <algorithm>
#include <memory>

namespace sivf {
namespace {

// Only a write compacts a tail, so its removed rows must not by themselves
// cause refusals.
constexpr uint64_t kRemovedBytesDivisor = 4;

// Returns whether the tail will be flushed without any further request.
bool IsFlushExpected(const Snapshot& snapshot) {
  const proto::Manifest& manifest = *snapshot.manifest;
  if (snapshot.tail.GetRowCount() == 0) return false;
  return (manifest.settings().auto_compaction() &&
          !manifest.current_fingerprint().empty()) ||
         std::ranges::any_of(manifest.jobs(), [](const proto::Job& job) {
           return job.kind() == proto::Job::COMPACT &&
                  job.state() == proto::Job::RUNNING;
         });
}

bool HasAutoCompaction(const Collection& collection) {
  return collection.GetLatestSnapshot().manifest->settings().auto_compaction();
}

// Returns the tail memory of `owner` that counts for an upsert into `target`.
uint64_t CountTailBytes(Collection& owner, const Collection& target) {
  const uint64_t byte_count = owner.EstimateTailBytes();
  const Snapshot& snapshot = owner.GetLatestSnapshot();
  const bool counts_stored_rows =
      IsFlushExpected(snapshot) ||
      (!HasAutoCompaction(owner) && !HasAutoCompaction(target));
  return counts_stored_rows ? byte_count
                            : byte_count - snapshot.tail.GetStoredByteCount();
}

}  // namespace

TailBudget::TailBudget(CollectionRegistry& registry, uint64_t limit_bytes)
    : registry_(registry), limit_bytes_(limit_bytes) {
  registry.AddListener(
      {.on_open = [limit_bytes](const std::shared_ptr<Collection>& collection) {
        collection->SetMaxRemovedTailBytes(limit_bytes / kRemovedBytesDivisor);
      }});
}

absl::Status TailBudget::CheckUpsert(Collection& collection) const {
  const auto& collections = registry_.GetCollections();
  const uint64_t own_bytes = CountTailBytes(collection, collection);
  // A smaller tail may have to grow until its flush is due.
  const bool is_large = own_bytes >= limit_bytes_ / 2;
  if (!is_large && own_bytes * collections.size() < limit_bytes_) {
    return absl::OkStatus();
  }
  uint64_t total_bytes = 0;
  for (const auto& [id, open_collection] : collections) {
    total_bytes += CountTailBytes(*open_collection, collection);
  }
  const uint64_t max_bytes = is_large ? limit_bytes_ : 2 * limit_bytes_;
  if (total_bytes < max_bytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(absl::StrFormat(
      "the tails occupy %d bytes of this node's memory and their limit is %d; "
      "retry after compaction, or raise --memory-budget-mib",
      total_bytes, max_bytes));
}

}  // namespace sivf
