// Describes the rows that worker tasks read. Performs no I/O.

#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "controller/policy/compaction_policy.h"
#include "controller/policy/placement.h"
#include "metadata/import_parts.h"
#include "sivf/worker_task.pb.h"

namespace sivf {

// The rows that one task reads.
struct TaskInput {
  std::vector<proto::RowSource> sources;
  uint64_t row_count = 0;  // An upper bound on the live rows.
  NodeIds local_node_ids;  // Nodes that store some of the sources.
  // The holders of the shard that the rows belong to, if any. The first one
  // that responds runs the task.
  NodeIds shard_node_ids;
  // If present, the task also reads `lists` of these segments. The inputs of a
  // shuffle share them, since a copy for each would take quadratic memory.
  std::shared_ptr<const Segments> list_segments;
  proto::ListRange lists;
};

TaskInput MakeTailInput(LogIndex max_index, uint64_t row_count);

TaskInput MakeSegmentInput(const Segments& segments);

// Reads the lists [begin, end) of `segments`, which have `row_count` rows
// there.
TaskInput MakeListRangeInput(std::shared_ptr<const Segments> segments,
                             ListId begin, ListId end, uint64_t row_count);

// Appends all sources of `input` to those of a request.
void AppendSources(
    const TaskInput& input,
    google::protobuf::RepeatedPtrField<proto::RowSource>& sources);

// Cuts the rows of `parts`, in order, into inputs of exactly `max_row_count`
// rows and a last one with the remainder.
std::vector<TaskInput> SplitImportParts(const ImportParts& parts,
                                        uint64_t max_row_count);

// Returns one input for each of `parts` that has a row.
std::vector<TaskInput> MakeInputPerPart(const ImportParts& parts);

// Joins `inputs` into groups of up to `max_row_count` rows, or of one input,
// which one of `workers` stores. That worker is a group's only
// `local_node_ids`. Each keeps the order of `inputs`, and the workers get
// similar numbers of rows. Requires a worker.
std::vector<TaskInput> GroupByHolder(std::vector<TaskInput> inputs,
                                     const NodeIds& workers,
                                     uint64_t max_row_count);

}  // namespace sivf
