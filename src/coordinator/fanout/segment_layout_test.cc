#include "coordinator/fanout/segment_layout.h"

#include <gtest/gtest.h>

#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "metadata/manifest_contents.h"
#include "simulation/random.h"

namespace sivf {
namespace {

std::shared_ptr<const proto::Manifest> MakeManifest(LogIndex commit_index) {
  const auto manifest = std::make_shared<proto::Manifest>();
  manifest->set_commit_index(commit_index);
  return manifest;
}

constexpr uint32_t kListCount = 16;

ManifestContents MakeContentsWithTwoModels() {
  ManifestContents contents;
  for (const char* fingerprint : {"first", "second"}) {
    proto::ModelInfo& model = *contents.header.add_models();
    model.set_fingerprint(fingerprint);
    model.set_list_count(kListCount);
  }
  return contents;
}

proto::SegmentInfo MakeRandomSegment(SegmentId id, Random& random) {
  proto::SegmentInfo segment;
  segment.set_segment_id(id);
  segment.set_fingerprint(random.GenerateBool() ? "first" : "second");
  segment.set_row_count(1 + random.GenerateIndex(1000));
  segment.set_list_begin(random.GenerateIndex(kListCount));
  segment.set_list_end(segment.list_begin() + 1 +
                       random.GenerateIndex(kListCount - segment.list_begin()));
  const size_t first_node = random.GenerateIndex(4);
  for (const size_t node :
       {first_node, first_node + 1 + random.GenerateIndex(3)}) {
    segment.add_node_ids(absl::StrFormat("n%d", node % 4));
  }
  return segment;
}

// Lists the groups and rows of each list.
std::string DescribeLayout(const SegmentLayout& layout) {
  std::string text;
  for (size_t model = 0; model < layout.GetModelRowCounts().size(); ++model) {
    for (ListId list_id = 0; list_id < kListCount; ++list_id) {
      for (const auto& share :
           layout.GetShares(layout.FindInterval(model, list_id))) {
        const SegmentGroup& group = layout.GetGroups()[share.group_index];
        EXPECT_EQ(group.model_index, model);
        absl::StrAppendFormat(&text, "%s %f",
                              absl::StrJoin(group.node_ids, ","),
                              share.row_count);
        for (const proto::SegmentInfo* segment : group.segments) {
          absl::StrAppendFormat(&text, " %p", segment);
        }
      }
      text += "\n";
    }
  }
  return text;
}

TEST(SegmentLayoutTest, UpdateFromThePreviousLayoutEqualsANewOne) {
  Random random(1);
  ManifestContents contents = MakeContentsWithTwoModels();
  auto previous = std::make_unique<SegmentLayout>(AssembleManifest(contents));
  for (int commit = 0; commit < 300; ++commit) {
    for (size_t edit = random.GenerateIndex(4); edit > 0; --edit) {
      const SegmentId id = 1 + random.GenerateIndex(20);
      if (contents.segments.FindMessage(id) != nullptr &&
          random.GenerateBool()) {
        contents.segments.EraseMessage(id);
      } else {
        contents.segments.PutMessage(MakeRandomSegment(id, random));
      }
    }
    const auto manifest = AssembleManifest(contents);
    previous = std::make_unique<SegmentLayout>(manifest, previous.get());
    ASSERT_EQ(DescribeLayout(*previous),
              DescribeLayout(SegmentLayout(manifest)))
        << "commit=" << commit;
  }
}

TEST(SegmentLayoutCacheTest, BuildsOneLayoutPerCollectionAndCommit) {
  SegmentLayoutCache cache;
  const auto layout = cache.GetLayout(1, MakeManifest(5));
  const auto edited = MakeManifest(5);
  EXPECT_EQ(cache.GetLayout(1, edited), layout);
  EXPECT_NE(cache.GetLayout(1, MakeManifest(6)), layout);
  EXPECT_NE(cache.GetLayout(2, MakeManifest(5)), layout);
  EXPECT_EQ(cache.GetLayout(1, edited), layout);
}

TEST(SegmentLayoutCacheTest, ReleasesLayoutsThatNoSnapshotUses) {
  SegmentLayoutCache cache;
  const std::weak_ptr unedited = cache.GetLayout(1, MakeManifest(5));
  const std::weak_ptr edited = cache.GetLayout(1, MakeManifest(6));
  cache.GetLayout(1, MakeManifest(6));
  cache.GetLayout(1, MakeManifest(7));
  EXPECT_TRUE(unedited.expired());
  EXPECT_TRUE(edited.expired());
}

}  // namespace
}  // namespace sivf
