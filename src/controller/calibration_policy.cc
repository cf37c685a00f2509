#include "controller/calibration_policy.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>
#include <string>

#include "controller/compaction_policy.h"

namespace sivf {
namespace {

// Exceeds 0.95 because the truth is itself approximate.
constexpr double kTargetRecall = 0.952;

// Training rows are slightly easier than unseen queries, and up to this size a
// large part of the sample consists of them. See journal/calibration.md.
constexpr uint64_t kMaxBiasedRowCount = 2'000'000;
constexpr double kTrainingRowBias = 0.003;

constexpr double kStandardErrorCount = 2;

// With that margin, about one calibration in a hundred misses the target. Below
// this size, the lists that a wider margin adds are cheap to scan.
constexpr uint64_t kSmallRowCount = 50'000;
constexpr double kSmallStandardErrorCount = 4;

// Recall falls when rows are deleted, since the neighbors then span more lists.
constexpr double kShrinkFactor = 0.75;

// Times the square root of the list count.
constexpr double kProvisionalProbeFactor = 3;

// Smaller counts are cheap, so doubling starts here.
constexpr uint32_t kFirstCandidate = 8;
constexpr uint32_t kResolution = 16;

}  // namespace

proto::Calibration MakeCalibration(const proto::Manifest& manifest,
                                   uint32_t probe_count) {
  std::set<std::string> fingerprints;
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    fingerprints.insert(segment.fingerprint());
  }
  proto::Calibration calibration;
  calibration.set_probe_count(probe_count);
  calibration.set_row_count(CountUnmarkedRows(manifest));
  calibration.mutable_fingerprints()->Add(fingerprints.begin(),
                                          fingerprints.end());
  calibration.set_added_row_count(manifest.added_row_count());
  const proto::Calibration& previous = manifest.calibration();
  calibration.set_first_probe_count(
      std::ranges::equal(fingerprints, previous.fingerprints())
          ? previous.first_probe_count()
          : probe_count);
  return calibration;
}

bool NeedsCalibration(const proto::Manifest& manifest, double added_share) {
  const proto::Calibration& measured = manifest.calibration();
  const proto::Calibration current = MakeCalibration(manifest, 0);
  return current.row_count() > 0 &&
         (!std::ranges::equal(current.fingerprints(),
                              measured.fingerprints()) ||
          current.added_row_count() - measured.added_row_count() >=
              added_share * measured.row_count() ||
          current.row_count() <= kShrinkFactor * measured.row_count());
}

proto::Calibration MakeProvisionalCalibration(const proto::Manifest& manifest,
                                              uint32_t list_count) {
  const uint32_t estimate = std::min<uint32_t>(
      list_count, std::ceil(kProvisionalProbeFactor * std::sqrt(list_count)));
  proto::Calibration calibration;
  calibration.set_probe_count(
      std::max(estimate, manifest.calibration().probe_count()));
  return calibration;
}

std::vector<double> ComputeRecalls(std::span<const std::vector<RowId>> results,
                                   std::span<const std::vector<RowId>> truths) {
  std::vector<double> recalls;
  for (size_t query = 0; query < results.size(); ++query) {
    const size_t depth =
        std::min({kRecallDepth, results[query].size(), truths[query].size()});
    if (depth == 0) continue;
    const auto truth = std::span(truths[query]).first(depth);
    const double match_count = std::ranges::count_if(
        std::span(results[query]).first(depth),
        [&](RowId id) { return std::ranges::find(truth, id) != truth.end(); });
    recalls.push_back(match_count / depth);
  }
  return recalls;
}

bool IsRecallSufficient(std::span<const double> recalls, uint64_t row_count) {
  if (recalls.size() < 2) return false;
  const double count = recalls.size();
  const double mean =
      std::accumulate(recalls.begin(), recalls.end(), 0.0) / count;
  double square_sum = 0;
  for (double recall : recalls) square_sum += (recall - mean) * (recall - mean);
  const double standard_error = std::sqrt(square_sum / (count - 1) / count);
  const double bias = row_count <= kMaxBiasedRowCount ? kTrainingRowBias : 0;
  const double error_count = row_count < kSmallRowCount
                                 ? kSmallStandardErrorCount
                                 : kStandardErrorCount;
  return mean - bias - error_count * standard_error >= kTargetRecall;
}

bool ProbeCountSearch::IsFinished() const {
  return sufficient_ - insufficient_ <=
         std::max(1U, insufficient_ / kResolution);
}

uint32_t ProbeCountSearch::GetCandidate() const {
  return std::min(std::max(kFirstCandidate, 2 * insufficient_),
                  std::midpoint(insufficient_, sufficient_));
}

void ProbeCountSearch::RecordOutcome(bool is_sufficient) {
  (is_sufficient ? sufficient_ : insufficient_) = GetCandidate();
}

}  // namespace sivf
