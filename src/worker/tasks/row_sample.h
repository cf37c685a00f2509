#pragma once

#include <cstdint>

#include "worker/tasks/row_stream.h"

namespace sivf {

// Reads about `row_count` of the `source_row_count` rows of `stream`.
Task<absl::StatusOr<RowBatch>> ReadSample(const TaskContext& task,
                                          RowStream& stream,
                                          uint64_t source_row_count,
                                          uint64_t row_count, uint64_t seed);

// Appends the IDs and vectors of the next chunks of `stream` to `rows`.
Task<absl::Status> AppendNextRows(const TaskContext& task, RowStream& stream,
                                  RowBatch& rows);

// Returns InvalidArgument if a model of `list_count` lists is too large.
absl::Status CheckModelSize(uint64_t list_count, size_t dimension);

}  // namespace sivf
