// Decides how lists are divided into shards and segments, and where new shards
// go. Performs no I/O. See journal/list-range-layout.md.

#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "controller/policy/shards.h"

namespace sivf {

// The rows of each list of a model, with constant-time sums.
class ListSizes {
 public:
  explicit ListSizes(std::span<const uint64_t> row_counts);

  ListId GetListCount() const { return row_offsets_.size() - 1; }

  uint64_t CountRows(ListId begin, ListId end) const {
    return row_offsets_[end] - row_offsets_[begin];
  }

  // Returns the rows of each range.
  std::vector<uint64_t> CountRows(const ListBoundaries& boundaries) const;

  // Divides [begin, end) into at most `range_count` ranges of nearly equal
  // rows. None is without rows, unless it is the only one.
  ListBoundaries DivideEvenly(ListId begin, ListId end,
                              uint64_t range_count) const;

 private:
  std::vector<uint64_t> row_offsets_;
};

// Returns the number of shards that `row_count` rows of the current model
// should have, which is 0 if the layout is by row range or the collection is
// small.
size_t ChooseShardCount(const proto::Manifest& manifest, uint64_t row_count,
                        size_t worker_count);

// The same, for a model of `list_count` lists.
size_t ChooseShardCount(const proto::CollectionSettings& settings,
                        size_t list_count, uint64_t row_count,
                        size_t worker_count);

// Returns boundaries for about `shard_count` shards, or none if fewer than two
// result. Keeps those of `current` except around shards that are far from the
// mean size. Its result as `current` yields the same result.
//
// `pending_row_count` rows, such as the tail's, are missing from `sizes` and
// may belong to any list. A boundary changes only if it would wherever they
// belong.
ListBoundaries DivideIntoShards(const ListSizes& sizes, ListBoundaries current,
                                size_t shard_count,
                                uint64_t pending_row_count = 0);

// Divides [begin, end) into few ranges of nearly equal rows. A range exceeds
// `segment_rows` only if one list holds all its rows.
ListBoundaries DivideIntoSegments(const ListSizes& sizes, ListId begin,
                                  ListId end, uint64_t segment_rows);

// Returns the holders of each shard of a first division. Consecutive shards
// share their first holder, so that a query can visit few workers, and differ
// in the others, so that a worker's load can spread. Requires
// `replication_factor` workers.
std::vector<NodeIds> PlaceShards(size_t shard_count, const NodeIds& workers,
                                 size_t replication_factor);

// Returns `workers` in the order in which they are first holders of the present
// shards, and then the others. PlaceShards then keeps each region of the
// vectors on its workers.
NodeIds OrderWorkersByShards(const proto::Manifest& manifest, NodeIds workers);

// Replaces each holder of `shards` that repeats a zone by the worker with the
// fewest shards in another zone, if there is one. Keeps the first holders.
std::vector<NodeIds> SpreadShards(std::vector<NodeIds> shards,
                                  const NodeIds& workers, const ZoneMap& zones);

// Returns whether segments of the current model are outside of the shards that
// they should be in, or a shard is far from the mean size in whichever shards
// the tail's rows end up. Without shards, `tail_row_count` has no effect.
bool NeedsShuffle(const proto::Manifest& manifest, size_t worker_count,
                  uint64_t tail_row_count = 0);

}  // namespace sivf
