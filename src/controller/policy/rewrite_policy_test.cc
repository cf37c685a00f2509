#include "controller/policy/rewrite_policy.h"

#include <climits>

#include "absl/strings/str_cat.h"
#include "base/test_support.h"
#include "controller/policy/test_manifest.h"

namespace sivf {
namespace {

using ::testing::ElementsAre;
using ::testing::UnorderedElementsAre;

constexpr uint64_t kRowBytes = 128 * sizeof(float);

// Each segment is one group, and those from `later_index` on come later.
std::vector<SegmentId> SelectIds(const proto::Manifest& manifest,
                                 uint64_t max_row_count,
                                 int later_index = INT_MAX) {
  RemainingGroups remaining;
  for (int i = 0; i < manifest.segments_size(); ++i) {
    (i < later_index ? remaining.first : remaining.later)
        .push_back({{&manifest.segments(i)}});
  }
  std::vector<SegmentId> segment_ids;
  for (const PlacementGroup& group :
       SelectStepGroups(manifest, remaining, max_row_count * kRowBytes)) {
    segment_ids.push_back(group.segments.front()->segment_id());
  }
  return segment_ids;
}

TEST(RewritePolicyTest, TakesLaterGroupsOnlyIfEverythingFitsOrNothingPrecedes) {
  proto::Manifest manifest = MakeTestManifest();
  for (const uint64_t row_count : {10, 20}) AddTestSegment(manifest, row_count);
  EXPECT_THAT(SelectIds(manifest, 30, 1), ElementsAre(1, 2));
  EXPECT_THAT(SelectIds(manifest, 29, 1), ElementsAre(1));
  EXPECT_THAT(SelectIds(manifest, 29, 0), testing::SizeIs(1));
}

TEST(RewritePolicyTest, StartsWithTheFullestWorkerEvenAboveTheLimit) {
  proto::Manifest manifest = MakeTestManifest();
  AddTestSegment(manifest, 10, {"n0", "n1"});
  AddTestSegment(manifest, 50, {"n2", "n3"});
  EXPECT_THAT(SelectIds(manifest, 1), ElementsAre(2));
}

TEST(RewritePolicyTest, SpreadsAStepOverTheWorkers) {
  proto::Manifest manifest = MakeTestManifest();
  for (int i = 0; i < 4; ++i) AddTestSegment(manifest, 11, {"n0", "n1"});
  for (int i = 0; i < 4; ++i) AddTestSegment(manifest, 10, {"n2", "n3"});
  EXPECT_THAT(SelectIds(manifest, 22),
              UnorderedElementsAre(testing::Le(4), testing::Gt(4)));
}

TEST(RewritePolicyTest, FillsAStepAlthoughNoShareHasTwoWholeSegments) {
  proto::Manifest manifest = MakeTestManifest();
  for (int i = 0; i < 160; ++i) {
    AddTestSegment(manifest, 10,
                   {absl::StrCat("a", i % 10), absl::StrCat("b", i % 10)});
  }
  EXPECT_THAT(SelectIds(manifest, 160), testing::SizeIs(16));
}

TEST(RewritePolicyTest, SmallOrDisjointSegmentsDoNotOverlap) {
  proto::Manifest manifest = MakeTestManifest();
  PlacementGroup shard;
  const auto add_segment = [&](uint64_t row_count, ListId begin, ListId end) {
    proto::SegmentInfo& segment = AddTestSegment(manifest, row_count);
    segment.set_list_begin(begin);
    segment.set_list_end(end);
    shard.segments.push_back(&segment);
  };
  add_segment(40, 0, 8);
  add_segment(500, 0, 4);
  add_segment(500, 4, 8);
  EXPECT_FALSE(HasOverlappingSegments(shard));
  add_segment(40, 3, 4);
  EXPECT_TRUE(HasOverlappingSegments(shard));
}

}  // namespace
}  // namespace sivf
