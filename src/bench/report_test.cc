#include "bench/report.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/json/parse.hpp>

namespace sivf {
namespace {

// Returns a result of one second in which all answers took 10 ms.
MixResult CreateResult(QueryMix mix, int answer_count) {
  TrialResult trial = {.settings = {.mix = mix, .duration = 1s}, .elapsed = 1s};
  for (int i = 0; i < answer_count; ++i) {
    trial.measurements.RecordSearchLatency(0s, 10ms);
    trial.measurements.RecordAnswer({});
  }
  return {.trials = {trial},
          .truth_recall = {1, 49, 50},
          .comparison = {.default_against_wide = {1, 50, 50},
                         .wide_against_exact = {1, 50, 50}}};
}

TEST(ReportTest, LastLineDescribesTheSlowerMix) {
  EXPECT_THAT(
      FormatReportAsText({CreateResult(QueryMix::kUniform, 300),
                          CreateResult(QueryMix::kZipf, 200)}),
      testing::EndsWith("\nsustained_qps=200 recall=0.980 p99_ms=10.0\n"));
}

TEST(ReportTest, SustainedRateIsZeroAfterAnyMiss) {
  std::vector<MixResult> results(7, CreateResult(QueryMix::kUniform, 50));
  EXPECT_EQ(results[0].GetSustainedRate(), 50);
  results[0].truth_recall.found_count = 47;
  results[1].comparison.default_against_wide.found_count = 47;
  results[2].wrong_answers.Record(absl::DataLossError("wrong"));
  results[3].trials[0].measurements.RecordSearchLatency(0s, 80ms);
  results[4].trials[0].measurements.write_latencies.Record(2s);
  results[5].truth_recall = {};
  results[5].comparison = {};
  results[6].comparison.wide_against_exact.found_count = 47;
  for (const MixResult& result : results) {
    EXPECT_EQ(result.GetSustainedRate(), 0) << &result - results.data();
  }
}

TEST(ReportTest, JsonHasNullForInfiniteLatency) {
  MixResult result = CreateResult(QueryMix::kZipf, 0);
  result.trials[0].measurements.RecordSearchLatency(
      0s, LatencyHistogram::kInfinite);
  const boost::json::value report =
      boost::json::parse(FormatReportAsJson({result}));
  EXPECT_EQ(report.at("sustained_qps"), 0);
  EXPECT_TRUE(report.at("p99_ms").is_null());
  EXPECT_EQ(report.at("mixes").at("zipf").at("trials").as_array().size(), 1);
}

}  // namespace
}  // namespace sivf
