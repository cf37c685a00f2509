#include "worker/read/matching_rows.h"

#include <algorithm>
#include <bit>
#include <optional>
#include <vector>

#include "absl/functional/function_ref.h"
#include "attributes/row_matcher.h"
#include "base/lowest_ids.h"
#include "rpc/rpc.h"
#include "worker/read/filter_steps.h"

namespace sivf {
namespace {

// The estimated cost of reading one row's ID out of order, in bytes read.
constexpr uint64_t kIdReadBytes = 256;

// The rows of one segment that match a filter, or all of them. Its methods work
// in steps of `slice`, and report a corrupt segment to `read`.
class SegmentRows {
 public:
  SegmentRows(ReadOperation& read, const LiveSegment& live,
              const proto::Filter* filter, TimeSlice& slice)
      : read_(read), live_(live), slice_(slice) {
    if (filter == nullptr) return;
    matcher_.emplace(live.CreateMatcher(*filter));
    max_match_count_ = matcher_->GetMaxMatchCount();
    if (max_match_count_ > 0) mask_.resize(GetMaskWordCount(row_count_));
  }

  // Adds the number of live matches. Requires a filter.
  Task<absl::Status> AddMatchCount(uint64_t& count);

  // Offers the IDs of the live matches until `lowest` accepts no more. Requires
  // a filter.
  Task<absl::Status> OfferIds(const proto::ListRowIds& request,
                              LowestIds& lowest);

  // Offers the live matches by ascending ID from `next_id`, which it advances.
  // Yields false if it stopped because the rows have cost `byte_budget`.
  Task<absl::StatusOr<bool>> OfferIdsInOrder(uint64_t row_bytes,
                                             uint64_t byte_budget,
                                             RowId& next_id, LowestIds& lowest);

 private:
  // Fills `mask_`, and makes `max_match_count_` exact.
  Task<absl::Status> MarkMatches();

  // Calls `visit` with the ID of each live row of `mask_`.
  Task<absl::Status> VisitMarkedIds(absl::FunctionRef<void(RowId)> visit);

  ReadOperation& read_;
  const LiveSegment& live_;
  TimeSlice& slice_;
  const ChangeSnapshot& changes_ = read_.snapshot.changes;
  const size_t row_count_ = live_.segment->GetRowCount();
  std::optional<RowMatcher> matcher_;
  uint64_t max_match_count_ = row_count_;
  std::vector<uint64_t> mask_;
};

Task<absl::Status> SegmentRows::MarkMatches() {
  SIVF_CO_ASSIGN_OR_RETURN(
      max_match_count_,
      co_await MarkRowsInSteps(*matcher_, 0, row_count_, mask_.data(), slice_));
  co_return absl::OkStatus();
}

Task<absl::Status> SegmentRows::VisitMarkedIds(
    absl::FunctionRef<void(RowId)> visit) {
  for (size_t word = 0; word < mask_.size(); ++word) {
    if (mask_[word] == 0) continue;
    SIVF_CO_RETURN_IF_ERROR(
        co_await slice_.BeginStep(std::popcount(mask_[word]) * kIdReadBytes));
    for (uint64_t bits = mask_[word]; bits != 0; bits &= bits - 1) {
      const RowPosition position =
          (word * kMaskWordRowCount) + std::countr_zero(bits);
      if (position >= row_count_) break;
      const absl::StatusOr<RowId> id = live_.segment->GetRowId(position);
      if (!id.ok()) co_return read_.ReportCorruption(live_, id.status());
      if (live_.IsLive(changes_, position, *id)) visit(*id);
    }
  }
  co_return absl::OkStatus();
}

Task<absl::Status> SegmentRows::AddMatchCount(uint64_t& count) {
  if (max_match_count_ == 0) co_return absl::OkStatus();
  SIVF_CO_RETURN_IF_ERROR(co_await MarkMatches());
  // Looks up the matches in the changes or the reverse, whichever are fewer.
  const size_t change_count = changes_.CountChanges(live_.info->base_index());
  if (max_match_count_ <= change_count) {
    co_return co_await VisitMarkedIds([&](RowId /*id*/) { ++count; });
  }
  SIVF_CO_RETURN_IF_ERROR(co_await slice_.BeginStep(
      (change_count * kIdReadBytes) + (max_match_count_ * sizeof(uint64_t))));
  const absl::StatusOr<DeleteBitmap> dead_rows = live_.FindDeadRows(changes_);
  if (!dead_rows.ok()) {
    co_return read_.ReportCorruption(live_, dead_rows.status());
  }
  for (size_t word = 0; word < mask_.size(); ++word) {
    for (uint64_t bits = mask_[word]; bits != 0; bits &= bits - 1) {
      const size_t row = (word * kMaskWordRowCount) + std::countr_zero(bits);
      if (row < row_count_ && !dead_rows->IsDeleted(row)) ++count;
    }
  }
  co_return absl::OkStatus();
}

Task<absl::StatusOr<bool>> SegmentRows::OfferIdsInOrder(uint64_t row_bytes,
                                                        uint64_t byte_budget,
                                                        RowId& next_id,
                                                        LowestIds& lowest) {
  for (uint64_t used_bytes = 0; used_bytes < byte_budget;) {
    SIVF_CO_RETURN_IF_ERROR(co_await slice_.BeginStep(kRowSearchBytes));
    const uint64_t max_step_bytes =
        std::min(TimeSlice::kMaxBytes, byte_budget - used_bytes);
    uint64_t step_bytes = 0;
    bool is_complete = true;
    const absl::Status status = live_.segment->VisitRowsById(
        next_id, [&](RowPosition position, RowId id) {
          if (!lowest.CanAccept(id)) return false;
          if (step_bytes >= max_step_bytes) {
            next_id = id;
            is_complete = false;
            return false;
          }
          step_bytes += row_bytes;
          if ((!matcher_.has_value() ||
               matcher_->MarkRows(position, position + 1, mask_.data()) > 0) &&
              live_.IsLive(changes_, position, id)) {
            lowest.OfferRow({id, live_.info->segment_id()});
          }
          return true;
        });
    if (!status.ok()) co_return read_.ReportCorruption(live_, status);
    slice_.AddWork(step_bytes);
    if (is_complete) co_return true;
    used_bytes += step_bytes;
  }
  co_return false;
}

// The order by ID is cheapest if matches are frequent among the next IDs, which
// no statistic tells. So it continues only until it has cost as much as the
// next part of the other plan: marking all matches, and reading their IDs.
Task<absl::Status> SegmentRows::OfferIds(const proto::ListRowIds& request,
                                         LowestIds& lowest) {
  RowId next_id = request.min_id();
  if (max_match_count_ == 0) co_return absl::OkStatus();
  // In the order by ID, a page takes limit * row_count / match_count rows.
  const auto may_be_frequent = [&] {
    return max_match_count_ * max_match_count_ >= request.limit() * row_count_;
  };
  if (may_be_frequent()) {
    // One row can cost a matcher as much as its whole block.
    constexpr uint64_t kBlockRowCount = 16 * kMaskWordRowCount;
    const uint64_t filter_bytes = EstimateRowBytes(*matcher_);
    SIVF_CO_ASSIGN_OR_RETURN(
        const bool is_complete,
        co_await OfferIdsInOrder(kIdReadBytes + (kBlockRowCount * filter_bytes),
                                 row_count_ * (1 + filter_bytes), next_id,
                                 lowest));
    if (is_complete) co_return absl::OkStatus();
  }
  SIVF_CO_RETURN_IF_ERROR(co_await MarkMatches());
  if (may_be_frequent()) {
    SIVF_CO_ASSIGN_OR_RETURN(
        const bool is_complete,
        co_await OfferIdsInOrder(kIdReadBytes, max_match_count_ * kIdReadBytes,
                                 next_id, lowest));
    if (is_complete) co_return absl::OkStatus();
  }
  co_return co_await VisitMarkedIds([&](RowId id) {
    if (id >= next_id) lowest.OfferRow({id, live_.info->segment_id()});
  });
}

// The following two require `read.segments` by ascending `min_row_id`, so that
// disjoint ID ranges end the search early.
Task<absl::Status> OfferMatchingIds(ReadOperation& read,
                                    const proto::ListRowIds& request,
                                    LowestIds& lowest) {
  SIVF_CO_ASSIGN_OR_RETURN(const proto::Filter filter,
                           ParseMessage<proto::Filter>(request.filter()));
  TimeSlice slice(read);
  for (const LiveSegment& live : read.segments) {
    if (!lowest.CanAccept(live.info->min_row_id())) break;
    SIVF_CO_RETURN_IF_ERROR(
        co_await slice.BeginStep(EstimateBindingBytes(request.filter(), live)));
    SegmentRows rows(read, live, &filter, slice);
    SIVF_CO_RETURN_IF_ERROR(co_await rows.OfferIds(request, lowest));
  }
  co_return absl::OkStatus();
}

// Each segment first offers only its share of the page. Otherwise the first
// ones would each offer a whole page, most of which the later ones displace.
Task<absl::Status> OfferAllIds(ReadOperation& read,
                               const proto::ListRowIds& request,
                               LowestIds& lowest) {
  uint64_t row_count = 0;
  for (const LiveSegment& live : read.segments) {
    row_count += live.info->row_count();
  }
  std::vector<RowId> next_ids(read.segments.size(), request.min_id());
  std::vector<bool> is_complete(read.segments.size());
  TimeSlice slice(read);
  for (const bool is_first_pass : {true, false}) {
    for (size_t i = 0; i < read.segments.size(); ++i) {
      const LiveSegment& live = read.segments[i];
      if (!lowest.CanAccept(live.info->min_row_id())) break;
      if (is_complete[i]) continue;
      const uint64_t share =
          1 + (request.limit() * live.info->row_count() / (row_count + 1));
      SegmentRows rows(read, live, /*filter=*/nullptr, slice);
      SIVF_CO_ASSIGN_OR_RETURN(
          is_complete[i],
          co_await rows.OfferIdsInOrder(
              kIdReadBytes, is_first_pass ? share * kIdReadBytes : UINT64_MAX,
              next_ids[i], lowest));
    }
  }
  co_return absl::OkStatus();
}

}  // namespace

Task<absl::StatusOr<uint64_t>> CountMatchingRows(
    ReadOperation& read, const proto::CountMatches& request) {
  SIVF_CO_ASSIGN_OR_RETURN(const proto::Filter filter,
                           ParseMessage<proto::Filter>(request.filter()));
  uint64_t count = 0;
  TimeSlice slice(read);
  for (const LiveSegment& live : read.segments) {
    SIVF_CO_RETURN_IF_ERROR(
        co_await slice.BeginStep(EstimateBindingBytes(request.filter(), live)));
    SegmentRows rows(read, live, &filter, slice);
    SIVF_CO_RETURN_IF_ERROR(co_await rows.AddMatchCount(count));
  }
  co_return count;
}

Task<absl::StatusOr<proto::ListedRows>> ListMatchingRowIds(
    ReadOperation& read, const proto::ListRowIds& request) {
  std::ranges::sort(read.segments, {}, [](const LiveSegment& live) {
    return live.info->min_row_id();
  });
  LowestIds lowest(request.limit(), request.max_id());
  const auto offer_ids = request.has_filter() ? OfferMatchingIds : OfferAllIds;
  SIVF_CO_RETURN_IF_ERROR(co_await offer_ids(read, request, lowest));
  proto::ListedRows rows;
  for (const ListedRow& row : lowest.TakeSortedRows()) {
    rows.add_ids(row.id);
    rows.add_segment_ids(row.segment_id);
  }
  co_return rows;
}

}  // namespace sivf
