// All policies that choose holders, on workers in zones.

#include <algorithm>
#include <random>

#include "base/test_support.h"
#include "controller/policy/repair_policy.h"
#include "controller/policy/shard_policy.h"
#include "controller/policy/test_manifest.h"

namespace sivf {
namespace {

using testing::Optional;
using testing::Pair;

constexpr uint64_t kRowCount = 200'000;

class ZonePlacementTest : public testing::Test {
 protected:
  // Adds workers such as "1-0", the first of zone "1", which is their host.
  void AddZones(const std::vector<size_t>& node_counts) {
    for (const size_t node_count : node_counts) {
      for (size_t i = 0; i < node_count; ++i) {
        const NodeId& node_id =
            workers_.emplace_back(absl::StrFormat("%d-%d", zone_count_, i));
        proto::NodeRegistration& registration =
            view_.members[node_id].registration;
        registration.set_is_worker(true);
        registration.set_rpc_address(absl::StrFormat("h%d:%d", zone_count_, i));
      }
      ++zone_count_;
    }
    std::ranges::shuffle(workers_, std::mt19937(1));
    zones_ = ZoneMap(view_, &Member::AcceptsSegments);
  }

  void PlaceSegments(size_t segment_count) {
    Placement placement(manifest_, zones_);
    for (size_t i = 0; i < segment_count; ++i) {
      const NodeIds holders =
          placement.ChooseHolders({}, 2, kRowCount, workers_);
      placement.AddSegment(holders, kRowCount);
      AddTestSegment(manifest_, kRowCount, holders);
    }
  }

  // Applies repairs and rebalancing until neither plans a move.
  void Converge(const NodeIds& lost_ids = {}) {
    NodeIds live_ids = workers_;
    std::erase_if(live_ids,
                  [&](auto& id) { return ContainsNode(lost_ids, id); });
    const WorkerAvailability workers{live_ids, live_ids, lost_ids, {}, zones_};
    for (int round = 0; round < 1000; ++round) {
      std::vector<SegmentMove> moves = PlanRepairs(manifest_, workers);
      if (moves.empty()) moves = PlanRebalancing(manifest_, workers);
      if (moves.empty()) return;
      for (const auto& [segment_id, holders] : moves) {
        manifest_.mutable_segments(static_cast<int>(segment_id - 1))
            ->mutable_node_ids()
            ->Assign(holders.begin(), holders.end());
      }
    }
    FAIL() << "the moves do not end";
  }

  // Reads the zones from the names, not from the ZoneMap under test.
  size_t CountSegmentsInOneZone() const {
    return std::ranges::count_if(manifest_.segments(), [](const auto& segment) {
      return std::stoi(segment.node_ids(0)) == std::stoi(segment.node_ids(1));
    });
  }

  // Expects that each worker whose name starts with `prefix` has from
  // `min_count` to `max_count` copies.
  void ExpectCopyCounts(const std::string& prefix, size_t min_count,
                        size_t max_count) const {
    const Placement placement(manifest_, {});
    for (const NodeId& node_id : workers_) {
      if (!node_id.starts_with(prefix)) continue;
      EXPECT_GE(placement.GetRowCount(node_id) / kRowCount, min_count)
          << node_id;
      EXPECT_LE(placement.GetRowCount(node_id) / kRowCount, max_count)
          << node_id;
    }
  }

  size_t zone_count_ = 0;
  ClusterView view_;
  NodeIds workers_;
  ZoneMap zones_;
  proto::Manifest manifest_ = MakeTestManifest();
};

TEST_F(ZonePlacementTest, SpreadsNewSegmentsEvenly) {
  AddZones({4, 3, 2});
  PlaceSegments(90);
  EXPECT_EQ(CountSegmentsInOneZone(), 0);
  ExpectCopyCounts("", 19, 21);
}

TEST_F(ZonePlacementTest, SpreadsTheShardsOfAThousandWorkersEvenly) {
  AddZones({334, 333, 333});
  for (const NodeIds& holders :
       SpreadShards(PlaceShards(4000, workers_, 2), workers_, zones_)) {
    AddTestSegment(manifest_, kRowCount, holders);
  }
  EXPECT_EQ(CountSegmentsInOneZone(), 0);
  ExpectCopyCounts("", 7, 9);
}

TEST_F(ZonePlacementTest, UsesAllNodesOfOneHostOrOfTwoUnequalOnes) {
  AddZones({8});
  PlaceSegments(36);
  ExpectCopyCounts("", 9, 9);
  AddZones({1});
  Converge();
  ExpectCopyCounts("", 8, 8);
}

TEST_F(ZonePlacementTest, MovesCopiesApartOnceThereAreZones) {
  AddZones({4});
  PlaceSegments(96);
  AddZones({4, 4});
  Converge();
  EXPECT_EQ(CountSegmentsInOneZone(), 0);
  ExpectCopyCounts("", 15, 17);
}

TEST_F(ZonePlacementTest, RebalancesWithinEachOfUnequalZones) {
  AddZones({8, 1, 1});
  for (int i = 0; i < 80; ++i) {
    AddTestSegment(manifest_, kRowCount, {"0-0", "1-0"});
  }
  Converge();
  EXPECT_EQ(CountSegmentsInOneZone(), 0);
  ExpectCopyCounts("0-", 9, 11);
  ExpectCopyCounts("1-", 37, 43);
  ExpectCopyCounts("2-", 37, 43);
}

TEST_F(ZonePlacementTest, RepairsALostZoneAcrossTheOthers) {
  AddZones({2, 2, 2});
  PlaceSegments(60);
  Converge({"2-0", "2-1"});
  EXPECT_EQ(CountSegmentsInOneZone(), 0);
  ExpectCopyCounts("2-", 0, 0);
}

TEST_F(ZonePlacementTest, ReplacesALogReplicaByANodeOfAnUnusedZone) {
  AddZones({3, 1, 1});
  const auto plan = [&](const NodeIds& replicas, const NodeIds& live_ids,
                        const NodeIds& lost_ids) {
    return PlanLogReplacement(replicas,
                              {live_ids, live_ids, lost_ids, {}, zones_});
  };
  const NodeIds all_ids = {"0-0", "0-1", "0-2", "1-0", "2-0"};
  EXPECT_EQ(plan({"0-0", "1-0", "2-0"}, all_ids, {}), std::nullopt);
  EXPECT_THAT(plan({"0-0", "0-1", "1-0"}, all_ids, {}),
              Optional(Pair("0-1", "2-0")));
  // Replacing a live replica beside an absent one would risk the quorum.
  EXPECT_EQ(plan({"0-0", "0-1", "1-0"}, {"0-0", "0-1", "2-0"}, {}),
            std::nullopt);
  EXPECT_THAT(
      plan({"0-0", "0-1", "1-0"}, {"0-0", "0-2", "1-0", "2-0"}, {"0-1"}),
      Optional(Pair("0-1", "2-0")));
  EXPECT_THAT(plan({"0-0", "1-0", "2-0"}, {"0-0", "0-1", "1-0"}, {"2-0"}),
              Optional(Pair("2-0", "0-1")));
}

}  // namespace
}  // namespace sivf
