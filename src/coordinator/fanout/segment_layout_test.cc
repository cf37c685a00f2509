#include "coordinator/fanout/segment_layout.h"

#include <gtest/gtest.h>

namespace sivf {
namespace {

std::shared_ptr<const proto::Manifest> MakeManifest(LogIndex commit_index) {
  const auto manifest = std::make_shared<proto::Manifest>();
  manifest->set_commit_index(commit_index);
  return manifest;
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
