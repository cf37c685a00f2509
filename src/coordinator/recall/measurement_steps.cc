#include "coordinator/recall/measurement_steps.h"

#include <algorithm>
#include <string_view>

#include "absl/container/flat_hash_map.h"
#include "coordinator/fanout/scan_cost.h"

namespace sivf {
namespace {

// A row of fewer dimensions is hardly cheaper.
constexpr uint32_t kMinDimension = 128;

// A float32 from a disk that delivers 200 MB/s.
constexpr Picoseconds kComponentReadTime = 20ns;

Picoseconds EstimateRowTime(bool is_exact, uint32_t dimension) {
  return EstimateRowScanTime(is_exact, std::max(dimension, kMinDimension));
}

}  // namespace

std::vector<std::shared_ptr<const proto::Manifest>> SplitSegments(
    const proto::Manifest& manifest, size_t query_count, Duration step_work) {
  const uint32_t dimension = manifest.settings().dimension();
  const double max_row_count =
      step_work /
      ((EstimateRowTime(/*is_exact=*/true, dimension) * query_count) +
       (kComponentReadTime * dimension));
  struct HolderPosition {
    size_t slice_index = 0;
    double row_count = 0;  // In that slice.
  };
  absl::flat_hash_map<std::string_view, HolderPosition> positions;
  std::vector<std::shared_ptr<proto::Manifest>> slices;
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    HolderPosition& position = positions[segment.node_ids(0)];
    const auto row_count = static_cast<double>(segment.row_count());
    if (position.row_count > 0 &&
        position.row_count + row_count > max_row_count) {
      position = {position.slice_index + 1};
    }
    position.row_count += row_count;
    if (position.slice_index == slices.size()) {
      slices.push_back(std::make_shared<proto::Manifest>());
      *slices.back()->mutable_models() = manifest.models();
    }
    *slices[position.slice_index]->add_segments() = segment;
  }
  return {slices.begin(), slices.end()};
}

size_t GetStepQueryCount(const SegmentLayout& layout, uint32_t dimension,
                         bool is_exact, Duration step_work) {
  const uint64_t worker_row_count =
      1 + (layout.GetRowCount() / std::max<size_t>(layout.GetWorkerCount(), 1));
  return static_cast<size_t>(std::max(
      1.0,
      step_work / (EstimateRowTime(is_exact, dimension) * worker_row_count)));
}

}  // namespace sivf
