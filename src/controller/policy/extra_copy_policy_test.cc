#include "controller/policy/extra_copy_policy.h"

#include "base/test_support.h"
#include "controller/policy/test_manifest.h"

namespace sivf {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

// 40 shards of one segment on 10 workers, which share each shard's load evenly.
class ExtraCopyPolicyTest : public ::testing::Test {
 protected:
  static constexpr int kShardCount = 40;
  static constexpr int kWorkerCount = 10;

  ExtraCopyPolicyTest() {
    manifest_.mutable_shard_map()->set_fingerprint("a");
    manifest_.mutable_shard_map()->add_boundaries(0);
    for (int i = 0; i < kWorkerCount; ++i)
      workers_.push_back(absl::StrFormat("n%d", i));
    for (int i = 0; i < kShardCount; ++i) {
      proto::SegmentInfo& segment = AddTestSegment(
          manifest_, 500'000,
          {workers_[i % kWorkerCount], workers_[(i + 1) % kWorkerCount]});
      segment.set_list_begin(i);
      segment.set_list_end(i + 1);
      manifest_.mutable_shard_map()->add_boundaries(i + 1);
    }
  }

  WorkerLoads MakeLoads() const {
    WorkerLoads loads;
    for (const proto::SegmentInfo& segment : manifest_.segments()) {
      for (const NodeId& node_id : segment.node_ids()) {
        loads[node_id].set_available_disk_bytes(available_disk_bytes_);
        proto::ShardLoads::Shard& shard = *loads[node_id].add_shards();
        shard.set_list_begin(segment.list_begin());
        shard.set_core_count(shard_loads_[segment.list_begin()] /
                             segment.node_ids_size());
      }
    }
    loads.erase(silent_node_id_);
    return loads;
  }

  // Applies the policy once per second. Returns the number of moves.
  size_t RunFor(Duration duration) {
    size_t move_count = 0;
    for (const MonotonicTime end = now_ + duration; now_ < end; now_ += 1s) {
      for (const auto& [id, holders] :
           policy_.PlanMoves(manifest_, MakeLoads(), now_, zones_)) {
        proto::SegmentInfo& segment =
            *manifest_.mutable_segments(static_cast<int>(id) - 1);
        segment.mutable_node_ids()->Assign(holders.begin(), holders.end());
        segment.set_has_extra_copies(holders.size() > 2);
        ++move_count;
      }
    }
    return move_count;
  }

  NodeIds GetFirstShardHolders() const {
    return GetHolders(manifest_.segments(0));
  }

  proto::Manifest manifest_ = MakeTestManifest();
  NodeIds workers_;
  std::vector<double> shard_loads_ = std::vector(kShardCount, 0.25);
  uint64_t available_disk_bytes_ = uint64_t{1} << 40;
  NodeId silent_node_id_;
  ZoneMap zones_;
  ExtraCopyPolicy policy_;
  MonotonicTime now_;
};

TEST_F(ExtraCopyPolicyTest, IgnoresEvenBriefAndLightLoads) {
  EXPECT_EQ(RunFor(10s), 0);
  shard_loads_[0] = 5;
  EXPECT_EQ(RunFor(1s), 0);
  for (double& load : shard_loads_) load /= 1000;
  EXPECT_EQ(RunFor(10s), 0);
}

TEST_F(ExtraCopyPolicyTest, DoublesCopiesUntilBalancedAndRestoresTheHolders) {
  shard_loads_[0] = 5;
  RunFor(2s);
  EXPECT_THAT(GetFirstShardHolders(), SizeIs(4));
  RunFor(5s);
  // Each holder then has the load 2, and the mean is 1.48.
  EXPECT_THAT(GetFirstShardHolders(), SizeIs(5));
  EXPECT_EQ(RunFor(5min), 0);
  shard_loads_[0] = 0.25;
  EXPECT_EQ(RunFor(ExtraCopyPolicy::kRemovalDelay), 0);
  RunFor(1s);
  EXPECT_THAT(GetFirstShardHolders(), ElementsAre("n0", "n1"));
}

TEST_F(ExtraCopyPolicyTest, AddsACopyInAnotherZoneAndKeepsItOnRemoval) {
  ZoneMap::Zones zones = {{"n7", "b"}};
  for (const NodeId& node_id : workers_) zones.try_emplace(node_id, "a");
  zones_ = ZoneMap(zones);
  shard_loads_[0] = 5;
  RunFor(10s);
  EXPECT_EQ(GetFirstShardHolders().at(2), "n7");
  shard_loads_[0] = 0.25;
  RunFor(ExtraCopyPolicy::kRemovalDelay + 1s);
  EXPECT_THAT(GetFirstShardHolders(), ElementsAre("n0", "n7"));
}

TEST_F(ExtraCopyPolicyTest, TwoHoldersSendOnlyTwoCopiesPerMove) {
  for (const int shard : {0, 10, 20, 30}) shard_loads_[shard] = 5;
  RunFor(2s);
  int copy_count = 0;
  for (const proto::SegmentInfo& segment : manifest_.segments()) {
    copy_count += segment.node_ids_size();
  }
  EXPECT_EQ(copy_count, (2 * kShardCount) + 2);
}

TEST_F(ExtraCopyPolicyTest, KeepsCopiesThroughShortPausesOfTheLoad) {
  shard_loads_[0] = 5;
  RunFor(10s);
  for (int period = 0; period < 10; ++period) {
    shard_loads_[0] = period % 2 == 0 ? 0 : 5;
    EXPECT_EQ(RunFor(40s), 0);
  }
}

TEST_F(ExtraCopyPolicyTest, RemovesNoCopyWhileAHolderDoesNotReport) {
  shard_loads_[0] = 5;
  RunFor(10s);
  shard_loads_[0] = 0.25;
  silent_node_id_ = "n0";
  EXPECT_EQ(RunFor(5min), 0);
}

TEST_F(ExtraCopyPolicyTest, RespectsFreeDiskSpaceAndTheByteLimit) {
  for (const int shard : {0, 10, 20, 30}) shard_loads_[shard] = 100;
  available_disk_bytes_ = manifest_.segments(0).file().byte_count();
  EXPECT_EQ(RunFor(10s), 0);
  available_disk_bytes_ *= 100;
  EXPECT_GT(RunFor(30s), 0);
  for (const NodeId& node_id : workers_) {
    EXPECT_LE(Placement(manifest_, {}).GetRowCount(node_id), (8 + 2) * 500'000);
  }
}

TEST_F(ExtraCopyPolicyTest, RepairAndRebalancingKeepExtraCopies) {
  shard_loads_[0] = shard_loads_[10] = 5;
  RunFor(10s);
  EXPECT_THAT(PlanRepairs(manifest_, {workers_, workers_}), IsEmpty());
  EXPECT_THAT(PlanRebalancing(manifest_, {workers_, workers_}), IsEmpty());
  NodeIds expected = GetFirstShardHolders();
  std::erase(expected, "n0");
  std::erase(workers_, "n0");
  EXPECT_THAT(PlanRepairs(manifest_, {workers_, workers_, {"n0"}}),
              Contains(SegmentMove{1, expected}));
}

}  // namespace
}  // namespace sivf
