#include "controller/steps/training_step.h"

#include <algorithm>
#include <utility>

#include "controller/policy/sample_seed.h"
#include "controller/policy/shard_policy.h"
#include "controller/steps/distributed_training.h"
#include "controller/steps/install_step.h"
#include "controller/steps/worker_calls.h"
#include "metadata/manifest.h"
#include "metadata/task_methods.h"
#include "routing/kmeans.h"

namespace sivf {
namespace {

// For the timeout only: k-means compares each row with each centroid this
// often.
constexpr uint64_t kTrainingPassCount = 20;

// With fewer workers, a batch of queries asks all of them anyway.
constexpr uint32_t kMinAlignedWorkerCount = 8;

// Lets the new shards cover the regions of the present ones, so that a query
// finds the rows of both models on the same workers. Supplied centroids may
// have an order without locality.
void AddPreviousShards(const proto::Manifest& manifest,
                       proto::BuildModelRequest& request) {
  const proto::ShardMap& shards = manifest.shard_map();
  const proto::ModelInfo* model = FindModel(manifest, shards.fingerprint());
  if (model == nullptr || model->trained_row_count() == 0 ||
      request.worker_count() < kMinAlignedWorkerCount ||
      std::cmp_less_equal(shards.boundaries_size(), request.worker_count())) {
    return;
  }
  *request.mutable_previous_model() = *model;
  *request.mutable_previous_boundaries() = shards.boundaries();
}

// `request` lacks its sources.
Task<absl::StatusOr<proto::BuildModelResponse>> WriteOnOneWorker(
    const Scope& scope, const TaskInput& input,
    proto::BuildModelRequest request, const NodeIds& workers) {
  request.mutable_sources()->Add(input.sources.begin(), input.sources.end());
  const auto local = std::ranges::find_first_of(workers, input.local_node_ids);
  const Duration timeout = EstimateTaskTimeout(
      scope, input.row_count, kTrainingPassCount * request.list_count());
  return CallWorker(scope, local != workers.end() ? *local : workers.front(),
                    kBuildModel, std::move(request), timeout);
}

Task<absl::StatusOr<proto::BuildModelResponse>> WriteModel(
    const Scope& scope, const TaskInput& input,
    const proto::BuildModelRequest& request, const NodeIds& workers) {
  const uint64_t sample_byte_count =
      ChooseSampleRowCount(request.list_count(), input.row_count) *
      scope.term.GetManifest()->settings().dimension() * sizeof(float);
  if (sample_byte_count <= kMaxSampleBytes) {
    SIVF_CO_ASSIGN_OR_RETURN(
        proto::BuildModelResponse response,
        co_await WriteOnOneWorker(scope, input, request, workers));
    if (!response.is_sample_too_large()) co_return response;
  }
  SIVF_CO_ASSIGN_OR_RETURN(proto::BuildModelResponse response,
                           co_await TrainOnManyWorkers(scope, input, request));
  if (response.has_model()) co_return response;
  // A lost model is replaced even without a live row.
  co_return co_await WriteOnOneWorker(scope, input, request, workers);
}

Task<absl::StatusOr<std::optional<proto::ModelInfo>>> TryBuildModel(
    const Scope& scope, const TaskInput& input, uint32_t list_count,
    const TaskInput& indexed_rows, uint64_t added_row_count) {
  SIVF_CO_ASSIGN_OR_RETURN(const NodeIds workers, SelectWorkers(scope));
  proto::BuildModelRequest request;
  request.mutable_indexed_sources()->Add(indexed_rows.sources.begin(),
                                         indexed_rows.sources.end());
  request.set_list_count(list_count);
  bool needs_new_fingerprint = IsModelReplacement(scope);
  if (const proto::Job* job =
          FindJob(*scope.term.GetManifest(), scope.job_id)) {
    // An equal model keeps its row counts, which would start the next job.
    needs_new_fingerprint |= job->is_automatic();
    // A restore then reproduces the routing rule, and so the fingerprint.
    request.set_are_centroids_trained(
        job->import_options().trained_row_count() > 0);
  }
  if (const size_t shard_count =
          ChooseShardCount(scope.term.GetManifest()->settings(), list_count,
                           input.row_count, workers.size());
      shard_count > 0) {
    request.set_worker_count(std::min(shard_count, workers.size()));
    request.set_shards_per_worker(shard_count / request.worker_count());
    if (!IsModelReplacement(scope)) {
      AddPreviousShards(*scope.term.GetManifest(), request);
    }
  }
  if (needs_new_fingerprint) {
    const auto manifest = scope.term.GetManifest();
    for (const proto::ModelInfo& model : manifest->models()) {
      request.add_replaced_fingerprints(model.fingerprint());
    }
  }
  request.set_seed(DeriveSampleSeed(*scope.term.GetManifest()));
  SIVF_CO_ASSIGN_OR_RETURN(const proto::BuildModelResponse response,
                           co_await WriteModel(scope, input, request, workers));
  if (!response.has_model()) co_return std::nullopt;

  proto::ModelInfo model = response.model();
  model.set_has_complete_row_history(list_count != 0);
  model.set_added_row_count(added_row_count);
  const auto manifest = scope.term.GetManifest();
  if (model.fingerprint() == manifest->current_fingerprint()) {
    co_return *FindModel(*manifest, model.fingerprint());
  }
  SIVF_CO_RETURN_IF_ERROR(co_await InstallModel(scope, model));
  co_return model;
}

}  // namespace

bool IsModelReplacement(const Scope& scope) {
  const auto manifest = scope.term.GetManifest();
  const proto::Job* job = FindJob(*manifest, scope.job_id);
  return job != nullptr && job->replaces_lost_model();
}

Task<absl::StatusOr<std::optional<proto::ModelInfo>>> BuildModel(
    const Scope& scope, TaskInput input, uint32_t list_count,
    TaskInput indexed_rows) {
  scope.ReportProgress(list_count == 0
                           ? "loading the centroids"
                           : absl::StrFormat("training %d lists", list_count));
  // The rows that are flushed during the training are newer than the model.
  const uint64_t added_row_count = scope.term.GetManifest()->added_row_count();
  co_return co_await RetryStep(scope, [&] {
    return TryBuildModel(scope, input, list_count, indexed_rows,
                         added_row_count);
  });
}

}  // namespace sivf
