#include "bench/runner.h"

#include <algorithm>
#include <chrono>
#include <optional>
#include <span>
#include <thread>
#include <utility>

#include "api/http/routes.h"
#include "base/thread_pool.h"
#include "bench/collection_setup.h"
#include "bench/exact_comparison.h"
#include "bench/ground_truth.h"
#include "bench/load_generator.h"
#include "bench/rate_search.h"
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

absl::StatusOr<TruthIds> ObtainTruthIds(const BenchmarkSettings& settings,
                                        const Catalog& catalog,
                                        Executor& executor) {
  FileSystem& file_system = GetPosixFileSystem();
  if (!settings.truth_file.empty()) {
    return ReadTruthFile(file_system, settings.truth_file, settings.row_count);
  }
  const bool has_cache = !settings.truth_cache_directory.empty();
  const Path cache_path =
      settings.truth_cache_directory /
      absl::StrFormat("catalog-%dd-%drows-seed%d.ibin", settings.dimension,
                      settings.row_count, settings.seed);
  if (has_cache) {
    auto cached = ReadTruthFile(file_system, cache_path, settings.row_count);
    if (!absl::IsNotFound(cached.status())) return cached;
  }
  const MonotonicTime start = Clock::now();
  TruthIds ids = ComputeTruthIds(catalog, settings.row_count, executor);
  ReportStep(settings, "computed the truth", start);
  if (has_cache) {
    SIVF_RETURN_IF_ERROR(WriteTruthFile(file_system, cache_path, ids));
  }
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

// Only the first process of a shared load compacts.
absl::Status LoadCollection(const ClusterEndpoints& endpoints,
                            const BenchmarkSettings& settings,
                            const Catalog& catalog,
                            const std::optional<ImportShare>& share) {
  const CatalogReader rows(catalog, settings.row_count);
  ImportSettings import_settings = MakeImportSettings(settings);
  import_settings.share = share;
  MonotonicTime start = Clock::now();
  SIVF_RETURN_IF_ERROR(
      AddContext(ImportRows(endpoints, rows, import_settings),
                 "loading the rows (--skip-load reuses loaded ones)"));
  ReportStep(settings, absl::StrFormat("loaded %d rows", settings.row_count),
             start);
  if (share.has_value() && share->process_index != 0) return absl::OkStatus();
  start = Clock::now();
  SIVF_RETURN_IF_ERROR(CompactImportedRows(endpoints, rows, import_settings));
  ReportStep(settings, "compacted the rows", start);
  return absl::OkStatus();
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
  const Catalog catalog(settings.dimension, settings.seed);
  return StartSharedImport(endpoints,
                           CatalogReader(catalog, settings.row_count),
                           MakeImportSettings(settings));
}

absl::Status LoadShare(const ClusterEndpoints& endpoints,
                       const BenchmarkSettings& settings,
                       const std::string& job_id) {
  SIVF_RETURN_IF_ERROR(ValidateProcessIndex(settings));
  return LoadCollection(
      endpoints, settings, Catalog(settings.dimension, settings.seed),
      ImportShare{job_id, settings.process_index, settings.process_count});
}

absl::StatusOr<std::vector<MixResult>> RunBenchmark(
    const ClusterEndpoints& endpoints, const BenchmarkSettings& settings) {
  SIVF_RETURN_IF_ERROR(ValidateProcessSettings(settings));
  AsioEventLoop loop;
  SIVF_ASSIGN_OR_RETURN(auto node_clients, CreateNodeClients(loop, endpoints));
  BalancedClient client(loop, std::move(node_clients));
  SIVF_RETURN_IF_ERROR(ValidateCollectionName(settings.collection_name));
  const Catalog catalog(settings.dimension, settings.seed);
  ThreadPool pool("truth", GetAvailableCoreCount());
  SIVF_ASSIGN_OR_RETURN(const TruthIds truth_ids,
                        ObtainTruthIds(settings, catalog, pool));
  if (!settings.skips_load) {
    SIVF_RETURN_IF_ERROR(
        LoadCollection(endpoints, settings, catalog, std::nullopt));
  }

  const RequestFactory requests(settings.collection_name);
  const WritePlan plan(settings.row_count);
  if (settings.backlog_row_count > 0) {
    const MonotonicTime start = Clock::now();
    SIVF_RETURN_IF_ERROR(loop.RunTask(BuildTailBacklog(
        {loop, client}, requests, catalog, plan, settings.backlog_row_count)));
    ReportStep(settings, "built the backlog", start);
  }
  SIVF_ASSIGN_OR_RETURN(
      const uint64_t first_block,
      loop.RunTask(FindFirstUnwrittenBlock({loop, client}, requests, plan,
                                           settings.dimension)));
  WriteHistory history(
      plan, {first_block, settings.process_index, settings.process_count});
  const Workload workload = {catalog, requests, history};
  GroundTruth truth(catalog, history, truth_ids);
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
