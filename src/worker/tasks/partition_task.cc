#include <algorithm>
#include <array>
#include <deque>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "attributes/record.h"
#include "segment/build/list_builder.h"
#include "worker/files/part_file.h"
#include "worker/tasks/partition_tasks.h"
#include "worker/tasks/row_stream.h"
#include "worker/tasks/run_access.h"

namespace sivf {
namespace {

// Bounds the rows in memory. A read of a list range seeks once per file.
constexpr uint64_t kMaxBufferedBytes = uint64_t{128} << 20;

// The finalizer of SplitMix64, a bijection.
uint64_t HashRowId(RowId id) {
  constexpr std::array<std::pair<int, uint64_t>, 3> kRounds = {
      {{30, 0xBF58476D1CE4E5B9}, {27, 0x94D049BB133111EB}, {31, 1}}};
  for (const auto& [shift, factor] : kRounds)
    id = (id ^ (id >> shift)) * factor;
  return id;
}

Task<> RemoveRunFiles(FileStore& store, const RowRun& run) {
  for (const RowRun::SortedFile& sorted : run.files) {
    const FileKey key = GetFileKey(sorted.file);
    const auto lock = co_await store.LockFile(key);
    // Garbage collection repeats a failed removal.
    (co_await store.RemoveFile(key)).IgnoreError();
  }
}

// Buffers a stream of rows, and writes each full buffer ordered by list.
class RunWriter {
 public:
  RunWriter(const TaskContext& task, const proto::PartitionRowsRequest& request)
      : task_(task), request_(request) {
    run_->owner_id = task.scope.owner_id();
  }

  // Blocks.
  void AddChunk(RowStream::SourceChunk&& chunk) {
    const uint32_t part_index =
        request_.sources(static_cast<int>(chunk.source_index))
            .part_range()
            .part()
            .part_index();
    const RowChunk& added = chunks_.emplace_back(std::move(chunk));
    for (size_t row = 0; row < added.row_count; ++row, ++row_count_) {
      const PartRow view{added.rows.ids[row],
                         added.rows.GetVectors().GetRow(row),
                         GetAttributeRecord(added.rows.attribute_records, row)};
      rows_.push_back({view, added.list_ids[row], row_count_});
      byte_count_ += sizeof(BufferedRow) + view.vector.size_bytes() +
                     view.attribute_record.size();
      if (request_.indexes_ids()) {
        run_->ids.push_back({HashRowId(view.id), part_index, row_count_});
      }
    }
  }

  bool IsFull() const { return byte_count_ >= kMaxBufferedBytes; }

  Task<absl::Status> WriteBufferedRows() {
    if (rows_.empty()) co_return absl::OkStatus();
    FileStore& store = task_.context.store;
    const FileKey key =
        store.GenerateKey(proto::FileReference::ROW_RUN, run_->owner_id);
    RowRun::SortedFile sorted;
    std::string contents = co_await task_.RunInBackground(
        [&] { return SerializeBufferedRows(key, sorted); });
    SIVF_CO_ASSIGN_OR_RETURN(
        sorted.file,
        co_await store.CreateFile(key, contents, task_.GetDiskPriority()));
    co_await store.RunOnDisk([&] { std::string().swap(contents); });
    run_->files.push_back(std::move(sorted));
    co_return absl::OkStatus();
  }

  // Yields the ID under which the run can be read.
  Task<uint64_t> RegisterRun() {
    if (request_.indexes_ids()) {
      co_await task_.RunInBackground([&] {
        std::ranges::sort(run_->ids, {}, &RowRun::IndexedId::hash);
        run_->is_dropped = std::vector<std::atomic<bool>>(row_count_);
      });
    }
    const uint64_t run_id = task_.context.node.loop.GenerateRandomBits();
    task_.context.runs.emplace(run_id, std::move(run_));
    co_return run_id;
  }

  const RowRun& GetRun() const { return *run_; }

 private:
  struct BufferedRow {
    PartRow view;  // Into `chunks_`.
    ListId list_id = 0;
    uint32_t sequence_number = 0;
  };

  std::string SerializeBufferedRows(FileKey key, RowRun::SortedFile& sorted) {
    std::ranges::sort(rows_, {}, [](const BufferedRow& row) {
      return std::pair(row.list_id, row.sequence_number);
    });
    std::vector<PartRow> views;
    for (const BufferedRow& row : std::exchange(rows_, {})) {
      views.push_back(row.view);
      sorted.list_ids.push_back(row.list_id);
      if (request_.indexes_ids()) {
        sorted.sequence_numbers.push_back(row.sequence_number);
      }
    }
    std::string contents = SerializePartFile(views, task_.settings.dimension(),
                                             key.GetChecksumSeed());
    chunks_.clear();
    byte_count_ = 0;
    return contents;
  }

  const TaskContext& task_;
  const proto::PartitionRowsRequest& request_;
  std::shared_ptr<RowRun> run_ = std::make_shared<RowRun>();
  std::deque<RowChunk> chunks_;
  std::vector<BufferedRow> rows_;
  uint64_t byte_count_ = 0;  // Of `rows_`.
  uint32_t row_count_ = 0;   // Of the whole run.
};

// Records the row count and the radius of each list.
Task<absl::Status> MeasureRows(const TaskContext& task, RowStream& stream,
                               const RoutingModel& model,
                               std::span<uint32_t> list_row_counts,
                               std::span<float> list_radii) {
  std::vector<float> residual(model.GetDimension());
  while (!stream.IsAtEnd()) {
    SIVF_CO_ASSIGN_OR_RETURN(auto chunks, co_await stream.ReadChunks());
    co_await task.RunInBackground([&] {
      for (const RowChunk& chunk : std::exchange(chunks, {})) {
        for (size_t row = 0; row < chunk.list_ids.size(); ++row) {
          const ListId list_id = chunk.list_ids[row];
          const auto norm = static_cast<float>(ComputeResidualNorm(
              model, list_id, chunk.rows.GetVectors().GetRow(row), residual));
          list_radii[list_id] += (norm - list_radii[list_id]) /
                                 static_cast<float>(++list_row_counts[list_id]);
        }
      }
    });
  }
  co_return absl::OkStatus();
}

// Adds the rows to the counts of their lists, and to `writer`.
Task<absl::Status> ConsumeRows(const TaskContext& task, RowStream& stream,
                               RunWriter& writer,
                               std::span<uint32_t> list_row_counts) {
  while (!stream.IsAtEnd()) {
    SIVF_CO_ASSIGN_OR_RETURN(auto chunks, co_await stream.ReadChunks());
    co_await task.RunInBackground([&] {
      for (RowStream::SourceChunk& chunk : std::exchange(chunks, {})) {
        for (const ListId list_id : chunk.list_ids) ++list_row_counts[list_id];
        writer.AddChunk(std::move(chunk));
      }
    });
    if (writer.IsFull() || stream.IsAtEnd()) {
      SIVF_CO_RETURN_IF_ERROR(co_await writer.WriteBufferedRows());
    }
  }
  co_return absl::OkStatus();
}

}  // namespace

Task<absl::StatusOr<proto::PartitionRowsResponse>> PartitionRows(
    const TaskContext& task, const proto::PartitionRowsRequest& request) {
  constexpr double kMinSampleFraction = 1e-12;
  const double fraction = request.sample_fraction();
  const bool is_sample = fraction >= kMinSampleFraction && fraction <= 1;
  if (!is_sample && fraction != 0) {
    co_return absl::InvalidArgumentError(
        absl::StrFormat("sample_fraction is %g, expected 0, or %g to 1",
                        fraction, kMinSampleFraction));
  }
  Throttle throttle = task.MakeThrottle();
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::shared_ptr<const RoutingModel> model,
      co_await task.context.cache.LoadModel(request.model(), throttle));
  if (model->GetDimension() != task.settings.dimension()) {
    co_return absl::InvalidArgumentError(
        absl::StrFormat("the model has dimension %d, expected %d",
                        model->GetDimension(), task.settings.dimension()));
  }
  RowStream stream(task);
  stream.AssignLists(model);
  SIVF_CO_RETURN_IF_ERROR(
      (co_await stream.AddSources(request.sources())).status());
  proto::PartitionRowsResponse response;
  auto& counts = *response.mutable_list_row_counts();
  counts.Resize(static_cast<int>(model->GetListCount()), 0);
  const std::span<uint32_t> count_view(counts.mutable_data(), counts.size());
  if (is_sample) {
    stream.SelectSample(fraction, task.context.node.loop.GenerateRandomBits());
    auto& radii = *response.mutable_list_radii();
    radii.Resize(counts.size(), 0);
    SIVF_CO_RETURN_IF_ERROR(
        co_await MeasureRows(task, stream, *model, count_view,
                             std::span(radii.mutable_data(), radii.size())));
    co_return response;
  }
  SIVF_CO_ASSIGN_OR_RETURN(const auto replaced_runs,
                           FindRuns(task, request.replaced_runs()));
  RunWriter writer(task, request);
  const absl::Status status =
      co_await ConsumeRows(task, stream, writer, count_view);
  if (!status.ok()) {
    co_await RemoveRunFiles(task.context.store, writer.GetRun());
    co_return status;
  }
  response.set_run_id(co_await writer.RegisterRun());
  for (const std::shared_ptr<RowRun>& run : replaced_runs) {
    co_await RemoveRunFiles(task.context.store, *run);
  }
  co_return response;
}

Task<absl::StatusOr<proto::RunSet>> ListRuns(
    const TaskContext& task, const proto::ListRunsRequest& /*request*/) {
  proto::RunSet response;
  response.set_node_id(task.context.node.node_id);
  for (const auto& [run_id, run] : task.context.runs) {
    if (run->owner_id == task.scope.owner_id()) response.add_run_ids(run_id);
  }
  co_return response;
}

}  // namespace sivf
