// The limits that keep a collection's state, and so its checkpoint, bounded.

#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>

#include "base/status.h"
#include "metadata/manifest_contents.h"
#include "metadata/snapshot.h"
#include "sivf/command.pb.h"

namespace sivf {

// Returns the limits that a controller sets.
const proto::StateLimits& GetDefaultStateLimits();

// Returns the limits in force. Until a controller sets any, they are those of
// release 0.1.0, so that its log entries have the outcomes that they had.
const proto::StateLimits& GetStateLimits(const proto::Manifest& manifest);

// Returns the number of unfolded changes at which writes are refused. Until a
// controller sets limits, coordinators enforce the default before they propose.
uint64_t GetMaxChangeCount(const proto::Manifest& manifest);

// Returns ResourceExhausted unless `unfolded_count` is below `max_count`.
absl::Status CheckUnfoldedChangeCount(uint64_t unfolded_count,
                                      uint64_t max_count);

// Limit EditLoad::filter_weight of the edits that are not folded into segments,
// and of those that an import may leave unfolded at its publication.
inline constexpr uint64_t kMaxFilterWeight = 64;
inline constexpr uint64_t kMaxImportFilterWeight = 1024;

// A coordinator lists at most this many IDs in WriteRows.stored_matches.
inline constexpr uint32_t kMaxStoredMatchCount = 100'000;

// Returns the limit on EditLoad::byte_count of the edit history, which only a
// single edit may exceed.
uint64_t GetMaxEditBytes(const proto::Manifest& manifest);

// Returns the limit on an import's edits that are not in its record's files,
// and on those that a segment without a live holder lacks.
EditLoad GetMaxUnspilledLoad(const proto::Manifest& manifest);

// Returns the load of those edits beyond which they are moved to a file.
EditLoad GetEditSpillLoad(const proto::Manifest& manifest);

// Returns the ID of the oldest transaction that may publish rows, or else the
// greatest index.
LogIndex GetMinPublishingIndex(const proto::Manifest& manifest);

// A fold is due at this many unfolded changes at the latest.
inline constexpr uint64_t kMaxFoldChangeCount = 200'000;

// Returns the EditLoad::byte_count beyond which a fold is due.
uint64_t GetFoldEditBytes(
    const std::shared_ptr<const proto::Manifest>& manifest);

// Returns an upper bound on the checkpoint of a state within `limits`.
uint64_t ComputeMaxCheckpointBytes(const proto::StateLimits& limits);

// Returns ResourceExhausted if `command`, which changed `original` to `edited`,
// may not enlarge the manifest that far. Requests of clients are refused first
// and new segments next, which leaves room for the work that shrinks it.
absl::Status CheckManifestSize(const proto::Command& command,
                               const ManifestContents& original,
                               const ManifestContents& edited);

// The log indexes after which the change history must be complete.
struct HistoryRetention {
  static constexpr LogIndex kUnneeded = UINT64_MAX;

  HistoryRetention() = default;
  explicit HistoryRetention(
      const std::shared_ptr<const proto::Manifest>& manifest);

  LogIndex GetMinIndex() const { return std::min(segment_index, import_index); }
  LogIndex GetMinEditIndex() const {
    return std::min(segment_edit_index, import_edit_index);
  }

  LogIndex segment_index = kUnneeded;  // For segments and open transactions.
  LogIndex import_index = kUnneeded;   // For the records of imports.
  // The same for the edit history.
  LogIndex segment_edit_index = kUnneeded;
  LogIndex import_edit_index = kUnneeded;
};

// Returns the number of changes that `max_change_count` limits.
uint64_t CountRetainedChanges(const Snapshot& snapshot);

}  // namespace sivf
