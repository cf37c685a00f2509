#include "controller/policy/calibration_policy.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>
#include <string>

#include "controller/policy/shard_policy.h"

namespace sivf {
namespace {

// journal/calibration.md has the measurements behind these constants.

constexpr double kTargetRecall = 0.95;
// Stored rows are slightly easier than unseen queries, and the truth is itself
// approximate.
constexpr double kMeasurementBias = 0.001;
// A bound at this distance is wrong in one of 740 measurements.
constexpr double kStandardErrorCount = 3;

// Under skewed traffic a few popular queries weigh heavily, and they may be
// harder than the average one.
constexpr double kSkewMargin = 0.005;
// Below this size lists are cheap to scan, so the margin also covers the
// sampling error of a user's check with a few hundred queries.
constexpr uint64_t kSmallRowCount = 250'000;
constexpr double kSmallCollectionMargin = 0.006;
// Below this size one list can change the recall by 0.009, and holds at most
// about 220 rows.
constexpr uint64_t kTinyRowCount = 50'000;
constexpr double kTinyCollectionMargin = 0.011;

// The standard error of the mean recall is then between 0.003 and 0.001. A
// large collection saves more by a smaller margin than the additional queries
// cost.
constexpr uint64_t kMinQueryCount = 512;
constexpr uint64_t kMaxQueryCount = 4096;
constexpr uint64_t kRowsPerQuery = 2500;

// The loss of the scan depends on how many rows of a list share a segment, so a
// shuffle changes the recall.
constexpr double kRewrittenShare = 0.25;

// Drifted rows lower the mean recall by up to their share, and the margin
// covers this much.
constexpr double kUncheckedShare = 0.0025;

// Recall falls when rows are deleted, since the neighbors then span more lists.
constexpr double kShrinkFactor = 0.75;

// Times the square root of the list count.
constexpr double kProvisionalProbeFactor = 3;

// Smaller counts are cheap, so doubling starts here.
constexpr uint32_t kFirstCandidate = 8;
constexpr uint32_t kResolution = 32;

double GetSizeMargin(uint64_t row_count) {
  if (row_count < kTinyRowCount) return kTinyCollectionMargin;
  return row_count < kSmallRowCount ? kSmallCollectionMargin : kSkewMargin;
}

struct RecallStatistics {
  // Requires at least two `recalls`.
  explicit RecallStatistics(std::span<const double> recalls)
      : count(static_cast<double>(recalls.size())),
        mean(std::accumulate(recalls.begin(), recalls.end(), 0.0) / count) {
    for (const double recall : recalls) {
      variance += (recall - mean) * (recall - mean) / (count - 1);
    }
  }

  // Returns the margin for an estimate with `share` of one query's variance.
  double GetMargin(double share) const {
    return kStandardErrorCount * std::sqrt(variance * share);
  }

  double count;
  double mean;
  double variance = 0;
};

std::set<std::string> GetSegmentFingerprints(const proto::Manifest& manifest) {
  std::set<std::string> fingerprints;
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    fingerprints.insert(segment.fingerprint());
  }
  return fingerprints;
}

bool HasCalibratedModels(const proto::Manifest& manifest) {
  return std::ranges::equal(GetSegmentFingerprints(manifest),
                            manifest.calibration().fingerprints());
}

bool IsUncalibrated(const proto::Manifest& manifest,
                    const proto::SegmentInfo& segment) {
  return segment.segment_id() > manifest.calibration().last_segment_id();
}

uint64_t CountUncalibratedRows(const proto::Manifest& manifest) {
  uint64_t row_count = 0;
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    if (IsUncalibrated(manifest, segment)) {
      row_count += CountUnmarkedRows(segment);
    }
  }
  return row_count;
}

uint64_t CountAddedRows(const proto::Manifest& manifest) {
  return manifest.added_row_count() - manifest.calibration().added_row_count();
}

}  // namespace

proto::Calibration MakeCalibration(const proto::Manifest& manifest,
                                   uint32_t probe_count,
                                   double recall_deficit) {
  const std::set<std::string> fingerprints = GetSegmentFingerprints(manifest);
  proto::Calibration calibration;
  calibration.set_first_probe_count(probe_count);
  if (HasCalibratedModels(manifest)) calibration = manifest.calibration();
  calibration.set_probe_count(probe_count);
  calibration.set_row_count(CountUnmarkedRows(manifest));
  calibration.mutable_fingerprints()->Assign(fingerprints.begin(),
                                             fingerprints.end());
  calibration.set_added_row_count(manifest.added_row_count());
  calibration.set_last_segment_id(manifest.last_segment_id());
  calibration.set_recall_deficit(calibration.recall_deficit() + recall_deficit);
  return calibration;
}

Segments GetUncalibratedSegments(const proto::Manifest& manifest) {
  Segments segments;
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    if (IsUncalibrated(manifest, segment)) segments.push_back(segment);
  }
  return segments;
}

bool NeedsCalibration(const proto::Manifest& manifest, double added_share) {
  const uint64_t row_count = CountUnmarkedRows(manifest);
  const uint64_t measured_count = manifest.calibration().row_count();
  return row_count > 0 &&
         (!HasCalibratedModels(manifest) ||
          CountAddedRows(manifest) >= added_share * measured_count ||
          row_count <= kShrinkFactor * measured_count ||
          CountUncalibratedRows(manifest) >= kRewrittenShare * row_count);
}

bool NeedsDriftCheck(const proto::Manifest& manifest,
                     uint64_t checked_added_row_count) {
  const uint64_t measured_count = manifest.calibration().row_count();
  const uint64_t unchecked_count =
      std::min(CountAddedRows(manifest),
               manifest.added_row_count() - checked_added_row_count);
  return measured_count > 0 &&
         unchecked_count >= kUncheckedShare * measured_count &&
         HasCalibratedModels(manifest);
}

uint64_t ChooseCalibrationQueryCount(const proto::Manifest& manifest,
                                     size_t worker_count) {
  // The first shuffle is about to make this calibration obsolete.
  if (manifest.settings().auto_compaction() &&
      ShardLayout(manifest).GetShards().empty() &&
      NeedsShuffle(manifest, worker_count)) {
    return kMinQueryCount;
  }
  return std::clamp(CountUnmarkedRows(manifest) / kRowsPerQuery, kMinQueryCount,
                    kMaxQueryCount);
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

std::optional<double> ComputeRecall(std::span<const RowId> result,
                                    std::span<const RowId> truth) {
  const size_t depth = std::min({kRecallDepth, result.size(), truth.size()});
  if (depth == 0) return std::nullopt;
  truth = truth.first(depth);
  const double match_count = std::ranges::count_if(
      result.first(depth),
      [&](RowId id) { return std::ranges::find(truth, id) != truth.end(); });
  return match_count / depth;
}

std::optional<bool> JudgeRecalls(std::span<const double> recalls,
                                 size_t remaining_query_count,
                                 uint64_t row_count) {
  if (recalls.size() < 2) {
    return remaining_query_count == 0 ? std::optional(false) : std::nullopt;
  }
  const RecallStatistics statistics(recalls);
  const double final_count = statistics.count + remaining_query_count;
  const double excess =
      statistics.mean - statistics.GetMargin(1 / final_count) -
      kMeasurementBias - GetSizeMargin(row_count) - kTargetRecall;
  // The margin for the difference between this mean and that of the whole
  // sample.
  if (std::abs(excess) <
      statistics.GetMargin((1 / statistics.count) - (1 / final_count))) {
    return std::nullopt;
  }
  return excess >= 0;
}

double ComputeRecallDeficit(const proto::Manifest& manifest,
                            std::span<const double> recalls) {
  if (recalls.size() < 2) return 0;
  const RecallStatistics statistics(recalls);
  const double shortfall = kTargetRecall - statistics.mean;
  if (shortfall <= statistics.GetMargin(1 / statistics.count)) return 0;
  return shortfall *
         std::min(CountAddedRows(manifest), CountUncalibratedRows(manifest));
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
