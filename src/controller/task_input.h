// Describes the rows that worker tasks read. Performs no I/O.

#pragma once

#include <cstdint>
#include <vector>

#include "controller/compaction_policy.h"
#include "controller/placement.h"
#include "sivf/worker_task.pb.h"

namespace sivf {

using ImportParts = google::protobuf::RepeatedPtrField<proto::ImportPartInfo>;

// The rows that one task reads.
struct TaskInput {
  std::vector<proto::RowSource> sources;
  uint64_t row_count = 0;  // An upper bound on the live rows.
  NodeIds local_node_ids;  // Nodes that store some of the sources.
};

TaskInput MakeTailInput(LogIndex max_index, uint64_t row_count);

TaskInput MakeSegmentInput(const Segments& segments);

// Cuts the rows of `parts`, in order, into inputs of exactly `max_row_count`
// rows and a last one with the remainder.
std::vector<TaskInput> SplitImportParts(const ImportParts& parts,
                                        uint64_t max_row_count);

}  // namespace sivf
