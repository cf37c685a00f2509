#include "controller/policy/source_assignment.h"

#include "base/test_support.h"
#include "controller/policy/test_manifest.h"

namespace sivf {
namespace {

using ::testing::ElementsAre;

std::vector<std::vector<size_t>> AssignSegments(const proto::Manifest& manifest,
                                                const NodeIds& worker_ids) {
  std::vector<proto::RowSource> sources;
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    sources.emplace_back().set_segment_id(segment.segment_id());
  }
  return AssignSources(manifest, sources, worker_ids);
}

TEST(SourceAssignmentTest, GivesEachWorkerTheSegmentsThatItStores) {
  proto::Manifest manifest = MakeTestManifest();
  AddTestSegment(manifest, 100, {"n2", "n3"});
  AddTestSegment(manifest, 50, {"n0", "n3"});
  AddTestSegment(manifest, 100, {"n1", "n2"});
  AddTestSegment(manifest, 50, {"n0", "n1"});
  EXPECT_THAT(AssignSegments(manifest, {"n0", "n1", "n2"}),
              ElementsAre(ElementsAre(1, 3), ElementsAre(2), ElementsAre(0)));
}

TEST(SourceAssignmentTest, PrefersEqualRowsToLocalOnes) {
  proto::Manifest manifest = MakeTestManifest();
  for (int i = 0; i < 8; ++i) AddTestSegment(manifest, 100, {"n0", "n9"});
  EXPECT_THAT(AssignSegments(manifest, {"n0", "n1", "n2", "n3"}),
              testing::Each(testing::SizeIs(2)));
}

}  // namespace
}  // namespace sivf
