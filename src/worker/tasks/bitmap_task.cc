#include <algorithm>
#include <limits>
#include <memory>
#include <optional>
#include <ranges>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "metadata/import_edits.h"
#include "worker/tasks/record_files.h"
#include "worker/tasks/row_stream.h"
#include "worker/tasks/tasks.h"

namespace sivf {
namespace {

// Each batch of overriding IDs costs one pass over the targets that overlap it.
// Its table takes about 140 MB.
constexpr size_t kOverridingIdsPerBatch = size_t{4} << 20;

// The segment index of IDs that override every target.
constexpr uint32_t kLastSegmentIndex = std::numeric_limits<uint32_t>::max();

struct IdRange {
  bool Overlaps(const proto::SegmentInfo& segment) const {
    return min_id <= segment.max_row_id() && segment.min_row_id() <= max_id;
  }

  RowId min_id = std::numeric_limits<RowId>::max();
  RowId max_id = 0;
};

// Some of the IDs of the overriding segments, or of the record of an import.
class OverridingIds {
 public:
  // Requires ascending values of `segment_index`.
  void AddIds(std::span<const RowId> ids, uint32_t segment_index) {
    for (const RowId id : ids) {
      last_segment_indexes_[id] = segment_index;
      range_ = {std::min(range_.min_id, id), std::max(range_.max_id, id)};
    }
  }

  bool Overrides(RowId id, uint32_t first_segment_index) const {
    const auto entry = last_segment_indexes_.find(id);
    return entry != last_segment_indexes_.end() &&
           entry->second >= first_segment_index;
  }

  size_t GetSize() const { return last_segment_indexes_.size(); }
  const IdRange& GetRange() const { return range_; }

 private:
  absl::flat_hash_map<RowId, uint32_t> last_segment_indexes_;
  IdRange range_;
};

class BitmapBuilder {
 public:
  BitmapBuilder(const TaskContext& task,
                const proto::BuildBitmapsRequest& request)
      : task_(task),
        request_(request),
        snapshot_(task.context.collection->GetLatestSnapshot()),
        throttle_(task.MakeThrottle(request.max_bytes_per_second())),
        targets_(request.targets_size()) {}

  Task<absl::StatusOr<proto::BuildBitmapsResponse>> Build() {
    EventLoop& loop = task_.context.node.loop;
    const size_t concurrency =
        request_.max_bytes_per_second() == 0 ? kMaxConcurrentFileCount : 1;
    SIVF_CO_RETURN_IF_ERROR(
        co_await RunConcurrently(loop, targets_.size(), concurrency,
                                 [&](int index) { return LoadTarget(index); }));
    if (request_.last_edit_index() != 0) {
      SIVF_CO_RETURN_IF_ERROR(co_await ApplyRecordEdits());
    }
    if (request_.import_job_id() != 0) {
      SIVF_CO_RETURN_IF_ERROR(co_await ApplyImportRecord());
    }
    SIVF_CO_RETURN_IF_ERROR(co_await MarkOverriddenRows());
    SIVF_CO_RETURN_IF_ERROR(co_await RunConcurrently(
        loop, targets_.size(), concurrency, [&](size_t index) {
          return WriteBitmap(targets_[index], *response_.mutable_segments(
                                                  static_cast<int>(index)));
        }));
    if (!targets_.empty() && !request_.is_count_only()) {
      SIVF_CO_RETURN_IF_ERROR(co_await task_.context.store.SyncDirectory());
    }
    co_return std::move(response_);
  }

 private:
  struct Target {
    LiveSegment live;
    uint32_t first_overriding_segment = 0;
    DeleteBitmap dead_rows{0};
    absl::Status status;  // Of reading its IDs.
    size_t initial_dead_count = 0;
    std::shared_ptr<const DeleteBitmap> stored_bitmap;  // May be null.

    // Whether `dead_rows` has other attributes than the files.
    bool HasMergedUpdates() const {
      return dead_rows.GetAttributes() !=
             (stored_bitmap ? stored_bitmap->GetAttributes() : nullptr);
    }
  };

  // RunConcurrently starts the calls in order, so the response is ordered.
  Task<absl::Status> LoadTarget(int index) {
    const proto::SegmentInfo* info = &request_.targets(index).segment();
    proto::SegmentInfo& result = *response_.add_segments() = *info;
    if (info->segment_id() != 0) {
      SIVF_CO_ASSIGN_OR_RETURN(
          info, GetPublishedSegment(*snapshot_.manifest, info->segment_id()));
      if (GetFileKey(info->delete_bitmap()) !=
          GetFileKey(result.delete_bitmap())) {
        co_return absl::AbortedError(absl::StrFormat(
            "segment %d has another bitmap in the manifest than in the request",
            info->segment_id()));
      }
    }
    Target& target = targets_[index];
    target.first_overriding_segment =
        request_.targets(index).first_overriding_segment();
    SIVF_CO_ASSIGN_OR_RETURN(target.live,
                             co_await task_.context.cache.LoadSegment(
                                 *info, *snapshot_.manifest, throttle_));
    target.stored_bitmap = target.live.bitmap;
    SIVF_CO_RETURN_IF_ERROR(
        co_await throttle_.AdmitBytes(info->row_count() * sizeof(RowId)));
    const absl::Status status =
        co_await task_.context.overlays.ApplyEditsForTask(
            snapshot_, task_.scope.owner_id(), target.live);
    if (!status.ok()) co_return task_.ReportCorruption(target.live, status);
    auto dead_rows = co_await task_.RunInBackground(
        [&] { return target.live.FindDeadRows(snapshot_.changes); });
    if (!dead_rows.ok()) {
      co_return task_.ReportCorruption(target.live, dead_rows.status());
    }
    target.dead_rows = *std::move(dead_rows);
    target.initial_dead_count = target.dead_rows.GetDeletedCount();
    co_return absl::OkStatus();
  }

  // Applies the files of edits one at a time, and then the edit history.
  Task<absl::Status> ApplyRecordEdits() {
    SIVF_CO_ASSIGN_OR_RETURN(
        const proto::ImportRecord* record,
        GetImportRecord(*snapshot_.manifest, request_.import_job_id()));
    if (targets_.empty()) co_return absl::OkStatus();
    // All targets have the same edit index.
    const LogIndex index = targets_.front().live.info->edit_index();
    for (const proto::ImportRecordFile& file : record->files()) {
      if (file.last_edit_index() <= index ||
          file.previous_edit_index() >= request_.last_edit_index()) {
        continue;
      }
      SIVF_CO_ASSIGN_OR_RETURN(
          const EditSnapshot edits,
          co_await ReadRecordEdits(task_, file, throttle_));
      SIVF_CO_RETURN_IF_ERROR(task_.CheckCancellation());
      co_await ApplyEdits(edits, index);
    }
    co_await ApplyEdits(snapshot_.edits,
                        std::max(index, record->spilled_edit_index()));
    co_return absl::OkStatus();
  }

  // Applies those of `edits` after `index` that the request asks for.
  Task<> ApplyEdits(const EditSnapshot& edits, LogIndex index) {
    co_await task_.RunInBackground([&] {
      ParallelFor(task_.context.node.background_executor, targets_.size(),
                  [&](size_t target_index) {
                    Target& target = targets_[target_index];
                    target.status.Update(FoldEdits(edits, index, target));
                  });
    });
  }

  // Afterwards, `target.dead_rows` has the effects, and refers to no edit.
  absl::Status FoldEdits(const EditSnapshot& edits, LogIndex index,
                         Target& target) const {
    proto::SegmentInfo info = *target.live.info;
    info.set_edit_index(index);
    LiveSegment live{&info, target.live.segment,
                     std::make_shared<DeleteBitmap>(target.dead_rows)};
    SIVF_RETURN_IF_ERROR(
        SegmentOverlay().ApplyEdits(edits, request_.last_edit_index(), live));
    SIVF_RETURN_IF_ERROR(live.MergeUpdates());
    target.dead_rows = *live.bitmap;
    return absl::OkStatus();
  }

  // The record's files and the change history are of one snapshot, so together
  // they have every write up to it, whatever is spilled meanwhile.
  Task<absl::Status> ApplyImportRecord() {
    SIVF_CO_ASSIGN_OR_RETURN(
        const proto::ImportRecord* record,
        GetImportRecord(*snapshot_.manifest, request_.import_job_id()));
    OverridingIds batch;
    for (const proto::ImportRecordFile& file :
         record->files() |
             std::views::drop(request_.skipped_record_file_count())) {
      if (file.last_edit_index() != 0) continue;
      SIVF_CO_RETURN_IF_ERROR(task_.CheckCancellation());
      SIVF_CO_ASSIGN_OR_RETURN(const proto::ImportRecordContents contents,
                               co_await ReadRecordFile(task_, file, throttle_));
      co_await task_.RunInBackground([&] {
        const auto& ids = contents.superseded_ids();
        batch.AddIds({ids.data(), static_cast<size_t>(ids.size())},
                     kLastSegmentIndex);
        if (batch.GetSize() >= kOverridingIdsPerBatch) {
          ApplyBatch(std::exchange(batch, {}));
        }
      });
    }
    co_await task_.RunInBackground([&] {
      ApplyBatch(std::exchange(batch, {}));
      ParallelFor(
          task_.context.node.background_executor, targets_.size(),
          [&](size_t index) {
            Target& target = targets_[index];
            target.status.Update(target.live.MarkChangedRows(
                snapshot_.changes, record->spilled_index(), target.dead_rows));
          });
    });
    co_return absl::OkStatus();
  }

  Task<absl::Status> MarkOverriddenRows() {
    const std::vector<uint32_t> segment_indexes =
        co_await task_.RunInBackground([&] {
          CollectTailIds();
          return SelectOverridingSegments();
        });
    RowStream stream(task_);
    stream.SelectOnlyIds();
    for (const uint32_t index : segment_indexes) {
      stream.AddUnpublishedSegment(
          request_.overriding_segments(static_cast<int>(index)));
    }
    OverridingIds batch;
    while (!stream.IsAtEnd()) {
      SIVF_CO_ASSIGN_OR_RETURN(const auto chunks, co_await stream.ReadChunks());
      co_await task_.RunInBackground([&] {
        for (const RowStream::SourceChunk& chunk : chunks) {
          batch.AddIds(chunk.rows.ids, segment_indexes[chunk.source_index]);
        }
        if (stream.IsAtEnd() || batch.GetSize() >= kOverridingIdsPerBatch) {
          ApplyBatch(std::exchange(batch, {}));
        }
      });
    }
    co_return absl::OkStatus();
  }

  void CollectTailIds() {
    if (!request_.find_hidden_tail_ids()) return;
    snapshot_.tail.VisitRows(
        [&](RowId id, LogIndex /*index*/, std::span<const float> /*vector*/) {
          visible_tail_ids_.push_back(id);
        });
    std::ranges::sort(visible_tail_ids_);
  }

  // Returns the indexes of the segments whose ID range makes them matter. An
  // import of new ascending IDs has none.
  std::vector<uint32_t> SelectOverridingSegments() const {
    std::vector<uint32_t> indexes;
    uint32_t index = 0;
    for (const proto::SegmentInfo& segment : request_.overriding_segments()) {
      const IdRange range{segment.min_row_id(), segment.max_row_id()};
      const auto tail_id =
          std::ranges::lower_bound(visible_tail_ids_, range.min_id);
      if ((tail_id != visible_tail_ids_.end() && *tail_id <= range.max_id) ||
          std::ranges::any_of(targets_, [&](const Target& target) {
            return index >= target.first_overriding_segment &&
                   range.Overlaps(*target.live.info);
          })) {
        indexes.push_back(index);
      }
      ++index;
    }
    return indexes;
  }

  void ApplyBatch(const OverridingIds& batch) {
    ParallelFor(
        task_.context.node.background_executor, targets_.size(),
        [&](size_t index) {
          Target& target = targets_[index];
          if (!batch.GetRange().Overlaps(*target.live.info)) return;
          target.status.Update(
              target.live.segment->VisitRowIds([&](RowPosition row, RowId id) {
                if (batch.Overrides(id, target.first_overriding_segment)) {
                  target.dead_rows.MarkDeleted(row);
                }
              }));
        });
    std::erase_if(visible_tail_ids_, [&](RowId id) {
      const bool is_hidden = batch.Overrides(id, /*first_segment_index=*/0);
      if (is_hidden) response_.add_hidden_tail_ids(id);
      return is_hidden;
    });
  }

  Task<absl::Status> WriteBitmap(const Target& target,
                                 proto::SegmentInfo& result) {
    if (!target.status.ok()) {
      co_return task_.ReportCorruption(target.live, target.status);
    }
    if (request_.replaces_no_rows() &&
        target.dead_rows.GetDeletedCount() > target.initial_dead_count) {
      co_return absl::InvalidArgumentError(
          "the collection was absent when this import began, and another "
          "import has since published some of its IDs; repeat the import to "
          "replace those rows");
    }
    const bool has_updates = target.live.updates.GetMaxRowCount() > 0;
    result.set_deleted_row_count(target.dead_rows.GetDeletedCount());
    if (request_.is_count_only() ||
        (!has_updates && !target.HasMergedUpdates() &&
         result.deleted_row_count() == target.live.info->deleted_row_count())) {
      co_return absl::OkStatus();
    }
    SIVF_CO_RETURN_IF_ERROR(task_.CheckCancellation());
    std::string contents;
    if (has_updates) {
      contents = co_await task_.RunInBackground(
          [&] { return target.live.SerializeWithUpdates(target.dead_rows); });
    } else {
      contents = target.dead_rows.Serialize();
    }
    SIVF_CO_ASSIGN_OR_RETURN(*result.mutable_delete_bitmap(),
                             co_await task_.context.store.CreateFile(
                                 proto::FileReference::DELETE_BITMAP,
                                 task_.scope.owner_id(), contents));
    co_return (co_await task_.context.cache.LoadSegment(
                   result, *snapshot_.manifest, throttle_))
        .status();
  }

  const TaskContext& task_;
  const proto::BuildBitmapsRequest& request_;
  const Snapshot snapshot_;
  Throttle throttle_;
  std::vector<Target> targets_;
  std::vector<RowId> visible_tail_ids_;  // Ascending.
  proto::BuildBitmapsResponse response_;
};

}  // namespace

Task<absl::StatusOr<proto::BuildBitmapsResponse>> BuildBitmaps(
    const TaskContext& task, const proto::BuildBitmapsRequest& request) {
  BitmapBuilder builder(task, request);
  co_return co_await builder.Build();
}

}  // namespace sivf
