// Clusters of 8 to 40 nodes under the faults of cluster_simulation_test.cc.
// Their collection has shards on all nodes, so its searches use seed rounds,
// predicted thresholds and hedges. The centroids are supplied, which lets a
// brute-force oracle name the rows that a search of some lists must return.

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "base/logging.h"
#include "kernels/test_support.h"
#include "metadata/manifest.h"
#include "node/simulated_caller.h"
#include "node/simulated_faults.h"
#include "simulation/seed_range.h"

namespace sivf {
namespace {

constexpr uint64_t kDefaultSeedCount = 20;
constexpr int kFaultCount = 6;
constexpr const char* kName = SimulatedDeployment::kCollectionName;
constexpr size_t kDimension = 3;
constexpr size_t kListsPerNode = 8;  // The least for one shard per node.
constexpr size_t kRowsPerList = 12;
constexpr uint32_t kProbeCount = 8;
constexpr uint32_t kHitCount = 10;
constexpr size_t kQueryCount = 512;
constexpr size_t kBatchSize = 16;
// A coordinator predicts thresholds only after dozens of its own queries.
constexpr size_t kReaderCount = 2;

// One writer's rows at every version, and the check of search results.
class SearchOracle {
 public:
  SearchOracle(RowBatch centroids, RowBatch queries)
      : centroids_(std::move(centroids)), queries_(std::move(queries)) {
    for (size_t i = 0; i < kQueryCount; ++i) {
      probed_lists_.push_back(RankLists(GetQuery(i), kProbeCount));
    }
  }

  std::span<const float> GetQuery(size_t query_index) const {
    return queries_.GetVectors().GetRow(query_index);
  }

  void BeginWrite(const RowBatch& rows, bool is_delete) {
    for (size_t i = 0; i < rows.ids.size(); ++i) {
      const RowId id = rows.ids[i];
      const std::span<const float> vector = rows.GetVectors().GetRow(i);
      if (!versions_[id].empty()) {
        Row& previous = rows_[versions_[id].back()];
        previous.end_write = std::min(previous.end_write, write_count_);
      }
      if (is_delete) continue;
      const ListId list_id = RankLists(vector, 1)[0];
      versions_[id].push_back(rows_.size());
      rows_by_list_[list_id].push_back(rows_.size());
      rows_.push_back({id, {vector.begin(), vector.end()}, write_count_});
    }
    ++write_count_;
  }

  void AcknowledgeWrite(LogIndex index) { write_indexes_.push_back(index); }

  LogIndex GetAcknowledgedIndex() const { return write_indexes_.back(); }

  // `missing_lists` tells whether a segment that `result` names may hold a
  // list.
  void CheckResult(size_t query_index, const SearchOptions& options,
                   const SearchResult& result,
                   const std::vector<bool>& missing_lists) {
    // A retry may be acknowledged with a later index than that of its effect.
    const size_t write_count =
        std::ranges::upper_bound(write_indexes_, result.snapshot_version) -
        write_indexes_.begin();
    const std::string error =
        FindError(query_index, options, result, missing_lists, write_count);
    ASSERT_TRUE(error.empty() || FindError(query_index, options, result,
                                           missing_lists, write_count + 1)
                                     .empty())
        << "query " << query_index << " at snapshot " << result.snapshot_version
        << ": " << error;
  }

 private:
  struct Row {
    bool IsLive(size_t write_count) const {
      return begin_write < write_count && write_count <= end_write;
    }

    RowId id = 0;
    std::vector<float> vector;
    size_t begin_write = 0;       // The index of the write that stored it.
    size_t end_write = SIZE_MAX;  // The index of the one that replaced it.
  };

  static std::pair<double, RowId> GetSortKey(const Hit& hit) {
    return {hit.distance, hit.id};
  }

  std::vector<ListId> RankLists(std::span<const float> vector,
                                size_t list_count) const {
    std::vector<std::pair<double, ListId>> lists;
    for (ListId i = 0; i < centroids_.ids.size(); ++i) {
      lists.emplace_back(ComputeDistance(Metric::kL2, vector,
                                         centroids_.GetVectors().GetRow(i)),
                         i);
    }
    std::vector<ListId> list_ids(list_count);
    std::ranges::partial_sort(lists, lists.begin() + std::ssize(list_ids));
    for (size_t i = 0; i < list_count; ++i) list_ids[i] = lists[i].second;
    return list_ids;
  }

  // Returns why `result` is wrong after `write_count` writes, or nothing.
  std::string FindError(size_t query_index, const SearchOptions& options,
                        const SearchResult& result,
                        const std::vector<bool>& missing_lists,
                        size_t write_count) {
    const auto make_hit = [&](const Row& row) {
      return Hit{row.id, ComputeDistance(Metric::kL2, GetQuery(query_index),
                                         row.vector)};
    };
    const std::vector<Hit>& hits = result.hits;
    if (std::ranges::adjacent_find(hits, std::greater_equal(), GetSortKey) !=
            hits.end() ||
        (hits.size() != kHitCount && result.missing_segment_ids.empty())) {
      return absl::StrFormat("its %d hits are not %d distinct, sorted rows",
                             hits.size(), kHitCount);
    }
    for (const Hit& hit : hits) {
      if (std::ranges::none_of(versions_[hit.id], [&](size_t row) {
            return rows_[row].IsLive(write_count) &&
                   make_hit(rows_[row]) == hit;
          })) {
        return absl::StrFormat("hit %d is not a live row", hit.id);
      }
    }
    if (!options.is_exact) return "";
    for (const ListId list_id : probed_lists_[query_index]) {
      if (missing_lists[list_id]) continue;
      for (const size_t row : rows_by_list_[list_id]) {
        const Hit hit = make_hit(rows_[row]);
        if (rows_[row].IsLive(write_count) &&
            (hits.size() < kHitCount ||
             GetSortKey(hit) < GetSortKey(hits.back())) &&
            std::ranges::count(hits, hit) == 0) {
          return absl::StrFormat("row %d of list %d is absent", hit.id,
                                 list_id);
        }
      }
    }
    return "";
  }

  const RowBatch centroids_;
  const RowBatch queries_;
  std::vector<std::vector<ListId>> probed_lists_;  // By query.
  std::vector<Row> rows_;
  // Both hold indexes into `rows_`.
  std::map<RowId, std::vector<size_t>> versions_;
  std::map<ListId, std::vector<size_t>> rows_by_list_;
  size_t write_count_ = 0;
  std::vector<LogIndex> write_indexes_;  // Of the acknowledged writes.
};

class LargeClusterRun {
 public:
  LargeClusterRun(uint64_t seed, SimulationCoverage& coverage)
      : node_count_(seed % 2 == 0 ? 40 : 8 + (seed % 17)),
        nodes_(seed, node_count_,
               {.coordinator = {.queries_per_repetition = 16},
                .worker = {.scrub_period = 5s},
                .controller = {.repair_delay = 3s}},
               coverage) {}

  // Destroys the clients' tasks before the clients.
  ~LargeClusterRun() { nodes_.GetLoop().Terminate(); }

  void Run() {
    ASSERT_NO_FATAL_FAILURE(CreateShards());
    caller_.StartClient(RunWriter());
    caller_.StartClient(RunOperator());
    for (size_t i = 0; i < kReaderCount; ++i) caller_.StartClient(RunReader());
    nodes_.RunFor(2s);
    faults_.RunFaults(kFaultCount);
    caller_.StopClients();
    nodes_.WaitUntilAllAreReady();
    for (const size_t machine : nodes_.GetMachines()) {
      if (testing::Test::HasFailure()) return;
      EXPECT_TRUE(nodes_.RunTask(SendSearch(machine, 0, MakeOptions())))
          << "the last search failed on machine " << machine;
    }
  }

 private:
  static SearchOptions MakeOptions() {
    return {.k = kHitCount,
            .probe_count = kProbeCount,
            .timeout = 400ms,
            .is_exact = true};
  }

  size_t GetListCount() const { return kListsPerNode * node_count_; }
  size_t GetRowCount() const { return kRowsPerList * GetListCount(); }

  RowBatch GenerateRows(RowId first_id, size_t row_count) {
    RowBatch rows{
        .dimension = kDimension,
        .values = GenerateTestRows(Distribution::kNormal, row_count, kDimension,
                                   random_.GenerateBits())};
    while (rows.ids.size() < row_count) rows.ids.push_back(first_id++);
    return rows;
  }

  void CreateShards() {
    proto::CollectionSettings settings;
    settings.set_dimension(kDimension);
    settings.set_segment_rows(kRowsPerList * kListsPerNode / 3);
    settings.set_auto_compaction(true);
    nodes_.CreateCollection(settings);
    const RowBatch rows = GenerateRows(0, GetRowCount());
    ASSERT_OK_AND_ASSIGN(const std::string job_id,
                         nodes_.Call(0, &Service::StartImport, kName));
    ASSERT_OK(nodes_.Call(0, &Service::AddImportPart,
                          ImportPart{job_id, 0, false, rows}));
    ASSERT_OK(nodes_.Call(0, &Service::AddImportPart,
                          ImportPart{job_id, 0, true, centroids_}));
    ASSERT_OK(nodes_.Call(0, &Service::CommitImport, job_id,
                          ImportOptions{1, 1, 0, kMaxSegmentRows}));
    ASSERT_OK(nodes_.WaitForJob(0, job_id));
    ASSERT_OK(nodes_.Compact(0, kName, /*is_full=*/true));
    oracle_.BeginWrite(rows, /*is_delete=*/false);
    oracle_.AcknowledgeWrite(
        nodes_.FindCollection(0)->GetLatestSnapshot().index);
    for (const proto::SegmentInfo& segment : nodes_.GetManifest(0).segments()) {
      ASSERT_LE(2 * (segment.list_end() - segment.list_begin()), GetListCount())
          << "segment " << segment.segment_id() << " is in no shard";
    }
    nodes_.CountCoverage("clusters of 40 nodes", node_count_ == 40);
  }

  Task<> RunWriter() {
    const std::string session_id = co_await caller_.OpenSession();
    for (uint64_t number = 1; !caller_.IsStopping(); ++number) {
      const bool is_delete = random_.GenerateBool(0.3);
      const RowBatch rows =
          GenerateRows(random_.GenerateIndex(GetRowCount()), node_count_ / 2);
      const WriteIdentity identity{session_id, number};
      oracle_.BeginWrite(rows, is_delete);
      oracle_.AcknowledgeWrite(
          co_await caller_.WriteRows(rows, is_delete, identity));
      co_await caller_.SleepUpTo(1s);
    }
  }

  Task<> RunOperator() {
    while (!caller_.IsStopping()) {
      co_await caller_.SleepUpTo(8s);
      const std::string job_id = co_await caller_.CallUntilSuccess<std::string>(
          [](Service& service, MonotonicTime) {
            return service.StartCompaction(kName, /*is_full=*/false);
          });
      if (co_await caller_.WaitForJob(job_id)) nodes_.CountCoverage("jobs");
    }
  }

  // A segment that the node no longer knows may hold any list.
  std::vector<bool> FindMissingLists(size_t machine,
                                     const SearchResult& result) {
    std::vector<bool> lists(GetListCount());
    for (const SegmentId segment_id : result.missing_segment_ids) {
      const proto::SegmentInfo* segment =
          FindSegment(nodes_.GetManifest(machine), segment_id);
      if (segment == nullptr) return std::vector(GetListCount(), true);
      std::fill(lists.begin() + segment->list_begin(),
                lists.begin() + segment->list_end(), true);
    }
    return lists;
  }

  // Complete results of one snapshot are equal, whichever path produced them.
  void CompareResult(size_t query_index, const SearchOptions& options,
                     const SearchResult& result) {
    const auto [entry, is_new] = results_.emplace(
        std::tuple(result.snapshot_version, query_index, options.is_exact),
        result.hits);
    nodes_.CountCoverage("compared results", is_new ? 0 : 1);
    EXPECT_TRUE(entry->second == result.hits)
        << "results of query " << query_index << " differ at snapshot "
        << result.snapshot_version;
  }

  // Checks a batch of queries, and yields whether it succeeded.
  Task<bool> SendSearch(size_t machine, size_t query_index,
                        SearchOptions options) {
    const LogIndex min_index = oracle_.GetAcknowledgedIndex();
    const RequestVectors queries = MakeRequestVectors(
        {{oracle_.GetQuery(query_index).data(), kBatchSize * kDimension},
         kDimension});
    const auto results = co_await caller_.CallNode<std::vector<SearchResult>>(
        machine, [=](Service& service, MonotonicTime now) {
          return service.Search(kName, {queries, options, now});
        });
    if (!results.ok()) co_return false;
    for (const SearchResult& result : *results) {
      if (testing::Test::HasFailure()) break;
      EXPECT_GE(result.snapshot_version, min_index);
      oracle_.CheckResult(query_index, options, result,
                          FindMissingLists(machine, result));
      if (result.missing_segment_ids.empty()) {
        CompareResult(query_index, options, result);
      } else {
        EXPECT_TRUE(options.allow_partial);
        nodes_.CountCoverage("partial results");
      }
      ++query_index;
    }
    co_return true;
  }

  // A process counts from 0, so only the increase during a search is added.
  void CountSearchPaths(const CoordinatorMetrics& before,
                        const CoordinatorMetrics& after) {
    const auto count = [&](std::string_view name, auto get_count) {
      nodes_.CountCoverage(name, std::max(get_count(after), get_count(before)) -
                                     get_count(before));
    };
    count("seed rounds", [](const CoordinatorMetrics& metrics) {
      const auto& counts = metrics.stages.seed_round.GetCounts();
      return std::reduce(counts.begin(), counts.end());
    });
    count("sufficient predictions",
          std::mem_fn(&CoordinatorMetrics::sufficient_prediction_count));
    count("repeated predictions",
          std::mem_fn(&CoordinatorMetrics::repeated_prediction_count));
    count("hedges", [](const CoordinatorMetrics& metrics) {
      return metrics.fanout.hedge_count;
    });
    count("failovers", [](const CoordinatorMetrics& metrics) {
      return metrics.fanout.failover_count;
    });
  }

  // Keeps one coordinator while it answers. Another node repeats some batches
  // on a different path.
  Task<> RunReader() {
    size_t machine = nodes_.ChooseMachine();
    for (int failure_count = 0; !caller_.IsStopping();) {
      co_await caller_.SleepUpTo(200ms);
      if (failure_count >= 3 || !nodes_.IsRunning(machine)) {
        machine = nodes_.ChooseMachine();
        failure_count = 0;
        continue;
      }
      const size_t query_index =
          random_.GenerateIndex(kQueryCount - kBatchSize);
      SearchOptions options = MakeOptions();
      options.is_exact = random_.GenerateBool(0.7);
      options.allow_partial = random_.GenerateBool(0.2);
      if (random_.GenerateBool(0.15)) {
        SearchOptions reference_options = options;
        reference_options.force_per_segment_routing = random_.GenerateBool();
        Spawn(
            nodes_.GetLoop(),
            SendSearch(nodes_.ChooseMachine(), query_index, reference_options),
            [](bool) {});
      }
      const CoordinatorMetrics before = nodes_.GetService(machine).GetMetrics();
      const bool is_ok = co_await SendSearch(machine, query_index, options);
      failure_count = is_ok ? 0 : failure_count + 1;
      if (is_ok && nodes_.IsRunning(machine)) {
        CountSearchPaths(before, nodes_.GetService(machine).GetMetrics());
      }
    }
  }

  const size_t node_count_;
  SimulatedDeployment nodes_;
  Random& random_ = nodes_.GetRandom();
  SimulatedFaults faults_{nodes_, {{"pause", 6}, {"heal", 10}}};
  SimulatedCaller caller_{nodes_};
  const RowBatch centroids_ = GenerateRows(0, GetListCount());
  SearchOracle oracle_{centroids_, GenerateRows(0, kQueryCount)};
  // By snapshot, query index and SearchOptions::is_exact.
  std::map<std::tuple<LogIndex, size_t, bool>, std::vector<Hit>> results_;
};

// The parameter is the shard index.
using LargeClusterSimulationTest = testing::TestWithParam<int>;
INSTANTIATE_TEST_SUITE_P(, LargeClusterSimulationTest,
                         testing::Range(0, kSeedShardCount));

TEST_P(LargeClusterSimulationTest, ReturnsRightHitsUnderRandomFaults) {
  SimulationCoverage coverage;
  const bool is_full_run = RunSeeds(
      kDefaultSeedCount, GetParam(), [&](uint64_t seed, bool is_verbose) {
        SetMinimumSeverity(is_verbose ? Severity::kInfo : Severity::kFatal);
        LargeClusterRun(seed, coverage).Run();
      });
  CheckCoverage(
      coverage, is_full_run,
      {"clusters of 40 nodes", "seed rounds", "sufficient predictions",
       "repeated predictions", "hedges", "compared results", "jobs"});
}

}  // namespace
}  // namespace sivf
