#include "coordinator/admission/tail_budget.h"

#include <memory>

namespace sivf {
namespace {

// Only a write compacts a tail, so its removed rows must not by themselves
// cause refusals.
constexpr uint64_t kRemovedBytesDivisor = 4;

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
  const uint64_t own_bytes = collection.EstimateTailBytes();
  // A smaller tail may have to grow until its flush is due.
  const bool is_large = own_bytes >= limit_bytes_ / 2;
  if (!is_large && own_bytes * collections.size() < limit_bytes_) {
    return absl::OkStatus();
  }
  uint64_t total_bytes = 0;
  for (const auto& [id, open_collection] : collections) {
    total_bytes += open_collection->EstimateTailBytes();
  }
  const uint64_t max_bytes = is_large ? limit_bytes_ : 2 * limit_bytes_;
  if (total_bytes < max_bytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(absl::StrFormat(
      "the tails occupy %d bytes of this node's memory and their limit is %d; "
      "retry after compaction, or raise --memory-budget-mib",
      total_bytes, max_bytes));
}

}  // namespace sivf
