// Filters on large arrays must not occupy a thread or the loop, in a
// simulation. A delay of the executor reveals how often a request leaves its
// thread.

#include <numeric>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "attributes/test_support.h"
#include "base/async.h"
#include "metadata/collection_state.h"
#include "node/maintained_collection.h"

namespace sivf {
namespace {

using enum FilterOperator;

class CostlyFilterTest : public testing::Test {
 protected:
  static constexpr int64_t kRowCount = 6000;
  static constexpr int64_t kElementCount = 300;

  CostlyFilterTest() {
    SIVF_CHECK(nodes_.WaitUntilReady());
    proto::CollectionSettings settings;
    settings.set_dimension(1);
    settings.set_auto_compaction(false);
    *settings.mutable_attributes() =
        MakeSchema({{"seller", "integer"}, {"tags", "integer[]"}});
    EXPECT_OK(nodes_.Call(0, &Service::CreateCollection, "items", settings));
  }

  // Row i has the seller i, and the tags from i * kElementCount.
  void UpsertRows(int64_t row_count, int64_t element_count) {
    RowBatch rows{.dimension = 1};
    std::vector<int64_t> tags(element_count);
    for (int64_t id = 0; id < row_count; ++id) {
      std::iota(tags.begin(), tags.end(), id * kElementCount);
      rows.AppendRow(id, std::vector{static_cast<float>(id)},
                     MakeRecord({{"seller", id}, {"tags", tags}}));
    }
    EXPECT_OK(nodes_.UpsertRows(0, "items", rows));
  }

  void MoveRowsIntoSegments() {
    EXPECT_OK(nodes_.WaitForJob(
        0, nodes_.Call(0, &Service::StartCompaction, "items", true)));
  }

  // Returns an OR of `row_count` ranges, each of which has one row's tags.
  static FilterExpression MakeRangeFilter(int64_t row_count) {
    FilterExpression filter{.kind = proto::Filter::OR};
    for (int64_t id = 0; id < row_count; ++id) {
      filter.operands.push_back(
          {.field = "tags",
           .comparisons = {{kGte, {id * kElementCount}},
                           {kLt, {(id + 1) * kElementCount}}}});
    }
    return filter;
  }

  EventLoop& GetLoop() { return nodes_.GetContext(0).loop; }

  absl::StatusOr<RowCount> CountRows(const FilterExpression& filter) {
    return nodes_.Call(0, &Service::CountRows, "items", filter);
  }

  absl::StatusOr<std::vector<SearchResult>> Search(
      const FilterExpression& filter) {
    return nodes_.Call(0, &Service::Search, "items",
                       SearchRequest{MakeRequestVectors({std::vector{0.0F}, 1}),
                                     {.k = kMaxK, .timeout = 1min},
                                     GetLoop().GetTime(),
                                     filter});
  }

  // Returns about how often in a row `call` waits for a query thread.
  template <typename Call>
  int64_t CountSteps(Call call) {
    constexpr Duration kDelay = 200ms;
    nodes_.GetExecutorDelays().query = {kDelay, kDelay};
    const MonotonicTime start_time = GetLoop().GetTime();
    call();
    return (GetLoop().GetTime() - start_time) / kDelay;
  }

  SimulatedNodes nodes_{/*seed=*/1, /*node_count=*/3};
};

TEST_F(CostlyFilterTest, SlicesOfTheTailShrinkWithTheArrays) {
  UpsertRows(kRowCount, kElementCount);
  const auto count_steps = [&](const FilterExpression& filter) {
    return std::pair(
        CountSteps([&] { EXPECT_EQ(CountRows(filter).value().row_count, 1); }),
        CountSteps(
            [&] { EXPECT_EQ(Search(filter).value()[0].hits.size(), 1); }));
  };
  const auto scalar = count_steps(MakeComparison("seller", kEq, int64_t{7}));
  const auto array = count_steps(MakeComparison("tags", kEq, int64_t{7}));
  EXPECT_GE(array.first, scalar.first + 2);
  EXPECT_GE(array.second, scalar.second + 2);
}

TEST_F(CostlyFilterTest, CountOfTheTailEndsAtItsDeadline) {
  UpsertRows(kRowCount, kElementCount);
  nodes_.GetExecutorDelays().query = {4s, 4s};
  EXPECT_THAT(CountRows(MakeComparison("tags", kEq, int64_t{7})).status(),
              IsError(absl::StatusCode::kDeadlineExceeded, "tail"));
}

TEST_F(CostlyFilterTest, SegmentIsEvaluatedInSteps) {
  UpsertRows(/*row_count=*/2000, kElementCount);
  MoveRowsIntoSegments();
  constexpr size_t kMatchCount = 120;
  const FilterExpression filter = MakeRangeFilter(kMatchCount);
  EXPECT_GE(CountSteps([&] {
              EXPECT_EQ(CountRows(filter).value().row_count, kMatchCount);
            }),
            10);
  EXPECT_GE(CountSteps([&] {
              EXPECT_EQ(Search(filter).value()[0].hits.size(), kMatchCount);
            }),
            10);
}

TEST_F(CostlyFilterTest, UnfoldedWriteByFilterIsEvaluatedInSteps) {
  UpsertRows(/*row_count=*/2000, kElementCount);
  MoveRowsIntoSegments();
  nodes_.GetExecutorDelays().background = {50s, 50s};  // Delays the fold.
  constexpr size_t kMatchCount = 120;
  const int64_t seller = -1;
  ASSERT_OK(
      nodes_.Call(0, &Service::EditRows, "items",
                  EditRequest{.filter = MakeRangeFilter(kMatchCount),
                              .patches = {MakeRecord({{"seller", seller}})}},
                  std::nullopt));
  const FilterExpression filter = MakeComparison("seller", kEq, seller);
  EXPECT_GE(CountSteps([&] {
              EXPECT_EQ(CountRows(filter).value().row_count, kMatchCount);
            }),
            10);
}

TEST_F(CostlyFilterTest, ScanReturnsAllMatchesWhereverTheyAreAmongTheIds) {
  UpsertRows(kRowCount, /*element_count=*/0);
  MoveRowsIntoSegments();
  ASSERT_OK(nodes_.Call(0, &Service::DeleteRows, "items",
                        std::vector<RowId>{kRowCount - 1}, std::nullopt));
  for (const int64_t first_id : {0, 3, 100, 2500, 5500, 5990}) {
    // A NOT has no useful bound on its matches.
    ScanRequest request{
        .filter = {{.kind = proto::Filter::NOT,
                    .operands = {MakeComparison("seller", kLt, first_id)}}},
        .limit = 250};
    std::vector<RowId> ids;
    do {
      ASSERT_OK_AND_ASSIGN(
          const ScanPage page,
          nodes_.Call(0, &Service::ScanRows, "items", request));
      ids.insert(ids.end(), page.rows.ids.begin(), page.rows.ids.end());
      request.after_id = page.next_after_id;
    } while (request.after_id.has_value());
    std::vector<RowId> expected_ids(kRowCount - 1 - first_id);
    std::iota(expected_ids.begin(), expected_ids.end(), first_id);
    EXPECT_EQ(ids, expected_ids) << "first_id=" << first_id;
  }
}

TEST_F(CostlyFilterTest, ExcessCountsAreRefusedInsteadOfTimingOut) {
  UpsertRows(kRowCount, kElementCount);
  nodes_.GetExecutorDelays().query = {500ms, 500ms};
  const FilterExpression filter = MakeComparison("tags", kEq, int64_t{7});
  ASSERT_OK(CountRows(filter));
  std::vector<Service::Result<RowCount>> calls;
  while (calls.size() < 50) {
    calls.push_back(nodes_.GetService(0).CountRows("items", filter));
  }
  std::set<absl::StatusCode> codes;
  for (const auto& result :
       nodes_.RunTask(0, WaitForAll(GetLoop(), std::move(calls)))) {
    codes.insert(result.status().code());
  }
  EXPECT_THAT(codes,
              testing::ElementsAre(absl::StatusCode::kOk,
                                   absl::StatusCode::kResourceExhausted));
}

TEST(WriteByFilterTest, IsAppliedOffTheLoopAtAnyTailSize) {
  proto::CollectionSettings settings;
  settings.set_dimension(1);
  proto::Command command;
  proto::RowEdit& edit = *command.mutable_write_rows()->mutable_edit();
  EXPECT_FALSE(CollectionState(settings).IsSlowCommand(command));
  edit.mutable_filter();
  EXPECT_TRUE(CollectionState(settings).IsSlowCommand(command));
}

}  // namespace
}  // namespace sivf
