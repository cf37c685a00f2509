#include "coordinator/fanout/segment_fanout.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "coordinator/fanout/fanout_driver.h"
#include "metadata/unloaded_segment.h"
#include "simulation/random.h"

namespace sivf {
namespace {

using State = SegmentFanout::State;
using testing::ElementsAre;

constexpr const char* kLocalNodeId = "l";
constexpr MonotonicTime kStart{1h};
constexpr MonotonicTime kDeadline = kStart + 1s;
constexpr MonotonicTime kHedgeTime =
    kStart + SegmentFanout::kMessageWork + WorkerTracker::kMinHedgeDelay;

class SegmentFanoutTest : public testing::Test {
 protected:
  // Segment i + 1 is held by the nodes named by the letters of `holders[i]`.
  SegmentFanout StartFanout(const std::vector<std::string>& holders,
                            Duration work = 0s) {
    ReadTargets targets;
    for (const std::string& letters : holders) {
      proto::SegmentInfo& segment = segments_.emplace_back();
      segment.set_segment_id(targets.size() + 1);
      SegmentGroup& group = groups_.emplace_back();
      group.segments = {&segment};
      for (const char letter : letters) group.node_ids.emplace_back(1, letter);
      targets.push_back({&group, work});
    }
    return {targets, tracker_, kStart, kDeadline};
  }

  static std::string GetAskedNodes(const SegmentFanout& fanout) {
    std::string letters;
    for (const auto& attempt : fanout.GetAttempts()) letters += attempt.node_id;
    return letters;
  }

  std::deque<proto::SegmentInfo> segments_;
  std::deque<SegmentGroup> groups_;
  WorkerTracker tracker_{kLocalNodeId};
};

TEST_F(SegmentFanoutTest, PrefersHolderWithLessOutstandingWork) {
  tracker_.RecordRequest("a", 5ms, kStart);
  EXPECT_EQ(GetAskedNodes(StartFanout({"ab", "ac"})), "bc");
}

TEST_F(SegmentFanoutTest, AvoidsSilentHolderDespiteLessOutstandingWork) {
  tracker_.RecordRequest("a", 1ms, kStart - 1s);
  tracker_.RecordRequest("b", 100ms, kStart);
  EXPECT_EQ(GetAskedNodes(StartFanout({"ab"})), "b");
}

TEST_F(SegmentFanoutTest, SendsSmallReadToFewWorkers) {
  EXPECT_EQ(GetAskedNodes(StartFanout({"bc", "ab", "bd"})), "b");
}

TEST_F(SegmentFanoutTest, PrefersLaterHoldersThatCoverMoreGroups) {
  EXPECT_EQ(GetAskedNodes(StartFanout({"ay", "by", "cy", "dz", "ez"})), "yz");
}

TEST_F(SegmentFanoutTest, AsksTwoWorkersOfARingOfFourUnlessTheWorkIsLarge) {
  const std::vector<std::string> ring = {"ab", "bc", "cl", "la"};
  EXPECT_EQ(GetAskedNodes(StartFanout(ring, 3ms)), "bl");
  EXPECT_EQ(GetAskedNodes(StartFanout(ring, 50ms)).size(), 4);
  tracker_.RecordRequest(kLocalNodeId, 2ms, kStart);
  tracker_.RecordRequest("b", 2ms, kStart);
  EXPECT_EQ(GetAskedNodes(StartFanout(ring, 3ms)), "ac");
}

TEST_F(SegmentFanoutTest, SendsOneRequestPerWorkerAndModel) {
  StartFanout({"ab", "ac", "ab"});
  groups_[2].model_index = 1;
  SegmentFanout fanout({{&groups_[0]}, {&groups_[2]}, {&groups_[1]}}, tracker_,
                       kStart, kDeadline);
  ASSERT_EQ(GetAskedNodes(fanout), "aa");
  EXPECT_THAT(GetSegmentIds(fanout.GetAttempts()[0].targets),
              ElementsAre(1, 2));
  EXPECT_THAT(GetSegmentIds(fanout.GetAttempts()[1].targets), ElementsAre(3));
}

TEST_F(SegmentFanoutTest, AvoidsSlowHolderUntilItsSamplesExpire) {
  for (int i = 0; i < 100; ++i) {
    for (const std::string node_id : {"a", "b", "c", "d"}) {
      tracker_.RecordRequest(node_id, 1ms, kStart);
      tracker_.RecordResponse(node_id, 1ms, node_id == "b" ? 30ms : 5ms,
                              kStart);
    }
  }
  EXPECT_EQ(GetAskedNodes(StartFanout({"bc", "ab", "bd"})), "acd");
  tracker_.RecordRequest("a", 8ms, kStart);
  EXPECT_LT(tracker_.GetCost("a", kStart), tracker_.GetCost("b", kStart));
  EXPECT_EQ(tracker_.GetCost("b", kStart + 10s), WorkerTracker::Cost());
}

TEST_F(SegmentFanoutTest, MovesLessWorkAmongFewWorkers) {
  const auto record_response = [&](char letter, Duration latency) {
    tracker_.RecordRequest({letter}, 1ms, kStart);
    tracker_.RecordResponse({letter}, 1ms, latency, kStart);
  };
  for (const char letter : {'a', 'b', 'c'}) record_response(letter, 1ms);
  record_response('d', 30ms);
  EXPECT_GT(tracker_.GetHedgeAge(2ms), tracker_.GetHedgeDelay() + 20ms);
  EXPECT_EQ(tracker_.GetCost("d", kStart + 1s), WorkerTracker::Cost());

  for (const char letter : {'e', 'f', 'g', 'h'}) record_response(letter, 1ms);
  EXPECT_EQ(tracker_.GetHedgeAge(2ms), tracker_.GetHedgeDelay() + 2ms);
  EXPECT_GT(tracker_.GetCost("d", kStart + 1s), WorkerTracker::Cost());
}

TEST_F(SegmentFanoutTest, DoesNotCountWorkersThatLeftTheCluster) {
  const auto get_extra_hedge_age = [&](std::string_view letters,
                                       MonotonicTime now) {
    for (const char letter : letters) {
      tracker_.RecordRequest({letter}, 1ms, now);
      tracker_.RecordResponse({letter}, 1ms, 1ms, now);
    }
    return tracker_.GetHedgeAge(2ms) - tracker_.GetHedgeDelay() - 2ms;
  };
  constexpr Duration kIdleTime = WorkerTracker::kMaxIdleTime;
  EXPECT_EQ(get_extra_hedge_age("abcdefgh", kStart), 0ms);
  EXPECT_EQ(get_extra_hedge_age("abcdefgh", kStart + (kIdleTime / 2)), 0ms);
  EXPECT_EQ(get_extra_hedge_age("abc", kStart + kIdleTime), 0ms);
  EXPECT_EQ(get_extra_hedge_age("abc", kStart + (2 * kIdleTime)), 32ms);
}

TEST_F(SegmentFanoutTest, FailsOverAtOnce) {
  SegmentFanout fanout = StartFanout({"ab"});
  fanout.HandleOutcome(0, /*is_success=*/false, kStart);
  fanout.HandleTimeout(kStart);
  ASSERT_EQ(GetAskedNodes(fanout), "ab");
  fanout.HandleOutcome(1, /*is_success=*/true, kStart);
  EXPECT_TRUE(fanout.IsComplete());
}

TEST_F(SegmentFanoutTest, LateResponseSupersedesItsHedges) {
  tracker_.RecordRequest("b", 5ms, kStart);
  tracker_.RecordRequest("c", 5ms, kStart);
  SegmentFanout fanout = StartFanout({"ab", "ac"});
  ASSERT_EQ(fanout.HandleTimeout(kStart), kHedgeTime);
  fanout.HandleTimeout(kHedgeTime);
  ASSERT_EQ(GetAskedNodes(fanout), "abc");

  fanout.HandleOutcome(1, /*is_success=*/true, kHedgeTime);
  EXPECT_THAT(GetSegmentIds(fanout.GetMissingTargets()), ElementsAre(2));
  fanout.HandleOutcome(0, /*is_success=*/true, kHedgeTime);
  EXPECT_TRUE(fanout.IsComplete());
  EXPECT_EQ(fanout.GetAttempts()[1].state, State::kSuperseded);
}

TEST_F(SegmentFanoutTest, HedgesOnlyOnceOtherWorkersHaveAnswered) {
  SegmentFanout fanout = StartFanout({"aw", "bx", "cy", "dz"});
  fanout.HandleTimeout(kHedgeTime);
  ASSERT_EQ(GetAskedNodes(fanout), "abcd");
  fanout.HandleOutcome(0, /*is_success=*/true, kHedgeTime);
  fanout.HandleOutcome(1, /*is_success=*/true, kHedgeTime);
  fanout.HandleTimeout(kHedgeTime + WorkerTracker::kMinHedgeDelay);
  EXPECT_EQ(GetAskedNodes(fanout), "abcdyz");
}

TEST_F(SegmentFanoutTest, AvoidsAHolderWhoseStallHasJustBegun) {
  tracker_.RecordRequest("a", 100us, kStart - WorkerTracker::kMinHedgeDelay);
  ASSERT_FALSE(tracker_.GetCost("a", kStart).first);
  EXPECT_EQ(GetAskedNodes(StartFanout({"ab"})), "b");
}

TEST_F(SegmentFanoutTest, DelaysAHedgeByTheQueueOfAHolderButNotItsLatency) {
  for (const std::string node_id : {"b", "d"}) {
    for (int i = 0; i < 100; ++i) {
      tracker_.RecordRequest(node_id, 1ms, kStart);
      tracker_.RecordResponse(node_id, 1ms, 41ms, kStart);
      tracker_.RecordWorkerTime(node_id, 1ms, node_id == "b" ? 41ms : 1ms);
    }
  }
  // Restores the mean of all workers.
  for (int i = 0; i < 1000; ++i) {
    tracker_.RecordRequest("e", 1ms, kStart);
    tracker_.RecordResponse("e", 1ms, 1ms, kStart);
  }
  SegmentFanout fanout = StartFanout({"ab", "cd"});
  fanout.HandleTimeout(kStart + 30ms);
  EXPECT_EQ(GetAskedNodes(fanout), "acd");
  fanout.HandleTimeout(kStart + 100ms);
  EXPECT_EQ(GetAskedNodes(fanout), "acd");
  fanout.HandleTimeout(kStart + 110ms);
  EXPECT_EQ(GetAskedNodes(fanout), "acdb");
}

TEST_F(SegmentFanoutTest, DelaysAHedgeWhileAllResponsesAreLate) {
  for (int i = 0; i < 1000; ++i) {
    tracker_.RecordRequest("c", 1ms, kStart);
    tracker_.RecordResponse("c", 1ms, 26ms, kStart);
    tracker_.RecordWorkerTime("c", 1ms, 1ms);
  }
  SegmentFanout fanout = StartFanout({"ab"});
  fanout.HandleTimeout(kStart + 45ms);
  EXPECT_EQ(GetAskedNodes(fanout), "a");
  fanout.HandleTimeout(kStart + 55ms);
  EXPECT_EQ(GetAskedNodes(fanout), "ab");
}

TEST_F(SegmentFanoutTest, HedgesToASilentHolderOnlyOnceItHasAnswered) {
  tracker_.RecordRequest("b", 1ms, kStart - 10ms);
  SegmentFanout fanout = StartFanout({"ab"});
  fanout.HandleTimeout(kStart + 100ms);
  EXPECT_EQ(GetAskedNodes(fanout), "a");
  tracker_.RecordResponse("b", 1ms, 120ms, kStart + 110ms);
  fanout.HandleTimeout(kStart + 110ms);
  EXPECT_EQ(GetAskedNodes(fanout), "ab");
}

TEST_F(SegmentFanoutTest, HedgesBeforeDeadlineWithoutBudget) {
  while (tracker_.TryChargeHedge()) {
  }
  SegmentFanout fanout = StartFanout({"ab"});
  fanout.HandleTimeout(kHedgeTime);
  EXPECT_EQ(GetAskedNodes(fanout), "a");
  fanout.HandleTimeout(kStart + 250ms);
  EXPECT_EQ(GetAskedNodes(fanout), "ab");
}

TEST_F(SegmentFanoutTest, HedgesWithoutBudgetOnlyToAHolderWithoutABacklog) {
  for (const char letter : std::string("cdefgh")) {
    tracker_.RecordRequest({letter}, 1ms, kStart);
  }
  for (int i = 0; i < 3; ++i) tracker_.RecordRequest("b", 1ms, kStart);
  tracker_.RecordResponse("b", 1ms, 300ms, kStart);
  while (tracker_.TryChargeHedge()) {
  }
  // Worker a is the eighth.
  tracker_.RecordRequest("a", 1us, kStart);
  SegmentFanout fanout = StartFanout({"ab"});
  fanout.HandleTimeout(kStart + 250ms);
  EXPECT_EQ(GetAskedNodes(fanout), "a");

  tracker_.RecordResponse("b", 1ms, 10ms, kStart + 300ms);
  fanout.HandleTimeout(kStart + 300ms);
  EXPECT_EQ(GetAskedNodes(fanout), "ab");
}

TEST_F(SegmentFanoutTest, HedgesOnlyLateAndWithinBudgetIfFewWorkersAllLag) {
  for (const std::string node_id : {"a", "b"}) {
    tracker_.RecordRequest(node_id, 1ms, kStart);
    tracker_.RecordRequest(node_id, 1s, kStart);
    tracker_.RecordResponse(node_id, 1ms, 300ms, kStart);
    tracker_.RecordWorkerTime(node_id, 1ms, 300ms);
  }
  SegmentFanout fanout = StartFanout({"ab"});
  fanout.HandleTimeout(kStart + 240ms);
  EXPECT_EQ(GetAskedNodes(fanout), "a");
  while (tracker_.TryChargeHedge()) {
  }
  fanout.HandleTimeout(kStart + 250ms);
  EXPECT_EQ(GetAskedNodes(fanout), "a");
  for (size_t i = 0; i < WorkerTracker::kRequestsPerHedge; ++i) {
    tracker_.AddHedgeCredit();
  }
  fanout.HandleTimeout(kStart + 260ms);
  EXPECT_EQ(GetAskedNodes(fanout), "ab");
}

TEST_F(SegmentFanoutTest, OnlyResponsesToFirstAttemptsEarnHedges) {
  while (tracker_.TryChargeHedge()) {
  }
  for (size_t i = 0; i < WorkerTracker::kRequestsPerHedge; ++i) {
    EXPECT_FALSE(tracker_.TryChargeHedge());
    SegmentFanout fanout = StartFanout({"ab"});
    fanout.HandleTimeout(kStart + 250ms);
    fanout.HandleOutcome(1, /*is_success=*/true, kStart + 250ms);
    fanout.HandleOutcome(0, /*is_success=*/true, kStart + 250ms);
  }
  EXPECT_TRUE(tracker_.TryChargeHedge());
  EXPECT_FALSE(tracker_.TryChargeHedge());
}

// Nodes a and b never reply; the others fail or reply at random times.
TEST_F(SegmentFanoutTest, AcceptsEachReachableSegmentExactlyOnce) {
  const std::vector<std::string> holders = {"ab", "ac", "bd",  "cd",
                                            "ba", "ae", "abe", "cde"};
  for (uint64_t seed = 0; seed < 5000; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    Random random(seed);
    SegmentFanout fanout = StartFanout(holders);
    const auto& attempts = fanout.GetAttempts();
    for (MonotonicTime now = kStart; now < kDeadline; now += 2ms) {
      const size_t index = random.GenerateIndex(attempts.size());
      if (attempts[index].node_id > "b") {
        fanout.HandleOutcome(
            index, now > kStart + 100ms || random.GenerateBool(), now);
      }
      fanout.HandleTimeout(now);
    }

    std::vector<SegmentId> accepted_ids;
    for (const auto& attempt : attempts) {
      if (attempt.state != State::kAccepted) continue;
      for (const ReadTarget& target : attempt.targets) {
        accepted_ids.push_back(target.group->segments.front()->segment_id());
      }
    }
    ASSERT_THAT(accepted_ids, testing::UnorderedElementsAre(2, 3, 4, 6, 7, 8));
    ASSERT_THAT(GetSegmentIds(fanout.GetMissingTargets()), ElementsAre(1, 5));
  }
}

TEST(UnloadedSegmentTest, ParsesOnlyItsOwnError) {
  const absl::Status error = MakeUnloadedSegmentError(42, "a.segment");
  EXPECT_EQ(ParseUnloadedSegmentId(error), 42);
  EXPECT_EQ(ParseUnloadedSegmentId(AddContext(error, "node a")), 42);
  EXPECT_FALSE(ParseUnloadedSegmentId(absl::OkStatus()));
  EXPECT_FALSE(ParseUnloadedSegmentId(absl::UnavailableError("segment 42")));
}

// Node a never replies. Node b cannot read the segments 2, 5, 6 and 9, and node
// c the segments 6 and 7. The read does not need the segments 4 and 9.
TEST_F(SegmentFanoutTest, MissesOnlyNeededSegmentsWithoutAReadableCopy) {
  const auto manifest = std::make_shared<proto::Manifest>();
  manifest->add_models()->set_list_count(1);
  for (const std::string_view letters : {"ab", "bc", "ba", "ac"}) {
    for (int i = 0; i < 4; ++i) {
      proto::SegmentInfo& segment = *manifest->add_segments();
      segment.set_segment_id(manifest->segments_size());
      segment.set_list_end(1);
      for (const char letter : letters) segment.add_node_ids(NodeId(1, letter));
    }
  }
  const SegmentLayout layout(manifest);
  ReadTargets targets;
  for (const SegmentGroup& group : layout.GetGroups()) {
    targets.push_back({&group});
  }
  const std::map<NodeId, std::vector<SegmentId>> unreadable_ids = {
      {"b", {2, 5, 6, 9}}, {"c", {6, 7}}};
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    Random random(seed);
    SegmentFanout fanout(targets, tracker_, kStart, kDeadline,
                         [](const proto::SegmentInfo* segment) {
                           return segment->segment_id() != 4 &&
                                  segment->segment_id() != 9;
                         });
    const auto& attempts = fanout.GetAttempts();
    for (MonotonicTime now = kStart; now < kDeadline; now += 2ms) {
      for (size_t i = 0; i < attempts.size(); ++i) {
        if (attempts[i].node_id == "a" ||
            attempts[i].state != State::kOutstanding || random.GenerateBool()) {
          continue;
        }
        const std::vector<SegmentId> ids = GetSegmentIds(attempts[i].targets);
        const auto id = std::ranges::find_first_of(
            ids, unreadable_ids.at(attempts[i].node_id));
        if (id == ids.end()) {
          fanout.HandleOutcome(i, /*is_success=*/true, now);
        } else {
          fanout.HandleUnreadableSegment(i, *id, now);
        }
      }
      fanout.HandleTimeout(now);
    }

    ReadTargets accepted;
    for (const auto& attempt : attempts) {
      if (attempt.state != State::kAccepted) continue;
      std::ranges::copy(attempt.targets, std::back_inserter(accepted));
    }
    ASSERT_THAT(GetSegmentIds(accepted),
                ElementsAre(1, 3, 5, 7, 8, 10, 11, 12, 13, 14, 15, 16));
    ASSERT_THAT(GetSegmentIds(fanout.GetMissingTargets()), ElementsAre(2, 6));
    ASSERT_FALSE(fanout.IsComplete());
    ASSERT_LT(attempts.size(), 200);
  }
}

}  // namespace
}  // namespace sivf
