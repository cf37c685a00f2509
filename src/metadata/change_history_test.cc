#include "metadata/change_history.h"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

namespace sivf {
namespace {

TEST(ChangeHistoryTest, SnapshotSeesOnlyChangesAfterBaseAndUpToItself) {
  ChangeHistory history;
  history.RecordChange(7, 10);
  const ChangeSnapshot earlier = history.GetSnapshot();
  history.RecordChange(7, 20);
  history.RecordChange(8, 20);

  EXPECT_TRUE(earlier.HasChanged(7, 9));
  EXPECT_FALSE(earlier.HasChanged(7, 10));
  EXPECT_FALSE(earlier.HasChanged(8, 0));
  EXPECT_TRUE(history.GetSnapshot().HasChanged(7, 19));
  EXPECT_FALSE(history.GetSnapshot().HasChanged(7, 20));
  EXPECT_EQ(history.GetSnapshot().CountChanges(10), 2);
}

TEST(ChangeHistoryTest, DropKeepsLaterChangesAndEarlierSnapshots) {
  ChangeHistory history;
  for (RowId id = 1; id <= 1000; ++id) history.RecordChange(id, id);
  const ChangeSnapshot earlier = history.GetSnapshot();
  history.DropChanges(998);

  std::vector<RowId> ids;
  history.GetSnapshot().VisitChanges(
      0, [&](RowId id, LogIndex) { ids.push_back(id); });
  EXPECT_EQ(ids, (std::vector<RowId>{999, 1000}));
  EXPECT_TRUE(earlier.HasChanged(1, 0));
}

TEST(ChangeHistoryTest, KeepsItsCapacityAfterADrop) {
  ChangeHistory history;
  for (RowId id = 1; id <= 1000; ++id) history.RecordChange(id, id);
  EXPECT_EQ(history.CountCopiedChanges(900), 1000);
  history.DropChanges(990);
  EXPECT_EQ(history.CountCopiedChanges(900), 0);
}

TEST(ChangeHistoryTest, SnapshotIsStableWhileAnotherThreadRecords) {
  constexpr RowId kIdCount = 3000;
  ChangeHistory history;
  for (RowId id = 0; id < kIdCount; id += 2) history.RecordChange(id, 1);
  const ChangeSnapshot snapshot = history.GetSnapshot();
  const std::jthread writer([&] {
    for (RowId i = 0; i < 10 * kIdCount; ++i) {
      history.RecordChange(i % kIdCount, 2 + i);
    }
  });
  for (RowId id = 0; id < kIdCount; ++id) {
    ASSERT_EQ(snapshot.HasChanged(id, 0), id % 2 == 0) << "id=" << id;
    ASSERT_FALSE(snapshot.HasChanged(id, 1)) << "id=" << id;
  }
}

}  // namespace
}  // namespace sivf
