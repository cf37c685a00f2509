#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "base/semaphore.h"
#include "cluster/cluster_directory.h"
#include "controller/controller.h"
#include "controller/node_tracker.h"
#include "metadata/collection.h"

namespace sivf {

inline constexpr Duration kProposalTimeout = 10s;

// What the controller shares among all collections.
struct ControllerContext {
  bool IsElected() const;

  NodeId node_id;
  EventLoop& loop;
  const WorkerRoutes& routes;
  ClusterDirectory& directory;
  NodeTracker& nodes;
  TrialFunction run_trials;
  Executor& executor;  // For planning that would stall the loop.
  uint64_t min_rewrite_step_bytes = 0;  // See ControllerOptions.
  // The batches of different collections' calibrations take turns.
  Semaphore calibration_turn{loop, 1};
  // A worker's memory holds the centroids of one distributed training.
  Semaphore training_turn{loop, 1};
};

// One controller's authority over one collection: from its ClaimCollection
// until it loses the election, another claim or a forced recovery fences it, or
// the collection is dropped. Use it on the event loop.
class Term {
 public:
  Term(ControllerContext& context, std::shared_ptr<Collection> collection,
       LogIndex token);

  // Once false, stays false.
  bool IsActive();

  ControllerContext& GetContext() const { return context_; }
  EventLoop& GetLoop() const { return context_.loop; }
  const NodeTracker& GetNodes() const { return nodes_; }
  NodeTracker& GetNodes() { return nodes_; }
  const std::shared_ptr<Collection>& GetCollection() const {
    return collection_;
  }

  // Returns the latest applied manifest, which includes every command that
  // Propose has completed. Keep the pointer to use it across a suspension.
  std::shared_ptr<const proto::Manifest> GetManifest() const;

  // Appends `command` with this term's token, at most once.
  Task<absl::StatusOr<LogIndex>> Propose(proto::Command command);

  // Yields OK once this node knows the address of every process that has
  // reported its restart. Reads the store only after a new report.
  Task<absl::Status> RefreshAddresses();

  // Returns the applied index when that read last finished. A call of an older
  // transaction or job may have reached a replaced process.
  LogIndex GetAddressIndex() const { return address_index_; }

  // The bookkeeping of transaction.h.
  struct TransactionTable {
    // The job of each transaction that a procedure owns; 0 for background work.
    std::map<LogIndex, LogIndex> job_ids;
    int pending_begin_count = 0;
    bool is_preempting = false;
    // Set while a fold runs that no job may abort.
    bool has_urgent_fold = false;
    // The other background transactions that a job waits for.
    std::set<LogIndex> unpreemptible_ids;
    // These stay open even if the change history fills, which delays writes.
    std::set<LogIndex> history_exempt_ids;
    // These were aborted because it filled.
    std::set<LogIndex> history_aborted_ids;
  };
  TransactionTable& GetTransactions() { return transactions_; }

  // What a rewrite in steps and the other activities know of each other.
  struct RewriteState {
    SegmentId max_reserved_segment_id = 0;  // See SegmentReservation.
    // Set while repair has work and its last attempt has not failed.
    bool is_repair_pending = false;
    uint64_t committed_step_count = 0;  // Of all jobs.
    std::string step_label;             // Precedes the job's progress.
  };
  RewriteState& GetRewriteState() { return rewrite_state_; }

  // The running job's current step, which is published periodically.
  std::string& GetJobProgress() { return job_progress_; }

  // The worker tasks of all jobs that have succeeded.
  uint64_t& GetFinishedTaskCount() { return finished_task_count_; }

  // Multiplies the timeouts of tasks, and grows when they expire.
  int& GetTimeoutFactor() { return timeout_factor_; }

 private:
  ControllerContext& context_;
  const std::shared_ptr<Collection> collection_;
  const LogIndex token_;
  NodeTracker nodes_;
  bool is_active_ = true;
  LogIndex refreshed_restart_index_ = 0;
  LogIndex address_index_ = 0;
  TransactionTable transactions_;
  RewriteState rewrite_state_;
  std::string job_progress_;
  uint64_t finished_task_count_ = 0;
  int timeout_factor_ = 1;
};

// Names the transaction or job that owns the files of a step.
struct Scope {
  // Returns Aborted if the term, the owner or the job has ended, or the error
  // of `check_inputs`.
  absl::Status CheckActive() const;

  // Has no effect on background work.
  void ReportProgress(std::string progress) const;

  Term& term;
  LogIndex owner_id = 0;  // 0 for work that writes no file.
  LogIndex job_id = 0;    // 0 for background work.
  // The scope also ends as soon as a job is waiting to run.
  bool yields_to_jobs = false;
  // If set, returns an error once the work cannot succeed any more.
  std::function<absl::Status()> check_inputs;
  // The work frees disk space or keeps the log from growing, so its files have
  // DiskPriority::kReclamation.
  bool reclaims_space = false;
  // A worker whose disk stays full is left out if two copies remain.
  bool allows_fewer_holders = false;
  // Writes depend on the work, so two live workers suffice. Requires the above.
  bool allows_fewer_workers = false;
  // If set, returns whether to give up a call to a node after the given time.
  std::function<bool(const NodeId&, Duration)> abandons_call;
};

}  // namespace sivf
