// Compares the histories of a log. Positions identify entries only within one
// cluster: a clone, or two replicas that were rolled back together, commit
// other entries at the same indexes. docs/log.md has the rules.

#pragma once

#include <cstdint>
#include <optional>

#include "log/configuration.h"
#include "log/entry_log.h"

namespace sivf::replication {

// Records in the lineage that a leader with `incarnation_id` begins its epoch
// at `first`, after an entry of `previous_epoch`, or of none if that is 0.
void ExtendLineage(Configuration& configuration, Position first,
                   Epoch previous_epoch, uint64_t incarnation_id);

// Records that every member has voted for the leader of the lineage's last
// epoch, as after a restart of all replicas.
void MarkLastEpochUnanimous(Configuration& configuration);

// The entries up to `configuration`, and up to `end` if that is later.
struct History {
  const Configuration& configuration;
  Position end = {};
};

// The result refers to `status`.
History GetCommittedHistory(const proto::LogReplicaStatus& status);

// The result refers to `record`.
History GetStoredHistory(const proto::LogEpochRecord& record);

// Returns whether the histories are known to have different entries at one
// index. A forced recovery continues every earlier history.
bool HaveDiverged(const History& first, const History& second);

// Sets `batch.previous_leader_nonce` if `log`, the sender's, knows it.
void SetPreviousLeaderNonce(const EntryLog& log, proto::LogBatch& batch);

// Returns whether `batch` continues or begins an epoch that has another leader
// in `configuration`. That epoch may have left the sender's current lineage.
bool HasConflictingLeader(const Configuration& configuration,
                          const proto::LogBatch& batch);

// What a starting node has learned about the history in its files.
struct HistoryEvidence {
  // The store's record, empty if it has none, or nullopt after a failed read.
  std::optional<proto::LogEpochRecord> record;
  StatusMap peers;  // Of the other replicas that have responded.
  bool have_all_responded = false;
  bool is_forced = false;  // An operator has accepted a loss of data.
};

enum class HistoryVerdict : uint8_t { kConfirmed, kDiverged, kUnknown };

// Decides whether the files with the status `own` belong to the cluster's log.
// Does not return kUnknown if `evidence.is_forced`.
HistoryVerdict JudgeHistory(const proto::LogReplicaStatus& own,
                            const HistoryEvidence& evidence);

// Returns whether `configuration` is of the last committed epoch of `own`, or
// follows from its history.
bool ConfirmsHistory(const Configuration& configuration,
                     const proto::LogReplicaStatus& own);

}  // namespace sivf::replication
