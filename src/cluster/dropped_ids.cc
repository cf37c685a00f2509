#include "cluster/dropped_ids.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <vector>

#include "base/crc32c.h"
#include "rpc/serialization.h"

namespace sivf {
namespace {

// Returns whether no ID lies after `last_id` and before `first_id`.
bool HasNoGap(CollectionId last_id, CollectionId first_id) {
  return first_id <= last_id || first_id - last_id == 1;
}

uint32_t ComputeChecksum(proto::DroppedIdRanges message) {
  message.clear_checksum();
  return ComputeCrc32c(SerializeMessage(message).value());
}

}  // namespace

CollectionId ComputeDropId(const proto::CatalogEntry& entry) {
  // Its multiples are far apart, and consecutive IDs stay consecutive.
  constexpr uint64_t kRecoveryIdStep = 0x9E3779B97F4A7C15;
  return entry.collection_id() + (entry.recovery_count() * kRecoveryIdStep);
}

std::vector<CollectionId> ListDropIds(const proto::CatalogEntry& entry) {
  std::vector<CollectionId> ids;
  if (entry.creation_id() != 0) ids.push_back(entry.creation_id());
  ids.insert(ids.end(), entry.claimed_ids().begin(), entry.claimed_ids().end());
  if (entry.recovery_count() > 0) ids.push_back(ComputeDropId(entry));
  ids.push_back(entry.collection_id());
  return ids;
}

DroppedIds::DroppedIds(const proto::DroppedIdRanges& message)
    : generation_(message.generation()),
      forgotten_generation_(message.forgotten_generation()) {
  for (const auto& range : message.ranges()) {
    AddRange(range.first_id(), {range.last_id(), range.generation()});
  }
}

proto::DroppedIdRanges DroppedIds::ToProto() const {
  proto::DroppedIdRanges message;
  message.set_generation(generation_);
  message.set_forgotten_generation(forgotten_generation_);
  for (const auto& [first_id, range] : ranges_) {
    auto& encoded = *message.add_ranges();
    encoded.set_first_id(first_id);
    encoded.set_last_id(range.last_id);
    encoded.set_generation(range.generation);
  }
  return message;
}

absl::StatusOr<proto::DroppedIdRanges> DroppedIds::ParseValue(
    const std::string& value) {
  SIVF_ASSIGN_OR_RETURN(proto::DroppedIdRanges message,
                        ParseMessage<proto::DroppedIdRanges>(value));
  // Damage that hides the checksum leaves fields that no release writes.
  const bool is_intact =
      message.has_checksum()
          ? message.checksum() == ComputeChecksum(message)
          : SerializeMessage(DroppedIds(message).ToProto()).value() == value;
  if (!is_intact) return absl::DataLossError("the value is corrupt");
  return message;
}

std::string DroppedIds::EncodeValue() const {
  return SerializeMessage(ToProto()).value();
}

bool DroppedIds::ContainsAll(const DroppedIds& other) const {
  return std::ranges::all_of(other.ranges_, [this](const auto& entry) {
    return ContainsRange(entry.first, entry.second.last_id);
  });
}

void DroppedIds::Remove(CollectionId id) {
  if (!Contains(id)) return;
  const auto [first_id, range] = *std::prev(ranges_.upper_bound(id));
  ranges_.erase(first_id);
  if (first_id < id) ranges_[first_id] = {id - 1, range.generation};
  if (id < range.last_id) ranges_[id + 1] = range;
}

void DroppedIds::Merge(const DroppedIds& other) {
  generation_ = std::max(generation_, other.generation_);
  for (const auto& [first_id, range] : other.ranges_) AddRange(first_id, range);
  ForgetGenerations(other.forgotten_generation_);
}

void DroppedIds::AdvanceGeneration() {
  ++generation_;
  if (ranges_.size() <= kMaxRangeCount) return;
  std::vector<uint64_t> generations;
  for (const auto& [first_id, range] : ranges_) {
    generations.push_back(range.generation);
  }
  std::ranges::sort(generations, std::greater());
  ForgetGenerations(generations[kMaxRangeCount]);
}

bool DroppedIds::ContainsRange(CollectionId first_id,
                               CollectionId last_id) const {
  const auto next = ranges_.upper_bound(first_id);
  return next != ranges_.begin() && std::prev(next)->second.last_id >= last_id;
}

void DroppedIds::AddRange(CollectionId first_id, Range range) {
  auto neighbor = ranges_.upper_bound(first_id);
  if (neighbor != ranges_.begin() &&
      HasNoGap(std::prev(neighbor)->second.last_id, first_id)) {
    first_id = (--neighbor)->first;
  }
  while (neighbor != ranges_.end() &&
         HasNoGap(range.last_id, neighbor->first)) {
    range = {std::max(range.last_id, neighbor->second.last_id),
             std::max(range.generation, neighbor->second.generation)};
    neighbor = ranges_.erase(neighbor);
  }
  ranges_.emplace(first_id, range);
}

void DroppedIds::ForgetGenerations(uint64_t last_generation) {
  forgotten_generation_ = std::max(forgotten_generation_, last_generation);
  std::erase_if(ranges_, [this](const auto& entry) {
    return entry.second.generation <= forgotten_generation_;
  });
}

}  // namespace sivf
