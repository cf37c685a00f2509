#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/types.h"
#include "bench/ground_truth.h"
#include "bench/latency_histogram.h"
#include "bench/messages.h"

namespace sivf {

// Counts wrong answers and describes the first few.
struct WrongAnswers {
  static constexpr size_t kMaxExampleCount = 10;

  // Ignores OK.
  void Record(const absl::Status& verdict);
  void Merge(const WrongAnswers& other);

  uint64_t count = 0;
  std::vector<std::string> examples;
};

// What load threads observe. Each thread fills its own.
struct Measurements {
  static constexpr Duration kWindowDuration = 5s;

  // `offset` is the scheduled time from the start of the measurement.
  void RecordSearchLatency(Duration offset, Duration latency);
  void RecordAnswer(const Answer& answer);
  void RecordFailure(std::string_view operation, const absl::Status& error);
  void Merge(Measurements other);

  // From the scheduled time, with failures as infinite.
  LatencyHistogram search_latencies;
  std::vector<LatencyHistogram> window_latencies;
  LatencyHistogram write_latencies;
  // From the scheduled time to the send. High values mean a busy generator.
  LatencyHistogram send_delays;

  // Over the complete, timely answers.
  uint64_t answer_count = 0;
  uint64_t probe_count_sum = 0;
  uint64_t worker_count_sum = 0;
  uint64_t scanned_row_count_sum = 0;
  uint64_t tail_row_count_sum = 0;
  uint64_t max_tail_row_count = 0;

  struct Failures {
    uint64_t count = 0;
    std::string example;
  };
  // By operation and status code, as in "search UNAVAILABLE".
  std::map<std::string, Failures> failures;

  // The checks also cover the warm-up.
  uint64_t verified_answer_count = 0;
  uint64_t probed_row_count = 0;
  WrongAnswers wrong_answers;
  std::vector<TruthSample> truth_samples;
};

}  // namespace sivf
