#include "coordinator/recall/reference_search.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <tuple>
#include <vector>

#include "coordinator/fanout/scan_cost.h"

namespace sivf {
namespace {

// An exact search may scan this many components: for each query if those are
// all, and otherwise for a sample of the queries.
constexpr double kMaxCheapComponentCount = 1 << 22;
constexpr double kMaxExactComponentCount = 1 << 24;

constexpr Duration kWorkPerHit = 1us;
constexpr Duration kWorkPerList = 50ns;
constexpr Duration kWorkPerNode = 200us;

double CountComponents(const SegmentLayout& layout, uint32_t dimension) {
  return std::max(1.0, static_cast<double>(layout.GetRowCount()) * dimension);
}

}  // namespace

bool AllowsExactReference(const SegmentLayout& layout, uint32_t dimension) {
  return CountComponents(layout, dimension) <= kMaxCheapComponentCount;
}

SearchOptions MakeWideReference(SearchOptions options, uint32_t probe_count,
                                const SegmentLayout& layout) {
  options.is_reference = true;
  options.is_exact = false;
  options.probe_count =
      probe_count != 0 ? probe_count
                       : static_cast<uint32_t>(
                             std::ceil(std::sqrt(layout.GetMaxListCount())));
  return options;
}

SearchOptions MakeExactReference(SearchOptions options,
                                 const SegmentLayout& layout,
                                 uint32_t dimension) {
  const double list_count = layout.GetMaxListCount();
  options.is_exact = true;
  options.probe_count = static_cast<uint32_t>(
      std::min(list_count, std::ceil(list_count * kMaxExactComponentCount /
                                     CountComponents(layout, dimension))));
  return options;
}

Duration EstimateUnreportedWork(const SearchOptions& options,
                                const SearchStats& stats,
                                const SegmentLayout& layout,
                                uint32_t dimension) {
  const uint64_t compared_count =
      stats.tail_row_count +
      (uint64_t{stats.routing_count} * layout.GetMaxListCount());
  return std::chrono::duration_cast<Duration>(
             (EstimateRowScanTime(/*is_exact=*/true, dimension) *
              compared_count) +
             (kTailClauseTime * options.filter_clause_count *
              stats.tail_row_count)) +
         (kWorkPerNode * (stats.worker_count + 1)) + (kWorkPerHit * options.k) +
         (kWorkPerList * stats.probe_count);
}

std::vector<Hit> MergeHits(std::span<const Hit> left,
                           std::span<const Hit> right) {
  std::vector<Hit> hits(left.begin(), left.end());
  hits.insert(hits.end(), right.begin(), right.end());
  std::ranges::sort(
      hits, {}, [](const Hit& hit) { return std::tie(hit.distance, hit.id); });
  hits.erase(std::ranges::unique(hits).begin(), hits.end());
  return hits;
}

std::optional<double> ComputeSampleRecall(std::span<const Hit> hits,
                                          std::span<const Hit> reference_hits,
                                          size_t k) {
  std::vector<Hit> nearest = MergeHits(hits, reference_hits);
  nearest.resize(std::min(nearest.size(), k));
  if (nearest.empty()) return std::nullopt;
  const auto found_count = std::ranges::count_if(hits, [&](const Hit& hit) {
    return hit.distance <= nearest.back().distance;
  });
  return static_cast<double>(found_count) / static_cast<double>(nearest.size());
}

}  // namespace sivf
