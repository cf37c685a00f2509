#include "metadata/change_history.h"

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "absl/hash/hash.h"

namespace sivf {

// A fixed-capacity array of changes with a hash index by row ID. One thread
// appends; any number read the prefix that existed when they took a snapshot.
class ChangeTable {
 public:
  struct Change {
    RowId id;
    LogIndex index;
    uint32_t previous_ordinal;  // Of the preceding change of `id`.
  };

  // Requires that `capacity` is a power of two.
  explicit ChangeTable(size_t capacity)
      : capacity_(capacity),
        changes_(std::make_unique_for_overwrite<Change[]>(capacity)),
        ordinals_(2 * capacity),
        filter_(capacity / kChangesPerFilterWord) {}

  // These two are for the appending thread.
  size_t GetChangeCount() const { return change_count_; }
  size_t GetFreeCount() const { return capacity_ - change_count_; }

  void AppendChange(RowId id, LogIndex index) {
    const auto [slot, previous_ordinal] = FindSlot(id);
    const auto [word, mask] = LocateInFilter(id);
    filter_[word].fetch_or(mask, std::memory_order_relaxed);
    changes_[change_count_] = {id, index, previous_ordinal};
    ordinals_[slot].store(++change_count_, std::memory_order_release);
  }

  // Returns the index of the last change of `id` among the first
  // `change_count`, or 0.
  LogIndex FindLastChange(RowId id, size_t change_count) const {
    const auto [word, mask] = LocateInFilter(id);
    if ((filter_[word].load(std::memory_order_relaxed) & mask) != mask)
      return 0;
    uint32_t ordinal = FindSlot(id).second;
    while (ordinal > change_count) {
      ordinal = changes_[ordinal - 1].previous_ordinal;
    }
    return ordinal == 0 ? 0 : changes_[ordinal - 1].index;
  }

  void PrefetchId(RowId id) const {
    __builtin_prefetch(&filter_[LocateInFilter(id).first]);
  }

  // Returns those of the first `change_count` changes that follow `index`.
  std::span<const Change> GetChangesAfter(LogIndex index,
                                          size_t change_count) const {
    const std::span visible(changes_.get(), change_count);
    // Each write asks for about all changes, and a search would miss the cache
    // at every step.
    if (visible.empty() || visible.front().index > index) return visible;
    return {std::ranges::upper_bound(visible, index, {}, &Change::index),
            visible.end()};
  }

 private:
  static constexpr size_t kChangesPerFilterWord = 8;
  static constexpr size_t kFilterBitsPerId = 4;

  // Returns the word of `filter_` for `id`, and its bits there.
  std::pair<size_t, uint64_t> LocateInFilter(RowId id) const {
    size_t hash = absl::Hash<RowId>()(id);
    uint64_t mask = 0;
    for (size_t i = 0; i < kFilterBitsPerId; ++i, hash /= 64) {
      mask |= uint64_t{1} << hash % 64;
    }
    return {hash & (filter_.size() - 1), mask};
  }

  // Returns the slot of `id`, or a free one, and the ordinal in it.
  std::pair<size_t, uint32_t> FindSlot(RowId id) const {
    const size_t mask = ordinals_.size() - 1;
    for (size_t slot = absl::Hash<RowId>()(id) & mask;;
         slot = (slot + 1) & mask) {
      const uint32_t ordinal = ordinals_[slot].load(std::memory_order_acquire);
      if (ordinal == 0 || changes_[ordinal - 1].id == id) {
        return {slot, ordinal};
      }
    }
  }

  size_t capacity_;
  std::unique_ptr<Change[]> changes_;  // Unused capacity stays untouched.
  // Open addressing. An ordinal is a position in `changes_` plus one; 0 is
  // none.
  std::vector<std::atomic<uint32_t>> ordinals_;
  // A Bloom filter of the IDs. Scans look up unchanged IDs, and it answers 97%
  // of those from a thirty-second of the memory, without a mispredicted branch.
  std::vector<std::atomic<uint64_t>> filter_;
  uint32_t change_count_ = 0;
};

namespace {

constexpr size_t kMinCapacity = 64;

// Holds the changes between two folds, in 8 MiB.
constexpr size_t kMaxKeptCapacity = size_t{1} << 18;

}  // namespace

bool ChangeSnapshot::HasChanged(RowId id, LogIndex base_index) const {
  return change_count_ > 0 &&
         table_->FindLastChange(id, change_count_) > base_index;
}

void ChangeSnapshot::PrefetchId(RowId id) const {
  if (change_count_ > 0) table_->PrefetchId(id);
}

void ChangeSnapshot::VisitChanges(
    LogIndex base_index, absl::FunctionRef<void(RowId, LogIndex)> visit) const {
  if (change_count_ == 0) return;
  for (const auto& change :
       table_->GetChangesAfter(base_index, change_count_)) {
    visit(change.id, change.index);
  }
}

size_t ChangeSnapshot::CountChanges(LogIndex base_index) const {
  return change_count_ == 0
             ? 0
             : table_->GetChangesAfter(base_index, change_count_).size();
}

ChangeHistory::ChangeHistory()
    : table_(std::make_shared<ChangeTable>(kMinCapacity)) {}

void ChangeHistory::RecordChange(RowId id, LogIndex index) {
  if (table_->GetFreeCount() == 0) RebuildTable(0, kMinCapacity);
  table_->AppendChange(id, index);
}

size_t ChangeHistory::CountCopiedChanges(size_t change_count) const {
  return change_count > table_->GetFreeCount() ? table_->GetChangeCount() : 0;
}

void ChangeHistory::DropChanges(LogIndex index) {
  // Waiting until half are obsolete makes the cost constant per change.
  if (2 * GetSnapshot().CountChanges(index) < table_->GetChangeCount()) {
    // Under steady writes, the new table then lasts until the next drop.
    RebuildTable(index, std::clamp(table_->GetChangeCount(), kMinCapacity,
                                   kMaxKeptCapacity));
  }
}

ChangeSnapshot ChangeHistory::GetSnapshot() const {
  ChangeSnapshot snapshot;
  snapshot.table_ = table_;
  snapshot.change_count_ = table_->GetChangeCount();
  return snapshot;
}

void ChangeHistory::RebuildTable(LogIndex index, size_t min_capacity) {
  const ChangeSnapshot previous = GetSnapshot();
  table_ = std::make_shared<ChangeTable>(
      std::bit_ceil(std::max(min_capacity, 2 * previous.CountChanges(index))));
  previous.VisitChanges(index, [this](RowId id, LogIndex change_index) {
    table_->AppendChange(id, change_index);
  });
}

}  // namespace sivf
