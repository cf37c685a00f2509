#include "coordinator/recall/graded_reference.h"

#include <utility>

#include "coordinator/recall/reference_search.h"

namespace sivf {
namespace {

// The near lists per list of the default search.
constexpr uint32_t kNearListFactor = 16;
constexpr double kMaxNearListShare = 0.25;
constexpr uint64_t kMinRowCount = 4'000'000;

// GetCalibrationReferenceMargins turns these into 2 and 1.25 times the default
// margin of lists.
constexpr float kNearListMargin = 1.6F;
constexpr float kFarListMargin = 1;

// Hits in far lists are the likeliest to lie beyond a bound, so a greater share
// of them suggests that others were lost.
constexpr double kMaxFarHitShare = 1.0 / 32;

}  // namespace

bool AllowsGradedReference(const SegmentLayout& layout, uint32_t probe_count) {
  return layout.GetRowCount() >= kMinRowCount && probe_count > 0 &&
         kNearListFactor * probe_count <=
             kMaxNearListShare * layout.GetMaxListCount();
}

ReferenceResults SearchGradedReference(
    SearchOptions wide,
    absl::FunctionRef<ReferenceResults(SearchOptions)> search) {
  SearchOptions near_options = wide;
  near_options.is_reference = false;
  near_options.probe_count *= kNearListFactor;
  near_options.trial_list_margin = kNearListMargin;
  SIVF_CO_ASSIGN_OR_RETURN(std::vector<SearchResult> results,
                           co_await search(std::move(near_options)));
  SearchOptions far_options = wide;
  far_options.trial_list_margin = kFarListMargin;
  SIVF_CO_ASSIGN_OR_RETURN(std::vector<SearchResult> far_results,
                           co_await search(std::move(far_options)));
  for (size_t i = 0; i < results.size(); ++i) {
    const double near_share =
        ComputeSampleRecall(results[i].hits, far_results[i].hits, wide.k)
            .value_or(1);
    if (1 - near_share > kMaxFarHitShare) co_return co_await search(wide);
    MergeResults(std::move(far_results[i]), results[i]);
  }
  co_return results;
}

}  // namespace sivf
