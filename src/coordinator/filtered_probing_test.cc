#include "coordinator/filtered_probing.h"

#include <gtest/gtest.h>

namespace sivf {
namespace {

constexpr uint32_t kListCount = 10'000;

// An unfiltered search scans 40 lists of 100 rows.
proto::Manifest MakeCalibratedManifest() {
  proto::Manifest manifest;
  manifest.mutable_calibration()->set_probe_count(40);
  manifest.add_models()->set_list_count(kListCount);
  manifest.add_segments()->set_row_count(uint64_t{100} * kListCount);
  return manifest;
}

TEST(FilteredProbingTest, GrowsWithTheRootOfTheShortfall) {
  const FilteredProbing probing(MakeCalibratedManifest(), kListCount);
  EXPECT_EQ(probing.GetInitialProbeCount(), 80);
  EXPECT_EQ(probing.GetNextProbeCount(80, 3000), 80);
  EXPECT_EQ(probing.GetNextProbeCount(80, 2999), 160);
  EXPECT_EQ(probing.GetNextProbeCount(80, 80), 640);
  EXPECT_EQ(probing.GetNextProbeCount(640, 640), 640);
  EXPECT_EQ(probing.GetNextProbeCount(80, 0), 1280);
  EXPECT_EQ(probing.GetNextProbeCount(1280, 0), kListCount);
}

TEST(FilteredProbingTest, ProbesAllListsWithoutCalibration) {
  proto::Manifest manifest = MakeCalibratedManifest();
  manifest.clear_calibration();
  EXPECT_EQ(FilteredProbing(manifest, kListCount).GetInitialProbeCount(),
            kListCount);
}

}  // namespace
}  // namespace sivf
