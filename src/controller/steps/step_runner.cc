#include "controller/steps/step_runner.h"

#include <algorithm>
#include <utility>

#include "base/logging.h"
#include "controller/steps/planning.h"
#include "controller/steps/worker_calls.h"
#include "metadata/manifest.h"

namespace sivf {
namespace {

// The replaced files of earlier steps and the sources of the next one may have
// this fraction of the stored bytes, or this many times
// `min_rewrite_step_bytes`.
constexpr uint64_t kGarbageDivisor = 8;
constexpr uint64_t kMinStepsWithoutWait = 4;

// Lets the repair see the segments that a commit has unlocked.
constexpr Duration kStepPause = 10ms;
constexpr Duration kWaitInterval = 250ms;

constexpr uint64_t kAbortedStepDivisor = 4;

// Consecutive ones. They suffice to reduce any step to one group.
constexpr int kMaxAbortCount = 24;

constexpr int kMebibyteShift = 20;

}  // namespace

bool StepRunner::FitsInOneStep(const proto::Manifest& manifest) const {
  const uint64_t byte_count = CountStoredBytes(manifest);
  return byte_count <= GetMaxStepBytes(byte_count);
}

Task<absl::Status> StepRunner::RunSteps(FindRemaining find_remaining,
                                        RunStep run_step) {
  EventLoop& loop = scope_.term.GetLoop();
  const uint64_t initial_count = committed_count_;
  Backoff backoff;
  int abort_count = 0;
  while (true) {
    SIVF_CO_RETURN_IF_ERROR(scope_.CheckActive());
    const Step step = co_await PlanStep(find_remaining);
    if (step.groups.empty()) co_return absl::OkStatus();
    if (MustWait(step)) {
      while (MustWait(step) && scope_.CheckActive().ok()) {
        co_await SleepFor(loop, kWaitInterval);
      }
      continue;
    }
    const bool is_only_step = committed_count_ == initial_count &&
                              step.byte_count == step.remaining_byte_count;
    std::string& label = scope_.term.GetRewriteState().step_label;
    if (scope_.job_id != 0 && !is_only_step) {
      label = absl::StrFormat("step %d, %d MiB remain; ", committed_count_ + 1,
                              step.remaining_byte_count >> kMebibyteShift);
    }
    const absl::Status status = co_await ExecuteStep(step, run_step);
    if (scope_.job_id != 0) label.clear();
    if (absl::IsAborted(status) && ++abort_count < kMaxAbortCount) {
      SIVF_CO_RETURN_IF_ERROR(scope_.CheckActive());
      co_await backoff.Wait(loop);
      continue;
    }
    if (!status.ok() || is_only_step) co_return status;
    abort_count = 0;
    backoff.Reset();
    co_await SleepFor(loop, kStepPause);
  }
}

uint64_t StepRunner::GetMaxStepBytes(uint64_t stored_byte_count) const {
  return std::min(byte_limit_,
                  std::max(stored_byte_count / kStepsPerRewrite,
                           scope_.term.GetContext().min_rewrite_step_bytes));
}

Task<StepRunner::Step> StepRunner::PlanStep(
    const FindRemaining& find_remaining) const {
  const auto manifest = scope_.term.GetManifest();
  co_return co_await RunPlanning(scope_.term, manifest->segments_size(), [&] {
    RemainingGroups remaining = find_remaining(*manifest);
    Step step{.remaining_byte_count = CountStoredBytes(remaining.first) +
                                      CountStoredBytes(remaining.later),
              .stored_byte_count = CountStoredBytes(*manifest)};
    const std::vector<PlacementGroup> groups =
        SelectStepGroups(*manifest, std::move(remaining),
                         GetMaxStepBytes(step.stored_byte_count));
    step.byte_count = CountStoredBytes(groups);
    for (const PlacementGroup& group : groups) {
      std::vector<SegmentId>& segment_ids = step.groups.emplace_back();
      for (const proto::SegmentInfo* segment : group.segments) {
        segment_ids.push_back(segment->segment_id());
      }
    }
    return step;
  });
}

bool StepRunner::MustWait(const Step& step) {
  if (committed_count_ == 0) return false;
  if (scope_.term.GetLoop().GetTime() >=
      last_commit_time_ + kGarbageCollectionDelay) {
    garbage_byte_count_ = 0;
  }
  const uint64_t max_byte_count = std::max(
      step.stored_byte_count / kGarbageDivisor,
      kMinStepsWithoutWait * scope_.term.GetContext().min_rewrite_step_bytes);
  return scope_.term.GetRewriteState().is_repair_pending ||
         (garbage_byte_count_ > 0 &&
          garbage_byte_count_ + step.byte_count > max_byte_count);
}

Task<absl::Status> StepRunner::ExecuteStep(const Step& step,
                                           const RunStep& run_step) {
  Term& term = scope_.term;
  JobLocks locks;
  for (const std::vector<SegmentId>& group : step.groups) {
    locks.segment_ids.insert(locks.segment_ids.end(), group.begin(),
                             group.end());
  }
  std::ranges::sort(locks.segment_ids);
  SIVF_CO_ASSIGN_OR_RETURN(
      const auto transaction,
      co_await (scope_.job_id != 0 ? LockForJob(scope_, locks)
                                   : LockSegments(term, locks.segment_ids)));
  if (is_at_smallest_step_) transaction->PreventHistoryAbort();
  // A move or fold may have changed the segments before they were locked.
  std::vector<Segments> groups;
  for (const std::vector<SegmentId>& segment_ids : step.groups) {
    Segments& group = groups.emplace_back();
    for (const SegmentId segment_id : segment_ids) {
      group.push_back(
          *std::ranges::lower_bound(transaction->GetSegments(), segment_id, {},
                                    &proto::SegmentInfo::segment_id));
    }
  }
  const absl::Status status =
      co_await run_step(*transaction, std::move(groups));
  if (status.ok()) {
    ++committed_count_;
    if (scope_.job_id != 0) ++term.GetRewriteState().committed_step_count;
    garbage_byte_count_ += step.byte_count;
    last_commit_time_ = term.GetLoop().GetTime();
  } else if (term.GetTransactions().history_aborted_ids.contains(
                 transaction->GetId())) {
    LogInfo("collection %s: repeating a step of %d bytes with fewer segments",
            term.GetCollection()->GetName(), step.byte_count);
    is_at_smallest_step_ = step.groups.size() == 1;
    byte_limit_ = step.byte_count / kAbortedStepDivisor;
    co_return absl::AbortedError(status.message());
  } else if (absl::IsAborted(status) &&
             FindTransaction(*term.GetManifest(), transaction->GetId()) !=
                 nullptr) {
    // Its tasks have used up their retries, so another step would fail too.
    co_return absl::UnavailableError(status.message());
  }
  co_return status;
}

}  // namespace sivf
