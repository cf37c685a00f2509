#include "worker/read/matching_rows.h"

#include <algorithm>
#include <bit>
#include <optional>
#include <vector>

#include "attributes/filter.h"
#include "attributes/row_matcher.h"
#include "base/lowest_ids.h"
#include "rpc/rpc.h"

namespace sivf {
namespace {

// The estimated cost of reading one row's ID out of order, in bytes read.
constexpr uint64_t kIdReadBytes = 256;

// Returns the cost of evaluating `filter` for all rows, in bytes read.
uint64_t EstimateFilterBytes(const proto::Filter& filter,
                             const LiveSegment& live) {
  return CountClauses(filter) * live.segment->GetRowCount() * sizeof(uint32_t);
}

// Calls `visit`, which returns a status, for each stored row that matches.
template <typename Visit>
absl::Status VisitMatches(const RowMatcher& matcher, size_t row_count,
                          Visit visit) {
  std::vector<uint64_t> mask(GetMaskWordCount(row_count));
  matcher.MarkRows(0, row_count, mask.data());
  for (size_t word = 0; word < mask.size(); ++word) {
    for (uint64_t bits = mask[word]; bits != 0; bits &= bits - 1) {
      const size_t row = (word * kMaskWordRowCount) + std::countr_zero(bits);
      if (row >= row_count) break;
      SIVF_RETURN_IF_ERROR(visit(static_cast<RowPosition>(row)));
    }
  }
  return absl::OkStatus();
}

// The same for the live rows. `visit` receives the ID and returns nothing.
template <typename Visit>
absl::Status VisitLiveMatches(const LiveSegment& live,
                              const ChangeSnapshot& changes,
                              const RowMatcher& matcher, Visit visit) {
  return VisitMatches(
      matcher, live.segment->GetRowCount(), [&](RowPosition position) {
        SIVF_ASSIGN_OR_RETURN(const RowId id, live.segment->GetRowId(position));
        if (live.IsLive(changes, position, id)) visit(id);
        return absl::OkStatus();
      });
}

absl::Status AddMatchCount(const LiveSegment& live,
                           const ChangeSnapshot& changes,
                           const proto::Filter& filter, uint64_t& count) {
  const size_t row_count = live.segment->GetRowCount();
  const RowMatcher matcher = live.CreateMatcher(filter);
  if (matcher.GetMaxMatchCount() == 0) return absl::OkStatus();
  // Looks up the matches in the changes or the reverse, whichever are fewer.
  if (matcher.GetMaxMatchCount() <
      changes.CountChanges(live.info->base_index())) {
    return VisitLiveMatches(live, changes, matcher,
                            [&](RowId /*id*/) { ++count; });
  }
  SIVF_ASSIGN_OR_RETURN(const DeleteBitmap dead_rows,
                        live.FindDeadRows(changes));
  return VisitMatches(matcher, row_count, [&](RowPosition position) {
    if (!dead_rows.IsDeleted(position)) ++count;
    return absl::OkStatus();
  });
}

// Offers the IDs of the live matches until `lowest` accepts no more. A null
// `filter` matches all rows. Returns the work in bytes read.
absl::StatusOr<uint64_t> OfferMatchingIds(const LiveSegment& live,
                                          const ChangeSnapshot& changes,
                                          const proto::Filter* filter,
                                          const proto::ListRowIds& request,
                                          LowestIds& lowest) {
  const size_t row_count = live.segment->GetRowCount();
  std::optional<RowMatcher> matcher;
  std::vector<uint64_t> mask;
  if (filter != nullptr) {
    matcher.emplace(*filter, live.GetColumns(), row_count, live.updates);
    const uint64_t match_count = matcher->GetMaxMatchCount();
    if (match_count == 0) return 0;
    // In the order by ID, a page takes limit * row_count / match_count rows.
    if (match_count * match_count < request.limit() * row_count) {
      SIVF_RETURN_IF_ERROR(
          VisitLiveMatches(live, changes, *matcher, [&](RowId id) {
            if (id >= request.min_id()) lowest.OfferId(id);
          }));
      return (match_count * kIdReadBytes) + EstimateFilterBytes(*filter, live);
    }
    mask.resize(GetMaskWordCount(row_count));
  }
  uint64_t byte_count = kRowSearchBytes;
  SIVF_RETURN_IF_ERROR(live.segment->VisitRowsById(
      request.min_id(), [&](RowPosition position, RowId id) {
        if (!lowest.CanAccept(id)) return false;
        byte_count += kIdReadBytes;
        if ((!matcher.has_value() ||
             matcher->MarkRows(position, position + 1, mask.data()) > 0) &&
            live.IsLive(changes, position, id)) {
          lowest.OfferId(id);
        }
        return true;
      }));
  return byte_count;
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
        co_await slice.BeginStep(EstimateFilterBytes(filter, live)));
    const absl::Status status =
        AddMatchCount(live, read.snapshot.changes, filter, count);
    if (!status.ok()) co_return read.ReportCorruption(live, status);
  }
  co_return count;
}

Task<absl::StatusOr<proto::Rows>> ListMatchingRowIds(
    ReadOperation& read, const proto::ListRowIds& request) {
  SIVF_CO_ASSIGN_OR_RETURN(const proto::Filter filter,
                           ParseMessage<proto::Filter>(request.filter()));
  // In this order, segments with disjoint ID ranges end the search early.
  std::ranges::sort(read.segments, {}, [](const LiveSegment& live) {
    return live.info->min_row_id();
  });
  LowestIds lowest(request.limit());
  TimeSlice slice(read);
  for (const LiveSegment& live : read.segments) {
    if (!lowest.CanAccept(live.info->min_row_id())) break;
    const absl::StatusOr<uint64_t> byte_count = OfferMatchingIds(
        live, read.snapshot.changes, request.has_filter() ? &filter : nullptr,
        request, lowest);
    if (!byte_count.ok()) {
      co_return read.ReportCorruption(live, byte_count.status());
    }
    SIVF_CO_RETURN_IF_ERROR(co_await slice.BeginStep(*byte_count));
  }
  const std::vector<RowId> ids = lowest.TakeSortedIds();
  proto::Rows rows;
  rows.mutable_ids()->Add(ids.begin(), ids.end());
  co_return rows;
}

}  // namespace sivf
