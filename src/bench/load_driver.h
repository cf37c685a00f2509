// The open-loop arrival processes of one thread.

#pragma once

#include <atomic>
#include <cstdint>
#include <random>
#include <string>

#include "absl/functional/function_ref.h"
#include "base/async.h"
#include "bench/measurements.h"
#include "bench/query_source.h"
#include "bench/workload.h"

namespace sivf {

// The limit on the 99th percentile of search latency.
inline constexpr Duration kLatencyLimit = 80ms;

// The timing of one trial, shared by its threads.
struct TrialSchedule {
  bool IsAborted() const { return slow_search_count > max_slow_search_count; }

  MonotonicTime start;
  MonotonicTime measurement_start;  // Earlier requests are the warm-up.
  MonotonicTime end;
  // Arrivals stop once more measured searches than this miss kLatencyLimit.
  uint64_t max_slow_search_count = UINT64_MAX;
  std::atomic<uint64_t> slow_search_count = 0;
};

// Sends requests at Poisson times whatever the replies do, and checks and
// records the replies. Use it on its loop, for one task at a time.
class LoadDriver {
 public:
  LoadDriver(ClusterAccess cluster, Workload workload, ClientProtocol protocol);

  // Each sends `rate` requests a second until the end of `schedule`, then waits
  // for the outstanding ones.
  Task<Measurements> DriveSearches(QueryMix mix, double rate,
                                   TrialSchedule& schedule);
  Task<Measurements> DriveWrites(double rate, TrialSchedule& schedule);

 private:
  // Runs `send(scheduled_time)` for each arrival.
  Task<Measurements> DriveArrivals(
      double rate, absl::FunctionRef<Task<>(MonotonicTime)> send);

  Task<> SendSearch(Query query, MonotonicTime scheduled_time);
  // Takes a request of either protocol.
  Task<absl::StatusOr<Answer>> CallSearch(auto request, MonotonicTime deadline);
  void CheckSearch(const Query& query, const Answer& answer,
                   RequestInterval interval);

  Task<> SendWrite(MonotonicTime scheduled_time);
  Task<absl::Status> ApplyNextWrite();
  // Yields the snapshot version.
  Task<absl::StatusOr<LogIndex>> CallWrite(PlannedWrite write,
                                           MonotonicTime deadline);

  EventLoop& loop_;
  BalancedClient& client_;
  const Workload workload_;
  const ClientProtocol protocol_;
  QuerySource queries_;
  std::mt19937_64 random_;
  Notifier drained_;
  uint64_t outstanding_count_ = 0;

  // The state of the current trial.
  TrialSchedule* schedule_ = nullptr;
  Measurements measurements_;
  absl::StatusOr<std::string> session_id_;
  uint64_t last_sequence_number_ = 0;
};

}  // namespace sivf
