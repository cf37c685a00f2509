#include "controller/policy/placement.h"

#include <algorithm>
#include <map>
#include <random>

#include "base/test_support.h"
#include "controller/policy/test_manifest.h"

namespace sivf {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::Not;

constexpr uint64_t kRowCount = 1000;

// Returns the holders of `segment_count` equal segments whose source is on n0.
std::vector<NodeIds> PlaceSegments(size_t worker_count, size_t segment_count) {
  NodeIds workers;
  for (size_t i = 0; i < worker_count; ++i) {
    workers.push_back(absl::StrFormat("n%d", i));
  }
  std::mt19937 random(1);
  Placement placement(MakeTestManifest(), {});
  std::vector<NodeIds> segments;
  while (segments.size() < segment_count) {
    std::ranges::shuffle(workers, random);
    segments.push_back(
        placement.ChooseHolders({}, 2, kRowCount, workers, {"n0"}));
    placement.AddSegment(segments.back(), kRowCount);
  }
  return segments;
}

TEST(PlacementTest, BalancesEqualSegmentsDespiteAPreferredNode) {
  for (const size_t worker_count : {3, 4, 5, 40}) {
    std::map<NodeId, size_t> copy_counts;
    for (const NodeIds& holders : PlaceSegments(worker_count, 600)) {
      ASSERT_NE(holders.at(0), holders.at(1));
      for (const NodeId& holder : holders) ++copy_counts[holder];
    }
    for (const auto& [node_id, copy_count] : copy_counts) {
      EXPECT_EQ(copy_count, 1200 / worker_count) << node_id;
    }
  }
}

TEST(PlacementTest, SpreadsTheOtherCopiesOfAWorkerOverManyWorkers) {
  std::map<std::pair<NodeId, NodeId>, int> pair_counts;
  for (const NodeIds& holders : PlaceSegments(40, 600)) {
    ++pair_counts[std::minmax(holders[0], holders[1])];
  }
  // Each worker holds 30 segments, and no peer shares more than a tenth.
  for (const auto& [pair, count] : pair_counts) EXPECT_LE(count, 3);
}

TEST(PlacementTest, ChoosesThePreferredNodeOnlyWhileItIsNotOverloaded) {
  Placement placement(MakeTestManifest(), {});
  const NodeIds workers = {"n0", "n1", "n2"};
  EXPECT_THAT(placement.ChooseHolders({}, 1, kRowCount, workers, {"n2"}),
              ElementsAre("n2"));
  placement.AddSegment({"n2"}, kRowCount);
  EXPECT_THAT(placement.ChooseHolders({}, 2, kRowCount, workers, {"n2"}),
              Not(Contains("n2")));
  placement.RemoveSegment({"n2"}, kRowCount);
  EXPECT_EQ(placement.GetRowCount("n2"), 0);
}

TEST(PlacementTest, ReturnsFewerHoldersWhenCandidatesRunOut) {
  EXPECT_THAT(Placement(MakeTestManifest(), {})
                  .ChooseHolders({"n1"}, 3, kRowCount, {"n0", "n1"}),
              ElementsAre("n1", "n0"));
}

}  // namespace
}  // namespace sivf
