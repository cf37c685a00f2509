#include "bench/load_generator.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <future>
#include <optional>
#include <thread>
#include <utility>

#include "client/cluster_client.h"
#include "rpc/asio_event_loop.h"

namespace sivf {
namespace {

using Clock = std::chrono::steady_clock;

// Lets connections open and queues reach their steady length.
constexpr Duration kWarmUpDuration = 1s;

// The writes keep up if their p99 is below this; otherwise they queue without
// bound and leave their share of the CPU to the searches.
constexpr double kMaxWriteP99Ms = 1000;

// Returns a count of slow searches above which p99 certainly misses the limit:
// 1% of the expected searches, with slack for the variance of their count.
uint64_t ComputeMaxSlowSearchCount(const TrialSettings& settings) {
  const double search_count = settings.search_rate * (settings.duration / 1.0s);
  return static_cast<uint64_t>(0.011 * search_count) + 2;
}

ProcessUsage MeasureUsageSince(const ProcessUsage& start,
                               std::span<const pid_t> pids) {
  ProcessUsage usage = MeasureProcessUsage(pids);
  usage.cpu_time -= start.cpu_time;
  return usage;
}

}  // namespace

bool TrialResult::IsSustained() const {
  return elapsed == settings.duration && measurements.answer_count > 0 &&
         measurements.search_latencies.GetQuantileMs(0.99) <
             kLatencyLimit / 1.0ms &&
         measurements.write_latencies.GetQuantileMs(0.99) < kMaxWriteP99Ms;
}

double TrialResult::GetAnswerRate() const {
  return static_cast<double>(measurements.answer_count / (elapsed / 1.0s));
}

struct LoadGenerator::ThreadState {
  AsioEventLoop loop;
  std::optional<BalancedClient> client;
  std::optional<LoadDriver> driver;
};

absl::StatusOr<LoadGenerator> LoadGenerator::Create(
    const ClusterEndpoints& endpoints, Workload workload,
    size_t search_thread_count, std::vector<pid_t> server_pids) {
  LoadGenerator generator(std::move(server_pids));
  for (size_t i = 0; i < 1 + search_thread_count; ++i) {
    ThreadState& thread =
        *generator.threads_.emplace_back(std::make_unique<ThreadState>());
    SIVF_ASSIGN_OR_RETURN(auto clients,
                          CreateHttpClients(thread.loop, endpoints));
    thread.client.emplace(thread.loop, std::move(clients));
    thread.driver.emplace(ClusterAccess{thread.loop, *thread.client}, workload);
  }
  return generator;
}

LoadGenerator::LoadGenerator(std::vector<pid_t> server_pids)
    : server_pids_(std::move(server_pids)) {}

LoadGenerator::LoadGenerator(LoadGenerator&&) noexcept = default;
LoadGenerator::~LoadGenerator() = default;

TrialResult LoadGenerator::RunTrial(const TrialSettings& settings) {
  TrialSchedule schedule = {.start = Clock::now()};
  schedule.measurement_start = schedule.start + kWarmUpDuration;
  schedule.end = schedule.measurement_start + settings.duration;
  if (settings.aborts_on_overload) {
    schedule.max_slow_search_count = ComputeMaxSlowSearchCount(settings);
  }

  const double thread_rate = settings.search_rate / (threads_.size() - 1);
  std::vector<std::future<Measurements>> futures;
  for (const std::unique_ptr<ThreadState>& thread : threads_) {
    Task<Measurements> task =
        futures.empty()
            ? thread->driver->DriveWrites(settings.write_rate, schedule)
            : thread->driver->DriveSearches(settings.mix, thread_rate,
                                            schedule);
    futures.push_back(std::async(std::launch::async,
                                 &AsioEventLoop::RunTask<Measurements>,
                                 &thread->loop, std::move(task)));
  }

  std::this_thread::sleep_until(schedule.measurement_start);
  const std::array own_pid = {getpid()};
  const ProcessUsage server_start = MeasureProcessUsage(server_pids_);
  const ProcessUsage generator_start = MeasureProcessUsage(own_pid);
  TrialResult result = {.settings = settings, .elapsed = settings.duration};
  for (std::future<Measurements>& future : futures) {
    result.measurements.Merge(future.get());
  }
  result.server_usage = MeasureUsageSince(server_start, server_pids_);
  result.generator_usage = MeasureUsageSince(generator_start, own_pid);
  if (schedule.IsAborted()) {
    result.elapsed =
        std::min(result.elapsed, Clock::now() - schedule.measurement_start);
  }
  return result;
}

}  // namespace sivf
