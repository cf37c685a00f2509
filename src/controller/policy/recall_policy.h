#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>

#include "sivf/recall.pb.h"

namespace sivf {

// Derives one collection's miss factor from its recall samples. The share of
// neighbors that searches miss is roughly inversely proportional to the factor.
// See journal/measured-recall.md. Performs no I/O and reads no clock. Not
// thread-safe.
class RecallPolicy {
 public:
  static constexpr double kMaxMissFactor = 64;
  static constexpr size_t kMaxSampleCount = 2000;

  // Discards the samples if the conditions have changed.
  void SetConditions(const proto::RecallConditions& conditions);

  // Ignores a sample that has other conditions, or invalid values.
  void RecordSample(const proto::RecallSample& sample);

  // Returns the estimate from the latest samples, without `collection_id`, or
  // nullopt if there is none.
  std::optional<proto::RecallEstimate> GetEstimate() const;

  // Returns nullopt unless the recall differs significantly from the target and
  // the factor can change accordingly.
  std::optional<double> ChooseMissFactor() const;

 private:
  enum class Change : uint8_t {
    kNoDecrease,
    kDecrease,
    kReversal,  // One or more increases after a decrease.
  };

  struct Sample {
    double miss = 0;  // 1 - recall.
    double weight = 0;
  };

  struct MissStatistics {
    double mean = 0;
    double standard_error = 0;
  };

  // Requires a sample.
  MissStatistics ComputeStatistics() const;

  proto::RecallConditions conditions_;
  std::deque<Sample> samples_;
  uint64_t recorded_count_ = 0;               // Under `conditions_`.
  Change last_change_ = Change::kNoDecrease;  // Of the factor.
};

}  // namespace sivf
