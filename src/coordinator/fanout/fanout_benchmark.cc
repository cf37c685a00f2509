// A queueing model of a cluster around SegmentFanout and WorkerTracker, in
// virtual time. It ranks policies of replica choice and hedging, and predicts
// no rate. Only its counters are results. See journal/slow-workers.md.

#include <benchmark/benchmark.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <random>
#include <string>
#include <utility>
#include <vector>

#include "coordinator/fanout/segment_fanout.h"

namespace sivf {
namespace {

constexpr MonotonicTime kStartTime{1h};
constexpr MonotonicTime kMeasurementTime = kStartTime + 4s;
constexpr size_t kMeasuredQueryCount = 30'000;
constexpr Duration kTimeout = 1s;
constexpr size_t kShardsPerWorker = 4;
constexpr Duration kMessageTime = 250us;
// Such a round has fewer shards and less work.
constexpr double kSecondRoundProbability = 0.08;
constexpr double kSecondRoundShare = 0.4;

struct Scenario {
  size_t worker_count = 400;  // Two share a machine.
  size_t coordinator_count = 22;
  double queries_per_second = 0;
  // Of a query on all workers, without the messages, and as it is estimated.
  Duration scan_time = 6500us;
  Duration estimated_scan_time = 12ms;
  size_t run_count = 15;  // The runs of adjacent shards that a query reads.
  size_t max_running_query_count = 300;  // Per coordinator.
  double max_stolen_share = 0.68;
  bool has_paused_worker = false;
};

Duration Scale(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

class Distributions {
 public:
  explicit Distributions(uint64_t seed) : engine_(seed) {}

  uint64_t DrawBits() { return engine_(); }
  size_t DrawIndex(size_t count) { return engine_() % count; }
  double DrawUniform() { return std::uniform_real_distribution()(engine_); }
  double DrawExponential() { return -std::log1p(-DrawUniform()); }

  // The mean is 1.
  double DrawLogNormal(double sigma) {
    return std::exp(sigma * (normal_(engine_) - (sigma / 2)));
  }

 private:
  std::mt19937_64 engine_;
  std::normal_distribution<> normal_;
};

// The intervals in which the host does not run a virtual machine.
class Machine {
 public:
  Machine(double stolen_share, MonotonicTime end_time, Distributions& random) {
    for (MonotonicTime begin = kStartTime; begin < end_time; begin += 1s) {
      AddStalls(
          std::clamp(stolen_share * random.DrawLogNormal(0.3), 1e-3, 0.75),
          begin, begin + 1s, random);
    }
  }

  // Returns when `work` that may start at `time` has finished.
  MonotonicTime GetFinishTime(MonotonicTime time, Duration work) const {
    for (auto stall = std::ranges::upper_bound(stalls_, time, {}, &Stall::end);
         stall != stalls_.end() && stall->begin < time + work; ++stall) {
      work -= std::max(stall->begin - time, Duration::zero());
      time = stall->end;
    }
    return time + work;
  }

 private:
  struct Stall {
    MonotonicTime begin;
    MonotonicTime end;
  };

  void AddStalls(double share, MonotonicTime time, MonotonicTime end_time,
                 Distributions& random) {
    constexpr Duration kStolenTimePerLongStall = 6s;
    const Duration mean_length = Scale(3ms, 1 / (1 - share));
    if (!stalls_.empty()) time = std::max(time, stalls_.back().end);
    while (true) {
      time +=
          Scale(mean_length, random.DrawExponential() * (1 - share) / share);
      if (time >= end_time) return;
      const Duration length =
          Scale(kStolenTimePerLongStall, random.DrawUniform()) < mean_length
              ? Scale(100ms, 1 + random.DrawUniform())
              : Scale(mean_length, random.DrawLogNormal(1.1));
      stalls_.push_back({time, time + length});
      time += length;
    }
  }

  std::vector<Stall> stalls_;
};

class ClusterModel {
 public:
  ClusterModel(const Scenario& scenario, uint64_t seed)
      : scenario_(scenario),
        end_time_(kMeasurementTime +
                  Scale(1s, kMeasuredQueryCount / scenario.queries_per_second)),
        random_(seed),
        network_random_(random_.DrawBits()) {
    const size_t machine_count = scenario.worker_count / 2;
    AddMachines(machine_count, scenario.max_stolen_share);
    for (size_t i = 0; i < scenario.worker_count; ++i) {
      workers_.push_back(
          {&machines_[i % machine_count], 1.2 * random_.DrawLogNormal(0.3)});
    }
    // Clients avoid the stalled coordinators.
    AddMachines(scenario.coordinator_count, 0.15 * scenario.max_stolen_share);
    coordinators_.resize(scenario.coordinator_count);
    for (size_t i = 0; i < coordinators_.size(); ++i) {
      coordinators_[i].machine = &machines_[machine_count + i];
    }
    PlaceShards();
  }

  benchmark::UserCounters RunQueries() {
    ScheduleEvent(kStartTime, [this] { StartQuery(); });
    while (!events_.empty()) {
      std::ranges::pop_heap(events_, std::greater(), &Event::time);
      const Event event = std::move(events_.back());
      events_.pop_back();
      now_ = event.time;
      event.action();
    }
    std::ranges::sort(latencies_ms_);
    const size_t count = latencies_ms_.size();
    return {{"answered_per_s",
             answer_count_ / GetSeconds(end_time_ - kMeasurementTime)},
            {"p50_ms", latencies_ms_[count / 2]},
            {"p99_ms", latencies_ms_[count * 99 / 100]},
            {"requests_per_query", request_count_ / static_cast<double>(count)},
            {"hedges_per_request", hedge_count_ / request_count_}};
  }

 private:
  struct Event {
    MonotonicTime time;
    std::function<void()> action;
  };

  // Runs its requests in the order of arrival.
  struct Worker {
    const Machine* machine = nullptr;
    double slowdown = 1;
    MonotonicTime idle_time;
  };

  struct Coordinator {
    const Machine* machine = nullptr;
    WorkerTracker tracker;
    size_t running_query_count = 0;
  };

  struct Query {
    Coordinator* coordinator = nullptr;
    MonotonicTime start_time;
    uint64_t seed = 0;  // Gives all policies the same shards and work.
    bool needs_further_round = false;
  };

  struct Round {
    Query query;
    std::map<const SegmentGroup*, Duration> scan_times;
    std::optional<SegmentFanout> fanout;
    std::map<size_t, Duration> worker_times;  // By attempt.
    size_t sent_count = 0;
    MonotonicTime timer_time = MonotonicTime::max();
    bool has_ended = false;
  };

  using RoundPointer = std::shared_ptr<Round>;

  static double GetSeconds(Duration duration) {
    return std::chrono::duration<double>(duration).count();
  }

  // The mean share is 0.18 of the maximum, and the 90th percentile 0.62.
  void AddMachines(size_t count, double max_stolen_share) {
    std::vector<double> shares;
    for (size_t i = 0; i < count; ++i) {
      const double rank =
          (static_cast<double>(i) + 0.5) / static_cast<double>(count);
      shares.push_back(max_stolen_share * std::pow(rank, 4.5));
      std::swap(shares.back(), shares[random_.DrawIndex(i + 1)]);
    }
    for (const double share : shares) {
      machines_.emplace_back(share, end_time_ + kTimeout, random_);
    }
  }

  // As the controller places them, with uneven popularities.
  void PlaceShards() {
    const size_t count = workers_.size();
    const size_t stride =
        std::max<size_t>(1, (count - 1) / 2 / kShardsPerWorker);
    double popularity = 0;
    for (size_t shard = 0; shard < count * kShardsPerWorker; ++shard) {
      const size_t first = shard / kShardsPerWorker;
      const size_t distance =
          1 + (shard % kShardsPerWorker * stride % (count - 1));
      shards_.push_back(
          {.node_ids = {std::to_string(first),
                        std::to_string((first + distance) % count)}});
      popularity += random_.DrawLogNormal(0.35);
      cumulative_popularities_.push_back(popularity);
    }
  }

  void ScheduleEvent(MonotonicTime time, std::function<void()> action) {
    events_.push_back({time, std::move(action)});
    std::ranges::push_heap(events_, std::greater(), &Event::time);
  }

  void ScheduleOnCoordinator(const Query& query, MonotonicTime time,
                             std::function<void()> action) {
    ScheduleEvent(
        query.coordinator->machine->GetFinishTime(std::max(now_, time), 10us),
        std::move(action));
  }

  Duration DrawNetworkDelay() {
    return 1ms + Scale(700us, network_random_.DrawExponential());
  }

  void StartQuery() {
    const MonotonicTime next_time =
        now_ +
        Scale(1s, random_.DrawExponential() / scenario_.queries_per_second);
    if (next_time < end_time_)
      ScheduleEvent(next_time, [this] { StartQuery(); });
    const Query query{&coordinators_[random_.DrawIndex(coordinators_.size())],
                      now_, random_.DrawBits(),
                      random_.DrawUniform() < kSecondRoundProbability};
    size_t& running_count = query.coordinator->running_query_count;
    if (running_count >= scenario_.max_running_query_count) return;
    ++running_count;
    ScheduleOnCoordinator(query, now_ + 1ms,
                          [this, query] { StartRound(query, 1); });
  }

  // Returns each shard's share of the work.
  std::map<size_t, double> DrawShards(size_t run_count,
                                      Distributions& random) const {
    std::map<size_t, double> shares;
    double total = 0;
    for (size_t run = 0; run < run_count; ++run) {
      const size_t first =
          std::ranges::lower_bound(
              cumulative_popularities_,
              random.DrawUniform() * cumulative_popularities_.back()) -
          cumulative_popularities_.begin();
      for (size_t i = random.DrawIndex(kShardsPerWorker) + 1; i > 0; --i) {
        const double weight = random.DrawLogNormal(0.9);
        shares[(first + i) % shards_.size()] += weight;
        total += weight;
      }
    }
    for (auto& [shard, share] : shares) share /= total;
    return shares;
  }

  void StartRound(const Query& query, double round_share) {
    Distributions random(query.seed);
    const auto round = std::make_shared<Round>(query);
    const auto run_count = static_cast<size_t>(
        round_share * static_cast<double>(scenario_.run_count));
    ReadTargets targets;
    for (const auto& [shard, share] : DrawShards(run_count, random)) {
      targets.push_back({&shards_[shard], Scale(scenario_.estimated_scan_time,
                                                round_share * share)});
      round->scan_times[&shards_[shard]] = Scale(
          scenario_.scan_time, round_share * share * random.DrawLogNormal(0.7));
    }
    round->fanout.emplace(std::move(targets), query.coordinator->tracker, now_,
                          query.start_time + kTimeout);
    AdvanceRound(round);
  }

  void AdvanceRound(const RoundPointer& round) {
    if (round->has_ended) return;
    SegmentFanout& fanout = round->fanout.value();
    const MonotonicTime deadline = round->query.start_time + kTimeout;
    if (fanout.IsComplete() || now_ >= deadline) {
      round->has_ended = true;
      return EndRound(round->query, fanout.IsComplete());
    }
    const MonotonicTime next_time =
        std::min(deadline, fanout.HandleTimeout(now_));
    for (; round->sent_count < fanout.GetAttempts().size();
         ++round->sent_count) {
      SendRequest(round, round->sent_count);
    }
    if (next_time >= round->timer_time) return;
    round->timer_time = next_time;
    ScheduleOnCoordinator(round->query, next_time, [this, round, next_time] {
      if (round->timer_time != next_time) return;
      round->timer_time = MonotonicTime::max();
      AdvanceRound(round);
    });
  }

  void EndRound(const Query& query, bool is_complete) {
    if (is_complete && query.needs_further_round) {
      return StartRound({query.coordinator, query.start_time, query.seed + 1},
                        kSecondRoundShare);
    }
    --query.coordinator->running_query_count;
    if (is_complete && now_ >= kMeasurementTime && now_ < end_time_)
      ++answer_count_;
    if (query.start_time < kMeasurementTime) return;
    latencies_ms_.push_back(
        1000 * GetSeconds(now_ - query.start_time + (2 * DrawNetworkDelay())));
  }

  static const SegmentFanout::Attempt& GetAttempt(const Round& round,
                                                  size_t index) {
    return round.fanout.value().GetAttempts()[index];
  }

  void SendRequest(const RoundPointer& round, size_t index) {
    const SegmentFanout::Attempt& attempt = GetAttempt(*round, index);
    round->query.coordinator->tracker.RecordRequest(attempt.node_id,
                                                    attempt.work, now_);
    if (round->query.start_time >= kMeasurementTime) {
      ++(attempt.parent_index.has_value() ? hedge_count_ : request_count_);
    }
    ScheduleEvent(now_ + DrawNetworkDelay(), [this, round, index] {
      const MonotonicTime deadline = round->query.start_time + kTimeout;
      const MonotonicTime response_time = RunRequest(*round, index, deadline);
      ScheduleOnCoordinator(
          round->query, std::min(response_time, deadline),
          [this, round, index, is_success = response_time < deadline] {
            HandleResponse(round, index, is_success);
          });
    });
  }

  // Returns when the response arrives.
  MonotonicTime RunRequest(Round& round, size_t index, MonotonicTime deadline) {
    const SegmentFanout::Attempt& attempt = GetAttempt(round, index);
    const size_t worker_index = std::stoul(attempt.node_id);
    if (scenario_.has_paused_worker && worker_index == 0 &&
        now_ >= kMeasurementTime) {
      return MonotonicTime::max();
    }
    Worker& worker = workers_[worker_index];
    const MonotonicTime start_time = std::max(now_, worker.idle_time);
    Duration work = kMessageTime;
    if (start_time < deadline) {
      for (const ReadTarget& target : attempt.targets)
        work += round.scan_times.at(target.group);
    }
    worker.idle_time =
        worker.machine->GetFinishTime(start_time, Scale(work, worker.slowdown));
    // A stalled worker does not notice the arrival.
    round.worker_times[index] =
        worker.idle_time - worker.machine->GetFinishTime(now_, 1ns);
    return worker.idle_time + DrawNetworkDelay();
  }

  void HandleResponse(const RoundPointer& round, size_t index,
                      bool is_success) {
    const SegmentFanout::Attempt& attempt = GetAttempt(*round, index);
    WorkerTracker& tracker = round->query.coordinator->tracker;
    if (is_success) {
      tracker.RecordResponse(attempt.node_id, attempt.work,
                             now_ - attempt.start_time, now_);
      tracker.RecordWorkerTime(attempt.node_id, attempt.work,
                               round->worker_times[index]);
    } else {
      tracker.RecordFailure(attempt.node_id, attempt.work, now_);
    }
    round->fanout.value().HandleOutcome(index, is_success, now_);
    // The responses that a stall has delayed are handled together.
    ScheduleEvent(now_ + 1us, [this, round] { AdvanceRound(round); });
  }

  const Scenario scenario_;
  const MonotonicTime end_time_;
  Distributions random_;
  // Separate, since the number of its draws depends on the policy.
  Distributions network_random_;
  MonotonicTime now_ = kStartTime;
  std::deque<Machine> machines_;
  std::vector<Worker> workers_;
  std::deque<Coordinator> coordinators_;
  std::vector<SegmentGroup> shards_;
  std::vector<double> cumulative_popularities_;
  std::vector<Event> events_;  // A heap.
  std::vector<double> latencies_ms_;
  double answer_count_ = 0;
  double request_count_ = 0;
  double hedge_count_ = 0;
};

// The argument is the seed.
void RunClusterModel(benchmark::State& state, const Scenario& scenario) {
  for ([[maybe_unused]] const auto iteration : state) {
    state.counters = ClusterModel(scenario, state.range(0)).RunQueries();
  }
}

Scenario MakeCostlyScenario(double queries_per_second,
                            size_t max_running_query_count) {
  return {.queries_per_second = queries_per_second,
          .scan_time = 30ms,
          .estimated_scan_time = 18ms,
          .max_running_query_count = max_running_query_count};
}

Scenario MakeSmallScenario(double queries_per_second, bool has_paused_worker) {
  return {.worker_count = 4,
          .coordinator_count = 4,
          .queries_per_second = queries_per_second,
          .scan_time = 1500us,
          .estimated_scan_time = 3ms,
          .run_count = 6,
          .max_running_query_count = 200,
          .max_stolen_share = 0.05,
          .has_paused_worker = has_paused_worker};
}

void UseThreeSeeds(benchmark::internal::Benchmark* benchmark) {
  benchmark->DenseRange(1, 3)->Iterations(1)->Unit(benchmark::kSecond);
}

BENCHMARK_CAPTURE(RunClusterModel, costly_1000, MakeCostlyScenario(1000, 300))
    ->Apply(UseThreeSeeds);
BENCHMARK_CAPTURE(RunClusterModel, costly_3000, MakeCostlyScenario(3000, 300))
    ->Apply(UseThreeSeeds);
BENCHMARK_CAPTURE(RunClusterModel, costly_overload,
                  MakeCostlyScenario(15'000, 24))
    ->Apply(UseThreeSeeds);
BENCHMARK_CAPTURE(RunClusterModel, paused_15000,
                  Scenario({.queries_per_second = 15'000,
                            .has_paused_worker = true}))
    ->Apply(UseThreeSeeds);
BENCHMARK_CAPTURE(RunClusterModel, healthy_18000,
                  Scenario({.queries_per_second = 18'000}))
    ->Apply(UseThreeSeeds);
BENCHMARK_CAPTURE(RunClusterModel, small_paused, MakeSmallScenario(700, true))
    ->Apply(UseThreeSeeds);
BENCHMARK_CAPTURE(RunClusterModel, small_overload,
                  MakeSmallScenario(2000, false))
    ->Apply(UseThreeSeeds);

}  // namespace
}  // namespace sivf

BENCHMARK_MAIN();
