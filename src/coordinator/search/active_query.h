// The state that a query carries through the stages of a search. Queries pass a
// stage together to share messages, and part where some would wait for others.

#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <limits>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "coordinator/search/threshold_predictor.h"
#include "kernels/matrix.h"
#include "kernels/top_k.h"
#include "routing/routing_model.h"
#include "service/service.h"

namespace sivf {

// A query vector and its latest ranking, which outlasts a repeated search.
struct QueryInput {
  std::vector<float> vector;
  std::shared_ptr<const RoutingModel> model;  // Null before the first ranking.
  std::vector<ListId> list_ids;               // Roughly nearest first.
  QueryPosition position;
};

std::vector<QueryInput> CreateQueryInputs(MatrixView vectors);

struct ProbedList {
  ListId list_id = 0;
  uint32_t interval_index = 0;  // In the snapshot's SegmentLayout.
};

// What the scanned lists have yielded for one query.
struct SegmentMatches {
  // Keeps only the `k` lowest candidates. Returns a bound such that no row with
  // a greater key can be among them, or else `predicted_max_key`.
  double KeepLowest(size_t k);

  // Rows with a greater key were not requested.
  double predicted_max_key = std::numeric_limits<double>::infinity();
  std::vector<Candidate> candidates;  // Of distinct rows, in any order.
  std::vector<std::pair<RowId, std::string>> attribute_records;  // On request.
  // If outlier rows were added: the candidates that made widening unnecessary.
  std::vector<Candidate> list_candidates;
  // The rows that the workers compared to find the candidates.
  uint64_t probed_row_count = 0;
  std::vector<SegmentId> missing_segment_ids;
  absl::Status last_error;  // Of the read that lacked those segments.
};

struct ActiveQuery {
  size_t request_index = 0;
  size_t query_index = 0;  // In its request.
  QueryInput* input = nullptr;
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

// Appends a query for each of `inputs`, which it retains.
void AppendQueries(size_t request_index, std::span<QueryInput> inputs,
                   ActiveQueries& queries);

std::vector<QueryInput*> GetInputs(std::span<const ActiveQuery> queries);

// Copies the vectors into a matrix. Requires at least one input.
RowBatch GatherVectors(std::span<QueryInput* const> inputs);

}  // namespace sivf
