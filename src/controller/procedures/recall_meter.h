#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "controller/policy/compaction_policy.h"
#include "controller/term.h"

namespace sivf {

// Yields about `row_count` live rows of `segments`, in random order.
Task<absl::StatusOr<RowBatch>> SampleSegmentRows(const Scope& scope,
                                                 Segments segments,
                                                 uint64_t row_count);

// Measures recall with stored rows as queries. Results and truth exclude the
// rows that would bias it: the query's own row and its duplicates, and rows
// that were in the tail, all of which any probe count finds; and rows written
// during the measurement.
class RecallMeter {
 public:
  // `scope` must outlive the meter.
  RecallMeter(const Scope& scope, RowBatch queries);

  size_t GetQueryCount() const { return queries_.ids.size(); }

  // Takes a search of `probe_count` lists as the truth. Yields false if it has
  // too few neighbors that are not excluded.
  Task<absl::StatusOr<bool>> SearchTruth(uint32_t probe_count);

  // Yields the recalls of those queries in [begin, end) that have a neighbor.
  // Requires a successful SearchTruth.
  Task<absl::StatusOr<std::vector<double>>> MeasureRecalls(uint32_t probe_count,
                                                           size_t begin,
                                                           size_t end) const;

 private:
  using Results = std::vector<NeighborList>;

  Task<absl::StatusOr<Results>> Search(uint32_t k, uint32_t probe_count,
                                       size_t begin, size_t end) const;
  // Sets `results` for the queries from `begin` on.
  Task<absl::Status> SearchQueries(size_t begin, uint32_t k,
                                   uint32_t probe_count,
                                   std::span<NeighborList> results) const;
  Task<absl::StatusOr<Results>> SearchBatch(const RowBatch& batch, uint32_t k,
                                            uint32_t probe_count) const;

  double ComputeOwnDistance(size_t query) const;
  // Returns the first kRecallDepth IDs of `result` that are not excluded.
  std::vector<RowId> SelectIds(size_t query, const NeighborList& result,
                               const ChangeSnapshot& changes) const;
  bool IsTruthIncomplete(size_t query, const ChangeSnapshot& changes) const;

  const Scope& scope_;
  const std::shared_ptr<const proto::Manifest> manifest_;
  const RowBatch queries_;
  Results truth_;
  // Leaves kRecallDepth rows on average after the exclusions.
  uint32_t k_ = 0;
};

}  // namespace sivf
