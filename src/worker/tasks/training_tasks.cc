#include "worker/tasks/training_tasks.h"

#include <algorithm>
#include <cmath>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "metadata/manifest.h"
#include "routing/centroid_index.h"
#include "routing/compact_vectors.h"
#include "routing/mini_batch.h"
#include "worker/peer_methods.h"
#include "worker/tasks/row_sample.h"

namespace sivf {

// Only a stage changes it, and only on the event loop, where peers read it.
struct TrainingState {
  explicit TrainingState(EventLoop& loop) : stage_slot(loop, 1) {}

  size_t GetListCount() const { return centroids.row_counts.size(); }

  Semaphore stage_slot;
  MonotonicTime expiry_time = MonotonicTime::max();
  RowStream::RowSources sources;
  WeightedVectors centroids;
  ListMeans means;
  // Whether int8 scores were accurate for the centroids of the last round. The
  // next one then needs no more precise copies of them.
  bool accepts_compact_centroids = false;
};

namespace {

using Request = proto::RunTrainingStageRequest;
using Slices = google::protobuf::RepeatedPtrField<proto::CentroidSlice>;

// Bounds the vectors of one response, and so a copy on the event loop.
constexpr uint64_t kMaxChunkBytes = uint64_t{2} << 20;
constexpr size_t kMaxConcurrentReads = 8;
constexpr Duration kPeerTimeout = 20s;

// Frees a training that its controller has left, while its owner remains.
constexpr Duration kIdleTimeout = 1h;
constexpr Duration kExpiryCheckInterval = 1s;

uint64_t GetMaxChunkListCount(const TaskContext& task) {
  return kMaxChunkBytes / ((task.settings.dimension() + 1) * sizeof(float));
}

std::vector<IndexRange> SplitIntoChunks(const TaskContext& task,
                                        IndexRange lists) {
  std::vector<IndexRange> chunks(
      DivideRoundingUp(lists.GetSize(), GetMaxChunkListCount(task)));
  for (size_t i = 0; i < chunks.size(); ++i) {
    chunks[i] = lists.GetPart(i, chunks.size());
  }
  return chunks;
}

absl::StatusOr<IndexRange> ParseLists(const proto::ListRange& lists,
                                      uint64_t list_count) {
  if (list_count > 0 && lists.begin() <= lists.end() &&
      lists.end() <= list_count) {
    return IndexRange{lists.begin(), lists.end()};
  }
  return absl::FailedPreconditionError(
      absl::StrFormat("lists is [%d, %d), but the training has %d lists",
                      lists.begin(), lists.end(), list_count));
}

absl::StatusOr<std::shared_ptr<TrainingState>> FindTraining(
    const TaskContext& task, uint64_t training_id) {
  const auto entry = task.context.trainings.find(training_id);
  if (entry != task.context.trainings.end()) return entry->second;
  return absl::UnavailableError(absl::StrFormat(
      "node %s has no training %016x", task.context.node.node_id, training_id));
}

WeightedVectors CopyCentroids(const TaskContext& task,
                              const TrainingState& state, IndexRange lists) {
  const auto row_counts = std::span(state.centroids.row_counts)
                              .subspan(lists.begin, lists.GetSize());
  const auto values =
      MatrixView{state.centroids.values, task.settings.dimension()}
          .GetRows(lists.begin, lists.GetSize())
          .values;
  return {{row_counts.begin(), row_counts.end()},
          {values.begin(), values.end()}};
}

absl::StatusOr<WeightedVectors> ParseVectors(
    const TaskContext& task, const proto::ReadTrainingVectorsRequest& request,
    const proto::ReadTrainingVectorsResponse& response) {
  WeightedVectors vectors = {
      {response.row_counts().begin(), response.row_counts().end()},
      request.is_compact()
          ? DecodeCompactVectors(response.vectors(), task.settings.dimension())
          : CopyFromBytes<float>(response.vectors())};
  const size_t list_count = request.lists().end() - request.lists().begin();
  const size_t vector_count =
      vectors.row_counts.size() -
      (request.reads_means() ? std::ranges::count(vectors.row_counts, 0) : 0);
  if (vectors.row_counts.size() == list_count &&
      vectors.values.size() == vector_count * task.settings.dimension()) {
    return vectors;
  }
  return absl::AbortedError(absl::StrFormat(
      "the response has %d row counts and %d components, for %d lists",
      vectors.row_counts.size(), vectors.values.size(), list_count));
}

Task<> ExpireTraining(std::shared_ptr<CollectionContext> context,
                      uint64_t training_id, LogIndex owner_id) {
  EventLoop& loop = context->node.loop;
  while (true) {
    co_await SleepFor(loop, kExpiryCheckInterval);
    const auto entry = context->trainings.find(training_id);
    if (entry == context->trainings.end()) co_return;
    if (loop.GetTime() >= entry->second->expiry_time ||
        !context->CheckOpen().ok() ||
        !IsOwnerActive(*context->GetLatestManifest(), owner_id)) {
      context->trainings.erase(entry);
      co_return;
    }
  }
}

// One stage of one training.
class Stage {
 public:
  Stage(const TaskContext& task, uint64_t training_id, TrainingState& state)
      : task_(task),
        training_id_(training_id),
        state_(state),
        metric_(GetAssignmentMetric(GetMetric(task.settings))),
        dimension_(task.settings.dimension()) {}

  Task<absl::Status> RunStage(const Request& request,
                              proto::RunTrainingStageResponse& response) {
    if (request.has_seed_centroids()) {
      co_return co_await SeedCentroids(request.seed_centroids(),
                                       request.seed());
    }
    if (request.has_assign_sample()) {
      co_return co_await AssignSample(request.assign_sample(), request.seed());
    }
    if (request.has_update_centroids()) {
      co_return co_await UpdateSlice(request.update_centroids());
    }
    state_.sources = request.set_sources().sources();
    RowStream stream(task_);
    SIVF_CO_ASSIGN_OR_RETURN(const uint64_t row_count,
                             co_await stream.AddSources(state_.sources));
    response.set_live_row_count(row_count);
    co_return absl::OkStatus();
  }

  // Requires that `slices` divide all lists in order.
  Task<absl::Status> FetchCentroids(const Slices& slices) {
    std::vector<std::pair<NodeId, IndexRange>> reads;
    uint64_t end = 0;
    for (const proto::CentroidSlice& slice : slices) {
      SIVF_CO_ASSIGN_OR_RETURN(
          const IndexRange lists,
          ParseLists(slice.lists(), state_.GetListCount()));
      if (std::exchange(end, lists.end) != lists.begin) end = UINT64_MAX;
      if (slice.node_id() == task_.context.node.node_id) continue;
      for (const IndexRange chunk : SplitIntoChunks(task_, lists)) {
        reads.emplace_back(slice.node_id(), chunk);
      }
    }
    if (end == 0 || end != state_.GetListCount()) {
      co_return absl::FailedPreconditionError(absl::StrFormat(
          "slices do not divide the %d lists in order", state_.GetListCount()));
    }
    co_return co_await ReadFromPeers(reads.size(), [&](size_t i) {
      return FetchChunk(reads[i].first, reads[i].second);
    });
  }

 private:
  // Starts at a random index, so that the workers ask different peers.
  Task<absl::Status> ReadFromPeers(
      size_t count, std::function<Task<absl::Status>(size_t)> read) const {
    EventLoop& loop = task_.context.node.loop;
    const size_t first = loop.GenerateRandomBits() % (count + 1);
    co_return co_await RunConcurrently(
        loop, count, kMaxConcurrentReads,
        [&](size_t i) { return read((first + i) % count); });
  }

  Task<absl::StatusOr<WeightedVectors>> ReadVectors(NodeId node_id,
                                                    IndexRange lists,
                                                    bool reads_means) const {
    SIVF_CO_RETURN_IF_ERROR(task_.CheckCancellation());
    proto::ReadTrainingVectorsRequest request;
    *request.mutable_scope() = task_.scope;
    request.set_training_id(training_id_);
    request.mutable_lists()->set_begin(lists.begin);
    request.mutable_lists()->set_end(lists.end);
    request.set_reads_means(reads_means);
    request.set_is_compact(!reads_means && state_.accepts_compact_centroids);
    const NodeContext& node = task_.context.node;
    const auto response = co_await task_.context.peer_rpc.Call(
        node_id, kReadTrainingVectors, request,
        std::min(task_.deadline, node.loop.GetTime() + kPeerTimeout));
    if (!response.ok()) {
      co_return absl::AbortedError(
          absl::StrFormat("reading training vectors from node %s: %s", node_id,
                          GetMessage(response.status())));
    }
    co_return ParseVectors(task_, request, *response);
  }

  void StoreCentroids(size_t first_list, const WeightedVectors& centroids) {
    std::ranges::copy(centroids.row_counts,
                      &state_.centroids.row_counts[first_list]);
    std::ranges::copy(centroids.values,
                      &state_.centroids.values[first_list * dimension_]);
  }

  Task<absl::Status> FetchChunk(NodeId node_id, IndexRange lists) {
    SIVF_CO_ASSIGN_OR_RETURN(
        const WeightedVectors centroids,
        co_await ReadVectors(std::move(node_id), lists, /*reads_means=*/false));
    StoreCentroids(lists.begin, centroids);
    co_return absl::OkStatus();
  }

  Task<absl::Status> SeedCentroids(const Request::SeedCentroids& request,
                                   uint64_t seed) {
    const uint64_t list_count = request.list_count();
    SIVF_CO_RETURN_IF_ERROR(CheckModelSize(list_count, dimension_));
    SIVF_CO_ASSIGN_OR_RETURN(const IndexRange lists,
                             ParseLists(request.lists(), list_count));
    RowStream stream(task_);
    SIVF_CO_ASSIGN_OR_RETURN(const uint64_t source_row_count,
                             co_await stream.AddSources(state_.sources));
    SIVF_CO_ASSIGN_OR_RETURN(
        const RowBatch sample,
        co_await ReadSample(task_, stream, source_row_count,
                            lists.GetSize() + 1, seed));
    WeightedVectors centroids = co_await task_.RunInBackground([&] {
      // Any valid vector serves where rows are missing, and a repeated row too:
      // its list stays empty, and then splits another.
      WeightedVectors seeds = {std::vector<float>(list_count),
                               std::vector<float>(list_count * dimension_, 1)};
      for (size_t i = 0; i < lists.GetSize() && !sample.ids.empty(); ++i) {
        std::ranges::copy(sample.GetVectors().GetRow(i % sample.ids.size()),
                          &seeds.values[(lists.begin + i) * dimension_]);
      }
      return seeds;
    });
    state_.centroids = std::move(centroids);
    co_await ReplaceMeans({});
    co_return absl::OkStatus();
  }

  Task<> ReplaceMeans(ListMeans means) {
    std::swap(state_.means, means);
    co_await task_.RunInBackground([&] { means = {}; });
  }

  Task<absl::Status> AssignSample(const Request::AssignSample& request,
                                  uint64_t seed) {
    if (!std::isnormal(request.sample_fraction()) ||
        request.sample_fraction() < 0) {
      co_return absl::InvalidArgumentError(
          absl::StrFormat("sample_fraction is %g, expected a positive number",
                          request.sample_fraction()));
    }
    co_await ReplaceMeans({});
    SIVF_CO_RETURN_IF_ERROR(co_await FetchCentroids(request.slices()));
    const auto index = co_await task_.RunInBackground([&] {
      return std::make_unique<CentroidIndex>(
          metric_, MatrixView{state_.centroids.values, dimension_});
    });
    state_.accepts_compact_centroids = index->GetRule() != RoutingRule::kExact;
    RowStream stream(task_);
    SIVF_CO_RETURN_IF_ERROR(
        (co_await stream.AddSources(state_.sources)).status());
    stream.SelectSample(request.sample_fraction(), seed);
    Executor& executor = task_.context.node.background_executor;
    ListMeans means(metric_, state_.GetListCount());
    RowBatch rows{.dimension = dimension_};
    while (!stream.IsAtEnd()) {
      rows.ids.clear();
      rows.values.clear();
      SIVF_CO_RETURN_IF_ERROR(co_await AppendNextRows(task_, stream, rows));
      co_await task_.RunInBackground([&] {
        const MatrixView vectors = rows.GetVectors();
        means.AddRows(vectors, index->FindListsInParallel(vectors, 1, executor),
                      executor);
      });
    }
    co_await ReplaceMeans(std::move(means));
    co_return absl::OkStatus();
  }

  Task<absl::Status> UpdateSlice(const Request::UpdateCentroids& request) {
    SIVF_CO_ASSIGN_OR_RETURN(
        const IndexRange slice,
        ParseLists(request.lists(), state_.GetListCount()));
    for (const IndexRange lists : SplitIntoChunks(task_, slice)) {
      std::vector<WeightedVectors> shares(request.node_ids_size());
      SIVF_CO_RETURN_IF_ERROR(
          co_await ReadFromPeers(shares.size(), [&](size_t i) {
            return StoreResult(
                ReadVectors(request.node_ids(static_cast<int>(i)), lists,
                            /*reads_means=*/true),
                shares[i]);
          }));
      WeightedVectors centroids = CopyCentroids(task_, state_, lists);
      co_await task_.RunInBackground([&] {
        UpdateCentroids(metric_, request.round_index(), shares, centroids);
        shares.clear();
      });
      StoreCentroids(lists.begin, centroids);
    }
    co_return absl::OkStatus();
  }

  const TaskContext& task_;
  const uint64_t training_id_;
  TrainingState& state_;
  const Metric metric_;
  const size_t dimension_;
};

void CreateTraining(const TaskContext& task, uint64_t training_id) {
  CollectionContext& context = task.context;
  const auto [entry, is_new] = context.trainings.try_emplace(
      training_id, std::make_shared<TrainingState>(context.node.loop));
  if (!is_new) return;
  Spawn(context.node.loop, ExpireTraining(context.shared_from_this(),
                                          training_id, task.scope.owner_id()));
}

// A stage whose call has expired may still be running.
absl::StatusOr<Semaphore::Permit> AcquireStageSlot(TrainingState& state) {
  auto slot = state.stage_slot.TryAcquire();
  if (slot.has_value()) return *std::move(slot);
  return absl::UnavailableError("an earlier stage of the training is running");
}

}  // namespace

Task<absl::StatusOr<proto::RunTrainingStageResponse>> RunTrainingStage(
    const TaskContext& task, const Request& request) {
  proto::RunTrainingStageResponse response;
  if (request.has_finish()) {
    task.context.trainings.erase(request.training_id());
    co_return response;
  }
  if (request.set_sources().creates_training()) {
    CreateTraining(task, request.training_id());
  }
  SIVF_CO_ASSIGN_OR_RETURN(const auto state,
                           FindTraining(task, request.training_id()));
  SIVF_CO_ASSIGN_OR_RETURN(const auto slot, AcquireStageSlot(*state));
  state->expiry_time = MonotonicTime::max();
  Stage stage(task, request.training_id(), *state);
  const absl::Status status = co_await stage.RunStage(request, response);
  state->expiry_time = task.context.node.loop.GetTime() + kIdleTimeout;
  SIVF_CO_RETURN_IF_ERROR(status);
  co_return response;
}

Task<absl::StatusOr<proto::ReadTrainingVectorsResponse>> ReadTrainingVectors(
    const TaskContext& task, const proto::ReadTrainingVectorsRequest& request) {
  SIVF_CO_ASSIGN_OR_RETURN(const auto state,
                           FindTraining(task, request.training_id()));
  SIVF_CO_ASSIGN_OR_RETURN(
      const IndexRange lists,
      ParseLists(request.lists(), request.reads_means()
                                      ? state->means.GetListCount()
                                      : state->GetListCount()));
  if (lists.GetSize() > GetMaxChunkListCount(task)) {
    co_return absl::InvalidArgumentError(
        absl::StrFormat("lists has %d lists, expected at most %d",
                        lists.GetSize(), GetMaxChunkListCount(task)));
  }
  const WeightedVectors vectors =
      request.reads_means() ? state->means.CopyLists(lists.begin, lists.end)
                            : CopyCentroids(task, *state, lists);
  proto::ReadTrainingVectorsResponse response;
  response.mutable_row_counts()->Add(vectors.row_counts.begin(),
                                     vectors.row_counts.end());
  response.set_vectors(
      request.is_compact()
          ? EncodeCompactly({vectors.values, task.settings.dimension()})
          : std::string(ViewAsBytes(vectors.values)));
  co_return response;
}

Task<absl::StatusOr<TrainedCentroids>> TakeTrainedCentroids(
    const TaskContext& task, const proto::BuildModelRequest& request) {
  SIVF_CO_ASSIGN_OR_RETURN(const auto state,
                           FindTraining(task, request.training_id()));
  SIVF_CO_ASSIGN_OR_RETURN(const auto slot, AcquireStageSlot(*state));
  state->accepts_compact_centroids = false;
  Stage stage(task, request.training_id(), *state);
  SIVF_CO_RETURN_IF_ERROR(co_await stage.FetchCentroids(request.slices()));
  task.context.trainings.erase(request.training_id());
  co_return co_await task.RunInBackground([&] {
    state->means = {};
    return FinishCentroids(GetMetric(task.settings),
                           std::move(state->centroids));
  });
}

}  // namespace sivf
