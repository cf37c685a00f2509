// Begins, commits and aborts the transactions of a term.

#pragma once

#include <memory>
#include <vector>

#include "controller/policy/compaction_policy.h"
#include "controller/term.h"

namespace sivf {

// A procedure's ownership of an open transaction. After its destruction,
// AbortOrphanedTransactions ends the transaction unless it has committed.
class Transaction {
 public:
  Transaction(const Scope& scope, Segments segments);
  ~Transaction();
  Transaction(const Transaction&) = delete;
  Transaction& operator=(const Transaction&) = delete;

  LogIndex GetId() const { return scope_.owner_id; }
  const Scope& GetScope() const { return scope_; }

  // Makes a job wait for this background transaction instead of aborting it.
  void PreventPreemption() const;

  // Keeps this transaction open even if that fills the change history.
  void PreventHistoryAbort() const;

  // Returns the locked segments, by ascending ID.
  const Segments& GetSegments() const { return segments_; }

  // Adds `segments` to `edit`, with this transaction as their base index.
  void AddSegments(Segments segments, proto::CommitTransactions& edit) const;
  void UpdateSegments(Segments segments, proto::CommitTransactions& edit) const;

  // Commits this transaction together with those that `edit` names. After an
  // error the edit may or may not be applied; the manifest tells which.
  Task<absl::Status> Commit(proto::CommitTransactions edit) const;

 private:
  const Scope scope_;
  const Segments segments_;
};

using TransactionResult = absl::StatusOr<std::unique_ptr<Transaction>>;

// Begin a transaction for background work, which a job may abort at any time.
// Yield Aborted if a lock is held or a segment does not exist.
Task<TransactionResult> LockSegments(Term& term,
                                     std::vector<SegmentId> segment_ids);
Task<TransactionResult> LockTail(Term& term,
                                 std::vector<SegmentId> segment_ids);

struct JobLocks {
  bool tail = false;
  bool segments = false;               // All of them.
  std::vector<SegmentId> segment_ids;  // Ascending.
};

// Begins a transaction of the job, and first aborts the background work that
// holds one of `locks`. Waits for an urgent fold instead, and after
// PreventPreemption.
Task<TransactionResult> LockForJob(const Scope& job, JobLocks locks);

Task<absl::Status> AbortTransaction(Term& term, LogIndex transaction_id);

// Aborts the open transactions that no procedure owns: those of a failed
// procedure, and those whose proposal had an unknown outcome.
Task<absl::Status> AbortOrphanedTransactions(Term& term);

void RemoveSegments(const Segments& segments, proto::CommitTransactions& edit);

}  // namespace sivf
