#include "coordinator/recall/graded_reference.h"

#include <memory>
#include <vector>

#include "base/test_support.h"
#include "probing/effort.h"
#include "simulation/simulated_cluster.h"

namespace sivf {
namespace {

constexpr uint32_t kHitCount = 50;
constexpr uint32_t kProbeCount = 100;

// Row N has the distance N. Each search returns the nearest rows that it finds.
class GradedReferenceTest : public testing::Test {
 protected:
  struct Row {
    uint32_t list_rank = 0;
    float min_list_margin = 0;  // A narrower bound discards the row.
  };

  ReferenceResults Search(SearchOptions options) {
    const bool is_wide = options.trial_list_margin == 0;
    wide_search_count_ += is_wide ? 1 : 0;
    const float margin =
        (is_wide ? GetReferenceMargins(QueryType::kOrdinary, 100'000'000)
                 : GetCalibrationReferenceMargins(options.trial_list_margin))
            .list;
    SearchResult result;
    for (RowId id = 0; result.hits.size() < options.k; ++id) {
      if ((options.is_reference || rows_[id].list_rank < options.probe_count) &&
          margin >= rows_[id].min_list_margin) {
        result.hits.push_back({id, static_cast<double>(id)});
      }
    }
    co_return std::vector{result};
  }

  void ExpectTrueNeighbors() {
    const auto search = [this](SearchOptions options) {
      return Search(std::move(options));
    };
    ASSERT_OK_AND_ASSIGN(
        const std::vector<SearchResult> results,
        cluster_.RunTask(0, SearchGradedReference({.k = kHitCount,
                                                   .probe_count = kProbeCount,
                                                   .is_reference = true},
                                                  search)));
    ASSERT_GE(results.at(0).hits.size(), kHitCount);
    for (RowId id = 0; id < kHitCount; ++id) {
      EXPECT_EQ(results[0].hits[id].id, id);
    }
  }

  SimulatedCluster cluster_{/*seed=*/1, /*node_count=*/1};
  std::vector<Row> rows_ = std::vector<Row>(2 * size_t{kHitCount});
  int wide_search_count_ = 0;
};

TEST_F(GradedReferenceTest, FindsNearRowsBeyondDefaultBoundsAndASingleFarRow) {
  rows_[3] = {.list_rank = 15 * kProbeCount, .min_list_margin = 1.9F};
  rows_[9] = {.list_rank = 100 * kProbeCount, .min_list_margin = 1.2F};
  ExpectTrueNeighbors();
  EXPECT_EQ(wide_search_count_, 0);
}

TEST_F(GradedReferenceTest, SearchesAllListsWidelyIfSeveralHitsAreFar) {
  rows_[3] = rows_[4] = {.list_rank = 100 * kProbeCount};
  rows_[9] = {.list_rank = 100 * kProbeCount, .min_list_margin = 3};
  ExpectTrueNeighbors();
  EXPECT_EQ(wide_search_count_, 1);
}

TEST_F(GradedReferenceTest, RequiresManyRowsAndMostlyFarLists) {
  const auto allows = [](uint64_t row_count, uint32_t probe_count) {
    const auto manifest = std::make_shared<proto::Manifest>();
    manifest->add_models()->set_list_count(4096);
    proto::SegmentInfo& segment = *manifest->add_segments();
    segment.set_row_count(row_count);
    segment.set_list_end(4096);
    return AllowsGradedReference(SegmentLayout(manifest), probe_count);
  };
  EXPECT_TRUE(allows(10'000'000, 64));
  EXPECT_FALSE(allows(10'000'000, 65));
  EXPECT_FALSE(allows(10'000'000, 0));
  EXPECT_FALSE(allows(1'000'000, 10));
}

}  // namespace
}  // namespace sivf
