#include "coordinator/snapshot_reads.h"

#include <algorithm>
#include <limits>
#include <optional>
#include <span>
#include <string_view>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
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

// Summing more counts takes over about 0.2 ms.
constexpr size_t kMaxInlineValueCount = 8192;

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

uint64_t CountRows(const ReadTargets& targets) {
  uint64_t row_count = 0;
  for (const ReadTarget& target : targets) row_count += target.group->row_count;
  return row_count;
}

// Returns how many IDs of a page of `limit` are first requested from `targets`:
// enough if the page is spread about evenly over `total_row_count` rows.
uint32_t ChooseListingLimit(const ReadTargets& targets,
                            uint64_t total_row_count, uint32_t limit) {
  constexpr uint64_t kShareFactor = 3;
  constexpr uint64_t kMinLimit = 16;
  return std::min<uint64_t>(
      limit, kMinLimit + (kShareFactor * limit * CountRows(targets) /
                          std::max<uint64_t>(total_row_count, 1)));
}

void OfferRows(std::span<const SegmentReadOutcome::Request> requests,
               LowestIds& lowest) {
  for (const SegmentReadOutcome::Request& request : requests) {
    const proto::ListedRows& rows = request.response->listed_rows();
    for (int i = 0; i < rows.ids_size(); ++i) {
      lowest.OfferRow({rows.ids(i), rows.segment_ids(i)});
    }
  }
}

// Like ListRowIds. If each worker sent a whole page, the cost of a page would
// grow with the workers. So each sends its share, and only those whose share
// ends within the page are asked again.
Task<absl::StatusOr<std::vector<ListedRow>>> ListRows(
    const SearchContext& context, TailPassQueue& tail_passes,
    const ReadScope& scope, const std::string& filter, RowId min_id,
    uint32_t limit) {
  LowestIds lowest(limit);
  SIVF_CO_ASSIGN_OR_RETURN(
      const size_t clause_count,
      co_await VisitTailMatches(tail_passes, scope, filter, min_id,
                                [&](RowId id) { lowest.OfferRow({id}); }));
  RowId max_id = lowest.GetMaxId();
  const auto may_have_ids = [&](const proto::SegmentInfo* segment) {
    return segment->max_row_id() >= min_id && segment->min_row_id() <= max_id;
  };
  uint64_t total_row_count = 0;
  for (const SegmentGroup& group : scope.layout->GetGroups()) {
    if (std::ranges::any_of(group.segments, may_have_ids)) {
      total_row_count += group.row_count;
    }
  }
  absl::flat_hash_set<const proto::SegmentInfo*> truncated_segments;
  const auto get_limit = [&](const ReadTargets& targets) {
    return truncated_segments.empty()
               ? ChooseListingLimit(targets, total_row_count, limit)
               : limit;
  };
  const auto is_needed = [&](const proto::SegmentInfo* segment) {
    return may_have_ids(segment) &&
           (truncated_segments.empty() || truncated_segments.contains(segment));
  };
  const auto set_listing = [&](const ReadTargets& targets,
                               proto::ReadSegmentsRequest& request) {
    // The other segments of a group may have answered already.
    request.clear_segment_ids();
    for (const proto::SegmentInfo* segment : GetSegments(targets)) {
      if (is_needed(segment)) request.add_segment_ids(segment->segment_id());
    }
    proto::ListRowIds& listing = *request.mutable_list_ids();
    if (!filter.empty()) listing.set_filter(filter);
    listing.set_min_id(min_id);
    listing.set_max_id(max_id);
    listing.set_limit(get_limit(targets));
  };
  while (true) {
    SIVF_CO_ASSIGN_OR_RETURN(
        auto requests,
        co_await ReadAllSegments(context.fanout, scope, is_needed, set_listing,
                                 clause_count));
    for (const SegmentReadOutcome::Request& request : requests) {
      const proto::ListedRows& rows = request.response->listed_rows();
      if (rows.ids_size() != rows.segment_ids_size()) {
        co_return MakeMalformedResponseError();
      }
    }
    std::optional<std::vector<ListedRow>> page =
        co_await RunOn(context.loop, context.executor, [&] {
          LowestIds candidates = lowest;
          OfferRows(requests, candidates);
          max_id = candidates.GetMaxId();
          const auto truncated = std::ranges::partition(
              requests, [&](const SegmentReadOutcome::Request& request) {
                const auto& ids = request.response->listed_rows().ids();
                const uint32_t count = ids.size();
                return count == limit || count < get_limit(request.targets) ||
                       *ids.rbegin() >= max_id;
              });
          if (truncated.empty()) {
            return std::optional(candidates.TakeSortedRows());
          }
          OfferRows({requests.begin(), truncated.begin()}, lowest);
          for (const SegmentReadOutcome::Request& request : truncated) {
            const auto segments = GetSegments(request.targets);
            truncated_segments.insert(segments.begin(), segments.end());
          }
          return std::optional<std::vector<ListedRow>>();
        });
    if (page.has_value()) co_return *std::move(page);
  }
}

std::vector<RowId> GetIds(std::span<const ListedRow> rows) {
  std::vector<RowId> ids(rows.size());
  std::ranges::transform(rows, ids.begin(), &ListedRow::id);
  return ids;
}

// Like LookUpRows. Unless `listed_rows` is empty, it names the segment of each
// ID. The ID ranges of a shard's segments overlap, so otherwise every segment
// is searched for every ID.
Task<absl::StatusOr<RowBatch>> ReadRows(const SearchContext& context,
                                        TailPassQueue& tail_passes,
                                        const ReadScope& scope,
                                        const std::vector<RowId>& ids,
                                        std::span<const ListedRow> listed_rows,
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
  absl::flat_hash_map<SegmentId, std::vector<RowId>> ids_by_segment;
  const auto read_tail = [&] {
    for (const ListedRow& row : listed_rows) {
      ids_by_segment[row.segment_id].push_back(row.id);
    }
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

  const auto is_needed = [&](const proto::SegmentInfo* segment) {
    if (!listed_rows.empty()) {
      return ids_by_segment.contains(segment->segment_id());
    }
    const auto id =
        std::ranges::lower_bound(segment_row_ids, segment->min_row_id());
    return id != segment_row_ids.end() && *id <= segment->max_row_id();
  };
  const auto set_lookup = [&](const ReadTargets&,
                              proto::ReadSegmentsRequest& request) {
    proto::LookUpRows& lookup = *request.mutable_look_up();
    lookup.set_omits_vectors(!includes_vectors);
    if (listed_rows.empty()) {
      lookup.mutable_ids()->Add(segment_row_ids.begin(), segment_row_ids.end());
    }
    for (const SegmentId segment_id : request.segment_ids()) {
      const auto entry = ids_by_segment.find(segment_id);
      if (entry == ids_by_segment.end()) continue;
      lookup.mutable_ids()->Add(entry->second.begin(), entry->second.end());
      lookup.mutable_segment_ids()->Resize(lookup.ids_size(), segment_id);
    }
  };
  const proto::Manifest& manifest = *scope.snapshot.manifest;
  SIVF_CO_ASSIGN_OR_RETURN(
      const auto requests,
      co_await ReadAllSegments(context.fanout, scope, is_needed, set_lookup,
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

struct SegmentRowCounts {
  absl::flat_hash_map<SegmentId, uint64_t> live_row_counts;
  uint64_t live_row_count = 0;
  uint64_t max_list_row_count = 0;  // Only with `includes_lists`.
};

absl::StatusOr<SegmentRowCounts> SumRowCounts(
    std::span<const SegmentReadOutcome::Request> requests) {
  SegmentRowCounts sums;
  absl::flat_hash_map<ListId, uint64_t> list_row_counts;
  for (const SegmentReadOutcome::Request& request : requests) {
    const proto::RowCounts& counts = request.response->counts();
    int position = 0;
    for (const ReadTarget& target : request.targets) {
      for (const proto::SegmentInfo* segment : target.group->segments) {
        if (position == counts.live_row_counts_size()) {
          return MakeMalformedResponseError();
        }
        const uint64_t row_count = counts.live_row_counts(position++);
        sums.live_row_counts[segment->segment_id()] = row_count;
        sums.live_row_count += row_count;
      }
    }
    if (counts.list_ids_size() != counts.list_row_counts_size()) {
      return MakeMalformedResponseError();
    }
    for (int i = 0; i < counts.list_ids_size(); ++i) {
      uint64_t& row_count = list_row_counts[counts.list_ids(i)];
      row_count += counts.list_row_counts(i);
      sums.max_list_row_count = std::max(sums.max_list_row_count, row_count);
    }
  }
  return sums;
}

Task<absl::StatusOr<SegmentRowCounts>> CountSegmentRows(
    const SearchContext& context, const ReadScope& scope, bool includes_lists) {
  SIVF_CO_ASSIGN_OR_RETURN(
      const auto requests,
      co_await ReadAllSegments(
          context.fanout, scope, [](const proto::SegmentInfo*) { return true; },
          [&](const ReadTargets&, proto::ReadSegmentsRequest& request) {
            request.mutable_count()->set_includes_lists(includes_lists);
          }));
  size_t value_count = 0;
  for (const SegmentReadOutcome::Request& request : requests) {
    value_count += request.response->counts().live_row_counts_size() +
                   request.response->counts().list_ids_size();
  }
  const auto sum = [&] { return SumRowCounts(requests); };
  if (value_count <= kMaxInlineValueCount) co_return sum();
  co_return co_await RunOn(context.loop, context.executor, sum);
}

}  // namespace

Task<absl::StatusOr<RowBatch>> LookUpRows(const SearchContext& context,
                                          TailPassQueue& tail_passes,
                                          const ReadScope& scope,
                                          const std::vector<RowId>& ids,
                                          bool includes_vectors) {
  return ReadRows(context, tail_passes, scope, ids, /*listed_rows=*/{},
                  includes_vectors);
}

Task<absl::StatusOr<std::vector<RowId>>> ListRowIds(
    const SearchContext& context, TailPassQueue& tail_passes,
    const ReadScope& scope, const std::string& filter, RowId min_id,
    uint32_t limit) {
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::vector<ListedRow> rows,
      co_await ListRows(context, tail_passes, scope, filter, min_id, limit));
  co_return GetIds(rows);
}

Task<absl::StatusOr<RowCount>> CountSnapshotRows(const SearchContext& context,
                                                 TailPassQueue& tail_passes,
                                                 const ReadScope& scope,
                                                 const std::string& filter) {
  RowCount count{.snapshot_version = scope.snapshot.index};
  if (filter.empty()) {
    SIVF_CO_ASSIGN_OR_RETURN(
        const SegmentRowCounts counts,
        co_await CountSegmentRows(context, scope, /*includes_lists=*/false));
    count.row_count = scope.snapshot.tail.GetRowCount() + counts.live_row_count;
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
      std::vector<ListedRow> rows,
      co_await ListRows(context, tail_passes, scope, filter, min_id,
                        request.limit + 1));
  if (rows.size() > request.limit) {
    rows.pop_back();
    page.next_after_id = rows.back().id;
  }
  const std::vector<RowId> ids = GetIds(rows);
  SIVF_CO_ASSIGN_OR_RETURN(
      page.rows, co_await ReadRows(context, tail_passes, scope, ids, rows,
                                   request.includes_vectors));
  co_return page;
}

Task<absl::StatusOr<CollectionDescription>> DescribeSnapshot(
    const SearchContext& context, const ReadScope& scope) {
  const proto::Manifest& manifest = *scope.snapshot.manifest;
  SIVF_CO_ASSIGN_OR_RETURN(
      SegmentRowCounts counts,
      co_await CountSegmentRows(context, scope, /*includes_lists=*/true));
  CollectionDescription description{
      .settings = manifest.settings(),
      .row_count = scope.snapshot.tail.GetRowCount() + counts.live_row_count,
      .tail_row_count = scope.snapshot.tail.GetRowCount(),
      .snapshot_version = scope.snapshot.index,
      .max_list_row_count = counts.max_list_row_count,
      .default_probe_count = manifest.calibration().probe_count()};
  description.is_restoring = manifest.is_restoring();
  if (const proto::Job* record = FindRestoreRecord(manifest)) {
    description.restore_token = record->restore_token();
  }
  if (const auto* model = FindModel(manifest, manifest.current_fingerprint())) {
    description.model_list_count = model->list_count();
  }
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    description.segments.push_back(
        {segment.segment_id(),
         counts.live_row_counts[segment.segment_id()],
         segment.fingerprint(),
         {segment.node_ids().begin(), segment.node_ids().end()},
         segment.list_begin(),
         segment.list_end()});
  }
  co_return description;
}

}  // namespace sivf
