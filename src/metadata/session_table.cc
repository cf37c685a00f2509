#include "metadata/session_table.h"

#include <algorithm>
#include <iterator>

namespace sivf {

void SessionTable::OpenSession(LogIndex index) {
  if (sessions_.size() == kMaxSessionCount) {
    sessions_.erase(std::ranges::min_element(
        sessions_, {},
        [](const auto& entry) { return entry.second.last_used_index; }));
  }
  sessions_[index].last_used_index = index;
}

absl::StatusOr<bool> SessionTable::IsApplied(uint64_t session_id,
                                             uint64_t sequence_number) const {
  const auto found = sessions_.find(session_id);
  if (found == sessions_.end()) {
    return absl::InvalidArgumentError(
        "session_id names an unknown or expired session; open a new session");
  }
  const Session& session = found->second;
  if (sequence_number < session.min_sequence_number) {
    return absl::InvalidArgumentError(
        absl::StrFormat("sequence_number %d has expired, expected at least %d",
                        sequence_number, session.min_sequence_number));
  }
  const auto next = session.applied_ranges.upper_bound(sequence_number);
  return next != session.applied_ranges.begin() &&
         std::prev(next)->second >= sequence_number;
}

void SessionTable::MarkApplied(uint64_t session_id, uint64_t sequence_number,
                               LogIndex index) {
  Session& session = sessions_.at(session_id);
  session.last_used_index = index;
  auto& ranges = session.applied_ranges;

  uint64_t last = sequence_number;
  auto next = ranges.upper_bound(sequence_number);
  if (next != ranges.end() && next->first - 1 == sequence_number) {
    last = next->second;
    next = ranges.erase(next);
  }
  if (next != ranges.begin() &&
      std::prev(next)->second + 1 == sequence_number) {
    std::prev(next)->second = last;
  } else {
    ranges.emplace_hint(next, sequence_number, last);
  }

  if (ranges.size() > kMaxRangeCount) {
    session.min_sequence_number = ranges.begin()->second + 1;
    ranges.erase(ranges.begin());
  }
}

void SessionTable::SaveSessions(proto::Checkpoint& checkpoint) const {
  for (const auto& [session_id, session] : sessions_) {
    proto::SessionState& state = *checkpoint.add_sessions();
    state.set_session_id(session_id);
    state.set_last_used_index(session.last_used_index);
    state.set_min_sequence_number(session.min_sequence_number);
    for (const auto& [first, last] : session.applied_ranges) {
      state.add_applied_ranges(first);
      state.add_applied_ranges(last);
    }
  }
}

SessionTable SessionTable::RestoreSessions(
    const proto::Checkpoint& checkpoint) {
  SessionTable table;
  for (const proto::SessionState& state : checkpoint.sessions()) {
    Session& session = table.sessions_[state.session_id()];
    session.last_used_index = state.last_used_index();
    session.min_sequence_number = state.min_sequence_number();
    for (int i = 0; i + 1 < state.applied_ranges_size(); i += 2) {
      session.applied_ranges[state.applied_ranges(i)] =
          state.applied_ranges(i + 1);
    }
  }
  return table;
}

}  // namespace sivf
