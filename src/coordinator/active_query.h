// The state that a query carries through the stages of a search. Queries pass a
// stage together to share messages, and part where some would wait for others.

#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "coordinator/service.h"
#include "kernels/matrix.h"
#include "kernels/top_k.h"

namespace sivf {

struct ProbedList {
  ListId list_id = 0;
  uint32_t interval_index = 0;  // In the snapshot's SegmentLayout.
};

// What the scanned lists have yielded for one query.
struct SegmentMatches {
  // Keeps only the `k` lowest candidates. Returns a bound such that no row with
  // a greater key can be among them.
  double KeepLowest(size_t k);

  std::vector<Candidate> candidates;  // Of distinct rows, in any order.
  std::vector<std::pair<RowId, std::string>> attribute_records;  // On request.
  // The rows that the workers compared to find the candidates.
  uint64_t probed_row_count = 0;
  std::vector<SegmentId> missing_segment_ids;
  absl::Status last_error;  // Of the read that lacked those segments.
};

struct ActiveQuery {
  size_t request_index = 0;
  size_t query_index = 0;  // In its request.
  std::span<const float> vector;
  // The lists of the next scan round and of the one after it, each nearest
  // first. Both are empty if the workers route.
  std::vector<ProbedList> lists;
  std::vector<ProbedList> deferred_lists;
  SegmentMatches matches;
  // If present, the tail rows that can be in the result.
  std::optional<std::vector<Candidate>> tail_candidates;
  std::vector<NodeId> asked_node_ids;  // Distinct; without hedges and retries.
  SearchResult result;                 // Each stage fills in what it knows.
};

using ActiveQueries = std::vector<ActiveQuery>;

// Continues the search of some queries. Calls may run concurrently.
using SearchStage = std::function<Task<absl::Status>(ActiveQueries)>;

// Appends a query for each row of `vectors`, whose values it retains.
void AppendQueries(size_t request_index, MatrixView vectors,
                   ActiveQueries& queries);

// Copies the vectors into a matrix. Requires at least one query.
RowBatch GatherVectors(std::span<const ActiveQuery> queries);

}  // namespace sivf
