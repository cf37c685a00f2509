#pragma once

#include <sys/types.h>

#include <memory>
#include <string>
#include <vector>

#include "base/status.h"
#include "bench/load_driver.h"
#include "bench/measurements.h"
#include "bench/process_usage.h"
#include "bench/workload.h"
#include "rpc/endpoint.h"

namespace sivf {

struct TrialSettings {
  QueryMix mix = QueryMix::kUniform;
  double search_rate = 0;
  double write_rate = 0;
  Duration duration{};  // After the warm-up.
  // Ends the trial once its p99 can no longer be below kLatencyLimit.
  bool aborts_on_overload = false;
};

struct TrialResult {
  // Returns whether the trial met kLatencyLimit and kept up with the writes.
  bool IsSustained() const;

  double GetAnswerRate() const;

  TrialSettings settings;
  Duration elapsed{};  // Less than the duration if the trial was aborted.
  Measurements measurements;
  // CPU time during the measurement, and memory at its end.
  ProcessUsage server_usage;
  ProcessUsage generator_usage;
};

struct GeneratorSettings {
  ClientProtocol protocol = ClientProtocol::kGrpc;
  // For gRPC; see BalancedClient. If negative, it grows with the endpoints.
  int64_t linger_us = -1;
  int64_t max_write_linger_us = 2000;
  size_t max_search_thread_count = 1;
  std::vector<pid_t> server_pids;  // Local processes whose usage is measured.
};

// Runs trials on several threads, whose connections persist between trials.
class LoadGenerator {
 public:
  static absl::StatusOr<LoadGenerator> Create(
      const ClusterEndpoints& endpoints, Workload workload,
      const GeneratorSettings& settings);

  LoadGenerator(LoadGenerator&&) noexcept;
  ~LoadGenerator();

  // Blocks until all requests of the trial have finished.
  TrialResult RunTrial(const TrialSettings& settings);

 private:
  struct ThreadState;

  LoadGenerator(GeneratorSettings settings, size_t dimension);

  size_t ChooseSearchThreadCount(double search_rate) const;

  GeneratorSettings settings_;
  size_t dimension_;
  double cpu_seconds_per_search_ =
      0;  // Of the last sustained trial in a search for the rate.
  // The first thread writes, and the others search.
  std::vector<std::unique_ptr<ThreadState>> threads_;
};

}  // namespace sivf
