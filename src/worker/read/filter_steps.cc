#include "worker/read/filter_steps.h"

#include <algorithm>
#include <bit>
#include <climits>

namespace sivf {
namespace {

constexpr double kBytesPerNanosecond = TimeSlice::kMaxBytes / 1e6;

// Leaves room in a slice for the caller's work on each row.
constexpr size_t kMaxStepRowCount = 16'384;

}  // namespace

uint64_t EstimateBindingBytes(std::string_view filter,
                              const LiveSegment& live) {
  // Each few bytes of a filter cause a binary search in each segment.
  constexpr uint64_t kWorkBytesPerFilterByte = 64;
  return (filter.size() * kWorkBytesPerFilterByte) +
         (live.segment->GetRowCount() / CHAR_BIT);
}

uint64_t EstimateRowBytes(const RowMatcher& matcher) {
  return static_cast<uint64_t>(matcher.GetRowNanoseconds() *
                               kBytesPerNanosecond);
}

size_t GetStepRowCount(const RowMatcher& matcher) {
  return std::clamp<size_t>(
      std::bit_floor(TimeSlice::kMaxBytes / (1 + EstimateRowBytes(matcher))),
      kMaskWordRowCount, kMaxStepRowCount);
}

Task<absl::StatusOr<size_t>> MarkRowsInSteps(const RowMatcher& matcher,
                                             size_t begin, size_t end,
                                             uint64_t* mask, TimeSlice& slice) {
  const size_t step_row_count = GetStepRowCount(matcher);
  size_t match_count = 0;
  while (begin < end) {
    const size_t step_end =
        std::min(end, begin - (begin % step_row_count) + step_row_count);
    SIVF_CO_RETURN_IF_ERROR(co_await slice.BeginStep(
        (step_end - begin) * (1 + EstimateRowBytes(matcher))));
    match_count += matcher.MarkRows(begin, step_end, mask);
    begin = step_end;
  }
  co_return match_count;
}

}  // namespace sivf
