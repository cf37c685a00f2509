// The steps that place shards and build their segments. Each segment is built
// on a holder of its shard, from one list range of every source.

#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "controller/policy/shard_policy.h"
#include "controller/steps/partition_step.h"
#include "controller/term.h"

namespace sivf {

// The shards into which the rows of one model go.
struct ShardPlan {
  bool HasShards() const { return !holders.empty(); }
  proto::ShardMap MakeShardMap() const;

  proto::ModelInfo model;
  ListBoundaries boundaries;     // Empty if there are no shards.
  std::vector<NodeIds> holders;  // One element per shard.
};

// Returns whether an import or a training divides its rows into shards. Without
// `auto_compaction`, only a full compaction makes the first division.
bool IsShardingAutomatic(const proto::Manifest& manifest);

// Returns new shards at `boundaries`, which may be empty.
absl::StatusOr<ShardPlan> PlaceNewShards(const Term& term,
                                         const proto::ModelInfo& model,
                                         ListBoundaries boundaries);

// Returns the shards of the current model at `boundaries`, which will have
// `row_counts` rows. A shard that has begun to fill keeps its holders.
Task<absl::StatusOr<ShardPlan>> PlaceCurrentShards(
    const Term& term, ListBoundaries boundaries,
    std::vector<uint64_t> row_counts);

// Build the rows of `partition`, or the live ones of `segments`, into segments
// of at most `segment_rows` rows within the shards of `plan`, and sync their
// copies. `segments` are locked and have the plan's model.
Task<absl::StatusOr<Segments>> BuildShardSegments(const Scope& scope,
                                                  const ShardPlan& plan,
                                                  RowPartition& partition,
                                                  uint64_t segment_rows);
Task<absl::StatusOr<Segments>> BuildShardSegments(const Scope& scope,
                                                  const ShardPlan& plan,
                                                  const Segments& segments,
                                                  uint64_t segment_rows);

// Yields the live rows per list of `segments`, which have `model`.
Task<absl::StatusOr<ListSizes>> CountLiveListRows(
    const Scope& scope, const Segments& segments,
    const proto::ModelInfo& model);

}  // namespace sivf
