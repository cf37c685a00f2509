#include <algorithm>
#include <deque>
#include <utility>
#include <vector>

#include "attributes/record.h"
#include "kernels/resident_buffer.h"
#include "metadata/manifest.h"
#include "metadata/probe_inputs.h"
#include "metadata/segment_limits.h"
#include "probing/long_rows.h"
#include "segment/build/segment_writer.h"
#include "worker/tasks/row_stream.h"
#include "worker/tasks/tasks.h"
#include "worker/tasks/wire_rows.h"

namespace sivf {
namespace {

// Bounds the response.
constexpr uint64_t kMaxSegmentCount = 100'000;

// Cuts a stream of rows into segments, and writes and loads them.
class SegmentBuilder {
 public:
  SegmentBuilder(const TaskContext& task,
                 std::shared_ptr<const RoutingModel> model, uint64_t row_count,
                 uint64_t segment_count)
      : task_(task),
        model_(std::move(model)),
        rows_{0, row_count},
        segment_count_(segment_count) {}

  // After an error, removes the segments that it wrote.
  Task<absl::StatusOr<proto::BuildSegmentsResponse>> Build(RowStream& stream) {
    const absl::Status status = co_await WriteSegments(stream);
    if (status.ok()) co_return std::move(response_);
    for (const FileKey& key : written_keys_) {
      const auto lock = co_await task_.context.store.LockFile(key);
      // Garbage collection repeats a failed removal.
      (co_await task_.context.cache.RemoveFile(key)).IgnoreError();
    }
    co_return status;
  }

 private:
  struct PendingSegment {
    bool IsFull() const { return rows.ids.size() == target_row_count; }

    uint64_t target_row_count = 0;
    RowBatch rows;
    std::vector<ListId> list_ids;
  };

  Task<absl::Status> WriteSegments(RowStream& stream) {
    while (!stream.IsAtEnd()) {
      SIVF_CO_ASSIGN_OR_RETURN(auto chunks, co_await stream.ReadChunks());
      co_await task_.RunInBackground([&] {
        for (const RowChunk& chunk : std::exchange(chunks, {})) {
          AppendRows(chunk);
        }
      });
      size_t ready_count = pending_.size();
      if (ready_count > 0 && !pending_.back().IsFull() && !stream.IsAtEnd()) {
        --ready_count;
      }
      // RunConcurrently starts the tasks in order, so the response is ordered.
      SIVF_CO_RETURN_IF_ERROR(co_await RunConcurrently(
          task_.context.node.loop, ready_count, kMaxConcurrentFileCount,
          [&](size_t /*index*/) {
            PendingSegment segment = std::move(pending_.front());
            pending_.pop_front();
            return WriteAndLoad(std::move(segment), *response_.add_segments());
          }));
    }
    if (written_keys_.empty()) co_return absl::OkStatus();
    co_return co_await task_.context.store.SyncDirectory();
  }

  void AppendRows(const RowChunk& chunk) {
    for (size_t row = 0; row < chunk.row_count; ++row) {
      if (pending_.empty() || pending_.back().IsFull()) StartSegment();
      pending_.back().rows.AppendRow(
          chunk.rows.ids[row], chunk.rows.GetVectors().GetRow(row),
          GetAttributeRecord(chunk.rows.attribute_records, row));
      pending_.back().list_ids.push_back(chunk.list_ids[row]);
    }
  }

  void StartSegment() {
    PendingSegment& segment = pending_.emplace_back();
    segment.target_row_count =
        rows_.GetPart(started_count_++ % segment_count_, segment_count_)
            .GetSize();
    segment.rows.dimension = model_->GetDimension();
    segment.rows.values.reserve(segment.target_row_count *
                                segment.rows.dimension);
    AdviseHugePages(segment.rows.values.data(),
                    segment.rows.values.capacity() * sizeof(float));
  }

  Task<absl::Status> WriteAndLoad(PendingSegment segment,
                                  proto::SegmentInfo& info) {
    SIVF_CO_RETURN_IF_ERROR(task_.CheckCancellation());
    CollectionContext& context = task_.context;
    const FileKey key = context.store.GenerateKey(proto::FileReference::SEGMENT,
                                                  task_.scope.owner_id());
    LongRowSummary long_rows;
    SegmentSummary summary;
    const auto write_contents = [&](File& file) {
      return task_.RunInBackground([&] {
        const PendingSegment input = std::move(segment);  // Freed here.
        if (model_->GetMetric() == Metric::kDot) {
          long_rows =
              MeasureLongRows(*model_, input.rows.GetVectors(), input.list_ids);
        }
        SIVF_ASSIGN_OR_RETURN(
            summary, WriteSegment(*model_, input.rows, input.list_ids,
                                  context.node.background_executor, file,
                                  key.GetChecksumSeed()));
        return absl::OkStatus();
      });
    };
    {
      const auto lock = co_await context.store.LockFile(key);
      SIVF_CO_RETURN_IF_ERROR(co_await context.store.WriteFile(
          key, task_.GetDiskPriority(), write_contents));
    }
    written_keys_.push_back(key);
    info = DescribeSegment(key, summary);
    EncodeLongRows(long_rows, info);
    const auto manifest = context.GetLatestManifest();
    Throttle throttle = task_.MakeThrottle();
    co_return (co_await context.cache.LoadSegment(info, *manifest, throttle))
        .status();
  }

  proto::SegmentInfo DescribeSegment(FileKey key,
                                     const SegmentSummary& summary) const {
    proto::SegmentInfo info;
    *info.mutable_file() =
        key.MakeReference(summary.byte_count, summary.checksum);
    info.set_fingerprint(model_->GetFingerprint());
    info.set_row_count(summary.row_count);
    info.set_min_row_id(summary.min_row_id);
    info.set_max_row_id(summary.max_row_id);
    info.set_list_begin(summary.list_begin);
    info.set_list_end(summary.list_end);
    info.set_has_current_format(true);
    info.add_node_ids(task_.context.node.node_id);
    return info;
  }

  const TaskContext& task_;
  const std::shared_ptr<const RoutingModel> model_;
  const IndexRange rows_;
  const uint64_t segment_count_;
  uint64_t started_count_ = 0;
  std::deque<PendingSegment> pending_;  // All but the last are full.
  std::vector<FileKey> written_keys_;
  proto::BuildSegmentsResponse response_;
};

absl::Status CheckModelSettings(const RoutingModel& model,
                                const proto::CollectionSettings& settings) {
  if (model.GetMetric() == GetMetric(settings) &&
      model.GetDimension() == settings.dimension()) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(absl::StrFormat(
      "the model has metric %s and dimension %d, expected %s and %d",
      GetMetricName(model.GetMetric()), model.GetDimension(),
      GetMetricName(GetMetric(settings)), settings.dimension()));
}

}  // namespace

Task<absl::StatusOr<proto::BuildSegmentsResponse>> BuildSegments(
    const TaskContext& task, const proto::BuildSegmentsRequest& request) {
  if (request.max_segment_rows() == 0) {
    co_return absl::InvalidArgumentError(
        "max_segment_rows is 0, expected a positive number");
  }
  Throttle throttle = task.MakeThrottle();
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::shared_ptr<const RoutingModel> model,
      co_await task.context.cache.LoadModel(request.model(), throttle));
  SIVF_CO_RETURN_IF_ERROR(CheckModelSettings(*model, task.settings));

  RowStream stream(task);
  stream.AssignLists(model);
  SIVF_CO_ASSIGN_OR_RETURN(uint64_t row_count,
                           co_await stream.AddSources(request.sources()));
  // The count only sizes the output. Verified reads decide which rows exist.
  row_count = std::max<uint64_t>(row_count, 1);
  const uint64_t segment_count = DivideRoundingUp(
      row_count,
      std::min(request.max_segment_rows(), GetMaxBuildRowCount(task.settings)));
  if (segment_count > kMaxSegmentCount) {
    co_return absl::InvalidArgumentError(
        absl::StrFormat("%d rows with max_segment_rows %d make %d segments, "
                        "expected at most %d",
                        row_count, request.max_segment_rows(), segment_count,
                        kMaxSegmentCount));
  }
  SegmentBuilder builder(task, model, row_count, segment_count);
  co_return co_await builder.Build(stream);
}

}  // namespace sivf
