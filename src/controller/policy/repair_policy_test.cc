#include "controller/policy/repair_policy.h"

#include "base/test_support.h"
#include "controller/policy/test_manifest.h"

namespace sivf {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

std::vector<SegmentMove> PlanRepairs(const proto::Manifest& manifest,
                                     const NodeIds& live, const NodeIds& lost) {
  return sivf::PlanRepairs(manifest, {live, live, lost});
}

proto::Manifest MakeManifest(uint32_t replication_factor,
                             const NodeIds& holders) {
  proto::Manifest manifest = MakeTestManifest();
  manifest.mutable_settings()->set_replication_factor(replication_factor);
  AddTestSegment(manifest, 1000, holders);
  return manifest;
}

TEST(RepairPolicyTest, ReplacesAHolderOnlyOnceItIsLost) {
  const proto::Manifest manifest = MakeManifest(2, {"n0", "n1"});
  EXPECT_THAT(PlanRepairs(manifest, {"n1", "n2"}, {}), IsEmpty());
  EXPECT_THAT(PlanRepairs(manifest, {"n1", "n2"}, {"n0"}),
              ElementsAre(SegmentMove{1, {"n1", "n2"}}));
}

TEST(RepairPolicyTest, WaitsWithoutALiveHolderOrAReplacementOrTheLock) {
  proto::Manifest manifest = MakeManifest(2, {"n0", "n1"});
  EXPECT_THAT(PlanRepairs(manifest, {"n2", "n3"}, {"n0", "n1"}), IsEmpty());
  EXPECT_THAT(PlanRepairs(manifest, {"n1"}, {"n0"}), IsEmpty());
  manifest.add_transactions()->add_segment_ids(1);
  EXPECT_THAT(PlanRepairs(manifest, {"n1", "n2"}, {"n0"}), IsEmpty());
}

TEST(RepairPolicyTest, ReplacesAFailedHolderGivenASourceAndADestination) {
  proto::Manifest manifest = MakeManifest(2, {"n0", "n1"});
  AddTestSegment(manifest, 1000);
  const auto plan_repairs = [&](const NodeIds& live, const NodeIds& failed) {
    return sivf::PlanRepairs(manifest, {.live_node_ids = live,
                                        .destination_node_ids = live,
                                        .failed_holders = {{2, failed}}});
  };
  EXPECT_THAT(plan_repairs({"n0", "n1", "n2"}, {"n0"}),
              ElementsAre(SegmentMove{2, {"n1", "n2"}}));
  EXPECT_THAT(plan_repairs({"n0", "n1"}, {"n0"}), IsEmpty());
  EXPECT_THAT(plan_repairs({"n0", "n2"}, {"n0"}), IsEmpty());
  EXPECT_THAT(plan_repairs({"n0", "n1", "n2"}, {"n0", "n1"}), IsEmpty());
  // The report of a former holder has not expired yet.
  EXPECT_THAT(plan_repairs({"n0", "n1", "n2"}, {"n2"}), IsEmpty());
}

TEST(RepairPolicyTest, AddsAsManyCopiesAsThereAreWorkers) {
  EXPECT_THAT(
      PlanRepairs(MakeManifest(4, {"n0", "n1"}), {"n0", "n1", "n2"}, {}),
      ElementsAre(SegmentMove{1, {"n0", "n1", "n2"}}));
}

TEST(RepairPolicyTest, DropsASurplusCopyOnlyWhileEnoughLiveOnesRemain) {
  const proto::Manifest manifest = MakeManifest(2, {"n0", "n1", "n2"});
  EXPECT_THAT(PlanRepairs(manifest, {"n1", "n2"}, {}),
              ElementsAre(SegmentMove{1, {"n1", "n2"}}));
  EXPECT_THAT(PlanRepairs(manifest, {"n2"}, {}), IsEmpty());
}

TEST(RepairPolicyTest, SpreadsABoundedBatchOverTheWorkers) {
  proto::Manifest manifest = MakeTestManifest();
  for (int i = 0; i < 100; ++i) AddTestSegment(manifest, 1 << 19);  // 256 MiB.
  const std::vector<SegmentMove> moves =
      PlanRepairs(manifest, {"n1", "n2", "n3"}, {"n0"});
  ASSERT_THAT(moves, SizeIs(3));
  EXPECT_NE(moves[0].holders, moves[1].holders);
}

TEST(RepairPolicyTest, SegmentsWhoseMovesFailedComeLast) {
  proto::Manifest manifest = MakeTestManifest();
  for (int i = 0; i < 4; ++i) AddTestSegment(manifest, 1 << 19);  // 256 MiB.
  const NodeIds live = {"n1", "n2"};
  const MonotonicTime time;
  EXPECT_THAT(sivf::PlanRepairs(manifest, {live, live, {"n0"}},
                                {{1, time + 1s}, {2, time}, {3, time + 2s}}),
              ElementsAre(SegmentMove{4, live}, SegmentMove{2, live}));
}

}  // namespace
}  // namespace sivf
