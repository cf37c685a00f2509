#include "bench/measurements.h"

#include <algorithm>
#include <iterator>

namespace sivf {

void WrongAnswers::Record(const absl::Status& verdict) {
  if (!verdict.ok()) Merge({1, {std::string(GetMessage(verdict))}});
}

void WrongAnswers::Merge(const WrongAnswers& other) {
  count += other.count;
  examples.insert(examples.end(), other.examples.begin(), other.examples.end());
  examples.resize(std::min(examples.size(), kMaxExampleCount));
}

void Measurements::RecordSearchLatency(Duration offset, Duration latency) {
  search_latencies.Record(latency);
  const size_t window = offset / kWindowDuration;
  if (window >= window_latencies.size()) window_latencies.resize(window + 1);
  window_latencies[window].Record(latency);
}

void Measurements::RecordAnswer(const Answer& answer) {
  ++answer_count;
  probe_count_sum += answer.probe_count;
  worker_count_sum += answer.worker_count;
  scanned_row_count_sum += answer.scanned_row_count;
  tail_row_count_sum += answer.tail_row_count;
  max_tail_row_count = std::max(max_tail_row_count, answer.tail_row_count);
}

void Measurements::RecordFailure(std::string_view operation,
                                 const absl::Status& error) {
  Failures& entry = failures[absl::StrFormat(
      "%s %s", operation, absl::StatusCodeToString(error.code()))];
  if (entry.count++ == 0) entry.example = GetMessage(error);
}

void Measurements::Merge(Measurements other) {
  search_latencies.Merge(other.search_latencies);
  window_latencies.resize(
      std::max(window_latencies.size(), other.window_latencies.size()));
  for (size_t i = 0; i < other.window_latencies.size(); ++i) {
    window_latencies[i].Merge(other.window_latencies[i]);
  }
  write_latencies.Merge(other.write_latencies);
  send_delays.Merge(other.send_delays);

  answer_count += other.answer_count;
  probe_count_sum += other.probe_count_sum;
  worker_count_sum += other.worker_count_sum;
  scanned_row_count_sum += other.scanned_row_count_sum;
  tail_row_count_sum += other.tail_row_count_sum;
  max_tail_row_count = std::max(max_tail_row_count, other.max_tail_row_count);
  for (const auto& [name, entry] : other.failures) {
    failures[name] = {failures[name].count + entry.count, entry.example};
  }

  verified_answer_count += other.verified_answer_count;
  probed_row_count += other.probed_row_count;
  wrong_answers.Merge(other.wrong_answers);
  std::ranges::move(other.truth_samples, std::back_inserter(truth_samples));
}

}  // namespace sivf
