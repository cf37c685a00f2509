#include "log/entry_log.h"

#include <algorithm>
#include <utility>

#include "base/status.h"

namespace sivf::replication {

proto::LogBatch EntryRange::ToProto() const {
  proto::LogBatch batch;
  *batch.mutable_previous() = previous.ToProto();
  for (const SharedEntry& entry : entries) *batch.add_entries() = *entry;
  return batch;
}

EntryLog::EntryLog(Position base, Configuration configuration) : base_(base) {
  configurations_.push_back(std::move(configuration));
}

Position EntryLog::GetPositionAt(LogIndex index) const {
  if (index == base_.index) return base_;
  return {GetEntry(index)->epoch(), index};
}

const Configuration& EntryLog::GetConfigurationAt(LogIndex index) const {
  auto configuration = configurations_.rbegin();
  while (configuration->position().index() > index) ++configuration;
  return *configuration;
}

size_t EntryLog::GetByteCountAfter(LogIndex index) const {
  return GetEndOffset(GetLastIndex()) - GetEndOffset(index);
}

const SharedEntry& EntryLog::GetEntry(LogIndex index) const {
  SIVF_CHECK(index > base_.index && index <= GetLastIndex());
  return slots_[index - base_.index - 1].entry;
}

bool EntryLog::Contains(Position position) const {
  return position.index >= base_.index && position.index <= GetLastIndex() &&
         GetPositionAt(position.index) == position;
}

EntryRange EntryLog::GetRange(LogIndex after_index, LogIndex last_index,
                              size_t max_byte_count) const {
  EntryRange range{.previous = GetPositionAt(after_index)};
  for (LogIndex index = after_index + 1; index <= last_index; ++index) {
    const size_t byte_count = GetEndOffset(index) - GetEndOffset(after_index);
    if (byte_count > max_byte_count && !range.entries.empty()) break;
    range.entries.push_back(GetEntry(index));
    range.byte_count = byte_count;
  }
  return range;
}

void EntryLog::Append(proto::LogEntry entry) {
  if (entry.has_configuration()) {
    configurations_.push_back(entry.configuration());
  }
  const uint64_t end_offset =
      GetEndOffset(GetLastIndex()) + GetEntryByteCount(entry.payload());
  slots_.push_back(
      {std::make_shared<const proto::LogEntry>(std::move(entry)), end_offset});
}

std::optional<LogIndex> EntryLog::Merge(proto::LogBatch batch,
                                        LogIndex trusted_index) {
  Position previous = Position::FromProto(batch.previous());
  LogIndex kept_index = GetLastIndex();
  if (previous.index > trusted_index && !Contains(previous)) {
    return std::nullopt;
  }
  for (proto::LogEntry& entry : *batch.mutable_entries()) {
    const Position position{entry.epoch(), previous.index + 1};
    if (position.index > trusted_index && !Contains(position)) {
      if (!Contains(previous)) return std::nullopt;
      kept_index = std::min(kept_index, previous.index);
      TruncateAfter(previous.index);
      Append(std::move(entry));
    }
    previous = position;
  }
  return kept_index;
}

void EntryLog::Trim(LogIndex max_index, size_t max_byte_count) {
  while (base_.index < max_index &&
         GetByteCountAfter(base_.index) > max_byte_count) {
    base_ = GetPositionAt(base_.index + 1);
    base_offset_ = slots_.front().end_offset;
    if (slots_.front().entry->has_configuration()) configurations_.pop_front();
    slots_.pop_front();
  }
}

uint64_t EntryLog::GetEndOffset(LogIndex index) const {
  if (index == base_.index) return base_offset_;
  return slots_.at(index - base_.index - 1).end_offset;
}

void EntryLog::TruncateAfter(LogIndex index) {
  while (GetLastIndex() > index) {
    if (slots_.back().entry->has_configuration()) configurations_.pop_back();
    slots_.pop_back();
  }
}

}  // namespace sivf::replication
