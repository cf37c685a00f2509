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
