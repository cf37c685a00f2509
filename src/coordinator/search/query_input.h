#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "coordinator/search/adaptive_probing.h"
#include "coordinator/search/query_position.h"
#include "kernels/matrix.h"
#include "routing/probe_range.h"
#include "routing/routing_model.h"

namespace sivf {

// A query vector and its latest ranking, which outlasts a repeated search.
struct QueryInput {
  void RemoveHeldOutRows(std::vector<Candidate>& candidates) const;

  std::vector<float> vector;
  std::vector<RowId> held_out_ids;  // Ascending. They count as absent.
  ModelRankings rankings;           // For the probe rule.
  // For an explicit probe count.
  RoutingModels models;  // Empty before the first ranking.
  ProbeRange range;
  // Per model, those of `range`, roughly nearest first.
  std::vector<std::vector<ListId>> list_ids;
  // Present if the ranking was computed for a ThresholdPredictor.
  std::optional<QueryPosition> position;
};

std::vector<QueryInput> CreateQueryInputs(MatrixView vectors);

std::vector<QueryInput*> GetInputPointers(std::span<QueryInput> inputs);

// Copies the vectors into a matrix. Requires at least one input.
RowBatch GatherVectors(std::span<QueryInput* const> inputs);

}  // namespace sivf
