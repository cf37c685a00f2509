#include "bench/report.h"

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>
#include <boost/json/value_from.hpp>
#include <cmath>

#include "absl/strings/str_format.h"

namespace sivf {
namespace {

namespace json = boost::json;

constexpr double kMebibyte = 1 << 20;

// The derived figures of one trial.
struct TrialSummary {
  explicit TrialSummary(const TrialResult& trial) {
    const Measurements& measured = trial.measurements;
    const auto answer_count = static_cast<double>(measured.answer_count);
    const auto get_mean = [&](auto sum) {
      return static_cast<double>(sum) / answer_count;
    };
    p50_ms = measured.search_latencies.GetQuantileMs(0.5);
    p99_ms = measured.search_latencies.GetQuantileMs(0.99);
    for (const LatencyHistogram& window : measured.window_latencies) {
      window_p99_ms.push_back(window.GetQuantileMs(0.99));
      worst_window_p99_ms = std::max(worst_window_p99_ms, window_p99_ms.back());
    }
    write_p50_ms = measured.write_latencies.GetQuantileMs(0.5);
    write_p99_ms = measured.write_latencies.GetQuantileMs(0.99);
    send_delay_p99_ms = measured.send_delays.GetQuantileMs(0.99);
    probe_count = get_mean(measured.probe_count_sum);
    worker_count = get_mean(measured.worker_count_sum);
    scanned_row_count = get_mean(measured.scanned_row_count_sum);
    tail_row_count = get_mean(measured.tail_row_count_sum);
    server_cpu_us = get_mean(trial.server_usage.cpu_time / 1us);
    generator_cpu_us = get_mean(trial.generator_usage.cpu_time / 1us);
  }

  double p50_ms;
  double p99_ms;
  std::vector<double> window_p99_ms;
  double worst_window_p99_ms = 0;
  double write_p50_ms;
  double write_p99_ms;
  double send_delay_p99_ms;
  // Means per answer.
  double probe_count;
  double worker_count;
  double scanned_row_count;
  double tail_row_count;
  double server_cpu_us;
  double generator_cpu_us;
};

const MixResult& FindSlowestMix(const std::vector<MixResult>& results) {
  return *std::ranges::min_element(results, {}, &MixResult::GetSustainedRate);
}

double GetP99Ms(const MixResult& result) {
  return TrialSummary(result.trials.back()).p99_ms;
}

template <typename... Args>
void AppendLine(std::string& text, std::string_view label,
                const absl::FormatSpec<Args...>& format, const Args&... args) {
  absl::StrAppendFormat(&text, "  %-11s %s\n", label,
                        absl::StrFormat(format, args...));
}

void AppendTrialLines(std::string& text, const TrialResult& trial) {
  const Measurements& measured = trial.measurements;
  const TrialSummary summary(trial);
  AppendLine(text, "searches", "%.0f/s offered, %.0f/s answered, for %.0f s",
             trial.settings.search_rate, trial.GetAnswerRate(),
             trial.elapsed / 1.0s);
  AppendLine(text, "latency", "p50 %.1f ms, p99 %.1f ms, worst window %.1f ms",
             summary.p50_ms, summary.p99_ms, summary.worst_window_p99_ms);
  std::string windows;
  for (const double p99_ms : summary.window_p99_ms) {
    absl::StrAppendFormat(&windows, " %.0f", p99_ms);
  }
  AppendLine(text, "windows", "p99 of each %d s, in ms:%s",
             Measurements::kWindowDuration / 1s, windows);
  AppendLine(text, "writes", "%d, p50 %.1f ms, p99 %.1f ms",
             measured.write_latencies.GetCount(), summary.write_p50_ms,
             summary.write_p99_ms);
  AppendLine(text, "per query",
             "nprobe %.1f, %.0f rows scanned, tail of %.0f rows (max %d)",
             summary.probe_count, summary.scanned_row_count,
             summary.tail_row_count, measured.max_tail_row_count);
  if (const ProcessUsage& usage = trial.server_usage; usage.cpu_time > 0s) {
    AppendLine(text, "servers",
               "%.0f us of CPU per query, %.1f cores; %.0f MiB anonymous and "
               "%.0f MiB file memory",
               summary.server_cpu_us, 1.0 * usage.cpu_time / trial.elapsed,
               usage.anonymous_bytes / kMebibyte, usage.file_bytes / kMebibyte);
  }
  AppendLine(text, "generator",
             "%.0f us of CPU per query; send delay p99 %.1f ms",
             summary.generator_cpu_us, summary.send_delay_p99_ms);
  for (const auto& [name, failures] : measured.failures) {
    AppendLine(text, "failures", "%d x %s: %s", failures.count, name,
               failures.example);
  }
}

std::string FormatRecall(const RecallCount& recall) {
  if (recall.query_count == 0) return "no";
  return absl::StrFormat("%.4f of %d", recall.GetRecall(), recall.query_count);
}

void AppendMixLines(std::string& text, const MixResult& result) {
  const TrialResult& trial = result.trials.back();
  absl::StrAppendFormat(&text, "%s mix: %.0f queries/s sustained\n",
                        GetMixName(trial.settings.mix),
                        result.GetSustainedRate());
  AppendTrialLines(text, trial);
  const ExactComparison& comparison = result.comparison;
  AppendLine(text, "recall@50",
             "%s truth queries, %s queries against wide search",
             FormatRecall(result.truth_recall),
             FormatRecall(comparison.default_against_wide));
  AppendLine(text, "exact", "recall %s default searches, %s wide searches",
             FormatRecall(comparison.default_against_exact),
             FormatRecall(comparison.wide_against_exact));
  AppendLine(text, "checks", "%d wrong answers; %d recomputed, %d probes",
             result.wrong_answers.count,
             trial.measurements.verified_answer_count,
             trial.measurements.probed_row_count);
  for (const std::string& example : result.wrong_answers.examples) {
    AppendLine(text, "wrong", "%s", example);
  }
}

// JSON has no infinity or NaN.
json::value EncodeNumber(double number) {
  return std::isfinite(number) ? json::value(number) : json::value();
}

// Lets the reports of several load processes be merged exactly.
json::object EncodeHistogram(const LatencyHistogram& histogram) {
  return {{"count", histogram.GetCount()},
          {"buckets", json::value_from(histogram.GetBuckets())}};
}

json::object EncodeTrial(const TrialResult& trial) {
  const Measurements& measured = trial.measurements;
  const TrialSummary summary(trial);
  json::array windows;
  for (const double p99_ms : summary.window_p99_ms) {
    windows.push_back(EncodeNumber(p99_ms));
  }
  json::array window_histograms;
  for (const LatencyHistogram& window : measured.window_latencies) {
    window_histograms.push_back(EncodeHistogram(window));
  }
  json::object failures;
  for (const auto& [name, entry] : measured.failures) {
    failures[name] = {{"count", entry.count}, {"example", entry.example}};
  }
  return {
      {"offered_qps", trial.settings.search_rate},
      {"answered_qps", EncodeNumber(trial.GetAnswerRate())},
      {"duration_s", static_cast<double>(trial.elapsed / 1.0s)},
      {"sustained", trial.IsSustained()},
      {"p50_ms", EncodeNumber(summary.p50_ms)},
      {"p99_ms", EncodeNumber(summary.p99_ms)},
      {"window_p99_ms", windows},
      {"worst_window_p99_ms", EncodeNumber(summary.worst_window_p99_ms)},
      {"write_count", measured.write_latencies.GetCount()},
      {"write_p50_ms", EncodeNumber(summary.write_p50_ms)},
      {"write_p99_ms", EncodeNumber(summary.write_p99_ms)},
      {"nprobe", EncodeNumber(summary.probe_count)},
      {"worker_count", EncodeNumber(summary.worker_count)},
      {"scanned_row_count", EncodeNumber(summary.scanned_row_count)},
      {"tail_row_count", EncodeNumber(summary.tail_row_count)},
      {"max_tail_row_count", measured.max_tail_row_count},
      {"server_cpu_us_per_query", EncodeNumber(summary.server_cpu_us)},
      {"server_anonymous_bytes", trial.server_usage.anonymous_bytes},
      {"server_file_bytes", trial.server_usage.file_bytes},
      {"generator_cpu_us_per_query", EncodeNumber(summary.generator_cpu_us)},
      {"send_delay_p99_ms", EncodeNumber(summary.send_delay_p99_ms)},
      {"recomputed_answer_count", measured.verified_answer_count},
      {"probed_row_count", measured.probed_row_count},
      {"window_histograms", window_histograms},
      {"write_histogram", EncodeHistogram(measured.write_latencies)},
      {"failures", failures}};
}

json::object EncodeFigure(const MixResult& result) {
  return {{"sustained_qps", std::lround(result.GetSustainedRate())},
          {"recall", EncodeNumber(result.GetRecall())},
          {"p99_ms", EncodeNumber(GetP99Ms(result))}};
}

json::object EncodeMix(const MixResult& result) {
  json::array trials;
  for (const TrialResult& trial : result.trials) {
    trials.push_back(EncodeTrial(trial));
  }
  const std::vector<std::string>& examples = result.wrong_answers.examples;
  const ExactComparison& comparison = result.comparison;
  const RecallCount& exact_recall = comparison.default_against_exact;
  json::object mix = EncodeFigure(result);
  mix.insert({{"truth_recall", EncodeNumber(result.truth_recall.GetRecall())},
              {"truth_query_count", result.truth_recall.query_count},
              {"exact_recall", EncodeNumber(exact_recall.GetRecall())},
              {"exact_query_count", exact_recall.query_count},
              {"mix_recall", EncodeNumber(comparison.EstimateRecall())},
              {"mix_query_count", comparison.default_against_wide.query_count},
              {"wrong_answer_count", result.wrong_answers.count},
              {"wrong_answers", json::array(examples.begin(), examples.end())},
              {"trials", trials}});
  return mix;
}

}  // namespace

double MixResult::GetRecall() const {
  return std::fmin(truth_recall.GetRecall(), comparison.EstimateRecall());
}

double MixResult::GetSustainedRate() const {
  const bool meets_targets = trials.back().IsSustained() &&
                             GetRecall() >= kMinRecall &&
                             wrong_answers.count == 0;
  return meets_targets ? trials.back().GetAnswerRate() : 0;
}

std::string FormatTrial(const TrialResult& trial) {
  const TrialSummary summary(trial);
  std::string line = absl::StrFormat(
      "%s at %.0f/s for %.1f s: p50 %.1f ms, p99 %.1f ms, write p99 %.1f ms, "
      "send delay p99 %.1f ms, %s",
      GetMixName(trial.settings.mix), trial.settings.search_rate,
      trial.elapsed / 1.0s, summary.p50_ms, summary.p99_ms,
      summary.write_p99_ms, summary.send_delay_p99_ms,
      trial.IsSustained() ? "sustained" : "not sustained");
  if (trial.server_usage.cpu_time > 0s) {
    absl::StrAppendFormat(&line, "; %.0f us per query on %.1f cores",
                          summary.server_cpu_us,
                          1.0 * trial.server_usage.cpu_time / trial.elapsed);
  }
  for (const auto& [name, failures] : trial.measurements.failures) {
    absl::StrAppendFormat(&line, "; %d x %s", failures.count, name);
  }
  return line;
}

std::string FormatReportAsText(const std::vector<MixResult>& results) {
  std::string text;
  for (const MixResult& result : results) AppendMixLines(text, result);
  const MixResult& slowest = FindSlowestMix(results);
  // Rounding down keeps a miss from printing as the target.
  absl::StrAppendFormat(&text, "sustained_qps=%.0f recall=%.3f p99_ms=%.1f\n",
                        slowest.GetSustainedRate(),
                        std::floor(slowest.GetRecall() * 1000) / 1000,
                        GetP99Ms(slowest));
  return text;
}

std::string FormatReportAsJson(const std::vector<MixResult>& results) {
  json::object mixes;
  for (const MixResult& result : results) {
    mixes[GetMixName(result.trials.back().settings.mix)] = EncodeMix(result);
  }
  json::object report = EncodeFigure(FindSlowestMix(results));
  report["mixes"] = mixes;
  return json::serialize(report) + "\n";
}

}  // namespace sivf
