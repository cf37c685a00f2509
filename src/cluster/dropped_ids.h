#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/types.h"
#include "sivf/cluster.pb.h"

namespace sivf {

// Returns the ID that a drop of `entry` records beside its collection_id. It
// differs after each forced recovery, which so tells earlier from later drops.
CollectionId ComputeDropId(const proto::CatalogEntry& entry);

// Returns all IDs that a drop of `entry` records. The last is its
// collection_id.
std::vector<CollectionId> ListDropIds(const proto::CatalogEntry& entry);

// The IDs of dropped collections, as ranges. A process assigns consecutive IDs,
// so the size follows the number of live collections and of processes that have
// created any, not the number of drops.
class DroppedIds {
 public:
  static constexpr size_t kMaxRangeCount = 2048;

  DroppedIds() = default;
  explicit DroppedIds(const proto::DroppedIdRanges& message);
  proto::DroppedIdRanges ToProto() const;

  // Convert from and to the value in the store. The first verifies the checksum
  // that release 0.3.0 put into the message.
  static absl::StatusOr<proto::DroppedIdRanges> ParseValue(
      const std::string& value);
  std::string EncodeValue() const;

  bool IsEmpty() const { return ranges_.empty(); }
  bool Contains(CollectionId id) const { return ContainsRange(id, id); }
  bool ContainsAll(const DroppedIds& other) const;

  // Returns whether `newer` has forgotten drops that this set never saw.
  bool HasMissedDrops(const DroppedIds& newer) const {
    return generation_ < newer.forgotten_generation_;
  }

  // Adds `id` to the next generation.
  void Add(CollectionId id) { AddRange(id, {id, generation_ + 1}); }

  void Remove(CollectionId id);

  // Forms the union, without the generations that either set has forgotten.
  void Merge(const DroppedIds& other);

  // Completes the next generation, and forgets the oldest ones until at most
  // kMaxRangeCount ranges remain.
  void AdvanceGeneration();

 private:
  struct Range {
    CollectionId last_id;
    uint64_t generation;
  };

  bool ContainsRange(CollectionId first_id, CollectionId last_id) const;
  void AddRange(CollectionId first_id, Range range);
  void ForgetGenerations(uint64_t last_generation);

  std::map<CollectionId, Range> ranges_;  // By first ID. No two are adjacent.
  uint64_t generation_ = 0;
  uint64_t forgotten_generation_ = 0;
};

}  // namespace sivf
