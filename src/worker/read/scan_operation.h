#pragma once

#include <atomic>
#include <span>
#include <vector>

#include "kernels/top_k.h"
#include "routing/probe_range.h"
#include "segment/scan/segment_scan.h"
#include "sivf/worker.pb.h"
#include "worker/index_range.h"
#include "worker/read/read_operation.h"

namespace sivf {

// Answers one ScanQueries request.
//
// The work is divided into shards that run in parallel: by queries, and by
// segments only if each query is expensive, because a shard prunes with its own
// threshold. A shard scans in steps of about one TimeSlice.
class ScanOperation {
 public:
  // Retains both arguments, and may reorder the segments.
  ScanOperation(ReadOperation& read, const proto::ScanQueries& request);

  // Validates the request's sizes and fingerprint. Call it first.
  absl::Status Prepare();

  // Returns the estimated bytes that Run reads.
  uint64_t GetWorkBytes() const { return query_work_bytes_ * query_count_; }

  // Returns a bound on the bytes of the response.
  uint64_t GetResultBytes() const;

  Task<absl::StatusOr<proto::ScanResults>> Run();

 private:
  // Segments that are scanned with the same list IDs.
  struct Group {
    IndexRange segments;
    const RoutingModel* model = nullptr;
    size_t probe_count = 0;      // The mean of the queries.
    uint64_t scan_bytes = 0;     // Per query.
    uint64_t routing_bytes = 0;  // Per query.
    bool is_exact = false;       // Whether no segment is scanned by its codes.
  };

  struct Shard {
    IndexRange queries;
    IndexRange groups;
    std::vector<TopK> results;     // Per query of the shard.
    std::vector<ScanQuery> scans;  // Per query of the shard.
    absl::Status status;
  };

  bool IsRoutingShared() const { return !request_.fingerprint().empty(); }
  absl::Status ValidateSizes() const;
  absl::Status ValidateSharedRouting() const;
  absl::Status ValidateQueries(IndexRange queries) const;
  std::span<const ListId> GetSharedListIds(size_t query) const;
  uint64_t EstimateScanBytes(const LiveSegment& segment) const;
  Group MakeGroup(IndexRange segments) const;
  void GroupSegments();
  void PlanShards();

  // These run on the query executor.
  Task<bool> RunShard(Shard& shard);
  Task<absl::Status> ScanShard(Shard& shard);
  // Points `scans` to their queries in `prepared`, if that saves time.
  void PrepareScans(const Group& group, size_t first_query,
                    std::span<ScanQuery> scans,
                    std::vector<PreparedQuery>& prepared) const;
  Task<absl::Status> ScanGroup(const Group& group, IndexRange queries,
                               std::span<ScanQuery> scans, TimeSlice& slice);
  Task<absl::Status> EvaluateCostlyFilters(IndexRange segments,
                                           std::span<const ScanQuery> scans,
                                           TimeSlice& slice);
  absl::Status ScanSegmentRange(IndexRange range, std::span<ScanQuery> scans);
  absl::StatusOr<proto::ScanResults> MergeShards();

  ReadOperation& read_;
  const proto::ScanQueries& request_;
  const MatrixView queries_;
  const size_t query_count_;
  // Where each query's shared list IDs begin, then their total.
  std::vector<size_t> list_offsets_;
  std::vector<ProbeRange> probe_ranges_;  // Per query.
  std::vector<ScanMargins> margins_;      // Per query.
  uint64_t mean_probe_count_ = 0;
  std::vector<const Segment*> segments_;  // Parallel to `read_.segments`.
  std::vector<const RowMatcher*>
      matchers_;  // The same; empty without a filter.
  std::vector<Group> groups_;
  uint64_t query_work_bytes_ = 0;
  // Those with equal queries are adjacent.
  std::vector<Shard> shards_;
  size_t shards_per_query_ = 1;
  std::atomic<size_t> finished_shard_count_ = 0;
  absl::StatusOr<proto::ScanResults> results_;
};

}  // namespace sivf
