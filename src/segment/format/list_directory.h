#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "segment/format/segment_format.h"

namespace sivf {

// Maps list IDs to entries in constant time, with 16 bytes per non-empty list
// and 2 bits per list up to the last non-empty one.
class ListDirectory {
 public:
  struct Entry {
    ListId list_id = 0;
    RowPosition begin = 0;
    uint32_t code_begin = 0;  // The previous ListEntry::code_end.
    float radius = 0;
  };

  ListDirectory() = default;

  // Requires at least one entry, and ascending list IDs and ends.
  explicit ListDirectory(std::span<const ListEntry> lists)
      : first_list_id_(lists.front().list_id),
        last_list_id_(lists.back().list_id),
        groups_(last_list_id_ / kGroupSize + 1) {
    entries_.reserve(lists.size() + 1);
    Entry next;
    for (const ListEntry& list : lists) {
      groups_[list.list_id / kGroupSize].non_empty_bits |=
          1U << (list.list_id % kGroupSize);
      entries_.push_back(
          {list.list_id, next.begin, next.code_begin, list.radius});
      next = {.begin = list.end, .code_begin = list.code_end};
    }
    entries_.push_back(next);
    uint32_t rank = 0;
    for (Group& group : groups_) {
      group.rank = rank;
      rank += std::popcount(group.non_empty_bits);
    }
  }

  // These two lists are not empty, and those outside them are.
  ListId GetFirstListId() const { return first_list_id_; }
  ListId GetLastListId() const { return last_list_id_; }

  // Returns one entry per non-empty list, then one with the ends of the last.
  std::span<const Entry> GetEntries() const { return entries_; }

  size_t GetResidentByteCount() const {
    return groups_.size() * sizeof(Group) + entries_.size() * sizeof(Entry);
  }

  // Returns the list of the row at `position`, in logarithmic time.
  ListId FindListId(RowPosition position) const {
    return std::ranges::upper_bound(entries_, position, {}, &Entry::begin)[-1]
        .list_id;
  }

  // Returns the position of the first row whose list ID is at least `list_id`.
  RowPosition GetListBegin(ListId list_id) const {
    return entries_[FindList(list_id).rank].begin;
  }

  // Returns the begin and the end of the list.
  std::pair<RowPosition, RowPosition> GetListRange(ListId list_id) const {
    const auto [rank, is_non_empty] = FindList(list_id);
    return {entries_[rank].begin,
            entries_[rank + (is_non_empty ? 1 : 0)].begin};
  }

  // Returns null for an empty list. The next entry holds the list's end.
  const Entry* FindEntry(ListId list_id) const {
    const auto [rank, is_non_empty] = FindList(list_id);
    return is_non_empty ? &entries_[rank] : nullptr;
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
    if (list_id / kGroupSize >= groups_.size()) return {entries_.size() - 1};
    const Group& group = groups_[list_id / kGroupSize];
    const uint32_t bit = 1U << (list_id % kGroupSize);
    return {group.rank + std::popcount(group.non_empty_bits & (bit - 1)),
            (group.non_empty_bits & bit) != 0};
  }

  ListId first_list_id_ = 0;
  ListId last_list_id_ = 0;
  std::vector<Group> groups_;
  std::vector<Entry> entries_;
};

}  // namespace sivf
