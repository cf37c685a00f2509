#include "coordinator/recall/recall_check.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <tuple>
#include <vector>

#include "coordinator/fanout/scan_cost.h"

namespace sivf {
namespace {

// The probe rule skips some near lists, so its lists reach beyond their count.
constexpr double kExactProbeFactor = 4;
constexpr double kQuantizedProbeFactor = 16;

// A query that probed few lists may lack neighbors far beyond 16 times as many,
// so a check may always scan this many components, in about 3 ms.
constexpr double kMinExactComponentCount = 1 << 24;
constexpr double kMinQuantizedComponentCount = 1 << 28;

// The parts of a query's CPU time that do not depend on its scanned rows.
constexpr Duration kWorkPerWorker = 10us;
constexpr Duration kWorkPerHit = 1us;
constexpr Duration kWorkPerList = 50ns;
constexpr Duration kUnbatchedWorkPerNode = 150us;

// Returns the lists that hold `component_count` components, at least
// `min_count` and at most all.
uint32_t CountLists(double component_count, double min_count,
                    const SegmentLayout& layout, uint32_t dimension) {
  const double stored_count =
      std::max(1.0, static_cast<double>(layout.GetRowCount()) * dimension);
  const double list_count = layout.GetMaxListCount();
  return static_cast<uint32_t>(
      std::min(std::max(min_count,
                        std::ceil(list_count * component_count / stored_count)),
               list_count));
}

}  // namespace

uint32_t CountCheapExactLists(const SegmentLayout& layout, uint32_t dimension) {
  return CountLists(kMinExactComponentCount, 1, layout, dimension);
}

std::vector<SearchOptions> MakeReferenceSearches(const SearchOptions& options,
                                                 uint32_t probe_count,
                                                 const SegmentLayout& layout,
                                                 uint32_t dimension) {
  const SearchOptions exact{
      .k = options.k,
      .probe_count =
          CountLists(kMinExactComponentCount, kExactProbeFactor * probe_count,
                     layout, dimension),
      .is_exact = true,
      .is_background = true,
      .compiled_filter = options.compiled_filter};
  if (exact.probe_count == layout.GetMaxListCount()) return {exact};
  SearchOptions wide = exact;
  wide.probe_count =
      CountLists(kMinQuantizedComponentCount,
                 kQuantizedProbeFactor * probe_count, layout, dimension);
  wide.is_exact = false;
  return {exact, wide};
}

Duration EstimateQueryWork(const SearchOptions& options,
                           const SearchStats& stats, uint32_t dimension) {
  return std::chrono::duration_cast<Duration>(
             EstimateRowScanTime(options.is_exact, dimension) *
             stats.scanned_row_count) +
         (kWorkPerWorker * stats.worker_count) + (kWorkPerHit * options.k) +
         (kWorkPerList * stats.probe_count);
}

Duration EstimateCheckWork(const SearchOptions& options,
                           const SearchStats* stats,
                           const SegmentLayout& layout, uint32_t dimension) {
  SearchStats total =
      stats != nullptr
          ? *stats
          : SearchStats{
                .probe_count = options.probe_count,
                .routing_count = 1,
                .worker_count = static_cast<uint32_t>(layout.GetWorkerCount()),
                .scanned_row_count = layout.GetRowCount() *
                                     options.probe_count /
                                     layout.GetMaxListCount()};
  total.scanned_row_count +=
      uint64_t{total.routing_count} * layout.GetMaxListCount();
  return EstimateQueryWork(options, total, dimension) +
         (kUnbatchedWorkPerNode * (total.worker_count + 1));
}

std::optional<double> ComputeSampleRecall(std::span<const Hit> hits,
                                          std::span<const Hit> reference_hits,
                                          size_t k) {
  std::vector<Hit> nearest(hits.begin(), hits.end());
  nearest.insert(nearest.end(), reference_hits.begin(), reference_hits.end());
  std::ranges::sort(nearest, {}, [](const Hit& hit) {
    return std::tie(hit.distance, hit.id);
  });
  nearest.erase(std::ranges::unique(nearest).begin(), nearest.end());
  nearest.resize(std::min(nearest.size(), k));
  if (nearest.empty()) return std::nullopt;
  const auto found_count = std::ranges::count_if(hits, [&](const Hit& hit) {
    return hit.distance <= nearest.back().distance;
  });
  return static_cast<double>(found_count) / static_cast<double>(nearest.size());
}

}  // namespace sivf
