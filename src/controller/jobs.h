// The activities that execute, report and expire a collection's jobs.

#pragma once

#include <map>

#include "controller/term.h"

namespace sivf {

// Escapes `text` unless it is UTF-8. No node could parse a command with such a
// string, and errors may quote paths or the bytes of a corrupt file.
std::string EscapeInvalidUtf8(std::string_view text);

// Ends the job with `status`. A published job succeeds regardless.
Task<absl::Status> FinishJob(Term& term, LogIndex job_id, absl::Status status);

// Makes one attempt at the next job, or calibrates if there is none and the
// calibration is stale. Every attempt starts from the manifest alone, so any
// controller can resume a job.
class JobExecutor {
 public:
  Task<absl::Status> operator()(Term& term);

 private:
  // Returns whether the job has been failing for too long to try it again.
  // `has_progress` tells whether the failed attempt was working until a fault.
  bool RecordFailure(LogIndex job_id, MonotonicTime now, bool has_progress);

  LogIndex failing_job_id_ = 0;
  MonotonicTime first_failure_time_;
  int failure_count_ = 0;
  int reset_count_ = 0;  // Of the two fields above, by progress.
};

// Writes the running job's current step to the manifest, at a limited rate.
Task<absl::Status> PublishJobProgress(Term& term);

// Fails the imports and backups that their clients have abandoned.
class JobExpirer {
 public:
  Task<absl::Status> operator()(Term& term);

 private:
  // When this controller first saw each such job's `update_index`.
  std::map<LogIndex, MonotonicTime> update_times_;
};

}  // namespace sivf
