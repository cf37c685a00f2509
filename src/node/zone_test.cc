// The loss of a whole zone, on simulated nodes.

#include "base/logging.h"
#include "node/maintained_collection.h"

namespace sivf {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Character i is the zone of node i. Consecutive nodes share a zone, since a
// new log prefers the first three.
class ZoneSimulationTest : public testing::TestWithParam<std::string> {
 protected:
  ZoneSimulationTest() { SetMinimumSeverity(Severity::kError); }

  MaintainedCollection CreateCollection() {
    return MaintainedCollection({.node_count = zones_.size(),
                                 .segment_rows = 500,
                                 .get_zone = [this](size_t node_index) {
                                   return zones_.substr(node_index, 1);
                                 }});
  }

  static std::vector<std::string> GetWarnings(
      MaintainedCollection& collection) {
    return collection.GetNodes()
        .GetService(collection.GetClientIndex())
        .DescribeCluster()
        ->zone_warnings;
  }

  static bool IsSpread(MaintainedCollection& collection) {
    return collection.GetCollection().GetLog().GetStatus().is_stable &&
           std::ranges::none_of(GetWarnings(collection), [](const auto& text) {
             return text.find("loss of one zone") != std::string::npos;
           });
  }

  // Crashes each zone in turn. Before any repair, another zone must have all
  // rows and accept a write.
  void ExpectSurvivalOfEachZone(MaintainedCollection& collection) {
    SimulatedNodes& nodes = collection.GetNodes();
    for (const char zone : {'a', 'b', 'c'}) {
      SCOPED_TRACE(zone);
      for (size_t i = 0; i < zones_.size(); ++i) {
        if (zones_[i] == zone) nodes.CrashNode(i);
      }
      collection.SetClientIndex(zones_.find_first_not_of(zone));
      collection.VerifyRows();
      collection.UpsertRows(collection.GetExpectedRows().size(), 1);
      nodes.RunFor(10s);
      collection.VerifyRows();
      for (size_t i = 0; i < zones_.size(); ++i) {
        if (zones_[i] == zone) nodes.StartNode(i);
      }
      ASSERT_TRUE(nodes.WaitUntilReady());
    }
  }

  std::string zones_ = GetParam();
};

TEST_P(ZoneSimulationTest, SurvivesTheLossOfEachZone) {
  MaintainedCollection collection = CreateCollection();
  collection.UpsertRows(0, 8000);
  ASSERT_OK(collection.Compact());
  ExpectSurvivalOfEachZone(collection);
}

TEST_P(ZoneSimulationTest, ReportsOneZoneAndMovesCopiesOnceThereAreThree) {
  zones_.assign(zones_.size(), 'a');
  MaintainedCollection collection = CreateCollection();
  collection.UpsertRows(0, 8000);
  ASSERT_OK(collection.Compact());
  EXPECT_THAT(GetWarnings(collection),
              ElementsAre(HasSubstr("zone count is 1 for live workers")));

  zones_ = GetParam();
  SimulatedNodes& nodes = collection.GetNodes();
  for (size_t i = 0; i < zones_.size(); ++i) {
    nodes.CrashNode(i);
    nodes.StartNode(i);
    ASSERT_TRUE(nodes.WaitUntilReady());
  }
  ASSERT_TRUE(nodes.RunUntil([&] { return IsSpread(collection); }, 1min));
  ASSERT_TRUE(nodes.WaitUntilReady());
  ExpectSurvivalOfEachZone(collection);
}

INSTANTIATE_TEST_SUITE_P(, ZoneSimulationTest,
                         testing::Values("aabbcc", "aaaaabc"));

}  // namespace
}  // namespace sivf
