// Sizes at which the controller paces its policies and copies models along a
// tree.

#include <algorithm>

#include "controller/pacing.h"
#include "metadata/manifest.h"
#include "node/maintained_collection.h"

namespace sivf {
namespace {

TEST(LargeManifestTest, RepairsSegmentsWithPacedPolicies) {
  constexpr size_t kNodeCount = 10;
  MaintainedCollection collection({.node_count = kNodeCount,
                                   .segment_rows = 1,
                                   .controller = {.repair_delay = 5s}});
  ASSERT_OK(collection.WaitForJob(collection.StartImport(
      {collection.GenerateRows(0, kMaxInlinePlanningSegmentCount + 50)})));
  ASSERT_GT(collection.GetManifest().segments_size(),
            kMaxInlinePlanningSegmentCount);

  const size_t victim = (collection.GetClientIndex() + 1) % kNodeCount;
  const NodeId victim_id = collection.GetNodes().GetNodeId(victim);
  const auto is_repaired = [&](const proto::Manifest& manifest) {
    return std::ranges::all_of(manifest.segments(), [&](const auto& segment) {
      return segment.node_ids_size() == 2 && !IsHolder(segment, victim_id);
    });
  };
  ASSERT_FALSE(is_repaired(collection.GetManifest()));
  collection.GetNodes().CrashNode(victim);
  EXPECT_TRUE(collection.WaitForManifest(is_repaired, 1min));
  collection.VerifyRows();
}

}  // namespace
}  // namespace sivf
