#include "controller/jobs.h"

#include <google/protobuf/stubs/common.h>

#include <utility>

#include "absl/strings/escaping.h"
#include "base/logging.h"
#include "base/state_version.h"
#include "controller/policy/training_policy.h"
#include "controller/procedures/calibrate.h"
#include "controller/procedures/flush.h"
#include "controller/procedures/import.h"
#include "controller/procedures/merge.h"
#include "controller/procedures/train.h"
#include "controller/steps/worker_calls.h"
#include "metadata/manifest.h"

namespace sivf {
namespace {

// A job that keeps failing blocks later jobs, so it fails after both limits.
constexpr Duration kJobRetryTimeout = 2min;
constexpr int kMinJobAttempts = 3;
// Both start again after an attempt that has finished tasks, so that separate
// outages do not add up. Such progress is not committed, and an error that
// recurs at the same task must still end the job.
constexpr int kMaxRetryResetCount = 8;

// Leaves time to resume an interrupted import, and bounds how long the parts of
// an abandoned one occupy disks.
constexpr Duration kDefaultUploadTimeout = 60min;

// Shorter jobs write no progress to the log.
constexpr Duration kProgressInterval = 500ms;

// The share of new rows after which the collection is calibrated again.
constexpr double kJobAddedShare = 0.05;
constexpr double kBackgroundAddedShare = 0.1;

// Returns how long a job that waits for its client may go without an update.
Duration GetUpdateTimeout(const proto::Job& job) {
  if (job.kind() != proto::Job::BACKUP) {
    return job.upload_timeout_ms() == 0 ? kDefaultUploadTimeout
                                        : job.upload_timeout_ms() * 1ms;
  }
  const Duration idle_timeout = job.backup_options().idle_timeout_ms() * 1ms;
  return idle_timeout + (idle_timeout / kBackupRenewalsPerTimeout);
}

absl::Status MakeExpiryError(const proto::Job& job) {
  return absl::DeadlineExceededError(
      job.kind() == proto::Job::BACKUP
          ? absl::StrFormat("no part was requested for %d ms",
                            job.backup_options().idle_timeout_ms())
          : absl::StrFormat(
                "the import received no part, renewal or commit for %d s",
                GetUpdateTimeout(job) / 1s));
}

// Returns an unfinished job of an earlier release, or nullptr. Its intermediate
// files may have formats that this release does not read. A placeholder only
// keeps a record, which the next attempt of its restore needs.
const proto::Job* FindOutdatedJob(const proto::Manifest& manifest) {
  for (const proto::Job& job : manifest.jobs()) {
    if (job.state_version() != kStateVersion && !IsFinished(job) &&
        !job.is_placeholder() && !job.is_restore_record()) {
      return &job;
    }
  }
  return nullptr;
}

Task<absl::Status> FlushAndMerge(const Scope& scope, bool is_full) {
  if (scope.term.GetManifest()->flushed_index() < scope.job_id) {
    SIVF_CO_ASSIGN_OR_RETURN(const auto transaction,
                             co_await LockForJob(scope, {.tail = true}));
    SIVF_CO_RETURN_IF_ERROR(co_await FlushTail(*transaction));
  }
  if (!is_full) co_return co_await UpgradeSegments(scope);
  co_return co_await MergeAllSegments(scope);
}

Task<absl::Status> CompactCollection(const Scope& scope, bool is_full) {
  const absl::Status status = co_await FlushAndMerge(scope, is_full);
  if (is_full && absl::IsResourceExhausted(status)) {
    // The next attempt has more space and less to rewrite.
    SIVF_CO_RETURN_IF_ERROR(co_await ReclaimAllSegments(scope));
    co_return AddContext(status,
                         "dropped the deleted rows, but merged nothing");
  }
  co_return status;
}

Task<absl::Status> RunTraining(const Scope& scope, const proto::Job& job) {
  // An import with a lower job ID may have been published since the submission.
  if (job.is_automatic() && HasSuppliedCentroids(*scope.term.GetManifest())) {
    co_return absl::OkStatus();
  }
  co_return co_await TrainCollection(scope, job.list_count());
}

Task<absl::Status> EditCollection(const Scope& scope, const proto::Job& job) {
  if (job.kind() == proto::Job::IMPORT) return ImportRows(scope, job);
  if (job.kind() == proto::Job::TRAIN) {
    return RunTraining(scope, job);
  }
  return CompactCollection(scope, job.is_full());
}

Task<absl::Status> RunJob(Term& term, const proto::Job& job) {
  const Scope scope{term, job.job_id(), job.job_id()};
  if (!job.is_published()) {
    SIVF_CO_RETURN_IF_ERROR(co_await EditCollection(scope, job));
  }
  co_return co_await UpdateCalibration(scope, kJobAddedShare);
}

}  // namespace

std::string EscapeInvalidUtf8(std::string_view text) {
  std::string copy(text);
  if (google::protobuf::internal::IsStructurallyValidUTF8(copy)) return copy;
  return absl::CHexEscape(copy);
}

Task<absl::Status> FinishJob(Term& term, LogIndex job_id, absl::Status status) {
  if (!status.ok()) {
    LogWarning("collection %s: job %d failed: %s",
               term.GetCollection()->GetName(), job_id, status.ToString());
  }
  proto::Command command;
  proto::FinishJob& finish = *command.mutable_finish_job();
  finish.set_job_id(job_id);
  finish.set_error_code(status.raw_code());
  finish.set_error_message(EscapeInvalidUtf8(GetMessage(status)));
  co_return (co_await term.Propose(std::move(command))).status();
}

Task<absl::Status> JobExecutor::operator()(Term& term) {
  const auto manifest = term.GetManifest();
  if (const proto::Job* outdated = FindOutdatedJob(*manifest)) {
    co_return co_await FinishJob(
        term, outdated->job_id(),
        absl::UnavailableError(absl::StrFormat(
            "the job was open at the upgrade to %s; submit it again",
            FormatRelease(kStateVersion))));
  }
  const proto::Job* job = FindNextJob(*manifest);
  if (job == nullptr) {
    // A job would make the result obsolete, and calibrates afterwards itself.
    co_return co_await UpdateCalibration({.term = term, .yields_to_jobs = true},
                                         kBackgroundAddedShare);
  }
  const uint64_t step_count = term.GetRewriteState().committed_step_count;
  const uint64_t task_count = term.GetFinishedTaskCount();
  absl::Status status = co_await RunJob(term, *job);
  // Only failures without progress in between add up.
  if (term.GetRewriteState().committed_step_count > step_count) {
    failing_job_id_ = 0;
  }
  term.GetJobProgress().clear();
  if (!status.ok() && !IsPermanent(status)) {
    // An attempt that fills the disks always finishes some tasks first.
    const bool has_progress = term.GetFinishedTaskCount() > task_count &&
                              !absl::IsResourceExhausted(status);
    if (!term.IsActive() ||
        !RecordFailure(job->job_id(), term.GetLoop().GetTime(), has_progress)) {
      term.GetJobProgress() = absl::StrFormat(
          "retrying after: %s", EscapeInvalidUtf8(GetMessage(status)));
      co_return status;
    }
    if (!absl::IsResourceExhausted(status)) {
      status = absl::UnavailableError(status.message());
    }
  }
  term.GetTimeoutFactor() = 1;
  co_return co_await FinishJob(term, job->job_id(), std::move(status));
}

bool JobExecutor::RecordFailure(LogIndex job_id, MonotonicTime now,
                                bool has_progress) {
  const bool is_first = std::exchange(failing_job_id_, job_id) != job_id;
  if (is_first || (has_progress && reset_count_ < kMaxRetryResetCount)) {
    reset_count_ = is_first ? 0 : reset_count_ + 1;
    first_failure_time_ = now;
    failure_count_ = 0;
  }
  return ++failure_count_ >= kMinJobAttempts &&
         now - first_failure_time_ >= kJobRetryTimeout;
}

Task<absl::Status> PublishJobProgress(Term& term) {
  if (FindNextJob(*term.GetManifest()) == nullptr) co_return absl::OkStatus();
  co_await SleepFor(term.GetLoop(), kProgressInterval);
  const auto manifest = term.GetManifest();
  const proto::Job* job = FindNextJob(*manifest);
  const std::string& progress = term.GetJobProgress();
  if (job == nullptr || progress.empty() || progress == job->progress()) {
    co_return absl::OkStatus();
  }
  proto::Command command;
  command.mutable_report_job_progress()->set_job_id(job->job_id());
  command.mutable_report_job_progress()->set_progress(progress);
  co_return (co_await term.Propose(std::move(command))).status();
}

Task<absl::Status> JobExpirer::operator()(Term& term) {
  const MonotonicTime now = term.GetLoop().GetTime();
  const auto manifest = term.GetManifest();
  const auto previous_times = std::exchange(update_times_, {});
  const proto::Job* expired_job = nullptr;
  for (const proto::Job& job : manifest->jobs()) {
    if (job.state() == proto::Job::RUNNING || IsFinished(job) ||
        job.is_restore_record()) {
      continue;
    }
    const auto previous = previous_times.find(job.update_index());
    const MonotonicTime update_time =
        previous == previous_times.end() ? now : previous->second;
    update_times_[job.update_index()] = update_time;
    if (now - update_time >= GetUpdateTimeout(job)) expired_job = &job;
  }
  if (expired_job == nullptr) co_return absl::OkStatus();
  co_return co_await FinishJob(term, expired_job->job_id(),
                               MakeExpiryError(*expired_job));
}

}  // namespace sivf
