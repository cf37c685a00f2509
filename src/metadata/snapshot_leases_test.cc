#include "metadata/snapshot_leases.h"

#include <gtest/gtest.h>

#include <memory>
#include <vector>

namespace sivf {
namespace {

constexpr uint32_t kDimension = 256;
constexpr size_t kRowCount = 1024;
// A row has its components, a byte of codes for each, and 64 further bytes.
constexpr uint64_t kTailBytes =
    kRowCount * ((kDimension * (sizeof(float) + 1)) + 64);
constexpr MonotonicTime kNow{1h};

class SnapshotLeasesTest : public testing::Test {
 protected:
  SnapshotLeasesTest() {
    manifest_->mutable_settings()->set_dimension(kDimension);
  }

  // Returns the snapshot after an entry that inserts `row_count` rows.
  Snapshot AppendRows(size_t row_count) {
    ++index_;
    for (RowId id = 0; id < row_count; ++id) {
      tail_.UpsertRow(id, std::vector<float>(kDimension, 1), index_);
    }
    return {index_, manifest_, tail_.GetSnapshot(index_)};
  }

  Snapshot ReplaceTail() {
    tail_.DropRows(index_);
    return AppendRows(kRowCount);
  }

  static std::vector<LogIndex> GetIndexes(const SnapshotLeases& leases) {
    std::vector<LogIndex> indexes;
    for (const auto& [index, lease] : leases.GetLeases())
      indexes.push_back(index);
    return indexes;
  }

 private:
  std::shared_ptr<proto::Manifest> manifest_ =
      std::make_shared<proto::Manifest>();
  Tail tail_{Metric::kL2, kDimension};
  LogIndex index_ = 0;
};

TEST_F(SnapshotLeasesTest, KeepsTheOldestLeasesWithinTheMemoryLimit) {
  SnapshotLeases leases(2 * kTailBytes);
  for (int i = 0; i < 4; ++i) leases.RenewLease(ReplaceTail(), kNow);
  EXPECT_EQ(leases.RemoveLeases(ReplaceTail(), kNow).size(), 2);
  EXPECT_EQ(GetIndexes(leases), (std::vector<LogIndex>{1, 2}));
}

TEST_F(SnapshotLeasesTest, KeepsLeasesThatShareOneTailBeyondTheLimit) {
  SnapshotLeases leases(kTailBytes / 2);
  leases.RenewLease(ReplaceTail(), kNow);
  leases.RenewLease(AppendRows(1), kNow);
  leases.RenewLease(ReplaceTail(), kNow);
  leases.RemoveLeases(ReplaceTail(), kNow);
  EXPECT_EQ(GetIndexes(leases), (std::vector<LogIndex>{1, 2}));
}

TEST_F(SnapshotLeasesTest, BoundsTheCountAndExpiresLeasesThatAreNotRenewed) {
  SnapshotLeases leases;
  const Snapshot first = AppendRows(1);
  leases.RenewLease(first, kNow);
  for (size_t i = 0; i < SnapshotLeases::kMaxLeaseCount; ++i) {
    leases.RenewLease(AppendRows(0), kNow);
  }
  EXPECT_EQ(leases.GetLeases().size(), SnapshotLeases::kMaxLeaseCount);
  leases.RenewLease(first, kNow + 1s);
  leases.RemoveLeases(AppendRows(0), kNow + 1s);
  EXPECT_EQ(GetIndexes(leases), std::vector{first.index});
}

}  // namespace
}  // namespace sivf
