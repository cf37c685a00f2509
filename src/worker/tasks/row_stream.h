#pragma once

#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "routing/routing_model.h"
#include "sivf/worker_peer.pb.h"
#include "tail/tail.h"
#include "worker/index_range.h"
#include "worker/tasks/row_selection.h"
#include "worker/tasks/task_context.h"

namespace sivf {

// Reads the live rows of a sequence of sources in order, in bounded memory,
// whether they are in the tail or in local or remote segments, parts or runs.
// Add the sources, choose what to read, then call ReadChunks until IsAtEnd. Use
// it on the event loop.
class RowStream {
 public:
  using RowSources = google::protobuf::RepeatedPtrField<proto::RowSource>;

  // Reads all columns of all rows unless told otherwise.
  explicit RowStream(const TaskContext& task) : task_(task) {}

  // Yields the number of live rows of `sources`. Rows that die later may be
  // skipped.
  Task<absl::StatusOr<uint64_t>> AddSources(const RowSources& sources);

  // Adds the live tail rows that were inserted at or before `max_index` and
  // whose ID satisfies `is_selected`, which runs on another thread.
  Task<> AddTailRows(LogIndex max_index,
                     std::function<bool(RowId)> is_selected);

  // Adds the rows that the segment's bitmap does not mark. Requires
  // SelectOnlyIds.
  void AddUnpublishedSegment(const proto::SegmentInfo& segment);

  // Selects each row with the probability `fraction`. The sample is stratified,
  // so its size deviates little from the expectation.
  void SelectSample(double fraction, uint64_t seed);

  void SelectOnlyIds() { columns_ = proto::RowSelection::IDS; }

  // Makes each chunk carry its rows' lists in `model`, which are computed
  // unless the source has its fingerprint.
  void AssignLists(std::shared_ptr<const RoutingModel> model) {
    model_ = std::move(model);
  }

  struct SourceChunk : RowChunk {
    size_t source_index = 0;  // In the order of addition.
  };

  bool IsAtEnd() const { return next_source_index_ == sources_.size(); }

  // Starts again at the first row.
  void Rewind() { next_source_index_ = next_offset_ = 0; }

  // Reads the next few chunks concurrently, unless the task is cancelled.
  Task<absl::StatusOr<std::vector<SourceChunk>>> ReadChunks();

 private:
  struct Source {
    proto::ReadRowsRequest request;  // Names no source for the tail.
    IndexRange positions;
    std::vector<NodeId> holder_ids;
    Fingerprint fingerprint;  // Of a segment.
    std::vector<TailRowView> tail_rows;
    std::vector<ListId> tail_list_ids;  // Empty, or one per tail row.
    // Whether it is a list range of another node. All workers read those at
    // once, but a whole source only in place of a busy holder.
    bool is_paced = false;
  };

  struct PlannedRead {
    size_t source_index = 0;
    proto::RowSelection selection;
  };

  static Source MakeAssignedTailSource(const TailSnapshot& tail,
                                       const proto::AssignedTailRows& assigned);
  static Source MakeSegmentSource(const proto::SegmentInfo& segment);
  Task<absl::StatusOr<Source>> ResolveSource(const proto::RowSource& source,
                                             const proto::Manifest& manifest);
  Task<absl::Status> AddLiveRowCount(Source& source, uint64_t& row_count);
  uint64_t GetRowByteCount() const;
  PlannedRead PlanNextRead();
  Task<absl::StatusOr<RowChunk>> ReadSelection(const Source& source,
                                               proto::RowSelection selection);
  Task<absl::Status> ReadChunk(const PlannedRead& read, SourceChunk& chunk);

  const TaskContext& task_;
  TailSnapshot tail_;  // Keeps the vectors of `tail_rows` valid.
  std::vector<Source> sources_;
  proto::RowSelection::Columns columns_ = proto::RowSelection::ALL;
  std::shared_ptr<const RoutingModel> model_;
  std::set<NodeId> failed_node_ids_;
  Throttle throttle_ = task_.MakePacedThrottle();
  // With one reservation at a time, the stream shares the pacer fairly.
  Semaphore admission_slot_{task_.context.node.loop, 1};

  double sample_fraction_ = 1;
  // The fraction of a row that earlier reads left unselected, in [0, 1).
  double sample_remainder_ = 0;
  uint64_t next_seed_ = 0;

  size_t next_source_index_ = 0;
  uint64_t next_offset_ = 0;  // Within the positions of that source.
};

}  // namespace sivf
