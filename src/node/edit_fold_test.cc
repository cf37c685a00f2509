// What must not keep the edit history from being trimmed, in a simulation.

#include <algorithm>
#include <string>
#include <vector>

#include "attributes/test_support.h"
#include "base/logging.h"
#include "base/test_support.h"
#include "metadata/manifest.h"
#include "metadata/state_limits.h"
#include "node/simulated_nodes.h"

namespace sivf {
namespace {

class EditFoldTest : public testing::Test {
 protected:
  static constexpr size_t kNodeCount = 3;
  static constexpr size_t kDimension = 4;

  explicit EditFoldTest(const NodeOptions& options = {},
                        size_t node_count = kNodeCount)
      : nodes_(/*seed=*/1, node_count, options) {
    SIVF_CHECK(nodes_.WaitUntilReady());
    SetMinimumSeverity(Severity::kError);
  }

  void CreateCollection(int64_t row_count, size_t title_bytes) {
    proto::CollectionSettings settings;
    settings.set_dimension(kDimension);
    settings.set_segment_rows(100);
    *settings.mutable_attributes() = MakeSchema(
        {{"price", "integer"}, {"seller", "integer"}, {"title", "keyword"}});
    ASSERT_OK(nodes_.Call(0, &Service::CreateCollection, "items", settings));
    RowBatch rows{.dimension = kDimension};
    std::vector<float> vector(kDimension);
    for (int64_t id = 0; id < row_count; ++id) {
      for (float& value : vector) {
        value = nodes_.GetContext(0).loop.GenerateRandomBits() % 1000;
      }
      const std::string title =
          std::to_string(id) + std::string(title_bytes, 't');
      // Consecutive sellers are in different segments.
      const int64_t seller = (id % 100 * 10) + (id / 100 % 10);
      rows.AppendRow(id, vector,
                     MakeRecord({{"seller", seller}, {"title", title}}));
    }
    ASSERT_OK(nodes_.UpsertRows(0, "items", rows));
  }

  // Deletes the seller's rows if `patches` is empty.
  absl::Status EditSeller(int64_t seller, std::vector<std::string> patches) {
    return nodes_
        .Call(0, &Service::EditRows, "items",
              EditRequest{.filter = MakeComparison("seller",
                                                   FilterOperator::kEq, seller),
                          .patches = std::move(patches)},
              std::nullopt)
        .status();
  }

  absl::Status UpdateAllRows(int64_t price) {
    return nodes_
        .Call(0, &Service::EditRows, "items",
              EditRequest{.filter = FilterExpression{proto::Filter::AND},
                          .patches = {MakeRecord({{"price", price}})}},
              std::nullopt)
        .status();
  }

  Collection& GetCollection() {
    return *nodes_.GetNode(0).GetRegistry().GetCollections().begin()->second;
  }

  const Snapshot& GetSnapshot() { return GetCollection().GetLatestSnapshot(); }
  const proto::Manifest& GetManifest() { return *GetSnapshot().manifest; }

  // Returns the transaction of a running calibration, or 0.
  LogIndex FindCalibration() {
    for (const proto::Transaction& transaction : GetManifest().transactions()) {
      if (!transaction.locks_tail() && transaction.segment_ids().empty()) {
        return transaction.transaction_id();
      }
    }
    return 0;
  }

  SimulatedNodes nodes_;
};

TEST_F(EditFoldTest, CalibrationRefusesNoWriteByFilter) {
  CreateCollection(/*row_count=*/3000, /*title_bytes=*/0);
  nodes_.GetExecutorDelays().query = {100ms, 100ms};
  const auto job_id = nodes_.Call(0, &Service::StartCompaction, "items", false);
  // The trials follow the summaries of the lists.
  ASSERT_TRUE(nodes_.RunUntil(
      [&] {
        return !GetManifest().calibration().list_summaries().empty() &&
               FindCalibration() != 0;
      },
      1min));
  const LogIndex calibration_id = FindCalibration();
  for (uint64_t i = 0; i < kMaxFilterWeight / 2; ++i) {
    ASSERT_OK(EditSeller(i, {MakeRecord({{"price", int64_t{1}}})}));
    nodes_.RunFor(500ms);
  }
  EXPECT_EQ(FindCalibration(), calibration_id);
  EXPECT_OK(nodes_.WaitForJob(0, job_id));
}

TEST_F(EditFoldTest, DeletesByFilterProceedWhileOnlySomeBitmapsFit) {
  constexpr int64_t kRowCount = 2000;
  constexpr size_t kTitleBytes = 500;
  CreateCollection(kRowCount, kTitleBytes);
  ASSERT_OK(nodes_.Compact(0, "items"));
  // Afterwards, every bitmap file has the attributes of its segment.
  ASSERT_OK(UpdateAllRows(/*price=*/1));
  nodes_.RunFor(30s);
  // The logs shrink once space is scarce, so the second pass takes that space.
  for (size_t pass = 0; pass < 2 * kNodeCount; ++pass) {
    MemoryFileSystem& file_system = nodes_.GetFileSystem(pass % kNodeCount);
    uint64_t byte_count = 0;
    for (const auto& [path, bytes] : file_system.SaveImage()) {
      byte_count += bytes.value_or("").size();
    }
    file_system.SetCapacity(byte_count + (kRowCount * kTitleBytes / 3));
    nodes_.RunFor(10s);
  }
  const int64_t delete_count = 2 * kMaxFilterWeight;
  for (int64_t seller = 0; seller < delete_count; ++seller) {
    absl::Status status = EditSeller(seller, {});
    for (int i = 0; i < 600 && absl::IsResourceExhausted(status); ++i) {
      nodes_.RunFor(1s);
      status = EditSeller(seller, {});
    }
    ASSERT_OK(status) << "seller " << seller;
  }
  ASSERT_OK_AND_ASSIGN(
      const RowCount count,
      nodes_.Call(0, &Service::CountRows, "items", std::nullopt));
  EXPECT_EQ(count.row_count, kRowCount - (2 * delete_count));
}

class FoldPacerTest : public EditFoldTest {
 protected:
  static constexpr int64_t kRowCount = 100;
  static constexpr size_t kTitleBytes = 1000;

  // One loaded file exceeds the limit.
  FoldPacerTest()
      : EditFoldTest({.controller = {.max_replaced_bitmap_bytes =
                                         kRowCount * kTitleBytes}}) {}
};

TEST_F(FoldPacerTest, WorkersRetainFewReplacedBitmapsBesideAFeed) {
  CreateCollection(kRowCount, kTitleBytes);
  ASSERT_OK(nodes_.Compact(0, "items"));
  for (int64_t price = 0; price < 30; ++price) {
    ASSERT_OK(EditSeller(0, {MakeRecord({{"price", price}})}));
    nodes_.RunFor(1s);
    for (size_t node = 0; node < kNodeCount; ++node) {
      // The current file, and those that the last two folds have replaced.
      ASSERT_LE(std::ranges::count_if(nodes_.GetFileSystem(node).SaveImage(),
                                      [](const auto& file) {
                                        return file.first.ends_with(".bitmap");
                                      }),
                3);
    }
  }
}

TEST_F(FoldPacerTest, EachFoldReplacesOnlyTheBitmapsThatFitIntoMemory) {
  constexpr int64_t kSegmentCount = 10;
  CreateCollection(kSegmentCount * kRowCount, kTitleBytes);
  ASSERT_OK(nodes_.Compact(0, "items"));
  ASSERT_OK(UpdateAllRows(/*price=*/1));
  nodes_.RunFor(30s);
  ASSERT_OK(UpdateAllRows(/*price=*/2));
  const LogIndex index = GetSnapshot().index;
  int max_input_count = 0;
  EXPECT_TRUE(nodes_.RunUntil(
      [&] {
        for (const auto& transaction : GetManifest().transactions()) {
          max_input_count =
              std::max(max_input_count, transaction.segment_ids_size());
        }
        return HistoryRetention(GetSnapshot().manifest).segment_edit_index >
               index;
      },
      2min));
  EXPECT_GT(max_input_count, 0);
  EXPECT_LT(max_input_count, GetManifest().segments_size() / 2);
}

class UnreachableSegmentTest : public EditFoldTest {
 protected:
  UnreachableSegmentTest() : EditFoldTest({}, /*node_count=*/5) {}
};

TEST_F(UnreachableSegmentTest, WritesByFilterContinueAndApplyAfterTheOutage) {
  constexpr int64_t kRowCount = 2000;
  CreateCollection(kRowCount, /*title_bytes=*/0);
  ASSERT_OK(nodes_.Compact(0, "items"));
  const std::vector<NodeId> replica_ids =
      GetCollection().GetLog().GetStatus().replica_node_ids;
  const auto& segments = GetManifest().segments();
  const auto segment = std::ranges::find_if(segments, [&](const auto& info) {
    return !IsHolder(info, nodes_.GetNodeId(0)) &&
           std::ranges::count_if(replica_ids, [&](const NodeId& node_id) {
             return IsHolder(info, node_id);
           }) < 2;
  });
  ASSERT_NE(segment, segments.end());
  std::vector<size_t> holders;
  for (size_t node = 0; node < nodes_.GetNodeCount(); ++node) {
    if (IsHolder(*segment, nodes_.GetNodeId(node))) holders.push_back(node);
  }
  for (const size_t node : holders) nodes_.CrashNode(node);
  nodes_.RunFor(20s);

  // An overlay keeps the versions of fewer. Only the first half have an effect.
  constexpr int64_t kUpdateCount = kMaxImportFilterWeight / 2 + 100;
  for (int64_t i = 0; i < kUpdateCount; ++i) {
    ASSERT_OK(EditSeller(i < kUpdateCount / 2 ? i : -1,
                         {MakeRecord({{"price", int64_t{1}}})}))
        << "update " << i;
    nodes_.RunFor(100ms);
  }
  for (const size_t node : holders) nodes_.StartNode(node);
  ASSERT_TRUE(
      nodes_.RunUntil([&] { return GetSnapshot().edits.IsEmpty(); }, 2min));
  ASSERT_OK_AND_ASSIGN(
      const RowCount count,
      nodes_.Call(0, &Service::CountRows, "items",
                  MakeComparison("price", FilterOperator::kEq, int64_t{1})));
  // Each seller has two rows.
  EXPECT_EQ(count.row_count, kUpdateCount);
}

}  // namespace
}  // namespace sivf
