#include "worker/read/scan_operation.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <utility>

#include "attributes/hit_records.h"
#include "base/async.h"
#include "codec/prepared_query.h"
#include "metadata/candidate_encoding.h"
#include "metadata/manifest.h"
#include "segment/scan/filtered_scan.h"
#include "worker/read/filter_steps.h"
#include "worker/read/live_row_filter.h"
#include "worker/read/probe_ranges.h"
#include "worker/read/request_margins.h"
#include "worker/tasks/wire_rows.h"

namespace sivf {
namespace {

// Cost estimates, in bytes read. They affect scheduling, never a result.
constexpr uint64_t kListLookupBytes = 128;
// The codes of a probed list's fine lists, and of the rows of the near ones.
constexpr uint64_t kCodeBytesPerRow = 16;
// A filtered scan reads only the blocks of codes that have a matching row.
constexpr uint64_t kCodeBytesPerMatch = 256;
// Preparing a query for the codes takes as long as reading this many rows.
constexpr uint64_t kPreparationRowCount = 48;

// Less work than this does not repay waking another thread.
constexpr uint64_t kMinShardBytes = uint64_t{16} << 20;

// Bounds the list IDs that one routing call returns.
constexpr uint64_t kMaxQueriesPerStep = 64;
constexpr uint64_t kMaxQuantizedQueriesPerStep = 4;

// Covers a query's three counters and its removed keys in the response.
constexpr uint64_t kResultBytesPerQuery = 24 + (12 * RemovedRowKeys::kMaxCount);

const Fingerprint& GetVerifiedFingerprint(const LiveSegment& segment) {
  return segment.segment->GetModel().GetFingerprint();
}

uint64_t CountReadRows(std::span<const ScanQuery> scans) {
  uint64_t row_count = 0;
  for (const ScanQuery& scan : scans) row_count += scan.read_row_count;
  return row_count;
}

// Returns the size of the union of the segments' list ranges, at least 1.
uint64_t CountCoveredLists(std::span<const LiveSegment> segments) {
  std::vector<std::pair<ListId, ListId>> ranges;
  for (const LiveSegment& segment : segments) {
    ranges.emplace_back(segment.info->list_begin(), segment.info->list_end());
  }
  std::ranges::sort(ranges);
  uint64_t count = 0;
  for (ListId covered_end = 0; const auto& [begin, end] : ranges) {
    if (end <= covered_end) continue;
    count += end - std::max(begin, covered_end);
    covered_end = end;
  }
  return std::max<uint64_t>(count, 1);
}

// `is_seen` has one element per list, all false before and after a success.
absl::Status ValidateListIds(std::span<const ListId> list_ids,
                             std::vector<bool>& is_seen) {
  for (const ListId list_id : list_ids) {
    if (list_id >= is_seen.size() || is_seen[list_id]) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "has the list ID %d, expected distinct list IDs below %d", list_id,
          is_seen.size()));
    }
    is_seen[list_id] = true;
  }
  for (const ListId list_id : list_ids) is_seen[list_id] = false;
  return absl::OkStatus();
}

}  // namespace

ScanOperation::ScanOperation(ReadOperation& read,
                             const proto::ScanQueries& request)
    : read_(read),
      request_(request),
      queries_{ViewBytesAs<float>(request.vectors()),
               read.snapshot.manifest->settings().dimension()},
      query_count_(queries_.GetRowCount()),
      list_offsets_(request.list_counts_size() + 1) {
  std::inclusive_scan(request.list_counts().begin(),
                      request.list_counts().end(), list_offsets_.begin() + 1,
                      std::plus(), size_t{0});
}

absl::Status ScanOperation::Prepare() {
  SIVF_RETURN_IF_ERROR(ValidateSizes());
  SIVF_ASSIGN_OR_RETURN(probe_ranges_,
                        DecodeProbeRanges(request_, query_count_));
  SIVF_ASSIGN_OR_RETURN(margins_, DecodeScanMargins(request_, query_count_));
  mean_probe_count_ = GetMeanProbeCount(probe_ranges_);
  if (IsRoutingShared()) SIVF_RETURN_IF_ERROR(ValidateSharedRouting());
  GroupSegments();
  for (const LiveSegment& segment : read_.segments) {
    segments_.push_back(segment.segment.get());
    if (segment.matcher != nullptr) matchers_.push_back(segment.matcher.get());
  }
  for (const Group& group : groups_) {
    query_work_bytes_ += group.scan_bytes + group.routing_bytes;
  }
  PlanShards();
  return absl::OkStatus();
}

uint64_t ScanOperation::GetResultBytes() const {
  const size_t record_bytes = GetMaxHitRecordBytes(
      read_.snapshot.manifest->settings().attributes(),
      request_.includes_attributes(), request_.has_only_attribute_name());
  return query_count_ * (request_.k() * (sizeof(Candidate) + record_bytes) +
                         kResultBytesPerQuery);
}

Task<absl::StatusOr<proto::ScanResults>> ScanOperation::Run() {
  std::vector<Task<bool>> tasks;
  tasks.reserve(shards_.size());
  for (Shard& shard : shards_) {
    tasks.push_back(AwaitOnExecutor(read_, RunShard(shard)));
  }
  if (tasks.size() == 1) {
    co_await tasks.front();
  } else {
    co_await WaitForAll(read_.node.loop, std::move(tasks));
  }
  co_return std::move(results_);
}

absl::Status ScanOperation::ValidateSizes() const {
  const size_t vector_bytes = queries_.dimension * sizeof(float);
  if (query_count_ == 0 || request_.vectors().size() % vector_bytes != 0) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "vectors has %d bytes, expected a positive multiple of %d",
        request_.vectors().size(), vector_bytes));
  }
  if (request_.k() == 0) {
    return absl::InvalidArgumentError("k is 0, expected a positive value");
  }
  if (GetResultBytes() >= kMaxMessageBytes) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "the results of %d queries with k %d exceed the limit of %d bytes",
        query_count_, request_.k(), kMaxMessageBytes));
  }
  const size_t list_count_count = request_.list_counts_size();
  const size_t max_key_count = request_.max_keys_size();
  if (list_count_count != (IsRoutingShared() ? query_count_ : 0) ||
      (max_key_count != 0 && max_key_count != query_count_)) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "list_counts has %d elements and max_keys %d, for %d queries",
        list_count_count, max_key_count, query_count_));
  }
  const size_t expected_byte_count = list_offsets_.back() * sizeof(ListId);
  if (request_.list_ids().size() != expected_byte_count) {
    return absl::InvalidArgumentError(
        absl::StrFormat("list_ids has %d bytes, expected %d",
                        request_.list_ids().size(), expected_byte_count));
  }
  return absl::OkStatus();
}

absl::Status ScanOperation::ValidateSharedRouting() const {
  for (const LiveSegment& segment : read_.segments) {
    if (GetVerifiedFingerprint(segment) != request_.fingerprint()) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "segment %d has the fingerprint %s, but the list IDs are for %.64s",
          segment.info->segment_id(), GetVerifiedFingerprint(segment),
          request_.fingerprint()));
    }
  }
  return absl::OkStatus();
}

absl::Status ScanOperation::ValidateQueries(IndexRange queries) const {
  const Metric metric = GetMetric(read_.snapshot.manifest->settings());
  const bool has_list_ids = IsRoutingShared() && !groups_.empty();
  std::vector<bool> is_seen(has_list_ids ? groups_[0].model->GetListCount()
                                         : 0);
  for (size_t query = queries.begin; query < queries.end; ++query) {
    absl::Status status = ValidateVector(metric, queries_.GetRow(query));
    if (status.ok() && has_list_ids) {
      status = ValidateListIds(GetSharedListIds(query), is_seen);
    }
    if (!status.ok()) {
      return absl::InvalidArgumentError(
          absl::StrFormat("query %d %s", query, GetMessage(status)));
    }
  }
  return absl::OkStatus();
}

std::span<const ListId> ScanOperation::GetSharedListIds(size_t query) const {
  return ViewBytesAs<ListId>(request_.list_ids())
      .subspan(list_offsets_[query], request_.list_counts(query));
}

// The estimate is for all lists of the segment.
uint64_t ScanOperation::EstimateScanBytes(const LiveSegment& segment) const {
  const uint64_t row_count = segment.info->row_count();
  const uint64_t match_count = segment.matcher == nullptr
                                   ? row_count
                                   : segment.matcher->GetMaxMatchCount();
  const uint64_t filter_bytes =
      segment.matcher == nullptr || match_count == 0
          ? 0
          : row_count * EstimateRowBytes(*segment.matcher);
  if (request_.is_exact() || segment.segment->GetCodes() == nullptr) {
    return filter_bytes + (match_count * GetRowBytes(queries_.dimension));
  }
  return filter_bytes + std::min(row_count * kCodeBytesPerRow,
                                 match_count * kCodeBytesPerMatch);
}

ScanOperation::Group ScanOperation::MakeGroup(IndexRange segments) const {
  const RoutingModel& model =
      read_.segments[segments.begin].segment->GetModel();
  const uint64_t list_count = model.GetListCount();
  const uint64_t probe_count = std::clamp<uint64_t>(
      IsRoutingShared() ? DivideRoundingUp(list_offsets_.back(), query_count_)
                        : mean_probe_count_,
      1, list_count);
  const auto members =
      std::span(read_.segments).subspan(segments.begin, segments.GetSize());
  uint64_t member_bytes = 0;
  bool is_exact = true;
  for (const LiveSegment& segment : members) {
    member_bytes += EstimateScanBytes(segment);
    is_exact &= request_.is_exact() || segment.segment->GetCodes() == nullptr;
  }
  const uint64_t list_bytes = (member_bytes / CountCoveredLists(members)) +
                              (members.size() * kListLookupBytes);
  const uint64_t dimension = queries_.dimension;
  const uint64_t reranking_bytes =
      is_exact ? 0
               : (kPreparationRowCount + request_.k()) * GetRowBytes(dimension);
  return {.segments = segments,
          .model = &model,
          .probe_count = probe_count,
          // Steps that divide a query's lists would multiply its reranking.
          .scan_bytes = (probe_count * list_bytes) +
                        std::min(reranking_bytes, TimeSlice::kMaxBytes / 2),
          .routing_bytes = IsRoutingShared() ? 0 : list_count * dimension,
          .is_exact = is_exact};
}

void ScanOperation::GroupSegments() {
  std::vector<LiveSegment>& segments = read_.segments;
  if (segments.empty()) return;
  if (IsRoutingShared()) {
    groups_.push_back(MakeGroup({0, segments.size()}));
    return;
  }
  std::ranges::sort(segments, {}, GetVerifiedFingerprint);
  for (size_t begin = 0, end = 1; begin < segments.size(); ++end) {
    if (end == segments.size() || request_.disable_memoization() ||
        GetVerifiedFingerprint(segments[end]) !=
            GetVerifiedFingerprint(segments[begin])) {
      groups_.push_back(MakeGroup({std::exchange(begin, end), end}));
    }
  }
}

void ScanOperation::PlanShards() {
  const uint64_t thread_count = read_.GetExecutor().GetConcurrency();
  const uint64_t query_range_count =
      std::clamp<uint64_t>(GetWorkBytes() / kMinShardBytes, 1,
                           std::min<uint64_t>(thread_count, query_count_));
  // Dividing a group that this node routes would repeat its routing.
  const size_t divisible_count =
      IsRoutingShared() ? segments_.size() : groups_.size();
  shards_per_query_ = std::max<uint64_t>(
      1, std::min({thread_count / query_range_count, divisible_count,
                   query_work_bytes_ / TimeSlice::kMaxBytes}));
  if (IsRoutingShared() && shards_per_query_ > 1) {
    groups_.clear();
    for (size_t part = 0; part < shards_per_query_; ++part) {
      groups_.push_back(MakeGroup(
          IndexRange{0, segments_.size()}.GetPart(part, shards_per_query_)));
    }
  }
  for (size_t range = 0; range < query_range_count; ++range) {
    for (size_t part = 0; part < shards_per_query_; ++part) {
      shards_.push_back(
          {IndexRange{0, query_count_}.GetPart(range, query_range_count),
           IndexRange{0, groups_.size()}.GetPart(part, shards_per_query_)});
    }
  }
}

Task<bool> ScanOperation::RunShard(Shard& shard) {
  shard.status = co_await ScanShard(shard);
  const bool is_last = ++finished_shard_count_ == shards_.size();
  if (is_last) results_ = MergeShards();
  co_return is_last;
}

Task<absl::Status> ScanOperation::ScanShard(Shard& shard) {
  SIVF_CO_RETURN_IF_ERROR(ValidateQueries(shard.queries));
  const size_t query_count = shard.queries.GetSize();
  shard.results.reserve(query_count);
  shard.scans.reserve(query_count);
  for (size_t index = 0; index < query_count; ++index) {
    shard.results.push_back(
        request_.max_keys().empty()
            ? TopK(request_.k())
            : TopK(request_.k(),
                   request_.max_keys(shard.queries.begin + index)));
    shard.scans.push_back(
        {.vector = queries_.GetRow(shard.queries.begin + index),
         .result = &shard.results[index],
         .margins = margins_[shard.queries.begin + index]});
    if (request_.includes_removed_keys() && matchers_.empty()) {
      shard.scans.back().removed_keys.emplace();
    }
  }
  TimeSlice slice(read_);
  std::vector<PreparedQuery> prepared;
  for (size_t index = shard.groups.begin; index < shard.groups.end; ++index) {
    const Group& group = groups_[index];
    // An exact scan is limited by memory bandwidth unless queries share its
    // lists. The work of any other is known only afterwards, so its steps are
    // short.
    const size_t batch_size =
        group.is_exact
            ? kMaxQueriesPerStep
            : std::clamp<uint64_t>(TimeSlice::kMaxBytes /
                                       (group.scan_bytes + group.routing_bytes),
                                   1, kMaxQuantizedQueriesPerStep);
    // Preparing many queries at once is cheaper, so that spans several steps.
    const size_t prepared_size =
        std::max(batch_size, kPreparedQueryCount / batch_size * batch_size);
    for (size_t offset = 0; offset < query_count; offset += batch_size) {
      const std::span<ScanQuery> scans = std::span(shard.scans).subspan(offset);
      const size_t count = std::min(batch_size, scans.size());
      const size_t begin = shard.queries.begin + offset;
      if (offset % prepared_size == 0 && !read_.is_expired) {
        PrepareScans(group, begin,
                     scans.first(std::min(prepared_size, scans.size())),
                     prepared);
      }
      SIVF_CO_RETURN_IF_ERROR(co_await ScanGroup(group, {begin, begin + count},
                                                 scans.first(count), slice));
      for (ScanQuery& scan : scans.first(count)) scan.prepared = nullptr;
    }
  }
  co_return absl::OkStatus();
}

void ScanOperation::PrepareScans(const Group& group, size_t first_query,
                                 std::span<ScanQuery> scans,
                                 std::vector<PreparedQuery>& prepared) const {
  // A filtered scan prepares only the queries whose lists have a match.
  if (group.is_exact || !matchers_.empty()) return;
  size_t segment_index = group.segments.begin;
  while (segments_[segment_index]->GetCodes() == nullptr) ++segment_index;
  prepared.resize(std::max(prepared.size(), scans.size()));
  std::vector<std::span<const float>> vectors;
  vectors.reserve(scans.size());
  for (size_t i = 0; i < scans.size(); ++i) {
    if (IsRoutingShared() && GetSharedListIds(first_query + i).empty())
      continue;
    scans[i].prepared = &prepared[vectors.size()];
    vectors.push_back(scans[i].vector);
  }
  PrepareQueries(segments_[segment_index]->GetCodes()->GetCodec(), vectors,
                 std::span(prepared).first(vectors.size()));
}

Task<absl::Status> ScanOperation::ScanGroup(const Group& group,
                                            IndexRange queries,
                                            std::span<ScanQuery> scans,
                                            TimeSlice& slice) {
  std::vector<std::vector<ListId>> routed_list_ids;
  if (!IsRoutingShared()) {
    SIVF_CO_RETURN_IF_ERROR(
        co_await slice.BeginStep(group.routing_bytes * scans.size()));
    routed_list_ids = SelectListRanges(
        *group.model, queries_.GetRows(queries.begin, scans.size()),
        std::span(probe_ranges_).subspan(queries.begin, scans.size()));
  }
  std::vector<std::span<const ListId>> query_lists;
  query_lists.reserve(scans.size());
  for (size_t query = 0; query < scans.size(); ++query) {
    query_lists.push_back(IsRoutingShared()
                              ? GetSharedListIds(queries.begin + query)
                              : routed_list_ids[query]);
  }
  // In the order of IDs, the queries reach a common list in the same step.
  std::vector<std::vector<ListId>> sorted_lists(group.is_exact ? scans.size()
                                                               : 0);
  for (size_t query = 0; query < sorted_lists.size(); ++query) {
    sorted_lists[query].assign(query_lists[query].begin(),
                               query_lists[query].end());
    std::ranges::sort(sorted_lists[query]);
    query_lists[query] = sorted_lists[query];
  }
  // Divides by lists first, so that the nearest ones set the threshold.
  const uint64_t byte_count = group.scan_bytes * scans.size();
  const uint64_t min_step_count =
      DivideRoundingUp(byte_count, TimeSlice::kMaxBytes);
  const uint64_t probe_steps = std::min(min_step_count, group.probe_count);
  const uint64_t segment_steps = std::min(
      DivideRoundingUp(min_step_count, probe_steps), group.segments.GetSize());
  const uint64_t step_count = probe_steps * segment_steps;
  for (uint64_t step = 0; step < step_count; ++step) {
    SIVF_CO_RETURN_IF_ERROR(co_await slice.BeginStep(byte_count / step_count));
    for (size_t query = 0; query < scans.size(); ++query) {
      const std::span<const ListId> list_ids = query_lists[query];
      const IndexRange probes = IndexRange{0, list_ids.size()}.GetPart(
          step / segment_steps, probe_steps);
      scans[query].list_ids = list_ids.subspan(probes.begin, probes.GetSize());
    }
    const uint64_t previous_read_count = CountReadRows(scans);
    const IndexRange segments =
        group.segments.GetPart(step % segment_steps, segment_steps);
    if (!matchers_.empty()) {
      SIVF_CO_RETURN_IF_ERROR(
          co_await EvaluateCostlyFilters(segments, scans, slice));
    }
    SIVF_CO_RETURN_IF_ERROR(ScanSegmentRange(segments, scans));
    const uint64_t read_bytes = (CountReadRows(scans) - previous_read_count) *
                                GetRowBytes(queries_.dimension);
    slice.AddWork(read_bytes - std::min(read_bytes, byte_count / step_count));
  }
  co_return absl::OkStatus();
}

// A step has at least one list of one segment, whose filter alone may take
// seconds. The matcher retains the results for the scan.
Task<absl::Status> ScanOperation::EvaluateCostlyFilters(
    IndexRange segments, std::span<const ScanQuery> scans, TimeSlice& slice) {
  std::vector<uint64_t> mask;
  for (size_t index = segments.begin; index < segments.end; ++index) {
    const RowMatcher& matcher = *matchers_[index];
    if (EstimateRowBytes(matcher) <= kCodeBytesPerMatch) continue;
    mask.resize(GetMaskWordCount(segments_[index]->GetRowCount()));
    for (const ScanQuery& scan : scans) {
      for (const ListId list_id : scan.list_ids) {
        const auto [begin, end] =
            segments_[index]->GetDirectory().GetListRange(list_id);
        SIVF_CO_RETURN_IF_ERROR(
            (co_await MarkRowsInSteps(matcher, begin, end, mask.data(), slice))
                .status());
      }
    }
  }
  co_return absl::OkStatus();
}

absl::Status ScanOperation::ScanSegmentRange(IndexRange range,
                                             std::span<ScanQuery> scans) {
  const auto select = [range](const auto& all) {
    return std::span(all).subspan(range.begin, range.GetSize());
  };
  const LiveRowFilter filter(select(read_.segments), read_.snapshot.changes);
  const ScanOptions options = {
      request_.is_exact() ? Precision::kExact : Precision::kQuantized,
      GetFirstListIndex(*read_.snapshot.manifest,
                        GetVerifiedFingerprint(read_.segments[range.begin]))};
  size_t corrupt_index = 0;
  const absl::Status status =
      matchers_.empty()
          ? ScanSegments(select(segments_), filter, options, scans,
                         corrupt_index)
          : ScanMatchingRows(select(segments_), select(matchers_), filter,
                             options, scans, corrupt_index);
  if (status.ok()) return absl::OkStatus();
  return read_.ReportCorruption(select(read_.segments)[corrupt_index], status);
}

absl::StatusOr<proto::ScanResults> ScanOperation::MergeShards() {
  for (const Shard& shard : shards_) SIVF_RETURN_IF_ERROR(shard.status);
  proto::ScanResults results;
  results.set_routing_count(IsRoutingShared() ? 0 : groups_.size());
  for (size_t first = 0; first < shards_.size(); first += shards_per_query_) {
    const auto shards = std::span(shards_).subspan(first, shards_per_query_);
    for (size_t query = 0; query < shards[0].results.size(); ++query) {
      TopK& merged = shards[0].results[query];
      uint64_t scanned_row_count = shards[0].scans[query].scanned_row_count;
      uint64_t read_row_count = shards[0].scans[query].read_row_count;
      for (Shard& shard : shards.subspan(1)) {
        read_row_count += shard.scans[query].read_row_count;
        scanned_row_count += shard.scans[query].scanned_row_count;
        for (const Candidate& candidate :
             std::move(shard.results[query]).TakeSorted()) {
          merged.Offer(candidate);
        }
      }
      RemovedRowKeys removed_keys;
      for (const Shard& shard : shards) {
        removed_keys.Merge(
            shard.scans[query].removed_keys.value_or(RemovedRowKeys()));
      }
      for (const double key : removed_keys.GetKeys()) {
        results.add_removed_keys(key);
        results.add_removed_key_queries(results.candidate_counts_size());
      }
      const std::vector<Candidate> candidates = std::move(merged).TakeSorted();
      results.add_candidate_counts(candidates.size());
      results.add_scanned_row_counts(scanned_row_count);
      results.add_read_row_counts(read_row_count);
      AppendCandidates(candidates, *results.mutable_candidates());
    }
  }
  return results;
}

}  // namespace sivf
