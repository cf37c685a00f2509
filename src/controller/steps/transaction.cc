#include "controller/steps/transaction.h"

#include <algorithm>
#include <utility>

#include "controller/steps/confirm_step.h"
#include "metadata/manifest.h"

namespace sivf {
namespace {

// Repeating a commit is safe, since the first copy ends the transactions, and
// it saves the work of the procedure when the log was briefly unavailable.
constexpr int kMaxCommitAttempts = 5;
constexpr Duration kCommitRetryDelay = 200ms;

// Only background proposals that were already in flight can take a lock first.
constexpr int kMaxPreemptionAttempts = 8;

constexpr Duration kLockPollInterval = 10ms;

Task<TransactionResult> BeginTransaction(Term& term, LogIndex job_id,
                                         proto::BeginTransaction locks) {
  Term::TransactionTable& table = term.GetTransactions();
  if (job_id == 0 && table.is_preempting) {
    co_return absl::AbortedError("a job is acquiring its locks");
  }
  // Rows come only from locked inputs. An import locks what its rows replace.
  locks.set_publishes_no_rows(locks.segment_ids().empty() &&
                              !locks.lock_tail() && !locks.lock_all_segments());
  proto::Command command;
  *command.mutable_begin_transaction() = std::move(locks);
  ++table.pending_begin_count;
  const absl::StatusOr<LogIndex> id = co_await term.Propose(std::move(command));
  --table.pending_begin_count;
  SIVF_CO_RETURN_IF_ERROR(id.status());

  const Scope scope{term, *id, job_id};
  SIVF_CO_RETURN_IF_ERROR(scope.CheckActive());
  const auto manifest = term.GetManifest();
  Segments segments;
  for (SegmentId segment_id : FindTransaction(*manifest, *id)->segment_ids()) {
    segments.push_back(*FindSegment(*manifest, segment_id));
  }

  co_return std::make_unique<Transaction>(scope, std::move(segments));
}

bool IsOwnedByJob(Term& term, const proto::Transaction& transaction) {
  const auto& job_ids = term.GetTransactions().job_ids;
  const auto entry = job_ids.find(transaction.transaction_id());
  return entry != job_ids.end() && entry->second != 0;
}

// A transaction without locks is a calibration, which a job invalidates, or the
// spill of an import's record, which is short.
bool HasConflict(const proto::Transaction& transaction, const JobLocks& locks) {
  if (std::ranges::any_of(transaction.segment_ids(), [&](SegmentId id) {
        return std::ranges::binary_search(locks.segment_ids, id);
      })) {
    return true;
  }
  if (!transaction.locks_tail()) return locks.segments;
  return locks.tail || (locks.segments && !transaction.segment_ids().empty());
}

bool MustWaitForLocks(Term& term, const JobLocks& locks) {
  const Term::TransactionTable& table = term.GetTransactions();
  return ((locks.segments || !locks.segment_ids.empty()) &&
          table.has_urgent_fold) ||
         std::ranges::any_of(term.GetManifest()->transactions(),
                             [&](const proto::Transaction& transaction) {
                               return table.unpreemptible_ids.contains(
                                          transaction.transaction_id()) &&
                                      HasConflict(transaction, locks);
                             });
}

proto::BeginTransaction MakeLockRequest(const JobLocks& locks) {
  proto::BeginTransaction request;
  request.set_lock_tail(locks.tail);
  request.set_lock_all_segments(locks.segments);
  request.mutable_segment_ids()->Add(locks.segment_ids.begin(),
                                     locks.segment_ids.end());
  return request;
}

Task<TransactionResult> PreemptAndBegin(const Scope& job,
                                        const JobLocks& locks) {
  const auto manifest = job.term.GetManifest();
  for (const proto::Transaction& transaction : manifest->transactions()) {
    if (!IsOwnedByJob(job.term, transaction) &&
        HasConflict(transaction, locks)) {
      SIVF_CO_RETURN_IF_ERROR(
          co_await AbortTransaction(job.term, transaction.transaction_id()));
    }
  }
  co_return co_await BeginTransaction(job.term, job.job_id,
                                      MakeLockRequest(locks));
}

void AppendWithBaseIndex(
    Segments segments, LogIndex base_index,
    google::protobuf::RepeatedPtrField<proto::SegmentInfo>& output) {
  for (proto::SegmentInfo& segment : segments) {
    segment.set_base_index(base_index);
    output.Add(std::move(segment));
  }
}

// Drops the largest fields that an update cannot change. A fold updates every
// segment, and searches wait until its commit has reached their node.
proto::Command OmitUnchangedFields(proto::Command command) {
  for (proto::SegmentInfo& segment :
       *command.mutable_commit_transactions()->mutable_updated_segments()) {
    segment.clear_file();
    segment.clear_fingerprint();
  }
  return command;
}

}  // namespace

Transaction::Transaction(const Scope& scope, Segments segments)
    : scope_(scope), segments_(std::move(segments)) {
  scope_.term.GetTransactions().job_ids[GetId()] = scope_.job_id;
}

Transaction::~Transaction() {
  scope_.term.GetTransactions().job_ids.erase(GetId());
  scope_.term.GetTransactions().unpreemptible_ids.erase(GetId());
  scope_.term.GetTransactions().history_exempt_ids.erase(GetId());
  scope_.term.GetTransactions().history_aborted_ids.erase(GetId());
}

void Transaction::PreventHistoryAbort() const {
  scope_.term.GetTransactions().history_exempt_ids.insert(GetId());
}

void Transaction::PreventPreemption() const {
  scope_.term.GetTransactions().unpreemptible_ids.insert(GetId());
}

void Transaction::AddSegments(Segments segments,
                              proto::CommitTransactions& edit) const {
  AppendWithBaseIndex(std::move(segments), GetId(),
                      *edit.mutable_added_segments());
}

void Transaction::UpdateSegments(Segments segments,
                                 proto::CommitTransactions& edit) const {
  AppendWithBaseIndex(std::move(segments), GetId(),
                      *edit.mutable_updated_segments());
}

Task<absl::Status> Transaction::Commit(proto::CommitTransactions edit) const {
  edit.add_transaction_ids(GetId());
  // No file of the edit is older than its job or its first transaction.
  edit.set_confirmation_index(scope_.job_id != 0
                                  ? scope_.job_id
                                  : std::ranges::min(edit.transaction_ids()));
  proto::Command command;
  proto::CommitTransactions& commit = *command.mutable_commit_transactions();
  commit = std::move(edit);
  const auto needs_confirmation = [&] {
    return scope_.term.GetManifest()->restart_index() >
           commit.confirmation_index();
  };
  bool is_confirmed = false;
  for (int attempt = 1;;) {
    // A drain reports a restart before it ends, so the view then shows it.
    SIVF_CO_RETURN_IF_ERROR(co_await scope_.term.RefreshAddresses());
    SIVF_CO_RETURN_IF_ERROR(scope_.CheckActive());
    SIVF_CO_RETURN_IF_ERROR(CheckMoves(scope_.term, commit));
    if (needs_confirmation() || !HasEligibleHolders(scope_.term, commit) ||
        (!is_confirmed &&
         scope_.term.GetAddressIndex() >= commit.confirmation_index())) {
      commit.set_confirmation_index(scope_.term.GetManifest()->restart_index());
      SIVF_CO_ASSIGN_OR_RETURN(commit, co_await ConfirmFiles(scope_, commit));
      is_confirmed = true;
      continue;
    }
    const absl::Status status =
        (co_await scope_.term.Propose(OmitUnchangedFields(command))).status();
    if (absl::IsAborted(status) && needs_confirmation()) continue;
    const bool is_transient = absl::IsUnavailable(status) ||
                              absl::IsDeadlineExceeded(status) ||
                              absl::IsResourceExhausted(status);
    if (!is_transient || attempt++ == kMaxCommitAttempts) co_return status;
    co_await SleepFor(scope_.term.GetLoop(), kCommitRetryDelay);
  }
}

Task<TransactionResult> LockSegments(Term& term,
                                     std::vector<SegmentId> segment_ids) {
  proto::BeginTransaction locks;
  locks.mutable_segment_ids()->Add(segment_ids.begin(), segment_ids.end());
  return BeginTransaction(term, 0, std::move(locks));
}

Task<TransactionResult> LockTail(Term& term,
                                 std::vector<SegmentId> segment_ids) {
  proto::BeginTransaction locks;
  locks.mutable_segment_ids()->Add(segment_ids.begin(), segment_ids.end());
  locks.set_lock_tail(true);
  return BeginTransaction(term, 0, std::move(locks));
}

Task<TransactionResult> LockForJob(const Scope& job, JobLocks locks) {
  for (int attempt = 1;; ++attempt) {
    while (MustWaitForLocks(job.term, locks) && job.CheckActive().ok()) {
      co_await SleepFor(job.term.GetLoop(), kLockPollInterval);
    }
    SIVF_CO_RETURN_IF_ERROR(job.CheckActive());
    job.term.GetTransactions().is_preempting = true;
    TransactionResult result = co_await PreemptAndBegin(job, locks);
    job.term.GetTransactions().is_preempting = false;
    if (!absl::IsAborted(result.status()) ||
        attempt == kMaxPreemptionAttempts) {
      co_return result;
    }
  }
}

Task<absl::Status> AbortTransaction(Term& term, LogIndex transaction_id) {
  proto::Command command;
  command.mutable_abort_transaction()->set_transaction_id(transaction_id);
  co_return (co_await term.Propose(std::move(command))).status();
}

Task<absl::Status> AbortOrphanedTransactions(Term& term) {
  const Term::TransactionTable& table = term.GetTransactions();
  const auto manifest = term.GetManifest();
  for (const proto::Transaction& transaction : manifest->transactions()) {
    // A transaction is in the manifest before its proposer learns its ID.
    if (table.pending_begin_count > 0) break;
    if (!table.job_ids.contains(transaction.transaction_id())) {
      SIVF_CO_RETURN_IF_ERROR(
          co_await AbortTransaction(term, transaction.transaction_id()));
    }
  }
  co_return absl::OkStatus();
}

void RemoveSegments(const Segments& segments, proto::CommitTransactions& edit) {
  for (const proto::SegmentInfo& segment : segments) {
    edit.add_removed_segment_ids(segment.segment_id());
  }
}

}  // namespace sivf
