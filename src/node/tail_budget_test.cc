// The memory limit of the tails, in a simulation.

#include <numeric>
#include <vector>

#include "base/test_support.h"
#include "node/simulated_nodes.h"

namespace sivf {
namespace {

class TailBudgetTest : public testing::Test {
 protected:
  static constexpr size_t kDimension = 64;
  static constexpr size_t kBatchRowCount = 100;
  static constexpr uint64_t kLimitBytes = 400'000;  // About 10 batches.

  TailBudgetTest() {
    SIVF_CHECK(nodes_.WaitUntilReady());
    proto::CollectionSettings settings;
    settings.set_dimension(kDimension);
    settings.set_auto_compaction(false);
    for (const char* name : {"items", "other"}) {
      EXPECT_OK(nodes_.Call(0, &Service::CreateCollection, name, settings));
    }
  }

  absl::Status UpsertBatch(const char* name, size_t batch_index) {
    RowBatch rows{kDimension, std::vector<RowId>(kBatchRowCount),
                  std::vector<float>(kBatchRowCount * kDimension, 1)};
    std::iota(rows.ids.begin(), rows.ids.end(), batch_index * kBatchRowCount);
    return nodes_.UpsertRows(0, name, rows);
  }

  SimulatedNodes nodes_{/*seed=*/1,
                        /*node_count=*/3,
                        {.coordinator = {.max_tail_bytes = kLimitBytes}}};
};

TEST_F(TailBudgetTest, RefusesOverwritesUntilReplacedTailsExpire) {
  for (int round = 0; round < 4; ++round) {
    absl::Status status = UpsertBatch("items", 0);
    ASSERT_OK(status);
    for (int i = 0; i < 20 && status.ok(); ++i)
      status = UpsertBatch("items", 0);
    EXPECT_THAT(status,
                IsError(absl::StatusCode::kResourceExhausted, "tails occupy"));
    nodes_.RunFor(Collection::kSnapshotRetention + 1s);
  }
}

TEST_F(TailBudgetTest, RefusesOnlyUpsertsOfTheLargeTailUntilItsFlush) {
  absl::Status status;
  for (int i = 0; i < 20 && status.ok(); ++i) status = UpsertBatch("items", i);
  EXPECT_THAT(status,
              IsError(absl::StatusCode::kResourceExhausted, "tails occupy"));
  EXPECT_OK(UpsertBatch("other", 0));
  EXPECT_OK(nodes_.Call(0, &Service::DeleteRows, "items", std::vector<RowId>{1},
                        std::nullopt));
  ASSERT_OK(nodes_.Compact(0, "items"));
  nodes_.RunFor(Collection::kSnapshotRetention + 1s);
  EXPECT_OK(UpsertBatch("items", 0));
}

TEST_F(TailBudgetTest, AdmitsUpsertsIntoTailWhoseTrainingIsNotDue) {
  proto::CollectionSettings settings;
  settings.set_dimension(kDimension);
  settings.set_auto_compaction(true);
  ASSERT_OK(nodes_.Call(0, &Service::CreateCollection, "untrained", settings));
  for (int i = 0; i < 30; ++i) ASSERT_OK(UpsertBatch("untrained", i));
}

TEST_F(TailBudgetTest, AcknowledgesRetryOfAppliedWriteAtTheLimit) {
  const auto session_id = nodes_.Call(0, &Service::CreateSession, "items");
  ASSERT_OK(session_id);
  const std::vector<float> values(kDimension, 1);
  const auto upsert_row = [&](size_t node_index, uint64_t sequence_number) {
    return nodes_
        .Call(node_index, &Service::UpsertRows, "items", std::vector<RowId>{1},
              MakeRequestVectors(MatrixView{values, kDimension}),
              WriteIdentity{*session_id, sequence_number})
        .status();
  };
  ASSERT_OK(upsert_row(0, 1));
  absl::Status status;
  for (int i = 0; i < 20 && status.ok(); ++i) status = UpsertBatch("items", i);
  nodes_.RunFor(1s);
  for (const size_t node_index : {0, 1, 2}) {
    EXPECT_OK(upsert_row(node_index, 1));
    EXPECT_THAT(upsert_row(node_index, 2),
                IsError(absl::StatusCode::kResourceExhausted, "tails occupy"));
  }
}

}  // namespace
}  // namespace sivf
