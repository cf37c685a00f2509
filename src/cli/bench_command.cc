#include "cli/bench_command.h"
#include "client/coordinator_discovery.h"

#include <algorithm>
#include <limits>
#include <memory>
#include <optional>
#include <utility>

#include "base/resource_limits.h"
#include "bench/collection_setup.h"
#include "bench/runner.h"
#include "cli/generate_command.h"
#include "cli/terminal.h"
#include "service/service.h"

namespace sivf {
namespace {

// Leaves every query enough neighbors after the deletes.
constexpr uint64_t kMinRowCount = 1000;
constexpr uint64_t kMaxRate = 1'000'000;
constexpr uint64_t kMaxDurationSeconds = 24h / 1s;
constexpr uint64_t kMaxThreadCount = 256;
constexpr uint64_t kMaxExactQueryCount = 100'000;

struct BenchArguments {
  ClientOptions client;
  BenchmarkSettings settings;
  std::string mix_name;  // Empty for the default mixes.
  bool discovers_coordinators = false;
  bool starts_shared_load = false;
  std::string load_job_id;
  uint64_t extra_row_count = 0;
};

// Adds an integer option whose default is the current `value`. The help omits a
// default below `min`, which stands for an absent option.
template <typename Integer>
CLI::Option* AddSetting(CLI::App& command, const std::string& name,
                        Integer& value, uint64_t min, uint64_t max,
                        std::string description) {
  if (std::cmp_greater_equal(value, min)) {
    absl::StrAppendFormat(&description, " (default: %d)", value);
  }
  return AddIntegerOption(
      command, name,
      [&value](uint64_t parsed) { value = static_cast<Integer>(parsed); }, min,
      max, description);
}

void AddCollectionOptions(CLI::App& command, BenchmarkSettings& settings) {
  AddDatasetOptions(command, settings.dataset);
  command.add_option("--collection", settings.collection_name,
                     "Collection name (default: that of the dataset)");
  AddSetting(command, "--rows", settings.row_count, kMinRowCount,
             WritePlan::kMaxLoadedRowCount, "Number of rows");
  AddSetting(command, "--list-count", settings.list_count, 1, kMaxListCount,
             "Number of lists to train");
  AddSetting(command, "--segment-rows", settings.segment_rows, kMinSegmentRows,
             kMaxSegmentRows, "Maximum rows per segment");
  command.add_flag(
      "--skip-load", settings.skips_load,
      "Use the rows that a run with the same --dataset, --rows, --dimension "
      "and --seed loaded");
  AddSetting(command, "--backlog-rows", settings.backlog_row_count, 1,
             WritePlan::kMaxLoadedRowCount,
             "Turn off auto_compaction and add this many rows to the tail "
             "before the trials");
  CLI::Option* truth = command.add_option(
      "--truth", settings.truth_file,
      "Read the true neighbors from this .ibin file instead of computing them");
  truth->type_name("FILE");
  command
      .add_option("--truth-cache", settings.truth_cache_directory,
                  "Keep computed true neighbors in this directory; with "
                  "--load-job, those of the share")
      ->type_name("DIRECTORY")
      ->excludes(truth);
}

void AddLoadOptions(CLI::App& command, BenchArguments& arguments) {
  BenchmarkSettings& settings = arguments.settings;
  command
      .add_option("--mix", arguments.mix_name,
                  "Query mix (default: uniform, then zipf)")
      ->check(CLI::IsMember({"uniform", "zipf", "crowd"}));
  AddSetting(command, "--rate", settings.search_rate, 1, kMaxRate,
             "Searches per second (default: find the highest sustained rate)");
  AddSetting(command, "--write-rate", settings.write_rate, 0, kMaxRate,
             "Writes per second");
  AddSetting(command, "--duration", settings.duration_seconds, 1,
             kMaxDurationSeconds, "Seconds of each reported trial");
  AddSetting(command, "--exact-queries", settings.exact_query_count, 0,
             kMaxExactQueryCount,
             "Queries per mix, of all processes, to compare with exact search; "
             "50 times as many are compared with a wide search");
}

void AddGeneratorOptions(CLI::App& command, GeneratorSettings& settings) {
  command
      .add_option_function<std::string>(
          "--protocol",
          [&settings](const std::string& name) {
            settings.protocol =
                name == "http" ? ClientProtocol::kHttp : ClientProtocol::kGrpc;
          },
          "Protocol of the searches and writes (default: grpc)")
      ->check(CLI::IsMember({"grpc", "http"}));
  AddSetting(command, "--linger-us", settings.linger_us, 0, kLatencyLimit / 1us,
             "Microseconds that a gRPC request may wait to share a packet "
             "(default: 125 per endpoint, from 2000 to 12000)");
  AddSetting(command, "--max-write-linger-us", settings.max_write_linger_us, 0,
             kLatencyLimit / 1us, "Upper limit of --linger-us for writes");
  settings.max_search_thread_count =
      std::min(GetAvailableCoreCount(), kMaxThreadCount);
  AddSetting(command, "--threads", settings.max_search_thread_count, 1,
             kMaxThreadCount, "Maximum number of threads that send searches");
  command
      .add_option("--server-pid", settings.server_pids,
                  "Report the CPU time and memory of this process; repeatable")
      ->type_name("PID")
      ->check(CLI::Range(1, std::numeric_limits<pid_t>::max()).description(""));
}

void AddProcessOptions(CLI::App& command, BenchmarkSettings& settings) {
  AddSetting(command, "--process-count", settings.process_count, 1,
             kMaxProcessCount, "Load processes that share the rates");
  AddSetting(command, "--process-index", settings.process_index, 0,
             kMaxProcessCount - 1, "Index of this load process");
  AddSetting(command, "--start-time", settings.start_unix_seconds, 1,
             std::numeric_limits<uint32_t>::max(),
             "Start the load no earlier than this Unix time");
}

void AddSharedLoadOptions(CLI::App& command, BenchArguments& arguments) {
  CLI::Option* start = command.add_flag(
      "--start-load", arguments.starts_shared_load,
      "Only create the collection, and print a job ID for --load-job");
  CLI::Option* share =
      command
          .add_option(
              "--load-job", arguments.load_job_id,
              "Only upload this process's share of the rows to this job")
          ->type_name("JOB_ID")
          ->excludes(start);
  AddSetting(command, "--extra-rows", arguments.extra_row_count, 1,
             kMaxExtraRowCount,
             "Only import this many further rows, also during another run")
      ->excludes(start, share);
}

absl::Status RunBench(const BenchArguments& arguments) {
  BenchmarkSettings settings = arguments.settings;
  if (settings.collection_name.empty())
    settings.collection_name = settings.dataset.name;
  for (const QueryMix mix :
       {QueryMix::kUniform, QueryMix::kZipf, QueryMix::kCrowd}) {
    if (arguments.mix_name == GetMixName(mix)) settings.mixes = {mix};
  }
  std::optional<ProgressLine> progress;
  settings.report_import_progress = [&](std::string_view step) {
    if (!progress.has_value()) progress.emplace();
    progress->ShowStep(step);
  };
  settings.report_step = [&](std::string_view step) {
    progress.reset();
    absl::FPrintF(stderr, "%s\n", step);
  };

  if (arguments.starts_shared_load) {
    SIVF_ASSIGN_OR_RETURN(
        const std::string job_id,
        StartSharedLoad(arguments.client.endpoints, settings));
    absl::PrintF("%s\n", job_id);
    return absl::OkStatus();
  }
  if (!arguments.load_job_id.empty()) {
    return LoadShare(arguments.client.endpoints, settings,
                     arguments.load_job_id);
  }
  if (arguments.extra_row_count > 0) {
    return ImportExtraRows(arguments.client.endpoints, settings,
                           arguments.extra_row_count);
  }
  ClusterEndpoints endpoints = arguments.client.endpoints;
  if (arguments.discovers_coordinators) {
    SIVF_ASSIGN_OR_RETURN(endpoints, DiscoverCoordinators(endpoints));
    settings.report_step(
        absl::StrFormat("discovered %d coordinators", endpoints.urls.size()));
  }
  SIVF_ASSIGN_OR_RETURN(const std::vector<MixResult> results,
                        RunBenchmark(endpoints, settings));
  absl::PrintF("%s", arguments.client.prints_json
                         ? FormatReportAsJson(results)
                         : FormatReportAsText(results));
  WrongAnswers wrong_answers;
  for (const MixResult& mix : results) wrong_answers.Merge(mix.wrong_answers);
  if (wrong_answers.count == 0) return absl::OkStatus();
  return absl::DataLossError(
      absl::StrFormat("%d answers were wrong; the first: %s",
                      wrong_answers.count, wrong_answers.examples.front()));
}

}  // namespace

void AddBenchCommand(CLI::App& app) {
  const auto arguments = std::make_shared<BenchArguments>();
  CLI::App& command = *app.add_subcommand(
      "bench", "Load a synthetic dataset, then measure and check searches");
  AddClientOptions(command, arguments->client);
  // Off by default, since advertised addresses may be unreachable behind a
  // proxy. It keeps searches off pure workers; see journal/coordinator-role.md.
  command.add_flag("--discover-coordinators", arguments->discovers_coordinators,
                   "Send the load to the nodes with the coordinator role, and "
                   "use the given endpoints only to find them");
  AddCollectionOptions(command, arguments->settings);
  AddLoadOptions(command, *arguments);
  AddGeneratorOptions(command, arguments->settings.generator);
  AddProcessOptions(command, arguments->settings);
  AddSharedLoadOptions(command, *arguments);
  SetCommandAction(command, [arguments] { return RunBench(*arguments); });
}

}  // namespace sivf
