#include "metadata/manifest_contents.h"

#include <map>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "base/test_support.h"
#include "metadata/manifest.h"
#include "metadata/manifest_delta.h"

namespace sivf {
namespace {

using SegmentMap = std::map<SegmentId, proto::SegmentInfo>;

proto::SegmentInfo GenerateSegment(SegmentId segment_id,
                                   std::mt19937_64& random) {
  proto::SegmentInfo segment;
  segment.set_segment_id(segment_id);
  segment.set_row_count(1000 + (random() % 1000));
  segment.set_deleted_row_count(random() % 1000);
  segment.set_base_index(random() % 1'000'000);
  segment.set_fingerprint(random() % 500 == 0 ? "rare" : "common");
  segment.add_node_ids(random() % 4 == 0 ? "a" : "b");
  return segment;
}

std::string SerializeSegments(const SegmentMap& segments) {
  proto::Manifest manifest;
  for (const auto& [id, segment] : segments) *manifest.add_segments() = segment;
  return manifest.SerializeAsString();
}

// Grows to about 1,000 segments and shrinks to none, which splits and merges
// chunks.
TEST(ManifestContentsTest, MatchesPlainMapUnderRandomEdits) {
  std::mt19937_64 random(1);
  SegmentMap expected;
  HeldSegments held_segments("a");
  std::vector history{std::pair(AssembleManifest({}), std::string())};
  for (int step = 0; step < 120; ++step) {
    const auto previous = history.back().first;
    ManifestContents contents = GetManifestContents(previous);
    std::set<SegmentId> edited_ids;
    for (int i = 0; i < 40; ++i) {
      SegmentId id = 1 + (random() % 2000);
      if (step < 60 && random() % 8 != 0) {
        expected[id] = GenerateSegment(id, random);
        contents.segments.PutMessage(expected[id]);
      } else {
        const auto next = expected.lower_bound(step < 100 ? id : 0);
        if (next != expected.end()) id = next->first;
        expected.erase(id);
        contents.segments.EraseMessage(id);
      }
      edited_ids.insert(id);
    }
    const auto manifest = AssembleManifest(std::move(contents));
    history.emplace_back(manifest, SerializeSegments(expected));
    ASSERT_EQ(GetManifestContents(manifest).GetByteCount(),
              history.back().second.size());

    const auto copy = std::make_shared<const proto::Manifest>(*manifest);
    const SegmentTotals totals = GetSegmentTotals(manifest);
    const SegmentTotals expected_totals = GetSegmentTotals(copy);
    EXPECT_EQ(totals.row_count, expected_totals.row_count);
    EXPECT_EQ(totals.deleted_row_count, expected_totals.deleted_row_count);
    EXPECT_EQ(totals.min_base_index, expected_totals.min_base_index);
    EXPECT_EQ(totals.fingerprints, expected_totals.fingerprints);

    ManifestDelta expected_delta;
    for (const SegmentId id : edited_ids) {
      if (const auto* segment = FindSegment(*previous, id)) {
        expected_delta.removed.push_back(segment);
      }
      if (const auto* segment = FindSegment(*manifest, id)) {
        expected_delta.added.push_back(segment);
      }
    }
    const ManifestDelta delta = ComputeManifestDelta(*previous, *manifest);
    EXPECT_EQ(delta.removed, expected_delta.removed);
    EXPECT_EQ(delta.added, expected_delta.added);

    std::vector<const proto::SegmentInfo*> expected_held;
    for (const proto::SegmentInfo& segment : manifest->segments()) {
      if (IsHolder(segment, "a")) expected_held.push_back(&segment);
    }
    EXPECT_EQ(held_segments.ListSegments(manifest), expected_held);
  }
  EXPECT_TRUE(expected.empty());
  // No edit has changed an earlier manifest.
  for (const auto& [manifest, bytes] : history) {
    ASSERT_EQ(manifest->SerializeAsString(), bytes);
  }
}

TEST(ManifestContentsTest, SharesPartsAndCalibrationUntilTheJobFinishes) {
  proto::Manifest expected;
  expected.mutable_calibration()->set_list_summaries(std::string(300, 'x'));
  proto::Job& job = *expected.add_jobs();
  job.set_job_id(7);
  for (uint32_t i = 0; i < 300; ++i) job.add_parts()->set_part_index(i);
  job.add_centroid_parts()->set_row_count(5);

  auto first = AssembleManifest({.header = expected});
  const auto second = AssembleManifest(GetManifestContents(first));
  EXPECT_EQ(&second->calibration(), &first->calibration());
  EXPECT_EQ(&second->jobs(0).parts(299), &first->jobs(0).parts(299));
  first.reset();
  EXPECT_EQ(second->SerializeAsString(), expected.SerializeAsString());
  EXPECT_EQ(GetManifestContents(second).GetByteCount(),
            expected.ByteSizeLong());

  ManifestContents contents = GetManifestContents(second);
  contents.header.mutable_jobs(0)->set_state(proto::Job::FAILED);
  const auto third = AssembleManifest(std::move(contents));
  EXPECT_TRUE(third->jobs(0).parts().empty());
  EXPECT_TRUE(third->jobs(0).centroid_parts().empty());
}

}  // namespace
}  // namespace sivf
