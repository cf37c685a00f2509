#include "controller/steps/distributed_training.h"

#include <algorithm>
#include <functional>
#include <optional>
#include <random>
#include <utility>
#include <vector>

#include "base/logging.h"
#include "controller/policy/source_assignment.h"
#include "controller/steps/planning.h"
#include "controller/steps/worker_calls.h"
#include "metadata/task_methods.h"
#include "routing/mini_batch.h"

namespace sivf {
namespace {

using Request = proto::RunTrainingStageRequest;
using StageResult = absl::StatusOr<proto::RunTrainingStageResponse>;

// Each worker receives all centroids in each round. With fewer lists per worker
// that takes longer than its share of the rows, and a slice has few lists that
// can split each other.
constexpr size_t kListsPerWorker = 128;
constexpr size_t kMinWorkerCount = 8;

// A worker is dismissed once its stage has taken this many times as long as
// those of most others, and this long. That repeats the round.
constexpr double kSlowFactor = 2;
constexpr Duration kMinSlowDuration = 10s;
constexpr double kFastWorkerShare = 0.7;
// If more workers seem slow, they have a common cause.
constexpr size_t kWorkersPerDismissal = 8;

// Bounds the sources from which the model's builder samples rows.
constexpr size_t kMaxBuilderSourceCount = 2048;

constexpr Duration kFinishTimeout = 5s;

class Training {
 public:
  Training(const Scope& scope, const TaskInput& input,
           const proto::BuildModelRequest& request, const NodeIds& worker_ids)
      : scope_(scope),
        input_(input),
        build_request_(request),
        training_id_(scope.term.GetLoop().GenerateRandomBits()),
        random_(request.seed()) {
    const size_t count = std::min(
        {worker_ids.size(), input.sources.size(),
         std::max(request.list_count() / kListsPerWorker, kMinWorkerCount)});
    // Workers with adjacent IDs often share a machine.
    for (size_t i = 0; i < count; ++i) {
      workers_.push_back({worker_ids[i * worker_ids.size() / count]});
    }
    remaining_dismissal_count_ = (count / kWorkersPerDismissal) + 1;
  }

  Task<absl::StatusOr<proto::BuildModelResponse>> Train() {
    SIVF_CO_RETURN_IF_ERROR(co_await DivideWork());
    if (live_row_count_ == 0) co_return proto::BuildModelResponse();
    for (uint32_t round = 0; round < kMiniBatchRoundCount; ++round) {
      scope_.ReportProgress(absl::StrFormat(
          "training %d lists: round %d of %d on %d workers", list_count_,
          round + 1, kMiniBatchRoundCount, workers_.size()));
      SIVF_CO_RETURN_IF_ERROR(
          co_await RepeatAfterFailure([&] { return RunRound(round); }));
    }
    scope_.ReportProgress(
        absl::StrFormat("training %d lists: ordering them", list_count_));
    proto::BuildModelResponse response;
    SIVF_CO_RETURN_IF_ERROR(
        co_await RepeatAfterFailure([&] { return BuildModel(response); }));
    co_return response;
  }

  // A worker that misses this frees its memory when the scope ends.
  Task<> ReleaseWorkers() {
    co_await CallWorkers(kFinishTimeout, [](size_t, Request& request) {
      request.mutable_finish();
    });
  }

 private:
  struct Participant {
    NodeId node_id;
    proto::ListRange lists;
    uint64_t row_count = 0;
  };

  // Of the calls of one stage.
  struct StageProgress {
    MonotonicTime start_time;
    size_t finished_count = 0;
    std::optional<Duration> typical_duration;  // Of kFastWorkerShare of them.
  };

  // Returns whether to end the call of `worker`, which has taken `elapsed`.
  bool DismissIfSlow(const Participant& worker, const StageProgress& progress,
                     Duration elapsed) {
    if (!may_dismiss_ || remaining_dismissal_count_ == 0 ||
        !progress.typical_duration.has_value()) {
      return false;
    }
    const double relative_load =
        static_cast<double>(worker.row_count * workers_.size()) /
        static_cast<double>(std::max<uint64_t>(live_row_count_, 1));
    if (elapsed < kMinSlowDuration ||
        elapsed < kSlowFactor * std::max(1.0, relative_load) *
                      *progress.typical_duration) {
      return false;
    }
    LogWarning("collection %s: node %s is slow at training; moving its rows",
               scope_.term.GetCollection()->GetName(), worker.node_id);
    --remaining_dismissal_count_;
    return true;
  }

  Task<StageResult> CallStage(const Participant& worker, Request request,
                              Duration timeout, StageProgress& progress) {
    Scope scope = scope_;
    scope.abandons_call = [&](const NodeId& /*node_id*/, Duration elapsed) {
      return DismissIfSlow(worker, progress, elapsed);
    };
    StageResult result = co_await CallWorker(
        scope, worker.node_id, kRunTrainingStage, std::move(request), timeout);
    if (result.ok() && !progress.typical_duration.has_value() &&
        ++progress.finished_count >= kFastWorkerShare * workers_.size()) {
      progress.typical_duration =
          scope_.term.GetLoop().GetTime() - progress.start_time;
    }
    co_return result;
  }

  Task<std::vector<StageResult>> CallWorkers(
      Duration timeout, std::function<void(size_t, Request&)> set_stage) {
    EventLoop& loop = scope_.term.GetLoop();
    StageProgress progress{loop.GetTime()};
    std::vector<Promise<StageResult>> calls;
    for (size_t i = 0; i < workers_.size(); ++i) {
      Request request;
      request.set_training_id(training_id_);
      request.set_seed(random_());
      set_stage(i, request);
      // The sources of all workers together would stall the event loop.
      if (request.has_set_sources()) co_await SleepFor(loop, 1ms);
      calls.push_back(StartTask(
          loop, CallStage(workers_[i], std::move(request), timeout, progress)));
    }
    std::vector<StageResult> results;
    for (const auto& call : calls) results.push_back(co_await call);
    co_return results;
  }

  // Removes the workers whose result is their own failure. Returns a permanent
  // error if there is one, or else the first.
  absl::Status RemoveFailedWorkers(const std::vector<StageResult>& results) {
    absl::Status error;
    std::vector<Participant> remaining;
    for (size_t i = 0; i < results.size(); ++i) {
      const absl::Status& status = results[i].status();
      if (IsPermanent(status)) return status;
      error.Update(status);
      if (status.ok() || absl::IsAborted(status)) {
        remaining.push_back(workers_[i]);
      }
    }
    workers_ = std::move(remaining);
    return error;
  }

  Task<absl::Status> RunStage(std::function<void(size_t, Request&)> set_stage) {
    const uint64_t row_count =
        std::min(live_row_count_, kMiniBatchRowsPerList * list_count_);
    co_return RemoveFailedWorkers(co_await CallWorkers(
        EstimateTaskTimeout(scope_, row_count / workers_.size(), list_count_),
        std::move(set_stage)));
  }

  // Divides the sources among the workers that respond, and the lists in
  // proportion to their rows. Any worker can take over a list, since its copy
  // of the centroid is at most one round old.
  Task<absl::Status> DivideWork() {
    std::vector<StageResult> results;
    for (size_t count = 0; count != workers_.size();) {
      count = workers_.size();
      NodeIds worker_ids;
      for (const Participant& worker : workers_) {
        worker_ids.push_back(worker.node_id);
      }
      const auto manifest = scope_.term.GetManifest();
      const auto assignments = co_await RunPlanning(
          scope_.term, input_.sources.size(),
          [&] { return AssignSources(*manifest, input_.sources, worker_ids); });
      results = co_await CallWorkers(
          EstimateTaskTimeout(scope_, input_.row_count / count, 0),
          [&](size_t index, Request& request) {
            Request::SetSources& stage = *request.mutable_set_sources();
            stage.set_creates_training(!has_centroids_);
            for (const size_t i : assignments[index]) {
              *stage.add_sources() = input_.sources[i];
            }
          });
      const absl::Status status = RemoveFailedWorkers(results);
      if (!status.ok() && (workers_.empty() || workers_.size() == count)) {
        co_return status;
      }
    }
    live_row_count_ = 0;
    for (const StageResult& result : results) {
      live_row_count_ += result->live_row_count();
    }
    if (list_count_ == 0) {
      list_count_ =
          std::min<uint64_t>(build_request_.list_count(), live_row_count_);
    }
    uint64_t row_count = 0;
    for (uint32_t begin = 0, i = 0; i < workers_.size(); ++i) {
      workers_[i].row_count = results[i]->live_row_count();
      row_count += workers_[i].row_count;
      workers_[i].lists.set_begin(begin);
      begin = row_count == live_row_count_
                  ? list_count_
                  : list_count_ * row_count / live_row_count_;
      workers_[i].lists.set_end(begin);
    }
    co_return absl::OkStatus();
  }

  // Only an error of one of these attempts restarts the whole training.
  Task<absl::Status> RepeatAfterFailure(
      std::function<Task<absl::Status>()> run_attempt) {
    constexpr int kMaxAttempts = 4;
    for (int attempt = 1;; ++attempt) {
      // Dismissals must not use up the attempts.
      may_dismiss_ = attempt == 1;
      const absl::Status status = co_await run_attempt();
      may_dismiss_ = false;
      if (status.ok() || IsPermanent(status) || workers_.empty() ||
          attempt == kMaxAttempts) {
        co_return status;
      }
      SIVF_CO_RETURN_IF_ERROR(scope_.CheckActive());
      SIVF_CO_RETURN_IF_ERROR(co_await DivideWork());
    }
  }

  void AppendSlices(
      google::protobuf::RepeatedPtrField<proto::CentroidSlice>& slices) const {
    for (const Participant& worker : workers_) {
      proto::CentroidSlice& slice = *slices.Add();
      slice.set_node_id(worker.node_id);
      *slice.mutable_lists() = worker.lists;
    }
  }

  Task<absl::Status> RunRound(uint32_t round_index) {
    if (!has_centroids_) {
      SIVF_CO_RETURN_IF_ERROR(
          co_await RunStage([&](size_t index, Request& request) {
            Request::SeedCentroids& stage = *request.mutable_seed_centroids();
            stage.set_list_count(list_count_);
            *stage.mutable_lists() = workers_[index].lists;
          }));
    }
    SIVF_CO_RETURN_IF_ERROR(co_await RunStage([&](size_t, Request& request) {
      Request::AssignSample& stage = *request.mutable_assign_sample();
      AppendSlices(*stage.mutable_slices());
      stage.set_sample_fraction(
          static_cast<double>(kMiniBatchRowsPerList * list_count_) /
          static_cast<double>(std::max<uint64_t>(live_row_count_, 1)));
    }));
    has_centroids_ = true;
    co_return co_await RunStage([&](size_t index, Request& request) {
      Request::UpdateCentroids& stage = *request.mutable_update_centroids();
      *stage.mutable_lists() = workers_[index].lists;
      stage.set_round_index(round_index);
      for (const Participant& worker : workers_) {
        stage.add_node_ids(worker.node_id);
      }
    });
  }

  Task<absl::Status> BuildModel(proto::BuildModelResponse& response) {
    proto::BuildModelRequest request = build_request_;
    request.set_training_id(training_id_);
    AppendSlices(*request.mutable_slices());
    const size_t count =
        std::min(input_.sources.size(), kMaxBuilderSourceCount);
    for (size_t i = 0; i < count; ++i) {
      *request.add_sources() =
          input_.sources[i * input_.sources.size() / count];
    }
    SIVF_CO_ASSIGN_OR_RETURN(
        response,
        co_await CallWorker(
            scope_, workers_.front().node_id, kBuildModel, std::move(request),
            EstimateTaskTimeout(scope_, kMiniBatchRowsPerList * list_count_,
                                list_count_ / kMiniBatchRowsPerList)));
    response.mutable_model()->set_trained_row_count(
        std::max<uint64_t>(live_row_count_, 1));
    co_return absl::OkStatus();
  }

  const Scope& scope_;
  const TaskInput& input_;
  const proto::BuildModelRequest& build_request_;
  const uint64_t training_id_;
  std::mt19937_64 random_;
  std::vector<Participant> workers_;
  uint64_t live_row_count_ = 0;
  uint64_t list_count_ = 0;
  size_t remaining_dismissal_count_ = 0;
  bool may_dismiss_ = false;
  bool has_centroids_ = false;  // Whether each worker has all of them.
};

}  // namespace

Task<absl::StatusOr<proto::BuildModelResponse>> TrainOnManyWorkers(
    const Scope& scope, const TaskInput& input,
    const proto::BuildModelRequest& request) {
  const Semaphore::Permit turn =
      co_await scope.term.GetContext().training_turn.Acquire();
  SIVF_CO_ASSIGN_OR_RETURN(const NodeIds worker_ids, SelectWorkers(scope));
  Training training(scope, input, request, worker_ids);
  auto response = co_await training.Train();
  co_await training.ReleaseWorkers();
  co_return response;
}

}  // namespace sivf
