#include "bench/write_history.h"

#include <algorithm>

namespace sivf {
namespace {

constexpr uint64_t kBlockSize = WritePlan::kBlockSize;

WriteShare AlignFirstBlock(WriteShare share) {
  share.first_block += share.process_count - 1;
  share.first_block -= share.first_block % share.process_count;
  return share;
}

}  // namespace

WriteHistory::WriteHistory(WritePlan plan, WriteShare share)
    : plan_(plan), share_(AlignFirstBlock(share)) {}

uint64_t WriteHistory::StartWrite(MonotonicTime now) {
  const std::scoped_lock lock(mutex_);
  const uint64_t position = writes_.size();
  writes_.push_back({.start = now});
  const uint64_t block = share_.first_block + share_.process_index +
                         (position / kBlockSize * share_.process_count);
  return (block * kBlockSize) + (position % kBlockSize);
}

void WriteHistory::AcknowledgeWrite(uint64_t number, LogIndex snapshot_version,
                                    MonotonicTime now) {
  const PlannedWrite write = plan_.GetWrite(number);
  const std::scoped_lock lock(mutex_);
  writes_[GetPosition(number)].end = now;
  progress_.snapshot_version =
      std::max(progress_.snapshot_version, snapshot_version);
  if (write.kind != WriteKind::kDelete) {
    progress_.last_added = {.id = write.id, .is_written = true};
  }
  if (write.kind != WriteKind::kInsert) {
    progress_.last_removed = {.id = write.id, .is_written = false};
  }
}

WriteHistory::Progress WriteHistory::GetProgress() const {
  const std::scoped_lock lock(mutex_);
  return progress_;
}

uint64_t WriteHistory::EstimateEndNumber() const {
  const std::scoped_lock lock(mutex_);
  const uint64_t block_count = (writes_.size() + kBlockSize - 1) / kBlockSize;
  return (share_.first_block + (block_count * share_.process_count)) *
         kBlockSize;
}

Visibility WriteHistory::GetVisibility(RowVersion version,
                                       RequestInterval search) const {
  return DeriveVisibility(version, search, /*estimates=*/false);
}

Visibility WriteHistory::EstimateVisibility(RowVersion version,
                                            RequestInterval search) const {
  return DeriveVisibility(version, search, /*estimates=*/true);
}

uint64_t WriteHistory::GetPosition(uint64_t number) const {
  const uint64_t block_offset = (number / kBlockSize) - share_.first_block;
  return (block_offset / share_.process_count * kBlockSize) +
         (number % kBlockSize);
}

Visibility WriteHistory::GetEffect(uint64_t number, RequestInterval search,
                                   bool estimates) const {
  const uint64_t block = number / kBlockSize;
  if (block < share_.first_block) {
    return estimates ? Visibility::kAlways : Visibility::kPossible;
  }
  if (block % share_.process_count != share_.process_index && !estimates) {
    return Visibility::kPossible;
  }
  const uint64_t position = GetPosition(number);
  const std::scoped_lock lock(mutex_);
  if (position >= writes_.size() || writes_[position].start > search.end) {
    return Visibility::kNever;
  }
  return writes_[position].end < search.start ? Visibility::kAlways
                                              : Visibility::kPossible;
}

Visibility WriteHistory::DeriveVisibility(RowVersion version,
                                          RequestInterval search,
                                          bool estimates) const {
  if (IsExtraRow(version.id)) {
    return version.is_written ? Visibility::kNever : Visibility::kPossible;
  }
  const std::optional<uint64_t> number = plan_.FindWriteNumber(version.id);
  if (!number.has_value()) return Visibility::kNever;
  const WriteKind kind = plan_.GetWrite(*number).kind;
  if (kind == (version.is_written ? WriteKind::kDelete : WriteKind::kInsert)) {
    return Visibility::kNever;
  }
  const Visibility effect = GetEffect(*number, search, estimates);
  if (version.is_written || effect == Visibility::kPossible) return effect;
  return effect == Visibility::kAlways ? Visibility::kNever
                                       : Visibility::kAlways;
}

}  // namespace sivf
