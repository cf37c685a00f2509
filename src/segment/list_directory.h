#pragma once

#include <bit>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "segment/segment_format.h"

namespace sivf {

// Maps list IDs to positions in constant time, with 4 bytes per non-empty list
// and 2 bits per list up to the last non-empty one.
class ListDirectory {
 public:
  ListDirectory() = default;

  // Requires at least one entry, and ascending list IDs and ends.
  explicit ListDirectory(std::span<const ListEntry> lists)
      : first_list_id_(lists.front().list_id),
        last_list_id_(lists.back().list_id),
        groups_(last_list_id_ / kGroupSize + 1),
        begins_(1) {
    begins_.reserve(lists.size() + 1);
    for (const ListEntry& list : lists) {
      groups_[list.list_id / kGroupSize].non_empty_bits |=
          1U << (list.list_id % kGroupSize);
      begins_.push_back(list.end);
    }
    uint32_t rank = 0;
    for (Group& group : groups_) {
      group.rank = rank;
      rank += std::popcount(group.non_empty_bits);
    }
  }

  // These two lists are not empty, and those outside them are.
  ListId GetFirstListId() const { return first_list_id_; }
  ListId GetLastListId() const { return last_list_id_; }

  size_t GetResidentByteCount() const {
    return groups_.size() * sizeof(Group) +
           begins_.size() * sizeof(RowPosition);
  }

  // Returns the position of the first row whose list ID is at least `list_id`.
  RowPosition GetListBegin(ListId list_id) const {
    return begins_[FindList(list_id).rank];
  }

  // Returns the begin and the end of the list.
  std::pair<RowPosition, RowPosition> GetListRange(ListId list_id) const {
    const auto [rank, is_non_empty] = FindList(list_id);
    return {begins_[rank], begins_[rank + (is_non_empty ? 1 : 0)]};
  }

  void PrefetchList(ListId list_id) const {
    __builtin_prefetch(&begins_[FindList(list_id).rank]);
  }

 private:
  static constexpr size_t kGroupSize = 32;

  struct Group {
    uint32_t non_empty_bits = 0;
    uint32_t rank = 0;  // The number of non-empty lists in earlier groups.
  };

  struct ListRank {
    size_t rank = 0;  // The number of earlier non-empty lists.
    bool is_non_empty = false;
  };

  ListRank FindList(ListId list_id) const {
    if (list_id / kGroupSize >= groups_.size()) return {begins_.size() - 1};
    const Group& group = groups_[list_id / kGroupSize];
    const uint32_t bit = 1U << (list_id % kGroupSize);
    return {group.rank + std::popcount(group.non_empty_bits & (bit - 1)),
            (group.non_empty_bits & bit) != 0};
  }

  ListId first_list_id_ = 0;
  ListId last_list_id_ = 0;
  std::vector<Group> groups_;
  // The begin of each non-empty list, then the row count.
  std::vector<RowPosition> begins_;
};

}  // namespace sivf
