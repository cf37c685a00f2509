#include "worker/segment_overlay.h"

#include <string>
#include <vector>

#include "attributes/test_support.h"
#include "base/test_support.h"
#include "metadata/state_limits.h"
#include "segment/test_support.h"
#include "simulation/simulator.h"

namespace sivf {
namespace {

std::string MakePatch(LogIndex index) {
  return MakeRecord({{"price", static_cast<int64_t>(index)}});
}

TEST(OverlayCacheTest, StopsEvaluatingEditsAtTheDeadlineAndResumesLater) {
  constexpr size_t kRowCount = 5000;
  constexpr LogIndex kEditCount = 40;
  const RowBatch rows = GenerateBatch(Distribution::kNormal, kRowCount,
                                      /*dimension=*/4, /*seed=*/1);
  proto::SegmentInfo info;
  info.set_segment_id(1);
  info.set_max_row_id(kRowCount - 1);
  LiveSegment live{
      &info, BuildSegments(MakeModel(Metric::kL2, rows, 1), rows, 1).front()};
  EditHistory history;
  for (LogIndex index = 1; index <= kEditCount; ++index) {
    proto::RowEdit edit;
    for (const RowId id : rows.ids) {
      edit.add_ids(id);
      edit.add_patches(MakePatch(index));
    }
    history.RecordEdit(edit, index);
  }
  const Snapshot snapshot{.index = kEditCount, .edits = history.GetSnapshot()};

  // Each slice takes one second.
  Simulator simulator(/*seed=*/1);
  const DurationRange delay{1s, 1s};
  SimulatedExecutor executor(simulator.GetLoop(), simulator.GetRandom(), delay);
  OverlayCache overlays(simulator.GetLoop(), executor);
  const auto apply_edits = [&](MonotonicTime deadline) {
    return simulator
        .RunTask(overlays.ApplyEdits(snapshot, kEditCount, {&live}, deadline))
        .status;
  };
  const MonotonicTime start_time = simulator.GetTime();
  EXPECT_THAT(apply_edits(start_time + 2500ms),
              IsError(absl::StatusCode::kDeadlineExceeded, "unfolded edits"));
  EXPECT_EQ(simulator.GetTime(), start_time + 3s);
  const uint64_t event_count = simulator.GetEventCount();
  simulator.RunFor(1min);
  EXPECT_EQ(simulator.GetEventCount(), event_count);

  ASSERT_OK(apply_edits(MonotonicTime::max()));
  EXPECT_EQ(live.GetRecord(kRowCount - 1), MakePatch(kEditCount));
}

TEST(OverlayCacheTest, ServesEveryIndexOfALongBacklogOfWritesByFilter) {
  constexpr size_t kRowCount = 10;
  constexpr LogIndex kEditCount = kMaxImportFilterWeight / 2;
  const RowBatch rows = GenerateBatch(Distribution::kNormal, kRowCount,
                                      /*dimension=*/4, /*seed=*/1);
  proto::SegmentInfo info;
  info.set_segment_id(1);
  const LiveSegment stored{
      &info, BuildSegments(MakeModel(Metric::kL2, rows, 1), rows, 1).front()};
  EditHistory history;
  for (LogIndex index = 1; index <= kEditCount; ++index) {
    proto::RowEdit edit;
    edit.mutable_filter()->set_kind(proto::Filter::AND);
    edit.add_patches(MakePatch(index));
    history.RecordEdit(edit, index);
  }
  const Snapshot snapshot{.index = kEditCount, .edits = history.GetSnapshot()};
  Simulator simulator(/*seed=*/1);
  const DurationRange delay{1ms, 1ms};
  SimulatedExecutor executor(simulator.GetLoop(), simulator.GetRandom(), delay);
  OverlayCache overlays(simulator.GetLoop(), executor);
  for (const LogIndex index :
       {LogIndex{5}, kEditCount, LogIndex{7}, kEditCount / 2, kEditCount - 1}) {
    LiveSegment live = stored;
    ASSERT_OK(simulator
                  .RunTask(overlays.ApplyEdits(snapshot, index, {&live},
                                               MonotonicTime::max()))
                  .status);
    EXPECT_EQ(live.GetRecord(0), MakePatch(index)) << "index=" << index;
    const UpdatedColumn* column = live.updates.FindColumn("price");
    ASSERT_NE(column, nullptr);
    EXPECT_LT(column->assignments.size(), kEditCount * 3 / 4);
  }
}

}  // namespace
}  // namespace sivf
