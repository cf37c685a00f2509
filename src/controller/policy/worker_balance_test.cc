#include "controller/policy/worker_balance.h"

#include <gtest/gtest.h>

#include "controller/policy/test_manifest.h"

namespace sivf {
namespace {

constexpr uint64_t kOtherByteCount = uint64_t{1} << 30;

// Other collections fill n0 and, a little less, n1.
std::optional<SegmentMove> PlanBesideOthers(const proto::Manifest& manifest,
                                            const ZoneMap& zones = {}) {
  WorkerByteCounts byte_counts = {{"n0", kOtherByteCount},
                                  {"n1", kOtherByteCount / 2}};
  AddStoredBytes(manifest, byte_counts);
  return MovePlanner(byte_counts, {"n0", "n1", "n2"}, zones).PlanMove(manifest);
}

TEST(WorkerBalanceTest, MovesACopyFromTheFullestWorkerToTheEmptiest) {
  proto::Manifest manifest = MakeTestManifest();
  AddTestSegment(manifest, 10'000);
  EXPECT_EQ(PlanBesideOthers(manifest), (SegmentMove{1, {"n2", "n1"}}));
}

TEST(WorkerBalanceTest, KeepsTheZoneCountOfASegment) {
  proto::Manifest manifest = MakeTestManifest();
  AddTestSegment(manifest, 10'000);
  const ZoneMap zones({{"n0", "a"}, {"n1", "b"}, {"n2", "b"}});
  EXPECT_EQ(PlanBesideOthers(manifest, zones), (SegmentMove{1, {"n0", "n2"}}));
}

TEST(WorkerBalanceTest, KeepsACollectionWhoseOwnRowsAreEven) {
  proto::Manifest manifest = MakeTestManifest();
  AddTestSegment(manifest, 10'000, {"n0", "n1"});
  AddTestSegment(manifest, 10'000, {"n1", "n2"});
  AddTestSegment(manifest, 10'000, {"n2", "n0"});
  EXPECT_EQ(PlanBesideOthers(manifest), std::nullopt);
}

TEST(WorkerBalanceTest, IgnoresADifferenceThatNoOtherCollectionCauses) {
  proto::Manifest manifest = MakeTestManifest();
  for (int i = 0; i < 4; ++i) AddTestSegment(manifest, 10'000);
  WorkerByteCounts byte_counts;
  AddStoredBytes(manifest, byte_counts);
  EXPECT_EQ(MovePlanner(byte_counts, {"n0", "n1", "n2"}, {}).PlanMove(manifest),
            std::nullopt);
}

TEST(WorkerBalanceTest, WaitsWhileAHolderIsAbsent) {
  proto::Manifest manifest = MakeTestManifest();
  AddTestSegment(manifest, 10'000, {"n0", "absent"});
  EXPECT_EQ(PlanBesideOthers(manifest), std::nullopt);
}

}  // namespace
}  // namespace sivf
