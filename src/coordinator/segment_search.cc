#include "coordinator/segment_search.h"

#include <algorithm>
#include <chrono>
#include <numeric>
#include <span>
#include <utility>

#include "base/async.h"
#include "base/bytes.h"
#include "coordinator/query_chunks.h"
#include "kernels/top_k.h"
#include "metadata/manifest.h"

namespace sivf {
namespace {

constexpr uint32_t kWideningFactor = 4;

// Queries are divided among fan-outs so that no message is larger than this.
constexpr size_t kMaxFanoutBytes = size_t{16} << 20;

// Rough scan costs per vector component. They only delay hedges.
using Picoseconds = std::chrono::duration<double, std::pico>;
constexpr Picoseconds kQuantizedComponentTime{5};
constexpr Picoseconds kExactComponentTime{200};

// The properties of a snapshot's segments that determine routing.
struct SegmentSetSummary {
  bool has_one_fingerprint = true;
  uint32_t max_list_count = 0;
  uint64_t row_count = 0;
};

SegmentSetSummary SummarizeSegments(const proto::Manifest& manifest) {
  SegmentSetSummary summary;
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    summary.has_one_fingerprint &=
        segment.fingerprint() == manifest.segments(0).fingerprint();
    summary.max_list_count =
        std::max(summary.max_list_count,
                 FindModel(manifest, segment.fingerprint())->list_count());
    summary.row_count += segment.row_count();
  }
  return summary;
}

// The arguments of SearchSegments and the state that its rounds share.
struct Search {
  const SearchContext& context;
  const ReadScope& scope;
  MatrixView queries;
  const SearchOptions& options;
  SegmentSetSummary summary;
  std::shared_ptr<const RoutingModel> shared_model;  // Null if workers route.
  std::vector<SegmentMatches> matches;
};

// One fan-out for some of a search's queries at one probe count. A "position"
// is an index into `query_indexes`.
class ScanRound {
 public:
  ScanRound(Search& search, std::span<const size_t> query_indexes,
            uint32_t probe_count)
      : search_(search),
        query_indexes_(query_indexes),
        probe_count_(probe_count) {}

  // Replaces the matches of the round's queries.
  static Task<absl::Status> Run(ScanRound round) {
    SIVF_CO_RETURN_IF_ERROR(co_await round.SelectLists());
    SIVF_CO_ASSIGN_OR_RETURN(SegmentReadOutcome outcome,
                             co_await round.search_.context.fanout.ReadSegments(
                                 round.search_.scope, round.GetProbedSegments(),
                                 round.EstimateSegmentScanTime(),
                                 [&](const SegmentList& segments,
                                     proto::ReadSegmentsRequest& request) {
                                   round.FillScan(segments,
                                                  *request.mutable_scan());
                                 }));
    co_return round.RecordOutcome(
        std::make_shared<SegmentReadOutcome>(std::move(outcome)));
  }

 private:
  Task<absl::Status> SelectLists() {
    if (search_.shared_model == nullptr) co_return absl::OkStatus();
    list_ids_.resize(query_indexes_.size() * probe_count_);
    const bool is_finished = co_await RunQueryChunks(
        search_.context.loop, search_.context.executor, query_indexes_.size(),
        search_.scope.deadline, [this](size_t begin, size_t count) {
          RowBatch chunk{search_.queries.dimension};
          for (const size_t index : query_indexes_.subspan(begin, count)) {
            chunk.AppendRow(index, search_.queries.GetRow(index));
          }
          std::ranges::copy(search_.shared_model->SelectLists(
                                chunk.GetVectors(), probe_count_),
                            &list_ids_[begin * probe_count_]);
        });
    co_return is_finished
        ? absl::OkStatus()
        : absl::DeadlineExceededError("the deadline passed during routing");
  }

  std::span<const ListId> GetListIds(size_t position) const {
    return std::span(list_ids_).subspan(position * probe_count_, probe_count_);
  }

  // Returns false if the segment is known to hold none of the query's lists.
  bool IsProbed(const proto::SegmentInfo& segment, size_t position) const {
    return search_.shared_model == nullptr ||
           std::ranges::any_of(GetListIds(position), [&](ListId list_id) {
             return segment.list_begin() <= list_id &&
                    list_id < segment.list_end();
           });
  }

  SegmentList GetProbedSegments() const {
    SegmentList probed;
    for (const auto& segment : search_.scope.snapshot.manifest->segments()) {
      for (size_t position = 0; position < query_indexes_.size(); ++position) {
        if (!IsProbed(segment, position)) continue;
        probed.push_back(&segment);
        break;
      }
    }
    return probed;
  }

  // Returns the positions of the queries that probe any of `segments`.
  std::vector<size_t> GetProbingPositions(const SegmentList& segments) const {
    std::vector<size_t> positions;
    for (size_t position = 0; position < query_indexes_.size(); ++position) {
      if (std::ranges::any_of(segments, [&](const proto::SegmentInfo* segment) {
            return IsProbed(*segment, position);
          })) {
        positions.push_back(position);
      }
    }
    return positions;
  }

  Duration EstimateSegmentScanTime() const {
    const SegmentSetSummary& summary = search_.summary;
    const double list_row_count =
        static_cast<double>(summary.row_count) / summary.max_list_count /
        search_.scope.snapshot.manifest->segments_size();
    const auto components_per_row =
        static_cast<double>(query_indexes_.size() * search_.queries.dimension);
    return std::chrono::duration_cast<Duration>(
        (search_.options.is_exact ? kExactComponentTime
                                  : kQuantizedComponentTime) *
        (list_row_count * probe_count_ * components_per_row));
  }

  void FillScan(const SegmentList& segments, proto::ScanQueries& scan) const {
    scan.set_k(search_.options.k);
    scan.set_is_exact(search_.options.is_exact);
    scan.set_probe_count(probe_count_);
    scan.set_disable_memoization(search_.options.force_per_segment_routing);
    if (search_.shared_model != nullptr) {
      scan.set_fingerprint(search_.shared_model->GetFingerprint());
    }
    for (const size_t position : GetProbingPositions(segments)) {
      scan.mutable_vectors()->append(
          ViewAsBytes(search_.queries.GetRow(query_indexes_[position])));
      if (search_.shared_model != nullptr) {
        scan.mutable_list_ids()->append(ViewAsBytes(GetListIds(position)));
      }
    }
  }

  SegmentMatches& GetMatches(size_t position) const {
    return search_.matches[query_indexes_[position]];
  }

  absl::Status RecordOutcome(
      const std::shared_ptr<const SegmentReadOutcome>& outcome) const {
    for (size_t position = 0; position < query_indexes_.size(); ++position) {
      SegmentMatches& matches = GetMatches(position);
      matches.outcome = outcome;
      matches.candidate_arrays.clear();
      matches.result.stats.probe_count = probe_count_;
      matches.result.stats.worker_count = 0;
      if (search_.shared_model != nullptr) ++matches.result.stats.routing_count;
      for (const proto::SegmentInfo* segment : outcome->missing_segments) {
        if (IsProbed(*segment, position)) {
          matches.result.missing_segment_ids.push_back(segment->segment_id());
        }
      }
    }
    for (const SegmentReadOutcome::Request& request : outcome->requests) {
      const std::vector<size_t> positions =
          GetProbingPositions(request.segments);
      for (const size_t position : positions) {
        if (!request.is_retry) ++GetMatches(position).result.stats.worker_count;
      }
      if (request.response.has_value()) {
        SIVF_RETURN_IF_ERROR(
            RecordResults(request.response->scan(), positions));
      }
    }
    return absl::OkStatus();
  }

  absl::Status RecordResults(const proto::ScanResults& results,
                             const std::vector<size_t>& positions) const {
    const auto& counts = results.candidate_counts();
    std::string_view candidates = results.candidates();
    if (std::cmp_not_equal(counts.size(), positions.size()) ||
        results.scanned_row_counts_size() != counts.size() ||
        std::accumulate(counts.begin(), counts.end(), size_t{0}) *
                sizeof(Candidate) !=
            candidates.size()) {
      return absl::UnavailableError("a worker's scan results are malformed");
    }
    for (int i = 0; i < counts.size(); ++i) {
      SegmentMatches& matches = GetMatches(positions[i]);
      const size_t byte_count = counts[i] * sizeof(Candidate);
      matches.candidate_arrays.push_back(candidates.substr(0, byte_count));
      candidates.remove_prefix(byte_count);
      matches.result.stats.routing_count += results.routing_count();
      matches.result.stats.scanned_row_count += results.scanned_row_counts(i);
    }
    return absl::OkStatus();
  }

  Search& search_;
  std::span<const size_t> query_indexes_;
  uint32_t probe_count_;
  std::vector<ListId> list_ids_;  // `probe_count_` per position, if shared.
};

Task<absl::Status> ScanQueries(Search& search,
                               std::span<const size_t> query_indexes,
                               uint32_t probe_count) {
  const size_t query_bytes = (search.options.k * sizeof(Candidate)) +
                             (probe_count * sizeof(ListId)) +
                             (search.queries.dimension * sizeof(float));
  std::vector<Task<absl::Status>> rounds;
  while (!query_indexes.empty()) {
    const size_t count =
        std::min(query_indexes.size(), kMaxFanoutBytes / query_bytes);
    rounds.push_back(
        ScanRound::Run({search, query_indexes.first(count), probe_count}));
    query_indexes = query_indexes.subspan(count);
  }
  for (const absl::Status& status :
       co_await WaitForAll(search.context.loop, std::move(rounds))) {
    SIVF_CO_RETURN_IF_ERROR(status);
  }
  co_return absl::OkStatus();
}

uint32_t GetInitialProbeCount(const Search& search) {
  const uint32_t requested =
      search.options.probe_count != 0
          ? search.options.probe_count
          : search.scope.snapshot.manifest->calibration().probe_count();
  // With fewer than k stored rows, widening would reach all lists anyway.
  return requested == 0 || search.summary.row_count < search.options.k
             ? search.summary.max_list_count
             : std::min(requested, search.summary.max_list_count);
}

bool NeedsWidening(const SegmentMatches& matches, size_t k) {
  size_t byte_count = 0;
  for (const std::string_view array : matches.candidate_arrays) {
    byte_count += array.size();
  }
  return matches.result.missing_segment_ids.empty() &&
         byte_count < k * sizeof(Candidate);
}

}  // namespace

Task<absl::StatusOr<std::vector<SegmentMatches>>> SearchSegments(
    const SearchContext& context, const ReadScope& scope, MatrixView queries,
    const SearchOptions& options) {
  const proto::Manifest& manifest = *scope.snapshot.manifest;
  Search search{context, scope, queries, options, SummarizeSegments(manifest)};
  SegmentMatches initial;
  initial.result.snapshot_version = scope.snapshot.index;
  initial.result.stats.segment_count = manifest.segments_size();
  initial.result.is_routing_shared =
      search.summary.has_one_fingerprint && !options.force_per_segment_routing;
  search.matches.resize(queries.GetRowCount(), initial);
  if (manifest.segments().empty()) co_return std::move(search.matches);

  if (initial.result.is_routing_shared) {
    SIVF_CO_ASSIGN_OR_RETURN(
        search.shared_model,
        co_await context.models.GetModel(scope.collection_id,
                                         manifest.segments(0).fingerprint(),
                                         scope.deadline));
  }
  std::vector<size_t> pending(queries.GetRowCount());
  std::iota(pending.begin(), pending.end(), 0);
  const uint32_t list_count = search.summary.max_list_count;
  for (uint32_t probe_count = GetInitialProbeCount(search); !pending.empty();
       probe_count = std::min(probe_count * kWideningFactor, list_count)) {
    SIVF_CO_RETURN_IF_ERROR(co_await ScanQueries(search, pending, probe_count));
    std::erase_if(pending, [&](size_t index) {
      return probe_count == list_count ||
             !NeedsWidening(search.matches[index], options.k);
    });
  }
  co_return std::move(search.matches);
}

}  // namespace sivf
