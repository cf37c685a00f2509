#include "controller/procedures/train.h"

#include <algorithm>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "controller/policy/calibration_policy.h"
#include "controller/policy/training_policy.h"
#include "controller/procedures/flush.h"
#include "controller/procedures/shuffle.h"
#include "controller/steps/build_step.h"
#include "controller/steps/planning.h"
#include "metadata/manifest.h"
#include "metadata/segment_limits.h"
#include "probing/list_statistics.h"

namespace sivf {
namespace {

// The sizes of the new shards then have a standard error of 2%.
constexpr double kSampledRowsPerShard = 2500;
// And those of the lists one of 10%.
constexpr double kSampledRowsPerList = 100;

// Returns the current model if a step of the job has committed it, or null.
const proto::ModelInfo* FindCommittedModel(const proto::Manifest& manifest,
                                           LogIndex job_id) {
  const proto::ModelInfo* model =
      FindModel(manifest, manifest.current_fingerprint());
  return model != nullptr && model->file().owner_id() == job_id ? model
                                                                : nullptr;
}

std::vector<TaskInput> MakeInputPerSegment(const Segments& segments) {
  std::vector<TaskInput> inputs;
  for (const proto::SegmentInfo& segment : segments) {
    inputs.push_back(MakeSegmentInput({segment}));
  }
  return inputs;
}

// `segments` are reserved, and were all segments at `index`.
Task<absl::StatusOr<proto::ModelInfo>> TrainModel(const Scope& job,
                                                  const Segments& segments,
                                                  LogIndex index,
                                                  uint32_t list_count) {
  TaskInput input = co_await RunPlanning(
      job.term, segments.size(), [&] { return MakeSegmentInput(segments); });
  if (IsModelReplacement(job)) {
    // The tail was not flushed, and may have all live rows.
    const TaskInput tail = MakeTailInput(
        index,
        job.term.GetCollection()->GetLatestSnapshot().tail.GetRowCount());
    input.sources.push_back(tail.sources.front());
    input.row_count += tail.row_count;
  }
  list_count = ChooseListCount(job.term.GetManifest()->settings(), list_count,
                               input.row_count);
  SIVF_CO_ASSIGN_OR_RETURN(
      const auto model, co_await BuildModel(job, std::move(input), list_count));
  // Without a live row to train on, the current model stays.
  const auto manifest = job.term.GetManifest();
  co_return model.value_or(
      *FindModel(*manifest, manifest->current_fingerprint()));
}

// Returns the summaries of the lists once they have all rows.
std::string SummarizeSample(const ListMeasurements& sample, double fraction) {
  std::vector<ListSummary> summaries;
  for (size_t i = 0; i < sample.row_counts.size(); ++i) {
    summaries.push_back(
        {static_cast<float>(static_cast<double>(sample.row_counts[i]) /
                            fraction),
         static_cast<float>(sample.radii[i])});
  }
  return EncodeListSummaries(summaries);
}

// Divides the lists of `model` by a sample of the reserved `segments`. The rows
// of one step would be no such sample, since they are those of some old shards.
// Sets `list_summaries` if it takes a sample.
Task<absl::StatusOr<ShardPlan>> PlanNewShards(const Scope& job,
                                              const Segments& segments,
                                              const proto::ModelInfo& model,
                                              std::string& list_summaries) {
  const auto manifest = job.term.GetManifest();
  const auto count_shards = [&](double row_count) {
    return ChooseShardCount(manifest->settings(), model.list_count(),
                            static_cast<uint64_t>(row_count),
                            job.term.GetNodes().CountExpectedWorkers());
  };
  const auto row_count = static_cast<double>(CountUnmarkedRows(segments));
  const size_t max_shard_count = count_shards(row_count);
  if (!IsShardingAutomatic(*manifest) || max_shard_count < 2) {
    co_return ShardPlan{model};
  }
  const double sample_size =
      std::max(kSampledRowsPerShard * static_cast<double>(max_shard_count),
               kSampledRowsPerList * model.list_count());
  const double fraction = std::min(1.0, sample_size / row_count);
  std::vector<TaskInput> inputs = co_await RunPlanning(
      job.term, segments.size(), [&] { return MakeInputPerSegment(segments); });
  SIVF_CO_ASSIGN_OR_RETURN(
      const ListMeasurements sample,
      co_await SampleLists(job, std::move(inputs), model, fraction));
  list_summaries = SummarizeSample(sample, fraction);
  const ListSizes sizes(sample.row_counts);
  // Replaced rows are in the tail, and return to the shards.
  const size_t shard_count = count_shards(
      (static_cast<double>(sizes.CountRows(0, sizes.GetListCount())) /
       fraction) +
      static_cast<double>(
          job.term.GetCollection()->GetLatestSnapshot().tail.GetRowCount()));
  co_return PlaceNewShards(job.term, model,
                           DivideIntoShards(sizes, {}, shard_count));
}

// Moves the rows of all segments to the model of a plan.
class Retraining {
 public:
  // The segments up to `max_source_id` are rewritten even if they have that
  // model. `list_summaries` are its encoded ones, or empty.
  Retraining(const Scope& job, ShardPlan plan, SegmentId max_source_id,
             std::string list_summaries = "")
      : job_(job),
        plan_(std::move(plan)),
        max_source_id_(max_source_id),
        list_summaries_(std::move(list_summaries)) {}

  Task<absl::Status> RewriteSources() {
    co_return co_await runner_.RunSteps(
        [&](const proto::Manifest& manifest) { return FindSources(manifest); },
        [&](const Transaction& transaction, const std::vector<Segments>&) {
          return RunStep(transaction);
        });
  }

  Task<absl::Status> RewriteWithoutPublishing() {
    SIVF_CO_ASSIGN_OR_RETURN(const auto transaction,
                             co_await LockForJob(job_, {.tail = true}));
    // No later flush adds a segment of an old model.
    SIVF_CO_RETURN_IF_ERROR(co_await transaction->Commit(MakeEdit()));
    co_return co_await RewriteSources();
  }

  Task<absl::Status> RewriteAndPublish(bool is_resumed) {
    while (true) {
      SIVF_CO_RETURN_IF_ERROR(co_await RewriteSources());
      // The lock ends a flush that may still add a segment of an old model.
      SIVF_CO_ASSIGN_OR_RETURN(const auto transaction,
                               co_await LockForJob(job_, {.tail = true}));
      const bool has_sources =
          !FindSources(*job_.term.GetManifest()).first.empty();
      const bool has_pieces =
          plan_.HasShards() && (is_resumed || runner_.GetCommittedCount() > 1);
      proto::CommitTransactions edit = MakeEdit();
      if (!has_sources && !has_pieces) edit.set_job_id(job_.job_id);
      SIVF_CO_RETURN_IF_ERROR(co_await transaction->Commit(std::move(edit)));
      if (has_sources) continue;
      if (!has_pieces) co_return absl::OkStatus();
      co_return co_await JoinPiecesAndPublish();
    }
  }

 private:
  RemainingGroups FindSources(const proto::Manifest& manifest) const {
    RemainingGroups remaining;
    for (const proto::SegmentInfo& segment : manifest.segments()) {
      if (segment.fingerprint() != plan_.model.fingerprint() ||
          segment.segment_id() <= max_source_id_) {
        remaining.first.push_back({{&segment}});
      }
    }
    return remaining;
  }

  // The first commit makes the model current, so later flushes use its shards.
  proto::CommitTransactions MakeEdit() const {
    const auto manifest = job_.term.GetManifest();
    proto::CommitTransactions edit;
    if (manifest->current_fingerprint() != plan_.model.fingerprint()) {
      AddModelToEdit(*manifest, plan_.model, edit);
      if (edit.has_calibration() && !list_summaries_.empty()) {
        *edit.mutable_calibration() =
            MakeRetrainingCalibration(*manifest, plan_.model, list_summaries_);
      }
      edit.set_current_fingerprint(plan_.model.fingerprint());
    }
    *edit.mutable_shard_map() = plan_.MakeShardMap();
    return edit;
  }

  Task<absl::StatusOr<Segments>> BuildOutputs(const Transaction& transaction) {
    const Scope& scope = transaction.GetScope();
    const auto manifest = scope.term.GetManifest();
    const uint64_t segment_rows = GetMaxSegmentRowCount(manifest->settings());
    std::vector<TaskInput> inputs =
        MakeInputPerSegment(transaction.GetSegments());
    if (plan_.HasShards()) {
      RowPartition partition(scope, std::move(inputs), plan_.model,
                             /*may_repeat_ids=*/false);
      co_return co_await BuildShardSegments(scope, plan_, partition,
                                            segment_rows);
    }
    SIVF_CO_RETURN_IF_ERROR(scope.CheckActive());
    Placement placement =
        MakePlacementWithout(scope.term, transaction.GetSegments());
    co_return co_await BuildSegments(
        scope, {std::move(inputs), plan_.model, segment_rows}, placement);
  }

  Task<absl::Status> RunStep(const Transaction& transaction) {
    SIVF_CO_ASSIGN_OR_RETURN(Segments outputs,
                             co_await BuildOutputs(transaction));
    proto::CommitTransactions edit = MakeEdit();
    RemoveSegments(transaction.GetSegments(), edit);
    transaction.AddSegments(std::move(outputs), edit);
    co_return co_await transaction.Commit(std::move(edit));
  }

  // Each step has left a segment in each shard.
  Task<absl::Status> JoinPiecesAndPublish() {
    SIVF_CO_RETURN_IF_ERROR(co_await ShuffleSegments(
        runner_, {plan_, std::vector<bool>(plan_.holders.size())}));
    SIVF_CO_ASSIGN_OR_RETURN(const auto transaction,
                             co_await LockForJob(job_, {}));
    proto::CommitTransactions edit;
    edit.set_job_id(job_.job_id);
    co_return co_await transaction->Commit(std::move(edit));
  }

  const Scope& job_;
  const ShardPlan plan_;
  const SegmentId max_source_id_;
  const std::string list_summaries_;
  StepRunner runner_{job_};
};

Task<absl::Status> StartRetraining(const Scope& job, uint32_t list_count) {
  // The lock ends the merges that have begun before the reservation.
  SIVF_CO_ASSIGN_OR_RETURN(const auto transaction,
                           co_await LockForJob(job, {.segments = true}));
  const Segments& segments = transaction->GetSegments();
  const SegmentId max_id = segments.empty() ? 0 : segments.back().segment_id();
  const SegmentReservation reservation(job.term, max_id);
  SIVF_CO_RETURN_IF_ERROR(
      co_await AbortTransaction(job.term, transaction->GetId()));
  SIVF_CO_ASSIGN_OR_RETURN(
      const proto::ModelInfo model,
      co_await TrainModel(job, segments, transaction->GetId(), list_count));
  std::string list_summaries;
  SIVF_CO_ASSIGN_OR_RETURN(
      ShardPlan plan,
      co_await PlanNewShards(job, segments, model, list_summaries));
  Retraining retraining(job, std::move(plan), max_id,
                        std::move(list_summaries));
  co_return co_await retraining.RewriteAndPublish(/*is_resumed=*/false);
}

// Continues with the model and the shards that the first step has committed.
Task<absl::Status> ResumeRetraining(const Scope& job) {
  const auto manifest = job.term.GetManifest();
  SegmentId max_id = 0;
  for (const proto::SegmentInfo& segment : manifest->segments()) {
    if (segment.fingerprint() != manifest->current_fingerprint()) {
      max_id = segment.segment_id();
    }
  }
  const SegmentReservation reservation(job.term, max_id);
  ShardPlan plan{*FindCommittedModel(*manifest, job.job_id)};
  const ListBoundaries boundaries = ShardLayout(*manifest).GetBoundaries();
  if (!boundaries.empty()) {
    const size_t shard_count = boundaries.size() - 1;
    SIVF_CO_ASSIGN_OR_RETURN(
        plan, co_await PlaceCurrentShards(
                  job.term, boundaries,
                  std::vector(shard_count,
                              CountUnmarkedRows(*manifest) / shard_count)));
  }
  Retraining retraining(job, std::move(plan), /*max_source_id=*/0);
  co_return co_await retraining.RewriteAndPublish(/*is_resumed=*/true);
}

}  // namespace

Task<absl::Status> ReplaceModels(const Scope& job,
                                 const proto::ModelInfo& model) {
  const SegmentReservation reservation(
      job.term, job.term.GetManifest()->last_segment_id());
  Retraining retraining(job, ShardPlan{model}, /*max_source_id=*/0);
  co_return co_await retraining.RewriteWithoutPublishing();
}

Task<absl::Status> TrainCollection(const Scope& job, uint32_t list_count) {
  const auto manifest = job.term.GetManifest();
  if (FindCommittedModel(*manifest, job.job_id) != nullptr) {
    co_return co_await ResumeRetraining(job);
  }
  const bool is_first_model = manifest->current_fingerprint().empty();
  // A flush needs the current model. Without one, the rows stay in the tail.
  if (is_first_model || FindModelReplacement(*manifest) == nullptr) {
    SIVF_CO_ASSIGN_OR_RETURN(const auto flush,
                             co_await LockForJob(job, {.tail = true}));
    SIVF_CO_RETURN_IF_ERROR(co_await FlushTail(
        *flush, {.list_count = list_count, .publishes_job = is_first_model}));
  }
  if (is_first_model) co_return absl::OkStatus();
  co_return co_await StartRetraining(job, list_count);
}

}  // namespace sivf
