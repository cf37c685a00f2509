#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>

#include "base/status.h"
#include "base/types.h"
#include "sivf/command.pb.h"

namespace sivf {

// Remembers which writes of each client session were applied, so that a retry
// is not applied again. Expiry depends on the log alone, never on a clock.
class SessionTable {
 public:
  // The table keeps the highest range of this many expired sessions per
  // `max_session_count`.
  static constexpr size_t kExpiredPerOpenSession = 4;

  // The table recognizes the nonces of this many latest writes, which takes
  // 4 MiB, and covers 40 s of retries at 6,500 write requests per second.
  static constexpr size_t kMaxWriteDigestCount = size_t{1} << 18;

  // Opens the session whose ID is `index`.
  void OpenSession(LogIndex index, const proto::StateLimits& limits);

  // Returns the `nonce` for the calls below: the client's, or else the digest
  // of the request's content. Returns 0 instead of that digest if a release
  // before 0.5.0, which recorded none, may have applied the write.
  uint64_t SelectNonce(uint64_t session_id, uint64_t client_nonce,
                       uint64_t content_digest) const;

  // Returns whether the write was applied. An error means that it cannot be
  // applied now: InvalidArgument if it never was, and Unknown if the table has
  // forgotten whether it was. Unless `nonce` is 0, an applied number counts
  // only if it was applied with `nonce`, and otherwise yields Unknown.
  absl::StatusOr<bool> IsApplied(uint64_t session_id, uint64_t sequence_number,
                                 uint64_t nonce = 0) const;

  // Returns the index at which the write was applied with `nonce`, if known.
  std::optional<LogIndex> FindWriteIndex(uint64_t session_id,
                                         uint64_t sequence_number,
                                         uint64_t nonce) const;

  // Requires that IsApplied returns false. Returns AlreadyExists for
  // ALIAS_FORMER, and from then on for ALIAS_CURRENT with that number or a
  // lower one. So a delayed copy of a refused write is not applied, even if the
  // alias names this collection again.
  absl::Status CheckAliasUse(uint64_t session_id, uint64_t sequence_number,
                             proto::AliasUse alias_use);

  // Requires that IsApplied returns false. Beyond `limits`, forgets the lowest
  // numbers of the session with the most ranges.
  void MarkApplied(uint64_t session_id, uint64_t sequence_number,
                   LogIndex index, const proto::StateLimits& limits,
                   uint64_t nonce = 0);

  void SaveSessions(proto::Checkpoint& checkpoint) const;
  static SessionTable RestoreSessions(const proto::Checkpoint& checkpoint);

 private:
  struct Session {
    LogIndex last_used_index = 0;
    uint64_t min_sequence_number = 0;
    std::optional<uint64_t> max_refused_number;
    // First to last number of disjoint, non-adjacent ranges.
    std::map<uint64_t, uint64_t> applied_ranges;
  };

  // The highest applied range; empty by default.
  struct ExpiredSession {
    uint64_t first_number = 1;
    uint64_t last_number = 0;
  };

  struct Write {
    uint64_t digest = 0;
    LogIndex index = 0;  // 0 if the checkpoint of an earlier release lacked it.
  };

  // Returns null unless `writes_` has the write.
  const Write* FindWrite(uint64_t session_id, uint64_t sequence_number,
                         uint64_t nonce) const;
  absl::StatusOr<bool> IsNumberApplied(uint64_t session_id,
                                       uint64_t sequence_number) const;
  absl::StatusOr<bool> IsAppliedInExpiredSession(
      uint64_t session_id, uint64_t sequence_number) const;
  void ExpireOldestSession(const proto::StateLimits& limits);

  // Forgets the lowest ranges beyond `kept_count`, but never the highest.
  void ForgetRanges(Session& session, size_t kept_count);

  std::map<uint64_t, Session> sessions_;
  size_t range_count_ = 0;  // Of all `sessions_`.
  // These decide only how a write is answered, never whether it is applied.
  std::map<uint64_t, ExpiredSession> expired_sessions_;
  uint64_t max_forgotten_id_ = 0;
  std::deque<Write> writes_;  // Oldest first.
  // No later session has applied a write with the nonce 0.
  uint64_t max_undigested_session_id_ = 0;
};

}  // namespace sivf
