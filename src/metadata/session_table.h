#pragma once

#include <cstddef>
#include <cstdint>
#include <map>

#include "base/status.h"
#include "base/types.h"
#include "sivf/command.pb.h"

namespace sivf {

// Remembers which writes of each client session were applied, so that a retry
// is not applied again. Expiry depends on the log alone, never on a clock.
class SessionTable {
 public:
  // Opening one more session expires the least recently used one.
  static constexpr size_t kMaxSessionCount = 10'000;
  // One more gap between applied sequence numbers expires the lowest numbers.
  static constexpr size_t kMaxRangeCount = 1024;

  // Opens the session whose ID is `index`.
  void OpenSession(LogIndex index);

  // Returns whether the write was applied, or InvalidArgument if the session or
  // the sequence number has expired.
  absl::StatusOr<bool> IsApplied(uint64_t session_id,
                                 uint64_t sequence_number) const;

  // Requires that IsApplied returns false.
  void MarkApplied(uint64_t session_id, uint64_t sequence_number,
                   LogIndex index);

  void SaveSessions(proto::Checkpoint& checkpoint) const;
  static SessionTable RestoreSessions(const proto::Checkpoint& checkpoint);

 private:
  struct Session {
    LogIndex last_used_index = 0;
    uint64_t min_sequence_number = 0;
    // First to last number of disjoint, non-adjacent ranges.
    std::map<uint64_t, uint64_t> applied_ranges;
  };

  std::map<uint64_t, Session> sessions_;
};

}  // namespace sivf
