// Searches of list-range segments on enough workers for a seed round.

#include <algorithm>
#include <functional>
#include <numeric>
#include <optional>
#include <ranges>
#include <set>
#include <vector>

#include "base/async.h"
#include "metadata/manifest.h"
#include "node/maintained_collection.h"

namespace sivf {
namespace {

constexpr size_t kNodeCount = 8;
constexpr size_t kRowCount = 30'000;

class SeededSearchTest : public testing::Test {
 protected:
  SeededSearchTest() : collection_({.node_count = kNodeCount}) {
    EXPECT_OK(collection_.WaitForJob(
        collection_.StartImport({collection_.GenerateRows(0, kRowCount)})));
    EXPECT_OK(collection_.Compact(/*is_full=*/true));
    // Recent segments, deleted rows and a tail take part too.
    collection_.UpsertRows(0, 2000);
    EXPECT_OK(collection_.Compact());
    collection_.DeleteRows(1000, 2000);
    collection_.UpsertRows(kRowCount, 100);
  }

  std::vector<SearchResult> Search(const SearchOptions& options) {
    auto results = collection_.GetNodes().Search(
        collection_.GetClientIndex(), MaintainedCollection::kName,
        queries_.GetVectors(), options);
    EXPECT_OK(results);
    return std::move(results).value_or(std::vector<SearchResult>());
  }

  struct TimedResult {
    SearchResult result;
    Duration latency{};
  };

  // Sends each query as its own request, `interval` apart, announcing the next.
  std::vector<TimedResult> SearchInBurst(const SearchOptions& options,
                                         Duration interval,
                                         bool is_ended = true) {
    SimulatedNodes& nodes = collection_.GetNodes();
    EventLoop& loop = nodes.GetContext(collection_.GetClientIndex()).loop;
    std::vector<TimedResult> results(queries_.ids.size());
    for (size_t i = 0; i < results.size(); ++i) {
      SearchRequest request{
          .queries = MakeRequestVectors(queries_.GetVectors().GetRows(i, 1)),
          .options = options,
          .arrival_time = loop.GetTime(),
          .has_successor = !is_ended || i + 1 < results.size()};
      Spawn(
          loop,
          GetService().Search(MaintainedCollection::kName, std::move(request)),
          [&, i, start_time = loop.GetTime()](const auto& outcome) {
            ASSERT_OK(outcome);
            results[i] = {outcome->at(0), loop.GetTime() - start_time};
          });
      nodes.RunFor(interval);
    }
    nodes.RunFor(2 * options.timeout);
    return results;
  }

  Service& GetService() {
    return collection_.GetNodes().GetService(collection_.GetClientIndex());
  }

  uint64_t CountBatches() {
    const Histogram sizes = GetService().GetMetrics().batch_sizes;
    return std::reduce(sizes.GetCounts().begin(), sizes.GetCounts().end());
  }

  // Returns a segment that neither the client's node nor two log replicas hold.
  proto::SegmentInfo FindSegmentToCutOff() {
    const std::vector<NodeId> replicas =
        collection_.GetCollection().GetLog().GetStatus().replica_node_ids;
    for (const auto& segment : collection_.GetManifest().segments()) {
      if (!IsHolder(segment, GetClientNodeId()) &&
          !std::ranges::all_of(segment.node_ids(), [&](const NodeId& id) {
            return std::ranges::count(replicas, id) > 0;
          })) {
        return segment;
      }
    }
    ADD_FAILURE() << "no such segment";
    return {};
  }

  void ExpectEqualHolders(const std::vector<SegmentId>& ids,
                          const proto::SegmentInfo& segment) {
    for (const SegmentId id : ids) {
      EXPECT_TRUE(std::ranges::is_permutation(
          FindSegment(collection_.GetManifest(), id)->node_ids(),
          segment.node_ids()));
    }
  }

  NodeId GetClientNodeId() const {
    return SimulatedNodes::GetNodeId(collection_.GetClientIndex());
  }

  void PauseNode(const NodeId& node_id) {
    collection_.GetNodes().PauseNode(std::stoul(node_id.substr(1)));
  }

  MaintainedCollection collection_;
  RowBatch queries_ = collection_.GenerateRows(0, 200);
};

// Per-segment routing has one round and no threshold.
TEST_F(SeededSearchTest, EqualsPerSegmentRouting) {
  for (const uint32_t k : {1, 50, 3000}) {
    for (const bool is_exact : {false, true}) {
      SearchOptions options{.k = k, .probe_count = 12, .is_exact = is_exact};
      const std::vector<SearchResult> actual = Search(options);
      options.force_per_segment_routing = true;
      const std::vector<SearchResult> expected = Search(options);
      ASSERT_EQ(actual.size(), queries_.ids.size());
      for (size_t i = 0; i < actual.size(); ++i) {
        ASSERT_EQ(actual[i].hits.size(), k);
        ASSERT_EQ(actual[i].hits, expected[i].hits) << "k=" << k << " i=" << i;
        ASSERT_EQ(actual[i].stats.probe_count, expected[i].stats.probe_count);
      }
    }
  }
}

TEST_F(SeededSearchTest, PredictedThresholdsChangeNoResult) {
  for (const uint32_t k : {1, 50}) {
    for (int round = 0; round < 8; ++round) {
      queries_ = collection_.GenerateRows(0, 200);
      SearchOptions options{.k = k, .probe_count = 12, .allow_partial = true};
      collection_.GetNodes().RunFor(1s);
      collection_.DeleteRows(Search(options).at(0).hits.at(0).id, 1);
      options.allow_partial = false;
      const std::vector<SearchResult> actual = Search(options);
      options.force_per_segment_routing = true;
      for (size_t i = 0; const SearchResult& expected : Search(options)) {
        ASSERT_EQ(actual[i].hits, expected.hits) << "k=" << k << " i=" << i;
        ASSERT_EQ(actual[i].stats.probe_count, expected.stats.probe_count);
        ASSERT_EQ(actual[i++].stats.scanned_row_count,
                  expected.stats.scanned_row_count);
      }
    }
  }
  EXPECT_GT(GetService().GetMetrics().sufficient_prediction_count, 1000);
  EXPECT_GT(GetService().GetMetrics().repeated_prediction_count, 10);
}

// ClusterSimulationTest has too few nodes and rows for predictions.
TEST_F(SeededSearchTest, PredictedThresholdsChangeNoResultUnderRandomFaults) {
  SimulatedNodes& nodes = collection_.GetNodes();
  EventLoop& loop = nodes.GetContext(collection_.GetClientIndex()).loop;
  Random& random = nodes.GetRandom();
  const SearchOptions options{.k = 10, .probe_count = 12, .timeout = 10s};
  SearchOptions reference_options = options;
  reference_options.force_per_segment_routing = true;
  for (int round = 0; round < 16; ++round) {
    const size_t node = (collection_.GetClientIndex() + 1 +
                         random.GenerateIndex(kNodeCount - 1)) %
                        kNodeCount;
    const std::vector<std::function<void()>> faults = {
        [&] { nodes.RestartNode(node); }, [&] { nodes.PauseNode(node); },
        [&] { nodes.IsolateNode(node); },
        [&] {
          nodes.GetNetwork().GetConditions() = {.delay = {50us, 20ms},
                                                .duplication_probability = 0.1};
        }};
    queries_ = collection_.GenerateRows(0, 100);
    collection_.UpsertRows(random.GenerateIndex(kRowCount), 50);
    if (round % 5 == 4) ASSERT_OK(collection_.Compact());
    collection_.DeleteRows(random.GenerateIndex(kRowCount), 200);

    std::optional<absl::StatusOr<std::vector<SearchResult>>> actual;
    Spawn(loop,
          GetService().Search(MaintainedCollection::kName,
                              {MakeRequestVectors(queries_.GetVectors()),
                               options, loop.GetTime()}),
          [&](auto results) { actual = std::move(results); });
    nodes.RunFor(random.GenerateDuration({0us, 2ms}));
    faults[round % faults.size()]();
    ASSERT_TRUE(nodes.RunUntil([&] { return actual.has_value(); }, 1min));
    nodes.HealPartitions();
    nodes.ResumeNode(node);
    nodes.GetNetwork().GetConditions() = {};
    ASSERT_TRUE(nodes.WaitUntilReady());

    ASSERT_OK_AND_ASSIGN(const auto results, *actual);
    for (size_t i = 0; const auto& expected : Search(reference_options)) {
      ASSERT_EQ(results[i++].hits, expected.hits) << "round=" << round;
    }
  }
  EXPECT_GT(GetService().GetMetrics().sufficient_prediction_count, 500);
  EXPECT_GT(GetService().GetMetrics().repeated_prediction_count, 0);
}

TEST_F(SeededSearchTest, RefusesPredictedSearchOfSilentHolders) {
  const SearchOptions options{.k = 50, .probe_count = 12};
  for (int round = 0; round < 3; ++round) Search(options);
  ASSERT_GT(GetService().GetMetrics().sufficient_prediction_count, 0);
  const proto::SegmentInfo cut_off = FindSegmentToCutOff();
  for (const NodeId& node_id : cut_off.node_ids()) PauseNode(node_id);
  const auto results = collection_.GetNodes().Search(
      collection_.GetClientIndex(), MaintainedCollection::kName,
      queries_.GetVectors(), options);
  const std::vector<SegmentId> ids = GetMissingSegmentIds(results.status());
  EXPECT_FALSE(ids.empty()) << results.status();
  ExpectEqualHolders(ids, cut_off);
}

// Without `allow_partial`, the segments are searched at an older snapshot.
TEST_F(SeededSearchTest, EqualsSearchOfFreshSnapshotRightAfterDeletes) {
  SearchOptions options{.k = 10, .probe_count = 12};
  for (const size_t deleted_count : {1, 2, 3, 10}) {
    collection_.GetNodes().RunFor(1s);
    const std::vector<SearchResult> before = Search(options);
    for (size_t i = 0; i < deleted_count; ++i) {
      collection_.DeleteRows(before[0].hits[i].id, 1);
    }
    const std::vector<SearchResult> actual = Search(options);
    options.allow_partial = true;
    const std::vector<SearchResult> expected = Search(options);
    options.allow_partial = false;
    ASSERT_NE(expected[0].hits, before[0].hits);
    for (size_t i = 0; i < actual.size(); ++i) {
      ASSERT_EQ(actual[i].hits, expected[i].hits) << deleted_count;
      ASSERT_EQ(actual[i].snapshot_version, expected[i].snapshot_version);
    }
  }
}

// The coordinator pauses at each phase of a search in turn, while a hit is
// deleted and compacted away. After the longer pause, the workers have removed
// the files of the old snapshot.
TEST_F(SeededSearchTest, FinishesOnOneSnapshotWhenPausedBetweenPhases) {
  SimulatedNodes& nodes = collection_.GetNodes();
  const size_t coordinator = (collection_.GetClientIndex() + 1) % kNodeCount;
  const SearchOptions options{.k = 10, .probe_count = 12, .timeout = 60s};
  const MatrixView query = queries_.GetVectors().GetRows(0, 1);
  size_t old_snapshot_count = 0;
  size_t new_snapshot_count = 0;
  bool was_finished = false;
  for (int step = 0; !was_finished; ++step) {
    SCOPED_TRACE(step);
    ASSERT_TRUE(nodes.WaitUntilReady());
    nodes.RunFor(1s);
    const SearchResult before = Search(options).at(0);
    std::optional<absl::StatusOr<std::vector<SearchResult>>> results;
    Spawn(nodes.GetContext(coordinator).loop,
          nodes.GetService(coordinator)
              .Search(MaintainedCollection::kName,
                      {MakeRequestVectors(query), options,
                       nodes.GetContext(coordinator).loop.GetTime()}),
          [&](absl::StatusOr<std::vector<SearchResult>> outcome) {
            results = std::move(outcome);
          });
    nodes.RunFor(step * 200us);
    was_finished = results.has_value();
    nodes.PauseNode(coordinator);
    collection_.DeleteRows(before.hits[0].id, 1);
    const LogIndex delete_index =
        collection_.GetCollection().GetLatestSnapshot().index;
    ASSERT_OK(collection_.Compact(/*is_full=*/true));
    nodes.RunFor(step % 2 * 2 * Collection::kSnapshotRetention);
    const SearchResult after = Search(options).at(0);
    nodes.ResumeNode(coordinator);
    ASSERT_TRUE(nodes.RunUntil([&] { return results.has_value(); }, 1min));
    ASSERT_OK(*results);
    const SearchResult& result = (*results)->at(0);
    const bool is_old = result.snapshot_version < delete_index;
    EXPECT_EQ(result.hits, is_old ? before.hits : after.hits);
    if (!was_finished) ++(is_old ? old_snapshot_count : new_snapshot_count);
  }
  EXPECT_GT(old_snapshot_count, 0);
  EXPECT_GT(new_snapshot_count, 0);
}

TEST_F(SeededSearchTest, AsksOnlyWorkersOfProbedLists) {
  for (const SearchResult& result : Search({.k = 1, .probe_count = 1})) {
    EXPECT_EQ(result.stats.worker_count, 1);
    EXPECT_EQ(result.stats.routing_count, 1);
  }
}

TEST_F(SeededSearchTest, AsksOnlyWorkersOfProbedListsUnderTwoModels) {
  ASSERT_OK(collection_.WaitForJob(
      collection_.StartImport({collection_.GenerateRows(2 * kRowCount, 900)},
                              collection_.GenerateRows(0, 5))));
  for (const uint32_t probe_count : {0, 1, 12}) {
    SearchOptions options{.k = 1, .probe_count = probe_count};
    const std::vector<SearchResult> actual = Search(options);
    options.force_per_segment_routing = true;
    for (size_t i = 0; const SearchResult& expected : Search(options)) {
      const SearchResult& result = actual.at(i++);
      ASSERT_EQ(result.hits, expected.hits) << "probe_count=" << probe_count;
      ASSERT_EQ(result.stats.scanned_row_count,
                expected.stats.scanned_row_count);
      ASSERT_FALSE(result.is_routing_shared);
      if (probe_count != 1) continue;
      ASSERT_LE(result.stats.worker_count, 2);
      ASSERT_EQ(result.stats.routing_count, 2);
    }
  }
}

TEST_F(SeededSearchTest, AnswersWithin80MsWhileAWorkerIsPaused) {
  PauseNode(FindSegmentToCutOff().node_ids(0));
  Duration max_latency{};
  for (const TimedResult& timed :
       SearchInBurst({.k = 50, .probe_count = 12}, 200us)) {
    ASSERT_EQ(timed.result.hits.size(), 50);
    max_latency = std::max(max_latency, timed.latency);
  }
  RecordProperty("max_latency_us", static_cast<int>(max_latency / 1us));
  EXPECT_LT(max_latency, 80ms);
  EXPECT_GT(GetService().GetMetrics().fanout.hedge_count, 0);
}

TEST_F(SeededSearchTest, NamesOnlySegmentsWithoutResponsiveHolder) {
  const SearchOptions options{.k = 50, .probe_count = 8, .allow_partial = true};
  const std::vector<SearchResult> expected = Search(options);
  const proto::SegmentInfo cut_off = FindSegmentToCutOff();
  PauseNode(cut_off.node_ids(0));
  for (size_t i = 0; const SearchResult& result : Search(options)) {
    ASSERT_THAT(result.missing_segment_ids, testing::IsEmpty());
    ASSERT_EQ(result.hits, expected[i++].hits);
  }

  PauseNode(cut_off.node_ids(1));
  size_t partial_count = 0;
  for (size_t i = 0; const SearchResult& result : Search(options)) {
    const std::vector<SegmentId>& ids = result.missing_segment_ids;
    EXPECT_EQ(std::set(ids.begin(), ids.end()).size(), ids.size());
    ExpectEqualHolders(ids, cut_off);
    EXPECT_TRUE(!ids.empty() || result.hits == expected[i].hits) << "i=" << i;
    partial_count += !ids.empty();
    ++i;
  }
  EXPECT_GT(partial_count, 0);
  EXPECT_LT(partial_count, queries_.ids.size());
}

TEST_F(SeededSearchTest, PartialSearchRunsItsLaterRoundsOnTheOtherSegments) {
  const proto::SegmentInfo cut_off = FindSegmentToCutOff();
  for (const NodeId& node_id : cut_off.node_ids()) PauseNode(node_id);
  for (const bool is_per_segment : {false, true}) {
    // One list has fewer than k rows, so each search widens.
    SearchOptions options{.k = 1000, .probe_count = 1, .allow_partial = true};
    options.force_per_segment_routing = is_per_segment;
    size_t partial_count = 0;
    for (const SearchResult& result : Search(options)) {
      const std::vector<SegmentId>& ids = result.missing_segment_ids;
      EXPECT_EQ(std::set(ids.begin(), ids.end()).size(), ids.size());
      ExpectEqualHolders(ids, cut_off);
      ASSERT_EQ(result.hits.size(), options.k);
      partial_count += !ids.empty();
    }
    EXPECT_GT(partial_count, 0);
  }
}

TEST_F(SeededSearchTest, PartialSearchIsCompleteIfHoldersAnswerLate) {
  const SearchOptions options{
      .k = 1000, .probe_count = 1, .allow_partial = true};
  const std::vector<SearchResult> expected = Search(options);
  const proto::SegmentInfo cut_off = FindSegmentToCutOff();
  for (const NodeId& node_id : cut_off.node_ids()) PauseNode(node_id);
  SimulatedNodes& nodes = collection_.GetNodes();
  EventLoop& loop = nodes.GetContext(collection_.GetClientIndex()).loop;
  std::optional<absl::StatusOr<std::vector<SearchResult>>> actual;
  Spawn(loop,
        GetService().Search(MaintainedCollection::kName,
                            {MakeRequestVectors(queries_.GetVectors()), options,
                             loop.GetTime()}),
        [&](auto results) { actual = std::move(results); });
  nodes.RunFor(options.timeout * 4 / 5);
  ASSERT_FALSE(actual.has_value());
  for (size_t node = 0; node < kNodeCount; ++node) nodes.ResumeNode(node);
  ASSERT_TRUE(nodes.RunUntil([&] { return actual.has_value(); }, 1min));
  ASSERT_OK_AND_ASSIGN(const auto results, *actual);
  for (size_t i = 0; const SearchResult& result : results) {
    ASSERT_THAT(result.missing_segment_ids, testing::IsEmpty());
    ASSERT_EQ(result.hits, expected[i++].hits);
  }
}

TEST_F(SeededSearchTest, AnnouncedBurstIsOneBatchWithTheSameResults) {
  const SearchOptions options{.k = 10, .probe_count = 12};
  const std::vector<SearchResult> expected = Search(options);
  for (const bool is_ended : {true, false}) {
    const auto batch_count = CountBatches();
    // Longer than the delay of an unannounced batch.
    const auto actual =
        SearchInBurst(options, Duration(15ms) / std::ssize(expected), is_ended);
    EXPECT_EQ(CountBatches(), batch_count + 1);
    for (size_t i = 0; i < actual.size(); ++i) {
      ASSERT_EQ(actual[i].result.hits, expected[i].hits) << "i=" << i;
      ASSERT_EQ(actual[i].result.stats.routing_count, 1);
    }
  }
}

TEST_F(SeededSearchTest, BatchDelayGrowsWithTheRunningQueriesPerWorker) {
  SimulatedNodes& nodes = collection_.GetNodes();
  EventLoop& loop = nodes.GetContext(collection_.GetClientIndex()).loop;
  SearchOptions options{.k = 10, .probe_count = 4};
  // Every batch then keeps running, because it gets no read index.
  nodes.IsolateNode(collection_.GetClientIndex());
  const auto measure_delay_ms = [&](size_t query_count) {
    const uint64_t batch_count = CountBatches();
    const MonotonicTime start_time = loop.GetTime();
    SearchRequest request{.queries = MakeRequestVectors(
                              queries_.GetVectors().GetRows(0, query_count)),
                          .options = options,
                          .arrival_time = start_time};
    Spawn(loop,
          GetService().Search(MaintainedCollection::kName, std::move(request)),
          [](const auto& /*outcome*/) {});
    while (CountBatches() == batch_count &&
           loop.GetTime() < start_time + 20ms) {
      nodes.RunFor(50us);
    }
    return (loop.GetTime() - start_time) / 1.0ms;
  };

  constexpr double kFullDelayMs = 0.75 * (kNodeCount + 1);
  EXPECT_NEAR(measure_delay_ms(1), 0, 0.3);
  EXPECT_NEAR(measure_delay_ms(3), 0, 0.3);
  const double share = 4.0 / kNodeCount;
  EXPECT_NEAR(measure_delay_ms(8), kFullDelayMs * share * share, 0.3);
  EXPECT_NEAR(measure_delay_ms(1), kFullDelayMs, 0.3);

  // Each of these queries asks a holder of every segment.
  options.force_per_segment_routing = true;
  EXPECT_NEAR(measure_delay_ms(1), 0, 0.3);
  EXPECT_NEAR(measure_delay_ms(1), kFullDelayMs, 0.3);
  nodes.RunFor(2 * options.timeout);
}

TEST_F(SeededSearchTest, SilentHoldersDelayOnlyTheQueriesThatNeedThem) {
  const SearchOptions options{.k = 10, .probe_count = 4, .allow_partial = true};
  const std::vector<SearchResult> expected = Search(options);
  const proto::SegmentInfo cut_off = FindSegmentToCutOff();
  for (const NodeId& node_id : cut_off.node_ids()) PauseNode(node_id);
  size_t partial_count = 0;
  const auto actual = SearchInBurst(options, 1us);
  for (size_t i = 0; i < actual.size(); ++i) {
    if (!actual[i].result.missing_segment_ids.empty()) {
      ++partial_count;
      continue;
    }
    ASSERT_EQ(actual[i].result.hits, expected[i].hits) << "i=" << i;
    ASSERT_LT(actual[i].latency, options.timeout / 10) << "i=" << i;
  }
  EXPECT_GT(partial_count, 0);
  EXPECT_LT(partial_count, actual.size() / 2);
}

// The bounds of blocks depend on the number of candidates that a worker is
// asked for. Timing decides whether a search uses an earlier snapshot.
TEST(EarlySearchTest, EqualsSearchOfFreshSnapshot) {
  MaintainedCollection collection({.segment_rows = kRowCount});
  ASSERT_OK(collection.WaitForJob(collection.StartImport(
      {collection.GenerateRows(0, kRowCount)}, collection.GenerateRows(0, 4))));
  const RowBatch queries = collection.GenerateRows(0, 1000);
  const auto search = [&](uint32_t k, bool allow_partial) {
    return collection.GetNodes().Search(
        collection.GetClientIndex(), MaintainedCollection::kName,
        queries.GetVectors(),
        {.k = k, .probe_count = 4, .allow_partial = allow_partial});
  };
  for (const uint32_t k : {1, 3, 7, 15, 31}) {
    ASSERT_OK_AND_ASSIGN(const auto actual, search(k, false));
    ASSERT_OK_AND_ASSIGN(const auto expected, search(k, true));
    EXPECT_EQ(std::ranges::count_if(
                  std::views::iota(size_t{0}, actual.size()),
                  [&](size_t i) { return actual[i].hits != expected[i].hits; }),
              0)
        << "k=" << k;
  }
}

}  // namespace
}  // namespace sivf
