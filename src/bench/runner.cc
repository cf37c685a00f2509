#include "bench/runner.h"

#include <algorithm>
#include <chrono>
#include <optional>
#include <span>
#include <thread>
#include <utility>

#include "api/http/routes.h"
#include "base/resource_limits.h"
#include "base/thread_pool.h"
#include "bench/collection_setup.h"
#include "bench/exact_comparison.h"
#include "bench/ground_truth.h"
#include "bench/load_generator.h"
#include "bench/rate_search.h"
#include "bench/truth_cache.h"
#include "rpc/asio_event_loop.h"

namespace sivf {
namespace {

using Clock = std::chrono::steady_clock;

constexpr double kInitialSearchRate = 1000;
constexpr Duration kShortTrialDuration = 3s;

void ReportStep(const BenchmarkSettings& settings, std::string_view step,
                MonotonicTime start) {
  settings.report_step(
      absl::StrFormat("%s in %.1f s", step, (Clock::now() - start) / 1.0s));
}

absl::Status ValidateProcessIndex(const BenchmarkSettings& settings) {
  if (settings.process_index < settings.process_count) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "--process-index is %d, expected less than --process-count %d",
      settings.process_index, settings.process_count));
}

absl::Status ValidateProcessSettings(const BenchmarkSettings& settings) {
  SIVF_RETURN_IF_ERROR(ValidateProcessIndex(settings));
  if (settings.process_count > 1 &&
      (settings.search_rate == 0 || !settings.skips_load ||
       settings.backlog_row_count > 0)) {
    return absl::InvalidArgumentError(
        "--process-count above 1 requires --rate and --skip-load, and excludes "
        "--backlog-rows");
  }
  return absl::OkStatus();
}

TruthCache OpenTruthCache(const BenchmarkSettings& settings,
                          const SyntheticDataset& dataset) {
  return {GetPosixFileSystem(), settings.truth_cache_directory,
          settings.dataset, dataset, settings.row_count};
}

// Does nothing without a cache directory.
absl::Status CacheTruthShare(const BenchmarkSettings& settings,
                             const SyntheticDataset& dataset,
                             const TruthIds& ids, const ImportShare& share) {
  if (settings.truth_cache_directory.empty()) return absl::OkStatus();
  return OpenTruthCache(settings, dataset)
      .WriteShare(ids, share.process_index, share.process_count);
}

// Returns no IDs if the truth must be computed.
absl::StatusOr<TruthIds> ReadKnownTruth(const BenchmarkSettings& settings,
                                        const SyntheticDataset& dataset,
                                        Executor& executor) {
  if (!settings.truth_file.empty()) {
    return ReadTruthFile(GetPosixFileSystem(), settings.truth_file,
                         settings.row_count);
  }
  if (settings.truth_cache_directory.empty()) return TruthIds();
  auto ids = OpenTruthCache(settings, dataset).ReadTruth(executor);
  if (absl::IsNotFound(ids.status())) return TruthIds();
  return ids;
}

ImportSettings MakeImportSettings(const BenchmarkSettings& settings) {
  return {.collection_name = settings.collection_name,
          .metric = Metric::kL2,
          .list_count = settings.list_count,
          .segment_rows = settings.segment_rows,
          .requires_empty_collection = true,
          .report_progress = settings.report_import_progress};
}

// Returns the truth of the loaded rows if `computes_truth`, and caches it. Only
// the first process of a shared load compacts.
absl::StatusOr<TruthIds> LoadCollection(const ClusterEndpoints& endpoints,
                                        const BenchmarkSettings& settings,
                                        const SyntheticDataset& dataset,
                                        const std::optional<ImportShare>& share,
                                        bool computes_truth) {
  TruthCollector truth(dataset);
  const DatasetReader rows(dataset, settings.row_count,
                           computes_truth ? &truth : nullptr);
  ImportSettings import_settings = MakeImportSettings(settings);
  import_settings.share = share;
  MonotonicTime start = Clock::now();
  SIVF_RETURN_IF_ERROR(
      AddContext(ImportRows(endpoints, rows, import_settings),
                 "loading the rows (--skip-load reuses loaded ones)"));
  ReportStep(settings, absl::StrFormat("loaded %d rows", settings.row_count),
             start);
  TruthIds truth_ids;
  if (computes_truth) {
    truth_ids = truth.TakeIds(settings.row_count);
    SIVF_RETURN_IF_ERROR(CacheTruthShare(settings, dataset, truth_ids,
                                         share.value_or(ImportShare())));
  }
  if (share.has_value() && share->process_index != 0) return truth_ids;
  start = Clock::now();
  SIVF_RETURN_IF_ERROR(CompactImportedRows(endpoints, rows, import_settings));
  ReportStep(settings, "compacted the rows", start);
  return truth_ids;
}

// Loads the collection unless the settings skip that, and returns the truth.
absl::StatusOr<TruthIds> PrepareCollection(const ClusterEndpoints& endpoints,
                                           const BenchmarkSettings& settings,
                                           const SyntheticDataset& dataset,
                                           Executor& executor) {
  SIVF_ASSIGN_OR_RETURN(TruthIds ids,
                        ReadKnownTruth(settings, dataset, executor));
  if (!settings.skips_load) {
    SIVF_ASSIGN_OR_RETURN(
        TruthIds computed_ids,
        LoadCollection(endpoints, settings, dataset, std::nullopt,
                       /*computes_truth=*/ids.empty()));
    return ids.empty() ? computed_ids : ids;
  }
  if (!ids.empty()) return ids;
  const MonotonicTime start = Clock::now();
  ids = ComputeTruthIds(dataset, settings.row_count, executor);
  ReportStep(settings, "computed the truth", start);
  SIVF_RETURN_IF_ERROR(CacheTruthShare(settings, dataset, ids, ImportShare()));
  return ids;
}

// Measures the mixes on a loaded collection.
class MixRunner {
 public:
  MixRunner(const BenchmarkSettings& settings, LoadGenerator& generator,
            GroundTruth& truth, Executor& executor)
      : settings_(settings),
        generator_(generator),
        truth_(truth),
        executor_(executor) {}

  MixResult RunTrials(QueryMix mix) {
    MixResult result;
    if (settings_.search_rate > 0) {
      RunTrial(mix, settings_.search_rate, TrialKind::kConfirmation, result);
      return result;
    }
    std::optional<size_t> confirmed_index;
    // The next mix starts from this one's rate.
    initial_rate_ =
        FindSustainedRate(initial_rate_, [&](double rate, TrialKind kind) {
          const bool is_sustained = RunTrial(mix, rate, kind, result);
          if (is_sustained && kind == TrialKind::kConfirmation) {
            confirmed_index = result.trials.size() - 1;
          }
          return is_sustained;
        }).value_or(initial_rate_);
    if (confirmed_index.has_value()) {
      const auto trials = std::span(result.trials).subspan(*confirmed_index);
      std::ranges::rotate(trials, trials.begin() + 1);
    }
    return result;
  }

 private:
  // Adds the trial to `result` and returns whether it was sustained.
  bool RunTrial(QueryMix mix, double rate, TrialKind kind, MixResult& result) {
    const auto process_count = static_cast<double>(settings_.process_count);
    const Duration duration = settings_.duration_seconds * 1s;
    TrialResult& trial = result.trials.emplace_back(generator_.RunTrial(
        {.mix = mix,
         .search_rate = rate / process_count,
         .write_rate = settings_.write_rate / process_count,
         .duration = kind == TrialKind::kShort
                         ? std::min(duration, kShortTrialDuration)
                         : duration,
         .aborts_on_overload = settings_.search_rate == 0}));
    settings_.report_step(FormatTrial(trial));

    truth_.IncludeWrites(executor_);
    for (const TruthSample& sample :
         std::exchange(trial.measurements.truth_samples, {})) {
      result.truth_recall.Merge(truth_.MeasureRecall(sample));
    }
    result.wrong_answers.Merge(trial.measurements.wrong_answers);
    return trial.IsSustained();
  }

  const BenchmarkSettings& settings_;
  LoadGenerator& generator_;
  GroundTruth& truth_;
  Executor& executor_;
  double initial_rate_ = kInitialSearchRate;
};

// Runs after all trials, so that exact scans evict nothing that they need.
absl::Status AddExactComparisons(const BenchmarkSettings& settings,
                                 AsioEventLoop& loop, BalancedClient& client,
                                 Workload workload,
                                 std::vector<MixResult>& results) {
  const MonotonicTime start = Clock::now();
  for (size_t i = 0; i < results.size(); ++i) {
    const absl::StatusOr<ExactComparison> comparison = loop.RunTask(
        CompareWithExactSearch({loop, client}, workload, settings.mixes[i],
                               {settings.exact_query_count,
                                settings.process_index, settings.process_count},
                               results[i].wrong_answers));
    SIVF_RETURN_IF_ERROR(
        AddContext(comparison.status(), "comparing with exact search"));
    results[i].comparison = *comparison;
  }
  ReportStep(settings, "compared with exact search", start);
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::string> StartSharedLoad(const ClusterEndpoints& endpoints,
                                            const BenchmarkSettings& settings) {
  SIVF_ASSIGN_OR_RETURN(const auto dataset, CreateDataset(settings.dataset));
  return StartSharedImport(
      endpoints, DatasetReader(*dataset, settings.row_count, /*truth=*/nullptr),
      MakeImportSettings(settings));
}

absl::Status LoadShare(const ClusterEndpoints& endpoints,
                       const BenchmarkSettings& settings,
                       const std::string& job_id) {
  SIVF_RETURN_IF_ERROR(ValidateProcessIndex(settings));
  SIVF_ASSIGN_OR_RETURN(const auto dataset, CreateDataset(settings.dataset));
  return LoadCollection(
             endpoints, settings, *dataset,
             ImportShare{job_id, settings.process_index,
                         settings.process_count},
             /*computes_truth=*/!settings.truth_cache_directory.empty())
      .status();
}

absl::Status ImportExtraRows(const ClusterEndpoints& endpoints,
                             const BenchmarkSettings& settings,
                             uint64_t row_count) {
  SIVF_ASSIGN_OR_RETURN(const auto dataset, CreateDataset(settings.dataset));
  ImportSettings import_settings = MakeImportSettings(settings);
  import_settings.requires_empty_collection = false;
  return ImportRows(
      endpoints,
      DatasetReader(*dataset, row_count, /*truth=*/nullptr, kFirstExtraRowId),
      import_settings);
}

absl::StatusOr<std::vector<MixResult>> RunBenchmark(
    const ClusterEndpoints& endpoints, const BenchmarkSettings& settings) {
  SIVF_RETURN_IF_ERROR(ValidateProcessSettings(settings));
  AsioEventLoop loop;
  SIVF_ASSIGN_OR_RETURN(auto node_clients, CreateNodeClients(loop, endpoints));
  BalancedClient client(loop, std::move(node_clients));
  SIVF_RETURN_IF_ERROR(ValidateCollectionName(settings.collection_name));
  SIVF_ASSIGN_OR_RETURN(const auto dataset, CreateDataset(settings.dataset));
  ThreadPool pool("truth", GetAvailableCoreCount());
  SIVF_ASSIGN_OR_RETURN(const TruthIds truth_ids,
                        PrepareCollection(endpoints, settings, *dataset, pool));

  const RequestFactory requests(settings.collection_name);
  const WritePlan plan(settings.row_count);
  if (settings.backlog_row_count > 0) {
    const MonotonicTime start = Clock::now();
    SIVF_RETURN_IF_ERROR(loop.RunTask(BuildTailBacklog(
        {loop, client}, requests, *dataset, plan, settings.backlog_row_count)));
    ReportStep(settings, "built the backlog", start);
  }
  SIVF_ASSIGN_OR_RETURN(const uint64_t first_block,
                        loop.RunTask(FindFirstUnwrittenBlock(
                            {loop, client}, requests, plan,
                            dataset->GetDimension(), settings.process_count)));
  WriteHistory history(
      plan, {first_block, settings.process_index, settings.process_count});
  const Workload workload = {*dataset, requests, history};
  GroundTruth truth(*dataset, history, truth_ids);
  SIVF_ASSIGN_OR_RETURN(
      LoadGenerator generator,
      LoadGenerator::Create(endpoints, workload, settings.generator));

  std::this_thread::sleep_until(
      std::chrono::sys_seconds(settings.start_unix_seconds * 1s));
  MixRunner runner(settings, generator, truth, pool);
  std::vector<MixResult> results;
  for (const QueryMix mix : settings.mixes) {
    results.push_back(runner.RunTrials(mix));
  }
  SIVF_RETURN_IF_ERROR(
      AddExactComparisons(settings, loop, client, workload, results));
  return results;
}

}  // namespace sivf
