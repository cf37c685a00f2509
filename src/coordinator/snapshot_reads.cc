#include "coordinator/snapshot_reads.h"

#include <algorithm>
#include <limits>
#include <map>
#include <optional>
#include <span>
#include <string_view>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "attributes/filter.h"
#include "attributes/record_matcher.h"
#include "base/async.h"
#include "base/bytes.h"
#include "base/lowest_ids.h"
#include "coordinator/fanout/scan_cost.h"
#include "coordinator/request_checks.h"
#include "metadata/manifest.h"
#include "metadata/restore_edits.h"
#include "rpc/rpc.h"

namespace sivf {
namespace {

// The expected time of a lookup or count in one segment.
constexpr Duration kSegmentReadTime = 1ms;

// Reads the groups with a segment that satisfies `is_needed`. Yields only the
// requests that have a response. `clause_count` is that of the read's filter.
// The read ends early if its responses have `max_row_count` rows.
Task<absl::StatusOr<std::vector<SegmentReadOutcome::Request>>> ReadAllSegments(
    FanoutDriver& fanout, const ReadScope& scope,
    absl::FunctionRef<bool(const proto::SegmentInfo*)> is_needed,
    FanoutDriver::SetOperation set_operation, size_t clause_count = 0,
    std::optional<size_t> max_row_count = std::nullopt) {
  ReadTargets targets;
  for (const SegmentGroup& group : scope.layout->GetGroups()) {
    Duration time{};
    for (const proto::SegmentInfo* segment : group.segments) {
      if (!is_needed(segment)) continue;
      time += kSegmentReadTime +
              EstimateSegmentFilterTime(segment->row_count(), clause_count);
    }
    if (time > Duration::zero()) targets.push_back({&group, time});
  }
  const auto has_all_rows = [&](const SegmentReadOutcome& outcome) {
    size_t row_count = 0;
    for (const SegmentReadOutcome::Request& request : outcome.requests) {
      if (request.response) row_count += request.response->rows().ids_size();
    }
    return row_count == max_row_count;
  };
  FanoutDriver::StragglerHandler stragglers{};
  if (max_row_count.has_value())
    stragglers.is_outcome_sufficient = has_all_rows;
  SIVF_CO_ASSIGN_OR_RETURN(
      SegmentReadOutcome outcome,
      co_await fanout.ReadSegments(scope, std::move(targets), scope.deadline,
                                   is_needed, set_operation,
                                   std::move(stragglers)));
  if (!outcome.missing_targets.empty() && !has_all_rows(outcome)) {
    co_return MakeMissingSegmentsError(GetSegmentIds(outcome.missing_targets),
                                       outcome.last_error);
  }
  std::erase_if(outcome.requests,
                [](const auto& request) { return !request.response; });
  co_return std::move(outcome.requests);
}

absl::Status MakeMalformedResponseError() {
  return absl::UnavailableError("a worker's response is malformed");
}

// Calls `visit` on the executor for the live tail rows from `min_id` that
// match. Yields the number of the filter's clauses, which is 0 without one.
Task<absl::StatusOr<size_t>> VisitTailMatches(
    TailPassQueue& tail_passes, const ReadScope& scope,
    const std::string& filter_bytes, RowId min_id,
    absl::FunctionRef<void(RowId)> visit) {
  const TailSnapshot& tail = scope.snapshot.tail;
  absl::StatusOr<proto::Filter> filter = proto::Filter();
  std::optional<RecordMatcher> matcher;
  size_t clause_count = 0;
  std::vector<TailSnapshot> slices = {tail};
  size_t slice_index = 0;
  const auto read_slice = [&] {
    if (slice_index == 0 && !filter_bytes.empty()) {
      filter = ParseMessage<proto::Filter>(filter_bytes);
      if (!filter.ok()) return;
      matcher.emplace(*filter);
      clause_count = CountClauses(*filter);
      slices = tail.SplitRows(GetTailSliceRowCount(
          clause_count + tail.EstimateElementsPerRow(*matcher)));
    }
    if (slices.empty()) return;
    slices[slice_index].VisitRowsWithAttributes(
        [&](RowId id, LogIndex /*index*/, std::span<const float> /*vector*/,
            const PatchedRecord& record) {
          if (id >= min_id && (!matcher || matcher->Matches(record))) visit(id);
        });
  };
  for (; slice_index < slices.size(); ++slice_index) {
    SIVF_CO_RETURN_IF_ERROR(co_await tail_passes.RunPass(
        scope.snapshot.collection_id, slices[slice_index].GetStoredRowCount(),
        scope.deadline, read_slice));
  }
  SIVF_CO_RETURN_IF_ERROR(filter.status());
  co_return clause_count;
}

}  // namespace

Task<absl::StatusOr<std::vector<RowId>>> ListRowIds(
    const SearchContext& context, TailPassQueue& tail_passes,
    const ReadScope& scope, const std::string& filter, RowId min_id,
    uint32_t limit) {
  LowestIds lowest(limit);
  const auto offer_id = [&](RowId id) { lowest.OfferId(id); };
  SIVF_CO_ASSIGN_OR_RETURN(
      const size_t clause_count,
      co_await VisitTailMatches(tail_passes, scope, filter, min_id, offer_id));
  SIVF_CO_ASSIGN_OR_RETURN(
      const auto requests,
      co_await ReadAllSegments(
          context.fanout, scope,
          [&](const proto::SegmentInfo* segment) {
            return segment->max_row_id() >= min_id &&
                   lowest.CanAccept(segment->min_row_id());
          },
          [&](const ReadTargets&, proto::ReadSegmentsRequest& request) {
            proto::ListRowIds& listing = *request.mutable_list_ids();
            if (!filter.empty()) listing.set_filter(filter);
            listing.set_min_id(min_id);
            listing.set_limit(limit);
          },
          clause_count));
  co_return co_await RunOn(context.loop, context.executor, [&] {
    for (const SegmentReadOutcome::Request& request : requests) {
      std::ranges::for_each(request.response->rows().ids(), offer_id);
    }
    return lowest.TakeSortedIds();
  });
}

Task<absl::StatusOr<RowBatch>> LookUpRows(const SearchContext& context,
                                          TailPassQueue& tail_passes,
                                          const ReadScope& scope,
                                          const std::vector<RowId>& ids,
                                          bool includes_vectors) {
  SIVF_CO_RETURN_IF_ERROR(CheckResponseAttributeBytes(
      scope.snapshot.manifest->settings(), ids.size(), kMaxRowsPerRequest));
  struct RowBytes {
    bool is_found = false;
    std::string_view vector;
    PatchedRecord attribute_record;
  };
  absl::flat_hash_map<RowId, RowBytes> requested_rows;
  std::vector<RowId> segment_row_ids;
  const auto read_tail = [&] {
    for (const RowId id : ids) requested_rows[id];
    scope.snapshot.tail.VisitRowsWithAttributes(
        [&](RowId id, LogIndex /*index*/, std::span<const float> vector,
            const PatchedRecord& attribute_record) {
          const auto found = requested_rows.find(id);
          if (found == requested_rows.end()) return;
          found->second = {true, includes_vectors ? ViewAsBytes(vector) : "",
                           attribute_record};
        });
    for (const auto& [id, row] : requested_rows) {
      if (!row.is_found) segment_row_ids.push_back(id);
    }
    std::ranges::sort(segment_row_ids);
  };
  SIVF_CO_RETURN_IF_ERROR(co_await tail_passes.RunPass(
      scope.snapshot.collection_id,
      scope.snapshot.tail.GetStoredRowCount() + ids.size(), scope.deadline,
      read_tail));

  const proto::Manifest& manifest = *scope.snapshot.manifest;
  SIVF_CO_ASSIGN_OR_RETURN(
      const auto requests,
      co_await ReadAllSegments(
          context.fanout, scope,
          [&](const proto::SegmentInfo* segment) {
            const auto id = std::ranges::lower_bound(segment_row_ids,
                                                     segment->min_row_id());
            return id != segment_row_ids.end() && *id <= segment->max_row_id();
          },
          [&](const ReadTargets&, proto::ReadSegmentsRequest& request) {
            request.mutable_look_up()->mutable_ids()->Add(
                segment_row_ids.begin(), segment_row_ids.end());
            request.mutable_look_up()->set_omits_vectors(!includes_vectors);
          },
          /*clause_count=*/0, segment_row_ids.size()));
  RowBatch found_rows{manifest.settings().dimension()};
  const size_t row_bytes =
      includes_vectors ? found_rows.dimension * sizeof(float) : 0;
  for (const SegmentReadOutcome::Request& request : requests) {
    const proto::Rows& rows = request.response->rows();
    const std::string_view bytes = rows.vectors();
    if (bytes.size() != rows.ids_size() * row_bytes) {
      co_return MakeMalformedResponseError();
    }
    for (int i = 0; i < rows.ids_size(); ++i) {
      requested_rows[rows.ids(i)] = {
          true,
          bytes.substr(i * row_bytes, row_bytes),
          {GetAttributeRecord(rows.attribute_records(), i)}};
    }
  }
  co_await RunOn(context.loop, context.executor, [&] {
    for (const RowId id : ids) {
      const RowBytes& row = requested_rows[id];
      if (!row.is_found) continue;
      found_rows.AppendRow(id, CopyFromBytes<float>(row.vector),
                           row.attribute_record.CopyRecord());
    }
  });
  co_return found_rows;
}

Task<absl::StatusOr<RowCount>> CountSnapshotRows(const SearchContext& context,
                                                 TailPassQueue& tail_passes,
                                                 const ReadScope& scope,
                                                 const std::string& filter) {
  RowCount count{.snapshot_version = scope.snapshot.index};
  if (filter.empty()) {
    SIVF_CO_ASSIGN_OR_RETURN(const CollectionDescription description,
                             co_await DescribeSnapshot(context, scope));
    count.row_count = description.row_count;
    co_return count;
  }
  const auto count_row = [&](RowId /*id*/) { ++count.row_count; };
  SIVF_CO_ASSIGN_OR_RETURN(const size_t clause_count,
                           co_await VisitTailMatches(tail_passes, scope, filter,
                                                     /*min_id=*/0, count_row));
  SIVF_CO_ASSIGN_OR_RETURN(
      const auto requests,
      co_await ReadAllSegments(
          context.fanout, scope, [](const proto::SegmentInfo*) { return true; },
          [&](const ReadTargets&, proto::ReadSegmentsRequest& request) {
            request.mutable_count_matches()->set_filter(filter);
          },
          clause_count));
  for (const SegmentReadOutcome::Request& request : requests) {
    count.row_count += request.response->match_count();
  }
  co_return count;
}

Task<absl::StatusOr<ScanPage>> ScanSnapshotRows(const SearchContext& context,
                                                TailPassQueue& tail_passes,
                                                const ReadScope& scope,
                                                const std::string& filter,
                                                const ScanRequest& request) {
  ScanPage page{.snapshot_version = scope.snapshot.index};
  if (request.after_id == std::numeric_limits<RowId>::max()) co_return page;
  const RowId min_id = request.after_id.has_value() ? *request.after_id + 1 : 0;
  // The extra ID tells whether this is the last page.
  SIVF_CO_ASSIGN_OR_RETURN(
      std::vector<RowId> ids,
      co_await ListRowIds(context, tail_passes, scope, filter, min_id,
                          request.limit + 1));
  if (ids.size() > request.limit) {
    ids.pop_back();
    page.next_after_id = ids.back();
  }
  SIVF_CO_ASSIGN_OR_RETURN(page.rows,
                           co_await LookUpRows(context, tail_passes, scope, ids,
                                               request.includes_vectors));
  co_return page;
}

Task<absl::StatusOr<CollectionDescription>> DescribeSnapshot(
    const SearchContext& context, const ReadScope& scope) {
  const proto::Manifest& manifest = *scope.snapshot.manifest;
  SIVF_CO_ASSIGN_OR_RETURN(
      const auto requests,
      co_await ReadAllSegments(
          context.fanout, scope, [](const proto::SegmentInfo*) { return true; },
          [](const ReadTargets&, proto::ReadSegmentsRequest& request) {
            request.mutable_count();
          }));

  std::map<SegmentId, uint64_t> live_row_counts;
  std::vector<uint64_t> list_row_counts(1);
  for (const SegmentReadOutcome::Request& request : requests) {
    const proto::RowCounts& counts = request.response->counts();
    int position = 0;
    for (const ReadTarget& target : request.targets) {
      for (const proto::SegmentInfo* segment : target.group->segments) {
        if (position == counts.live_row_counts_size()) {
          co_return MakeMalformedResponseError();
        }
        live_row_counts[segment->segment_id()] =
            counts.live_row_counts(position++);
      }
    }
    list_row_counts.resize(std::max<size_t>(list_row_counts.size(),
                                            counts.list_row_counts_size()));
    for (int i = 0; i < counts.list_row_counts_size(); ++i) {
      list_row_counts[i] += counts.list_row_counts(i);
    }
  }

  CollectionDescription description{
      .settings = manifest.settings(),
      .row_count = scope.snapshot.tail.GetRowCount(),
      .tail_row_count = scope.snapshot.tail.GetRowCount(),
      .snapshot_version = scope.snapshot.index,
      .max_list_row_count = std::ranges::max(list_row_counts),
      .default_probe_count = manifest.calibration().probe_count()};
  description.is_restoring = manifest.is_restoring();
  if (const proto::Job* record = FindRestoreRecord(manifest)) {
    description.restore_token = record->restore_token();
  }
  if (const auto* model = FindModel(manifest, manifest.current_fingerprint())) {
    description.model_list_count = model->list_count();
  }
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    const uint64_t row_count = live_row_counts[segment.segment_id()];
    description.row_count += row_count;
    description.segments.push_back(
        {segment.segment_id(),
         row_count,
         segment.fingerprint(),
         {segment.node_ids().begin(), segment.node_ids().end()},
         segment.list_begin(),
         segment.list_end()});
  }
  co_return description;
}

}  // namespace sivf
