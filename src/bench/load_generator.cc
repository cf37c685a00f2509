#include "bench/load_generator.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <future>
#include <optional>
#include <thread>
#include <utility>

#include "rpc/asio_event_loop.h"

namespace sivf {
namespace {

using Clock = std::chrono::steady_clock;

// Lets connections open and queues reach their steady length. HTTP needs one
// connection per concurrent request, and a TLS handshake takes milliseconds.
constexpr Duration kWarmUpDuration = 1s;
constexpr double kHttpRatePerExtraWarmUpSecond = 1500;

// The writes keep up if their p99 is below this; otherwise they queue without
// bound and leave their share of the CPU to the searches.
constexpr double kMaxWriteP99Ms = 1000;

// Each thread has its own connections, so fewer threads put more requests into
// a packet. This rate occupies about half of a core up to this dimension.
constexpr double kStreamRatePerThread = 25'000;
constexpr double kReferenceDimension = 128;
// Adds threads on a slower processor.
constexpr double kMaxThreadUtilization = 0.6;

// A group of searches becomes a batch, which costs messages to every worker. A
// group of writes saves only its own packets. See journal/client-bursts.md.
constexpr Duration kLingerPerEndpoint = 125us;
constexpr Duration kMinLinger = 2ms;
constexpr Duration kMaxLinger = 12ms;

Duration ChooseLinger(const GeneratorSettings& settings,
                      size_t endpoint_count) {
  // HTTP/1.1 requests cannot share a packet, so they gain nothing by waiting.
  if (settings.protocol == ClientProtocol::kHttp) return 0s;
  if (settings.linger_us >= 0) return settings.linger_us * 1us;
  return std::clamp<Duration>(kLingerPerEndpoint * endpoint_count, kMinLinger,
                              kMaxLinger);
}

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
    const GeneratorSettings& settings) {
  LoadGenerator generator(settings, workload.dataset.GetDimension());
  const Duration linger = ChooseLinger(settings, endpoints.urls.size());
  for (size_t i = 0; i < 1 + settings.max_search_thread_count; ++i) {
    ThreadState& thread =
        *generator.threads_.emplace_back(std::make_unique<ThreadState>());
    SIVF_ASSIGN_OR_RETURN(auto clients,
                          CreateNodeClients(thread.loop, endpoints));
    thread.client.emplace(
        thread.loop, std::move(clients),
        i == 0 ? std::min<Duration>(linger, settings.max_write_linger_us * 1us)
               : linger);
    thread.driver.emplace(ClusterAccess{thread.loop, *thread.client}, workload,
                          settings.protocol);
  }
  return generator;
}

LoadGenerator::LoadGenerator(GeneratorSettings settings, size_t dimension)
    : settings_(std::move(settings)), dimension_(dimension) {}

LoadGenerator::LoadGenerator(LoadGenerator&&) noexcept = default;
LoadGenerator::~LoadGenerator() = default;

size_t LoadGenerator::ChooseSearchThreadCount(double search_rate) const {
  const size_t max_count = settings_.max_search_thread_count;
  if (settings_.protocol == ClientProtocol::kHttp) return max_count;
  const double cost = std::max(1.0, dimension_ / kReferenceDimension);
  return std::clamp<size_t>(
      std::ceil(search_rate *
                std::max(cost / kStreamRatePerThread,
                         cpu_seconds_per_search_ / kMaxThreadUtilization)),
      1, max_count);
}

TrialResult LoadGenerator::RunTrial(const TrialSettings& settings) {
  TrialSchedule schedule = {.start = Clock::now()};
  schedule.measurement_start = schedule.start + kWarmUpDuration;
  if (settings_.protocol == ClientProtocol::kHttp) {
    schedule.measurement_start +=
        std::lround(settings.search_rate / kHttpRatePerExtraWarmUpSecond) * 1s;
  }
  schedule.end = schedule.measurement_start + settings.duration;
  if (settings.aborts_on_overload) {
    schedule.max_slow_search_count = ComputeMaxSlowSearchCount(settings);
  }

  const size_t search_thread_count =
      ChooseSearchThreadCount(settings.search_rate);
  const double thread_rate = settings.search_rate / search_thread_count;
  std::vector<std::future<Measurements>> futures;
  for (const std::unique_ptr<ThreadState>& thread :
       std::span(threads_).first(1 + search_thread_count)) {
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
  const ProcessUsage server_start = MeasureProcessUsage(settings_.server_pids);
  const ProcessUsage generator_start = MeasureProcessUsage(own_pid);
  TrialResult result = {.settings = settings, .elapsed = settings.duration};
  for (std::future<Measurements>& future : futures) {
    result.measurements.Merge(future.get());
  }
  result.server_usage = MeasureUsageSince(server_start, settings_.server_pids);
  result.generator_usage = MeasureUsageSince(generator_start, own_pid);
  if (schedule.IsAborted()) {
    result.elapsed =
        std::min(result.elapsed, Clock::now() - schedule.measurement_start);
  }
  if (settings.aborts_on_overload && result.IsSustained()) {
    cpu_seconds_per_search_ =
        static_cast<double>(result.generator_usage.cpu_time / 1.0s /
                            result.measurements.answer_count);
  }
  return result;
}

}  // namespace sivf
