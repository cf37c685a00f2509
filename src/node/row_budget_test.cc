// The memory limits of gets and upserts in progress, in a simulation.

#include <numeric>
#include <vector>

#include "base/async.h"
#include "base/test_support.h"
#include "node/simulated_nodes.h"

namespace sivf {
namespace {

constexpr size_t kDimension = 64;
constexpr size_t kLargeRowCount = 1000;
constexpr size_t kLargeBytes = kLargeRowCount * kDimension * sizeof(float);

class RowBudgetTest : public testing::Test {
 protected:
  RowBudgetTest() {
    SIVF_CHECK(nodes_.WaitUntilReady());
    proto::CollectionSettings settings;
    settings.set_dimension(kDimension);
    EXPECT_OK(nodes_.Call(0, &Service::CreateCollection, "items", settings));
  }

  // Starts three large calls and a small one together, twice.
  template <typename StartCall>
  void ExpectRefusalOfThirdLargeCallOnly(StartCall start_call) {
    for (int round = 0; round < 2; ++round) {
      std::vector<decltype(start_call(std::vector<RowId>()))> calls;
      for (const size_t row_count :
           {kLargeRowCount, kLargeRowCount, kLargeRowCount, size_t{10}}) {
        std::vector<RowId> ids(row_count);
        std::iota(ids.begin(), ids.end(), 0);
        calls.push_back(start_call(std::move(ids)));
      }
      const auto results = nodes_.RunTask(
          0, WaitForAll(nodes_.GetContext(0).loop, std::move(calls)));
      for (const size_t index : {0, 1, 3}) EXPECT_OK(results[index]);
      EXPECT_THAT(results[2].status(),
                  IsError(absl::StatusCode::kResourceExhausted, "in progress"));
    }
  }

  SimulatedNodes nodes_{/*seed=*/1,
                        /*node_count=*/3,
                        {.coordinator = {.max_get_bytes = 2 * kLargeBytes,
                                         .max_upsert_bytes = 2 * kLargeBytes}}};
};

TEST_F(RowBudgetTest, RefusesLargeGetsBeyondTheLimit) {
  ExpectRefusalOfThirdLargeCallOnly([&](std::vector<RowId> ids) {
    return nodes_.GetService(0).GetRows("items", std::move(ids));
  });
}

TEST_F(RowBudgetTest, RefusesLargeUpsertsBeyondTheLimit) {
  ExpectRefusalOfThirdLargeCallOnly([&](std::vector<RowId> ids) {
    const std::vector<float> values(ids.size() * kDimension, 1);
    return nodes_.GetService(0).UpsertRows(
        "items", std::move(ids), MakeRequestVectors({values, kDimension}),
        std::nullopt);
  });
}

}  // namespace
}  // namespace sivf
