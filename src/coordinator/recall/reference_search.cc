#include "coordinator/recall/reference_search.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <iterator>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "coordinator/fanout/scan_cost.h"

namespace sivf {
namespace {

// An exact search may scan this many components: for each query if those are
// all, and otherwise for a sample of the queries.
constexpr double kMaxCheapComponentCount = 1 << 22;
constexpr double kMaxExactComponentCount = 1 << 24;
constexpr double kMaxLossyComponentCountPerWorker = 1 << 28;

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
                                 uint32_t dimension, bool are_codes_lossy) {
  const double component_count = are_codes_lossy
                                     ? kMaxLossyComponentCountPerWorker *
                                           static_cast<double>(std::max<size_t>(
                                               layout.GetWorkerCount(), 1))
                                     : kMaxExactComponentCount;
  const double list_count = layout.GetMaxListCount();
  options.is_exact = true;
  options.probe_count = static_cast<uint32_t>(
      std::min(list_count, std::ceil(list_count * component_count /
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

void MergeResults(SearchResult other, SearchResult& result) {
  absl::flat_hash_map<RowId, std::string> records;
  for (SearchResult* source : {&result, &other}) {
    for (size_t i = 0; i < source->attribute_records.size(); ++i) {
      records.try_emplace(source->hits[i].id,
                          std::move(source->attribute_records[i]));
    }
  }
  result.hits = MergeHits(result.hits, other.hits);
  result.attribute_records.clear();
  if (records.empty()) return;
  for (const Hit& hit : result.hits) {
    result.attribute_records.push_back(std::move(records[hit.id]));
  }
}

std::optional<double> ComputeGroupRecall(std::span<const Hit> hits,
                                         std::span<const Hit> reference_hits) {
  if (reference_hits.empty()) return std::nullopt;
  std::vector<Hit> found_hits;
  std::ranges::set_intersection(hits, reference_hits,
                                std::back_inserter(found_hits), {},
                                &Hit::distance, &Hit::distance);
  return static_cast<double>(found_hits.size()) /
         static_cast<double>(reference_hits.size());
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
