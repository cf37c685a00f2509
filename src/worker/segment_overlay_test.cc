#include "worker/segment_overlay.h"

#include <vector>

#include "attributes/test_support.h"
#include "base/test_support.h"
#include "segment/test_support.h"
#include "simulation/simulator.h"

namespace sivf {
namespace {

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
  const auto make_patch = [](LogIndex index) {
    return MakeRecord({{"price", static_cast<int64_t>(index)}});
  };
  EditHistory history;
  for (LogIndex index = 1; index <= kEditCount; ++index) {
    proto::RowEdit edit;
    for (const RowId id : rows.ids) {
      edit.add_ids(id);
      edit.add_patches(make_patch(index));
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
  EXPECT_EQ(live.GetRecord(kRowCount - 1), make_patch(kEditCount));
}

}  // namespace
}  // namespace sivf
