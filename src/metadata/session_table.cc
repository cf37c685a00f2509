#include "metadata/session_table.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace sivf {
namespace {

// Checkpoints store the result. For one session and number, it is a bijection.
uint64_t ComputeWriteDigest(uint64_t session_id, uint64_t sequence_number,
                            uint64_t nonce) {
  constexpr uint64_t kMultiplier = 0x9E3779B97F4A7C15;
  return (((session_id * kMultiplier) + sequence_number) * kMultiplier) + nonce;
}

}  // namespace

void SessionTable::OpenSession(LogIndex index,
                               const proto::StateLimits& limits) {
  while (!sessions_.empty() && sessions_.size() >= limits.max_session_count()) {
    ExpireOldestSession(limits);
  }
  sessions_[index].last_used_index = index;
}

uint64_t SessionTable::SelectNonce(uint64_t session_id, uint64_t client_nonce,
                                   uint64_t content_digest) const {
  return client_nonce == 0 && session_id > max_undigested_session_id_
             ? content_digest
             : client_nonce;
}

absl::StatusOr<bool> SessionTable::IsApplied(uint64_t session_id,
                                             uint64_t sequence_number,
                                             uint64_t nonce) const {
  SIVF_ASSIGN_OR_RETURN(const bool is_applied,
                        IsNumberApplied(session_id, sequence_number));
  if (!is_applied || nonce == 0) return is_applied;
  if (FindWrite(session_id, sequence_number, nonce) != nullptr) return true;
  return absl::UnknownError(absl::StrFormat(
      "sequence_number %d was applied with another nonce or content, as by a "
      "copy of the client process, or over %d writes ago; this request is not "
      "applied, and further writes need a new session",
      sequence_number, kMaxWriteDigestCount));
}

std::optional<LogIndex> SessionTable::FindWriteIndex(uint64_t session_id,
                                                     uint64_t sequence_number,
                                                     uint64_t nonce) const {
  const Write* write =
      nonce == 0 ? nullptr : FindWrite(session_id, sequence_number, nonce);
  if (write == nullptr || write->index == 0) return std::nullopt;
  return write->index;
}

const SessionTable::Write* SessionTable::FindWrite(uint64_t session_id,
                                                   uint64_t sequence_number,
                                                   uint64_t nonce) const {
  // A retry finds its digest near the end.
  const auto found = std::ranges::find(
      writes_.rbegin(), writes_.rend(),
      ComputeWriteDigest(session_id, sequence_number, nonce), &Write::digest);
  return found == writes_.rend() ? nullptr : &*found;
}

absl::StatusOr<bool> SessionTable::IsNumberApplied(
    uint64_t session_id, uint64_t sequence_number) const {
  const auto found = sessions_.find(session_id);
  if (found == sessions_.end()) {
    return IsAppliedInExpiredSession(session_id, sequence_number);
  }
  const Session& session = found->second;
  if (sequence_number < session.min_sequence_number) {
    return absl::UnknownError(absl::StrFormat(
        "sequence_number is %d, expected at least %d: the session has "
        "forgotten whether lower numbers were applied. Number a session's "
        "writes in increasing order, such as 1, 2, 3, or open a new session",
        sequence_number, session.min_sequence_number));
  }
  const auto next = session.applied_ranges.upper_bound(sequence_number);
  return next != session.applied_ranges.begin() &&
         std::prev(next)->second >= sequence_number;
}

absl::Status SessionTable::CheckAliasUse(uint64_t session_id,
                                         uint64_t sequence_number,
                                         proto::AliasUse alias_use) {
  if (alias_use == proto::ALIAS_NONE) return absl::OkStatus();
  std::optional<uint64_t>& max_refused_number =
      sessions_.at(session_id).max_refused_number;
  if (alias_use == proto::ALIAS_FORMER) {
    max_refused_number =
        std::max(max_refused_number.value_or(0), sequence_number);
  }
  if (max_refused_number < sequence_number) return absl::OkStatus();
  return absl::AlreadyExistsError(
      "the alias has named another collection than that of session_id; open a "
      "new session");
}

void SessionTable::MarkApplied(uint64_t session_id, uint64_t sequence_number,
                               LogIndex index, const proto::StateLimits& limits,
                               uint64_t nonce) {
  if (nonce == 0) {
    max_undigested_session_id_ =
        std::max(max_undigested_session_id_, session_id);
  } else {
    writes_.push_back(
        {ComputeWriteDigest(session_id, sequence_number, nonce), index});
    if (writes_.size() > kMaxWriteDigestCount) writes_.pop_front();
  }
  Session& session = sessions_.at(session_id);
  session.last_used_index = index;
  auto& ranges = session.applied_ranges;
  range_count_ -= ranges.size();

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
  range_count_ += ranges.size();

  ForgetRanges(session, limits.max_ranges_per_session());
  if (range_count_ <= limits.max_sequence_range_count()) return;
  Session& largest =
      std::ranges::max_element(sessions_, {}, [](const auto& entry) {
        return entry.second.applied_ranges.size();
      })->second;
  // Forgetting half of the ranges amortizes the search.
  ForgetRanges(largest, largest.applied_ranges.size() / 2);
}

absl::StatusOr<bool> SessionTable::IsAppliedInExpiredSession(
    uint64_t session_id, uint64_t sequence_number) const {
  bool may_be_applied = session_id <= max_forgotten_id_;
  if (const auto found = expired_sessions_.find(session_id);
      found != expired_sessions_.end()) {
    const auto [first, last] = found->second;
    if (first <= sequence_number && sequence_number <= last) return true;
    may_be_applied = sequence_number < first && first <= last;
  }
  if (may_be_applied) {
    return absl::UnknownError(absl::StrFormat(
        "session_id names an expired session, which has forgotten whether "
        "sequence_number %d was applied; open a new session",
        sequence_number));
  }
  return absl::InvalidArgumentError(
      "session_id names an unknown or expired session; open a new session");
}

void SessionTable::ExpireOldestSession(const proto::StateLimits& limits) {
  const auto oldest = sessions_.extract(std::ranges::min_element(
      sessions_, {},
      [](const auto& entry) { return entry.second.last_used_index; }));
  const auto& ranges = oldest.mapped().applied_ranges;
  range_count_ -= ranges.size();
  ExpiredSession& expired = expired_sessions_[oldest.key()];
  if (!ranges.empty()) {
    expired = {ranges.rbegin()->first, ranges.rbegin()->second};
  }
  while (expired_sessions_.size() >
         kExpiredPerOpenSession * limits.max_session_count()) {
    max_forgotten_id_ =
        std::max(max_forgotten_id_, expired_sessions_.begin()->first);
    expired_sessions_.erase(expired_sessions_.begin());
  }
}

void SessionTable::ForgetRanges(Session& session, size_t kept_count) {
  auto& ranges = session.applied_ranges;
  while (ranges.size() > std::max<size_t>(kept_count, 1)) {
    session.min_sequence_number = ranges.begin()->second + 1;
    ranges.erase(ranges.begin());
    --range_count_;
  }
}

void SessionTable::SaveSessions(proto::Checkpoint& checkpoint) const {
  for (const auto& [session_id, session] : sessions_) {
    proto::SessionState& state = *checkpoint.add_sessions();
    state.set_session_id(session_id);
    state.set_last_used_index(session.last_used_index);
    state.set_min_sequence_number(session.min_sequence_number);
    if (session.max_refused_number.has_value()) {
      state.set_max_refused_number(*session.max_refused_number);
    }
    for (const auto& [first, last] : session.applied_ranges) {
      state.add_applied_ranges(first);
      state.add_applied_ranges(last);
    }
  }
  for (const Write& write : writes_) {
    checkpoint.add_write_digests(write.digest);
    checkpoint.add_write_indexes(write.index);
  }
  checkpoint.set_max_undigested_session_id(max_undigested_session_id_);
  proto::ExpiredSessions& expired = *checkpoint.mutable_expired_sessions();
  expired.set_max_forgotten_id(max_forgotten_id_);
  for (const auto& [session_id, session] : expired_sessions_) {
    expired.add_entries(session_id);
    expired.add_entries(session.first_number);
    expired.add_entries(session.last_number);
  }
}

SessionTable SessionTable::RestoreSessions(
    const proto::Checkpoint& checkpoint) {
  SessionTable table;
  for (const proto::SessionState& state : checkpoint.sessions()) {
    Session& session = table.sessions_[state.session_id()];
    session.last_used_index = state.last_used_index();
    session.min_sequence_number = state.min_sequence_number();
    if (state.has_max_refused_number()) {
      session.max_refused_number = state.max_refused_number();
    }
    for (int i = 0; i + 1 < state.applied_ranges_size(); i += 2) {
      session.applied_ranges[state.applied_ranges(i)] =
          state.applied_ranges(i + 1);
    }
    table.range_count_ += session.applied_ranges.size();
  }
  for (int i = 0; i < checkpoint.write_digests_size(); ++i) {
    table.writes_.push_back(
        {checkpoint.write_digests(i), i < checkpoint.write_indexes_size()
                                          ? checkpoint.write_indexes(i)
                                          : 0});
  }
  const proto::ExpiredSessions& expired = checkpoint.expired_sessions();
  for (int i = 0; i + 2 < expired.entries_size(); i += 3) {
    table.expired_sessions_[expired.entries(i)] = {expired.entries(i + 1),
                                                   expired.entries(i + 2)};
  }
  table.max_forgotten_id_ = expired.max_forgotten_id();
  // Release 0.1.0 forgot a session when it expired.
  if (!checkpoint.has_expired_sessions() && !table.sessions_.empty()) {
    table.max_forgotten_id_ = table.sessions_.rbegin()->first;
  }
  // A session expires only when a later one opens, so the last one is open.
  table.max_undigested_session_id_ =
      checkpoint.has_max_undigested_session_id() || table.sessions_.empty()
          ? checkpoint.max_undigested_session_id()
          : table.sessions_.rbegin()->first;
  return table;
}

}  // namespace sivf
