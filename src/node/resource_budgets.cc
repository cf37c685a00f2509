#include "node/resource_budgets.h"

#include <algorithm>

namespace sivf {

void FitBudgetsToMemory(uint64_t memory_bytes, NodeOptions& node,
                        HttpLimits& http) {
  constexpr uint64_t kFullBudgetMemoryBytes = uint64_t{8} << 30;
  // A build holds a segment of up to 512 MiB by default, and its codes.
  constexpr uint64_t kMemoryBytesPerBuild = uint64_t{3} << 29;
  const double share =
      std::min(1.0, static_cast<double>(memory_bytes) / kFullBudgetMemoryBytes);
  const auto scale_budget = [share](uint64_t& budget, uint64_t minimum) {
    budget = std::max<uint64_t>(minimum, share * budget);
  };
  scale_budget(http.max_in_flight_bytes, 2 * kMaxBodyBytes);
  scale_budget(http.max_response_bytes, kMaxBodyBytes);
  scale_budget(node.coordinator.max_get_bytes, kMaxBodyBytes);
  scale_budget(node.coordinator.max_upsert_bytes, kMaxBodyBytes / 2);
  scale_budget(node.log.max_retained_bytes, 2 * kMaxBodyBytes);
  scale_budget(node.coordinator.max_extra_list_count, kMaxListCount);
  // A checkpoint holds up to three further copies of a tail. Half of the
  // minimum exceeds a tail whose flush is due.
  node.coordinator.max_tail_bytes =
      std::max(memory_bytes / 4, uint64_t{192} << 20);
  node.controller.max_replaced_bitmap_bytes =
      node.coordinator.max_tail_bytes / 2;
  // A sample's codes add a quarter to its size.
  node.worker.max_training_sample_bytes = memory_bytes / 4;
  node.worker.max_concurrent_builds =
      std::clamp<uint64_t>(memory_bytes / kMemoryBytesPerBuild, 1,
                           node.worker.max_concurrent_builds);
}

void FitConnectionsToDescriptors(uint64_t descriptor_limit, HttpLimits& http) {
  http.max_connection_count =
      std::min(http.max_connection_count,
               descriptor_limit / 2 / HttpLimits::kSocketsPerConnectionSlot);
}

}  // namespace sivf
