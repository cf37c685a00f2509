#include "coordinator/fanout/tail_part_scanner.h"

#include <utility>
#include <vector>

#include "attributes/filter.h"
#include "attributes/record_matcher.h"
#include "base/bytes.h"
#include "coordinator/fanout/query_chunks.h"
#include "coordinator/fanout/scan_cost.h"
#include "metadata/manifest.h"
#include "service/service.h"

namespace sivf {
namespace {

// Per query thread. A refused part is scanned by its coordinator.
constexpr size_t kMaxScansPerThread = 16;

// A request adds the rows that its queries hold out to their k.
constexpr size_t kMaxCandidateCount = 2 * kMaxK;

// The wire format of a candidate, which all releases share.
struct TailCandidateRecord {
  double key;
  double distance;
  RowId id;
};
static_assert(sizeof(TailCandidateRecord) == 24);

std::string EncodeTailCandidates(std::span<const Candidate> candidates) {
  std::vector<TailCandidateRecord> records;
  records.reserve(candidates.size());
  for (const Candidate& row : candidates) {
    records.push_back({row.key, row.distance, row.id});
  }
  return std::string(ViewAsBytes(records));
}

absl::Status ValidateRequest(const proto::ScanTailRequest& request,
                             Metric metric, MatrixView queries) {
  if (request.k() == 0 || request.k() > kMaxCandidateCount ||
      queries.values.size() != request.max_keys_size() * queries.dimension) {
    return absl::InvalidArgumentError(
        absl::StrFormat("k is %d and vectors has %d components, expected 1 to "
                        "%d and %d rows of dimension %d",
                        request.k(), queries.values.size(), kMaxCandidateCount,
                        request.max_keys_size(), queries.dimension));
  }
  for (size_t query = 0; query < queries.GetRowCount(); ++query) {
    SIVF_RETURN_IF_ERROR(ValidateVector(metric, queries.GetRow(query)));
  }
  return absl::OkStatus();
}

}  // namespace

std::vector<Candidate> DecodeTailCandidates(std::string_view bytes) {
  const auto records = CopyFromBytes<TailCandidateRecord>(bytes);
  std::vector<Candidate> candidates;
  candidates.reserve(records.size());
  for (const TailCandidateRecord& row : records) {
    candidates.push_back({row.key, row.distance, row.id});
  }
  return candidates;
}

TailPartScanner::TailPartScanner(const NodeContext& node,
                                 CollectionRegistry& registry)
    : node_(node), registry_(registry) {
  node.GetRpc().Serve(kScanTail, [this](auto request, MonotonicTime deadline) {
    return ServeRequest(std::move(request), deadline);
  });
}

Task<absl::StatusOr<proto::ScanTailResponse>> TailPartScanner::ScanPart(
    const Snapshot& snapshot, const proto::ScanTailRequest& request,
    MonotonicTime deadline) {
  const proto::CollectionSettings& settings = snapshot.manifest->settings();
  const std::vector<float> values = CopyFromBytes<float>(request.vectors());
  const MatrixView queries{values, settings.dimension()};
  SIVF_CO_RETURN_IF_ERROR(
      ValidateRequest(request, GetMetric(settings), queries));
  SIVF_CO_ASSIGN_OR_RETURN(const proto::Filter filter,
                           ParseMessage<proto::Filter>(request.filter()));
  const TailSnapshot part =
      snapshot.tail.SelectRows(request.index_begin(), request.index_end());

  snapshot.tail.TrainProjectionIfDue(node_.background_executor);

  proto::ScanTailResponse response;
  std::vector<TopK> results;
  for (const double max_key : request.max_keys()) {
    results.emplace_back(request.k(), max_key);
    response.add_candidates();
  }
  const std::vector<TailSnapshot> slices = part.SplitRows(GetTailSliceRowCount(
      request.filter().empty()
          ? 0
          : CountClauses(filter) +
                part.EstimateElementsPerRow(RecordMatcher(filter))));
  size_t slice_index = 0;
  const auto scan_queries = [&](size_t begin, size_t count) {
    slices[slice_index].Scan(queries.GetRows(begin, count),
                             std::span(results).subspan(begin, count),
                             request.filter().empty() ? nullptr : &filter);
    if (slice_index + 1 < slices.size()) return;
    for (size_t query = begin; query < begin + count; ++query) {
      *response.mutable_candidates(static_cast<int>(query)) =
          EncodeTailCandidates(std::move(results[query]).TakeSorted());
    }
  };
  ++active_scan_count_;
  bool is_complete = true;
  for (; is_complete && slice_index < slices.size(); ++slice_index) {
    is_complete =
        co_await RunQueryChunks(node_.loop, node_.query_executor,
                                results.size(), deadline, scan_queries);
  }
  --active_scan_count_;
  if (is_complete) co_return response;
  co_return absl::DeadlineExceededError(
      "the deadline passed during the tail scan");
}

Task<absl::StatusOr<proto::ScanTailResponse>> TailPartScanner::ServeRequest(
    proto::ScanTailRequest request, MonotonicTime deadline) {
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::shared_ptr<Collection> collection,
      co_await registry_.ResolveId(request.collection_id(), deadline));
  SIVF_CO_ASSIGN_OR_RETURN(
      const Snapshot snapshot,
      co_await collection->GetSnapshotAt(request.snapshot_index(), deadline));
  if (active_scan_count_ >=
      kMaxScansPerThread * node_.query_executor.GetConcurrency()) {
    co_return absl::ResourceExhaustedError(
        absl::StrFormat("node %s is overloaded: %d tail scans are in progress",
                        node_.node_id, active_scan_count_));
  }
  co_return co_await ScanPart(snapshot, request, deadline);
}

}  // namespace sivf
