#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/executor.h"
#include "kernels/matrix.h"
#include "routing/routing_model.h"
#include "segment/format/segment_format.h"

namespace sivf {

// What a segment stores for one list, apart from its rows.
struct BuiltList {
  float radius = 0;   // See ListEntry.
  std::string codes;  // Of the distinct vectors.
  // The HashVector of each distinct vector, in the order of the codes.
  std::vector<uint64_t> hashes;
  std::vector<DuplicateRun> duplicates;  // With positions within the list.
};

// Encodes the rows of the list `list_id`. `row_indexes` refer to `rows`; they
// are passed by ascending row ID, and left in the order of their positions.
BuiltList BuildList(const RoutingModel& model, ListId list_id, MatrixView rows,
                    std::span<uint32_t> row_indexes, Executor& executor);

// Returns the part of `row` in the radius of the list `list_id`, which is the
// mean of those. Overwrites `residual`, which has the row's dimension.
double ComputeResidualNorm(const RoutingModel& model, ListId list_id,
                           std::span<const float> row,
                           std::span<float> residual);

}  // namespace sivf
