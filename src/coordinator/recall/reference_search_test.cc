#include "coordinator/recall/reference_search.h"

#include <gtest/gtest.h>

#include <string>
#include <vector>

namespace sivf {
namespace {

TEST(ReferenceSearchTest, ExactReferenceScansTheNearestListsAtAFixedCost) {
  constexpr uint32_t kListCount = 1024;
  struct Case {
    uint64_t row_count;
    uint32_t expected_exact_count;
  };
  for (const Case& test_case :
       {Case{1 << 17, kListCount}, {1 << 21, 64}, {1 << 30, 1}}) {
    const auto manifest = std::make_shared<proto::Manifest>();
    manifest->add_models()->set_list_count(kListCount);
    proto::SegmentInfo& segment = *manifest->add_segments();
    segment.set_row_count(test_case.row_count);
    segment.set_list_end(kListCount);
    const SearchOptions expected{.k = 7,
                                 .probe_count = test_case.expected_exact_count,
                                 .is_exact = true,
                                 .compiled_filter = "filter"};
    EXPECT_EQ(MakeExactReference({.k = 7, .compiled_filter = "filter"},
                                 SegmentLayout(manifest), 128),
              expected)
        << test_case.row_count << " rows";
  }
}

TEST(ReferenceSearchTest, ExactReferenceScansFarMoreListsIfTheCodesAreLossy) {
  const auto manifest = std::make_shared<proto::Manifest>();
  manifest->add_models()->set_list_count(1024);
  proto::SegmentInfo& segment = *manifest->add_segments();
  segment.set_row_count(1 << 21);
  segment.set_list_end(1024);
  EXPECT_EQ(MakeExactReference({}, SegmentLayout(manifest), 128,
                               /*are_codes_lossy=*/true)
                .probe_count,
            1024);
}

TEST(ReferenceSearchTest, WrongRowOfAGroupIsAMissAlthoughItIsNearEnough) {
  const std::vector<Hit> reference_hits = {{1, 1}, {5, 5}};
  EXPECT_EQ(
      ComputeGroupRecall(std::vector<Hit>{{2, 2}, {5, 5}}, reference_hits),
      0.5);
  EXPECT_EQ(
      ComputeGroupRecall(std::vector<Hit>{{2, 1}, {5, 5}}, reference_hits), 1);
  EXPECT_EQ(ComputeGroupRecall({}, {}), std::nullopt);
}

TEST(ReferenceSearchTest, MergedHitsKeepTheirAttributeRecords) {
  SearchResult result{.hits = {{1, 1}, {3, 3}},
                      .attribute_records = {"a", "c"}};
  MergeResults({.hits = {{2, 2}, {3, 3}}, .attribute_records = {"b", "c"}},
               result);
  EXPECT_EQ(result.hits, (std::vector<Hit>{{1, 1}, {2, 2}, {3, 3}}));
  EXPECT_EQ(result.attribute_records,
            (std::vector<std::string>{"a", "b", "c"}));
}

TEST(ReferenceSearchTest, ComparesWithTheNearestRowsOfBothSearches) {
  struct Case {
    std::string name;
    std::vector<Hit> hits;
    std::vector<Hit> reference_hits;
    std::optional<double> expected;
  };
  const std::vector<Case> cases = {
      {"equal", {{1, 1}, {2, 2}}, {{1, 1}, {2, 2}}, 1},
      {"one is missed", {{2, 2}, {3, 3}}, {{1, 1}, {2, 2}}, 0.5},
      {"all are missed", {{3, 3}, {4, 4}}, {{1, 1}, {2, 2}}, 0},
      {"tie", {{1, 1}, {3, 2}}, {{1, 1}, {2, 2}}, 1},
      {"both miss one", {{1, 1}, {3, 3}}, {{2, 2}, {3, 3}}, 0.5},
      {"fewer than k rows", {{1, 1}}, {{1, 1}}, 1},
      {"no row", {}, {}, std::nullopt}};
  for (const Case& test_case : cases) {
    EXPECT_EQ(ComputeSampleRecall(test_case.hits, test_case.reference_hits, 2),
              test_case.expected)
        << test_case.name;
  }
}

}  // namespace
}  // namespace sivf
