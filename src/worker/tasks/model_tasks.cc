#include <algorithm>
#include <cmath>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "codec/codec.h"
#include "metadata/manifest.h"
#include "routing/kmeans.h"
#include "routing/list_assignment.h"
#include "worker/tasks/row_sample.h"
#include "worker/tasks/tasks.h"
#include "worker/tasks/training_tasks.h"
#include "worker/tasks/wire_rows.h"

namespace sivf {
namespace {

// Where the sources are much larger than the sample, mini-batches of further
// rows refine the centroids. They lower nprobe by up to 7%; see
// journal/kmeans.md.
constexpr uint64_t kMaxBatchCount = 12;
constexpr uint64_t kBatchesPerSample = 4;
constexpr uint64_t kSourceRowsPerBatchRow = 16;

// Returns nullopt if the sample would exceed the worker's memory.
absl::StatusOr<std::optional<uint64_t>> PlanSampleRowCount(
    const TaskContext& task, const proto::BuildModelRequest& request,
    uint64_t source_row_count) {
  const size_t dimension = task.settings.dimension();
  const uint64_t list_count = request.list_count();
  SIVF_RETURN_IF_ERROR(
      CheckModelSize(list_count == 0 ? source_row_count
                                     : std::min(list_count, source_row_count),
                     dimension));
  if (list_count == 0) return source_row_count;
  const uint64_t max_row_count =
      std::min(kMaxSampleBytes, task.context.max_training_sample_bytes) /
      GetRowBytes(dimension);
  if (!request.slices().empty()) {
    return std::min<uint64_t>(Codec::kMaxSampleRowCount, max_row_count);
  }
  const uint64_t row_count = ChooseSampleRowCount(list_count, source_row_count);
  if (row_count > max_row_count) return std::nullopt;
  return row_count;
}

// Overlaps the read of the next batch with the step on the previous one.
Task<absl::Status> RefineOnBatches(const TaskContext& task, RowStream& stream,
                                   uint64_t source_row_count,
                                   uint64_t batch_row_count, uint64_t seed,
                                   TrainedCentroids& centroids) {
  const uint64_t batch_count =
      std::min(kMaxBatchCount,
               source_row_count / kSourceRowsPerBatchRow / batch_row_count);
  const NodeContext& node = task.context.node;
  RowBatch batch;
  for (uint64_t index = 0; index <= batch_count; ++index) {
    std::vector<Task<absl::StatusOr<RowBatch>>> steps;
    steps.push_back(task.RunInBackground([&]() -> absl::StatusOr<RowBatch> {
      const RowBatch rows = std::exchange(batch, {});  // Freed on this thread.
      if (!rows.ids.empty()) {
        RefineCentroids(rows.GetVectors(), node.background_executor, centroids);
      }
      return RowBatch();
    }));
    if (index < batch_count) {
      stream.Rewind();
      steps.push_back(ReadSample(task, stream, source_row_count,
                                 batch_row_count, seed + 1 + index));
    }
    auto results = co_await WaitForAll(node.loop, std::move(steps));
    SIVF_CO_ASSIGN_OR_RETURN(batch, std::move(results.back()));
  }
  co_return absl::OkStatus();
}

Task<absl::StatusOr<TrainedCentroids>> TrainOnSample(
    const TaskContext& task, const proto::BuildModelRequest& request,
    RowStream& stream, uint64_t source_row_count, RowBatch sample) {
  const uint64_t batch_row_count =
      DivideRoundingUp(sample.ids.size(), kBatchesPerSample);
  SIVF_CO_ASSIGN_OR_RETURN(
      TrainedCentroids centroids, co_await task.RunInBackground([&] {
        const RowBatch rows = std::move(sample);  // Freed on this thread.
        return TrainCentroids(GetMetric(task.settings), rows.GetVectors(),
                              request.list_count(), request.seed(),
                              task.context.node.background_executor);
      }));
  SIVF_CO_RETURN_IF_ERROR(
      co_await RefineOnBatches(task, stream, source_row_count, batch_row_count,
                               request.seed(), centroids));
  co_return centroids;
}

Task<absl::StatusOr<std::shared_ptr<const RoutingModel>>> CreateModel(
    const TaskContext& task, const proto::BuildModelRequest& request,
    RowStream& stream, uint64_t source_row_count, RowBatch sample) {
  const Metric metric = GetMetric(task.settings);
  if (request.list_count() == 0) {
    co_return co_await task.RunInBackground([&] {
      const RowBatch centroids = std::move(sample);  // Freed on this thread.
      return RoutingModel::Create(
          metric, centroids.GetVectors(),
          request.are_centroids_trained()
              ? ChooseRoutingRule(metric, centroids.GetVectors())
              : RoutingRule::kExact);
    });
  }
  SIVF_CO_ASSIGN_OR_RETURN(
      TrainedCentroids centroids,
      co_await (request.slices().empty()
                    ? TrainOnSample(task, request, stream, source_row_count,
                                    std::move(sample))
                    : TakeTrainedCentroids(task, request)));
  std::shared_ptr<const RoutingModel> previous_model;
  if (request.has_previous_model()) {
    // Without it, only the order differs.
    Throttle throttle = task.MakeThrottle();
    previous_model = (co_await task.context.cache.LoadModel(
                          request.previous_model(), throttle))
                         .value_or(nullptr);
    if (previous_model &&
        previous_model->GetDimension() != centroids.dimension) {
      previous_model = nullptr;
    }
  }
  co_return co_await task.RunInBackground([&] {
    return CreateOrderedModel(
        std::move(centroids),
        {request.worker_count(), request.shards_per_worker(),
         previous_model.get(),
         std::span(request.previous_boundaries().data(),
                   request.previous_boundaries_size())},
        task.context.node.background_executor);
  });
}

// Returns evenly spaced rows of `sample`, as many as a codec is trained on.
RowBatch SelectCodecSample(const RowBatch& sample) {
  const size_t count = std::min(sample.ids.size(), Codec::kMaxSampleRowCount);
  RowBatch rows{.dimension = sample.dimension};
  for (size_t i = 0; i < count; ++i) {
    const size_t index = i * sample.ids.size() / count;
    rows.AppendRow(sample.ids[index], sample.GetVectors().GetRow(index));
  }
  return rows;
}

// The manifest keeps its file for a fingerprint that it already has, so a
// replacement must differ. Moves the largest component of the first centroid by
// one ULP at a time. The direction keeps the component finite and nonzero.
absl::StatusOr<std::shared_ptr<const RoutingModel>> AvoidReplacedFingerprints(
    const proto::BuildModelRequest& request,
    std::shared_ptr<const RoutingModel> model) {
  const auto is_replaced = [&] {
    return std::ranges::count(request.replaced_fingerprints(),
                              model->GetFingerprint()) > 0;
  };
  if (!is_replaced()) return model;
  const size_t dimension = model->GetDimension();
  std::vector<float> values(model->GetCentroids().values.begin(),
                            model->GetCentroids().values.end());
  float& component =
      *std::ranges::max_element(std::span(values).first(dimension), {},
                                [](float value) { return std::abs(value); });
  const float target =
      std::abs(component) >= 1 ? 0 : std::copysign(2.0F, component);
  while (is_replaced()) {
    component = std::nextafter(component, target);
    SIVF_ASSIGN_OR_RETURN(
        model, RoutingModel::Create(model->GetMetric(), {values, dimension},
                                    model->GetRule()));
  }
  return model;
}

}  // namespace

Task<absl::StatusOr<proto::SampleRowsResponse>> SampleRows(
    const TaskContext& task, const proto::SampleRowsRequest& request) {
  // Half a message, since the sample may exceed its expected size.
  const uint64_t max_row_count =
      kMaxMessageBytes / 2 / GetRowBytes(task.settings.dimension());
  if (request.row_count() > max_row_count) {
    co_return absl::InvalidArgumentError(
        absl::StrFormat("row_count is %d, expected at most %d",
                        request.row_count(), max_row_count));
  }
  RowStream stream(task);
  SIVF_CO_ASSIGN_OR_RETURN(const uint64_t source_row_count,
                           co_await stream.AddSources(request.sources()));
  SIVF_CO_ASSIGN_OR_RETURN(
      const RowBatch sample,
      co_await ReadSample(task, stream, source_row_count, request.row_count(),
                          request.seed()));
  proto::SampleRowsResponse response;
  proto::Rows& rows = *response.mutable_rows();
  rows.mutable_ids()->Add(sample.ids.begin(), sample.ids.end());
  rows.mutable_vectors()->assign(ViewAsBytes(sample.values));
  co_return response;
}

Task<absl::StatusOr<proto::BuildModelResponse>> BuildModel(
    const TaskContext& task, const proto::BuildModelRequest& request) {
  RowStream stream(task);
  SIVF_CO_ASSIGN_OR_RETURN(const uint64_t source_row_count,
                           co_await stream.AddSources(request.sources()));
  SIVF_CO_ASSIGN_OR_RETURN(const std::optional<uint64_t> sample_row_count,
                           PlanSampleRowCount(task, request, source_row_count));
  proto::BuildModelResponse response;
  response.set_is_sample_too_large(!sample_row_count.has_value());
  if (!sample_row_count.has_value()) co_return response;
  SIVF_CO_ASSIGN_OR_RETURN(
      RowBatch sample, co_await ReadSample(task, stream, source_row_count,
                                           *sample_row_count, request.seed()));
  if (sample.ids.empty()) {
    if (request.replaced_fingerprints().empty() && request.slices().empty()) {
      co_return response;
    }
    // No command removes the current model, so any valid centroid replaces it.
    std::vector<float> centroid(sample.dimension);
    if (GetMetric(task.settings) == Metric::kCosine) centroid.front() = 1;
    sample.AppendRow(0, centroid);
  }

  CollectionContext& context = task.context;
  proto::ModelInfo& info = *response.mutable_model();
  RowBatch codec_sample;
  if (request.list_count() > 0) {
    codec_sample = co_await task.RunInBackground(
        [&] { return SelectCodecSample(sample); });
  }
  SIVF_CO_ASSIGN_OR_RETURN(
      std::shared_ptr<const RoutingModel> model,
      co_await CreateModel(task, request, stream, source_row_count,
                           std::move(sample)));
  if (!request.replaced_fingerprints().empty()) {
    SIVF_CO_ASSIGN_OR_RETURN(model, co_await task.RunInBackground([&] {
      return AvoidReplacedFingerprints(request, std::move(model));
    }));
  }
  info.set_fingerprint(model->GetFingerprint());
  info.set_list_count(model->GetListCount());

  const std::string contents = co_await task.RunInBackground([&] {
    // Both are freed on this thread.
    const auto serialized_model = std::move(model);
    const RowBatch rows = std::move(codec_sample);
    return rows.ids.empty()
               ? serialized_model->Serialize()
               : serialized_model->SerializeWithTrainedCodec(
                     rows.GetVectors(), context.node.background_executor);
  });
  SIVF_CO_RETURN_IF_ERROR(task.CheckCancellation());
  info.set_trained_row_count(
      request.list_count() == 0 ? 0 : std::max<uint64_t>(source_row_count, 1));
  SIVF_CO_ASSIGN_OR_RETURN(
      *info.mutable_file(),
      co_await context.store.CreateFile(proto::FileReference::MODEL,
                                        task.scope.owner_id(), contents,
                                        task.GetDiskPriority()));
  Throttle throttle = task.MakeThrottle();
  SIVF_CO_RETURN_IF_ERROR(
      (co_await context.cache.LoadModel(info, throttle)).status());
  SIVF_CO_RETURN_IF_ERROR(co_await context.store.SyncDirectory());
  co_return response;
}

}  // namespace sivf
