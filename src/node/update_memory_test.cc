// The memory and the work of updates, in a simulation.

#include <algorithm>
#include <numeric>
#include <string>
#include <vector>

#include "attributes/test_support.h"
#include "base/test_support.h"
#include "metadata/manifest.h"
#include "metadata/state_limits.h"
#include "node/simulated_nodes.h"

namespace sivf {
namespace {

class UpdateMemoryTest : public testing::Test {
 protected:
  static constexpr uint64_t kLimitBytes = 1'000'000;
  static constexpr size_t kRowCount = 1000;

  explicit UpdateMemoryTest(
      const NodeOptions& options = {.coordinator = {.max_tail_bytes =
                                                        kLimitBytes}})
      : nodes_(/*seed=*/1, /*node_count=*/3, options) {
    SIVF_CHECK(nodes_.WaitUntilReady());
  }

  void CreateCollection(bool auto_compaction, size_t title_bytes,
                        size_t row_count = kRowCount) {
    proto::CollectionSettings settings;
    settings.set_dimension(1);
    settings.set_auto_compaction(auto_compaction);
    *settings.mutable_attributes() =
        MakeSchema({{"price", "integer"}, {"title", "keyword"}});
    ASSERT_OK(nodes_.Call(0, &Service::CreateCollection, "items", settings));
    RowBatch rows{.dimension = 1};
    for (RowId id = 0; id < row_count; ++id) {
      rows.AppendRow(id, std::vector<float>(1, id),
                     MakeRecord({{"title", std::string(title_bytes, 't')}}));
    }
    ASSERT_OK(nodes_.UpsertRows(0, "items", rows));
  }

  absl::Status Update(EditRequest request) {
    return nodes_
        .Call(0, &Service::EditRows, "items", std::move(request), std::nullopt)
        .status();
  }

  absl::Status UpdateAllRows(const AttributeMap& attributes) {
    return Update({.filter = FilterExpression{proto::Filter::AND},
                   .patches = {MakeRecord(attributes)}});
  }

  absl::Status UpdatePricesByIds(int64_t price, size_t row_count = kRowCount) {
    EditRequest request;
    for (RowId id = 0; id < row_count; ++id) {
      request.ids.push_back(id);
      request.patches.push_back(MakeRecord({{"price", price}}));
    }
    return Update(std::move(request));
  }

  uint64_t CountMatches(const std::string& field, AttributeValue value) {
    const auto count = nodes_.Call(
        0, &Service::CountRows, "items",
        MakeComparison(field, FilterOperator::kEq, std::move(value)));
    EXPECT_OK(count);
    return count.ok() ? count->row_count : 0;
  }

  // Returns null until the node has opened the collection.
  Collection* FindCollection(size_t node_index) {
    const auto& collections =
        nodes_.GetNode(node_index).GetRegistry().GetCollections();
    return collections.empty() ? nullptr : collections.begin()->second.get();
  }

  SimulatedNodes nodes_;
};

TEST_F(UpdateMemoryTest, VersionsCopyNeitherRecordsNorRepeatedPatches) {
  CreateCollection(/*auto_compaction=*/false, /*title_bytes=*/400);
  ASSERT_OK(UpdateAllRows({{"price", int64_t{-1}}}));
  EditRequest request;
  for (int64_t price = 0; price < 1000; ++price) {
    request.ids.push_back(7);
    request.patches.push_back(MakeRecord({{"price", price}}));
  }
  ASSERT_OK(Update(std::move(request)));
  EXPECT_THAT(FindCollection(0)->GetLatestSnapshot().tail.GetVersionByteCount(),
              testing::AllOf(testing::Gt(0), testing::Lt(100 * kRowCount)));
  EXPECT_EQ(CountMatches("price", int64_t{999}), 1);
  EXPECT_EQ(CountMatches("price", int64_t{-1}), kRowCount - 1);
}

TEST_F(UpdateMemoryTest, RefusesUpdatesUntilReplacedVersionsExpire) {
  CreateCollection(/*auto_compaction=*/false, /*title_bytes=*/100);
  for (const bool is_by_filter : {true, false}) {
    absl::Status status;
    for (int64_t price = 0; price < 30 && status.ok(); ++price) {
      status = is_by_filter ? UpdateAllRows({{"price", price}})
                            : UpdatePricesByIds(price);
      ASSERT_TRUE(price > 0 || status.ok()) << status;
    }
    EXPECT_THAT(status,
                IsError(absl::StatusCode::kResourceExhausted, "tails occupy"));
    nodes_.RunFor(Collection::kSnapshotRetention + 1s);
  }
}

TEST_F(UpdateMemoryTest, RefusedUpdateThatWouldEnlargeTheTailStartsItsFlush) {
  CreateCollection(/*auto_compaction=*/true, /*title_bytes=*/1);
  const std::string title(1000, 'u');
  EXPECT_OK(Update(
      {.filter = MakeComparison("price", FilterOperator::kEq, int64_t{0}),
       .patches = {MakeRecord({{"title", title}})}}));
  EXPECT_THAT(UpdateAllRows({{"title", title}}),
              IsError(absl::StatusCode::kResourceExhausted, "tails occupy"));
  ASSERT_TRUE(nodes_.RunUntil(
      [&] {
        return FindCollection(0)->GetLatestSnapshot().tail.GetRowCount() == 0;
      },
      10s));
  EXPECT_OK(UpdateAllRows({{"title", title}}));
  EXPECT_EQ(CountMatches("title", title), kRowCount);
}

TEST_F(UpdateMemoryTest, AdmitsOneLargeUpdateByFilterAtATime) {
  CreateCollection(/*auto_compaction=*/false, /*title_bytes=*/1);
  std::vector<Service::Result<LogIndex>> updates;
  for (const char letter : {'a', 'b', 'c'}) {
    updates.push_back(nodes_.GetService(0).EditRows(
        "items",
        {.filter = FilterExpression{proto::Filter::AND},
         .patches = {MakeRecord({{"title", std::string(100, letter)}})}},
        std::nullopt));
  }
  const auto results = nodes_.RunTask(
      0, WaitForAll(nodes_.GetContext(0).loop, std::move(updates)));
  EXPECT_EQ(std::ranges::count_if(results, &absl::StatusOr<LogIndex>::ok), 1);
}

TEST_F(UpdateMemoryTest, ReplayRetainsSnapshotsOnlyWithinTheLimit) {
  CreateCollection(/*auto_compaction=*/false, /*title_bytes=*/100);
  constexpr int64_t kUpdateCount = 100;
  for (int64_t price = 1; price <= kUpdateCount; ++price) {
    ASSERT_OK(UpdateAllRows({{"price", price}}));
    nodes_.RunFor(2s);
  }
  const LogIndex last_index = FindCollection(0)->GetLatestSnapshot().index;
  nodes_.RestartNode(0);
  uint64_t max_bytes = 0;
  ASSERT_TRUE(nodes_.RunUntil(
      [&] {
        Collection* collection = FindCollection(0);
        if (collection == nullptr) return false;
        max_bytes = std::max(max_bytes, collection->EstimateTailBytes());
        return collection->GetLatestSnapshot().index >= last_index;
      },
      1min));
  EXPECT_LT(max_bytes, 2 * kLimitBytes);
  ASSERT_TRUE(nodes_.WaitUntilReady());
  EXPECT_EQ(CountMatches("price", kUpdateCount), kRowCount);
}

class ReplayWorkTest : public UpdateMemoryTest {
 protected:
  ReplayWorkTest() : UpdateMemoryTest({.log = {.file_bytes = 200'000}}) {}
};

TEST_F(ReplayWorkTest, SmallWritesByFilterOfALargeTailMakeACheckpointDue) {
  CreateCollection(/*auto_compaction=*/false, /*title_bytes=*/1);
  const auto has_checkpoint = [&] {
    return std::ranges::any_of(
        nodes_.GetFileSystem(0).SaveImage(),
        [](const auto& file) { return file.first.ends_with("/checkpoint"); });
  };
  ASSERT_OK(UpdateAllRows({{"price", int64_t{0}}}));
  nodes_.RunFor(1s);
  EXPECT_FALSE(has_checkpoint());
  for (int64_t price = 1; price < 40; ++price) {
    ASSERT_OK(UpdateAllRows({{"price", price}}));
  }
  nodes_.RunFor(1s);
  EXPECT_TRUE(has_checkpoint());
}

TEST_F(UpdateMemoryTest, RefusesUpdatesWhileTheirHistoryExceedsTheLimit) {
  CreateCollection(/*auto_compaction=*/false, /*title_bytes=*/1);
  ASSERT_OK(nodes_.Compact(0, "items"));
  nodes_.RunFor(Collection::kSnapshotRetention + 1s);
  const auto delays = nodes_.GetExecutorDelays();
  nodes_.GetExecutorDelays().background = {10s, 10s};  // Delays the folds.
  absl::Status status;
  for (int64_t price = 0; price < 30 && status.ok(); ++price) {
    status = UpdatePricesByIds(price);
  }
  EXPECT_THAT(status,
              IsError(absl::StatusCode::kResourceExhausted, "unfolded writes"));
  EXPECT_OK(nodes_.Call(0, &Service::DeleteRows, "items", std::vector<RowId>{1},
                        std::nullopt));
  nodes_.GetExecutorDelays() = delays;
  nodes_.RunFor(1min);
  EXPECT_OK(UpdatePricesByIds(-1));
  EXPECT_EQ(CountMatches("price", int64_t{-1}), kRowCount - 1);
}

TEST_F(UpdateMemoryTest, HistoryIsFoldedAroundADeadHolderBeforeItsRepair) {
  CreateCollection(/*auto_compaction=*/false, /*title_bytes=*/1);
  ASSERT_OK(nodes_.Compact(0, "items"));
  const auto manifest = FindCollection(0)->GetLatestSnapshot().manifest;
  nodes_.CrashNode(IsHolder(manifest->segments(0), nodes_.GetNodeId(1)) ? 1
                                                                        : 2);
  nodes_.RunFor(15s);
  // Together they take 2.4 times the limit. A refusal lasts for a fold and the
  // retention of its history, which is far less than the repair delay.
  for (int64_t price = 0; price < 20; ++price) {
    if (UpdatePricesByIds(price).ok()) continue;
    nodes_.RunFor(Collection::kSnapshotRetention + 3s);
    ASSERT_OK(UpdatePricesByIds(price));
  }
  EXPECT_EQ(CountMatches("price", int64_t{19}), kRowCount);
}

TEST_F(UpdateMemoryTest, HistoryOfDeletesStarvesNoOtherCollection) {
  CreateCollection(/*auto_compaction=*/false, /*title_bytes=*/1);
  ASSERT_OK(nodes_.Compact(0, "items"));
  proto::CollectionSettings settings;
  settings.set_dimension(1);
  settings.set_auto_compaction(true);
  ASSERT_OK(nodes_.Call(0, &Service::CreateCollection, "other", settings));
  nodes_.RunFor(Collection::kSnapshotRetention + 1s);
  nodes_.GetExecutorDelays().background = {2s, 2s};  // Delays the fold.
  std::vector<RowId> ids(kMaxFoldChangeCount + (kLimitBytes / 10));
  std::iota(ids.begin(), ids.end(), 0);
  ASSERT_OK(nodes_.Call(0, &Service::DeleteRows, "items", ids, std::nullopt));
  EXPECT_OK(nodes_.UpsertRows(0, "other", RowBatch{1, {1}, {1}}));
}

class OverlaySliceTest : public UpdateMemoryTest {
 protected:
  OverlaySliceTest() : UpdateMemoryTest(NodeOptions()) {}
};

TEST_F(OverlaySliceTest, EvaluatesEditsInSlicesThatEndAtTheDeadline) {
  constexpr size_t kSegmentRowCount = 5000;
  constexpr int64_t kLastPrice = 8;
  CreateCollection(/*auto_compaction=*/false, /*title_bytes=*/1,
                   kSegmentRowCount);
  ASSERT_OK(nodes_.Compact(0, "items"));
  nodes_.RunFor(Collection::kSnapshotRetention + 1s);
  // Each slice waits in the executor's queue, also those of a fold, and a count
  // has 10 s.
  nodes_.GetExecutorDelays().query = {2s, 2s};
  EXPECT_EQ(CountMatches("price", kLastPrice), 0);
  for (int64_t price = 1; price <= kLastPrice; ++price) {
    ASSERT_OK(UpdatePricesByIds(price, kSegmentRowCount));
  }
  const auto count =
      nodes_.Call(0, &Service::CountRows, "items",
                  MakeComparison("price", FilterOperator::kEq, kLastPrice));
  EXPECT_TRUE(absl::IsDeadlineExceeded(count.status())) << count.status();
  nodes_.GetExecutorDelays().query = {1ms, 1ms};
  EXPECT_EQ(CountMatches("price", kLastPrice), kSegmentRowCount);
}

}  // namespace
}  // namespace sivf
