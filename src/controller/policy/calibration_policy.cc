#include "controller/policy/calibration_policy.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "controller/policy/compaction_policy.h"
#include "controller/policy/shard_policy.h"
#include "metadata/manifest.h"
#include "metadata/norm_bins.h"
#include "probing/long_rows.h"

namespace sivf {
namespace {

// journal/calibration.md has the measurements behind these constants.

// The standard error of the mean recall is then between 0.003 and 0.001. A
// large collection saves more by a smaller margin than the additional queries
// cost.
constexpr uint64_t kMaxQueryCount = 4096;
constexpr uint64_t kRowsPerQuery = 2500;

// The loss of the scan depends on how many rows of a list share a segment, so a
// shuffle changes the recall.
constexpr double kRewrittenShare = 0.25;

// Recall falls when rows are deleted, since the neighbors then span more lists.
constexpr double kShrinkFactor = 0.75;

// Times the square root of the list count.
constexpr double kProvisionalProbeFactor = 3;

// Hits in arbitrary lists need a margin that grows with the list count. See
// journal/bug-recall-falls-after-training-commit.md.
constexpr float kMarginPerDoublingOfLists = 1.5;
// For a model without a measured predecessor, and the limit of an increase.
constexpr float kUnmeasuredMargin = 8;
// Under kDot, that suffices up to this list count. The greater margin of a
// model with more lists stays below kExhaustiveMargin.
constexpr float kUnmeasuredDotListCount = 256;
constexpr float kMaxUnmeasuredDotMargin = 12;

std::set<std::string> GetSegmentFingerprints(const proto::Manifest& manifest) {
  std::set<std::string> fingerprints;
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    fingerprints.insert(segment.fingerprint());
  }
  return fingerprints;
}

// Returns whether the margin was fitted for the present models and target.
bool HasCurrentMargin(const proto::Manifest& manifest) {
  const proto::Calibration& calibration = manifest.calibration();
  return calibration.has_margin() &&
         calibration.target_recall() == GetTargetRecall(manifest.settings()) &&
         std::ranges::equal(GetSegmentFingerprints(manifest),
                            calibration.fingerprints());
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

double CombineSoftMaxNorms(const proto::Manifest& manifest) {
  std::vector<double> norms;
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    norms.push_back(segment.soft_max_norm());
  }
  return ComputeSoftMaxNorm(norms);
}

NormHistogram CombineNormHistograms(const proto::Manifest& manifest) {
  NormHistogram histogram;
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    AddNormBins(segment.norm_bins(), histogram);
  }
  return histogram;
}

enum class NormUnit : uint8_t {
  kAbsolute,
  kRelativeToCentroid,
  kExcessOverCentroid
};

const google::protobuf::RepeatedPtrField<proto::ListNorm>& GetListNorms(
    const proto::SegmentInfo& segment, NormUnit unit) {
  if (unit == NormUnit::kAbsolute) return segment.list_norms();
  return unit == NormUnit::kRelativeToCentroid ? segment.relative_list_norms()
                                               : segment.excess_list_norms();
}

NormHistogram CombineListNorms(const proto::Manifest& manifest, NormUnit unit) {
  std::map<std::string, ListNorms> model_list_norms;
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    ListNorms& list_norms = model_list_norms[segment.fingerprint()];
    for (const proto::ListNorm& entry : GetListNorms(segment, unit)) {
      double& max_norm = list_norms[entry.list_id()];
      max_norm = std::max(max_norm, entry.max_norm());
    }
  }
  std::vector<double> norms;
  for (const auto& [fingerprint, list_norms] : model_list_norms) {
    for (const auto& [list_id, max_norm] : SelectLongestLists(list_norms)) {
      norms.push_back(max_norm);
    }
  }
  return ComputeNormHistogram(norms);
}

bool HasUncalibratedLongRows(const proto::Manifest& manifest) {
  const proto::Calibration& calibration = manifest.calibration();
  NormHistogram row_histogram;
  AddNormBins(calibration.norm_bins(), row_histogram);
  NormHistogram list_histogram;
  AddNormBins(calibration.list_norm_bins(), list_histogram);
  NormHistogram relative_histogram;
  AddNormBins(calibration.relative_list_norm_bins(), relative_histogram);
  NormHistogram excess_histogram;
  AddNormBins(calibration.excess_list_norm_bins(), excess_histogram);
  return HasGainedLongRows(calibration.soft_max_norm(),
                           CombineSoftMaxNorms(manifest)) ||
         HasGainedLongRows(row_histogram, CombineNormHistograms(manifest)) ||
         HasGainedLongRows(list_histogram,
                           CombineListNorms(manifest, NormUnit::kAbsolute)) ||
         HasGainedLongRows(
             relative_histogram,
             CombineListNorms(manifest, NormUnit::kRelativeToCentroid)) ||
         HasGainedLongRows(
             excess_histogram,
             CombineListNorms(manifest, NormUnit::kExcessOverCentroid));
}

// Returns the margin of a model without a measured predecessor.
float GetUnmeasuredMargin(const proto::Manifest& manifest,
                          uint32_t list_count) {
  if (manifest.settings().metric() != proto::METRIC_DOT) {
    return kUnmeasuredMargin;
  }
  const float doubling_count =
      std::log2(static_cast<float>(list_count) / kUnmeasuredDotListCount);
  return std::clamp(
      kUnmeasuredMargin + (kMarginPerDoublingOfLists * doubling_count),
      kUnmeasuredMargin, kMaxUnmeasuredDotMargin);
}

// Returns the replayed margins of a new model of `list_count` lists.
std::vector<float> EstimateReplayedMargins(const proto::Manifest& manifest,
                                           uint32_t list_count) {
  const proto::Calibration& previous = manifest.calibration();
  const bool was_exhaustive =
      previous.has_margin() && previous.row_count() <= kMaxExhaustiveRowCount;
  std::vector<float> margins;
  if (manifest.segments().empty() || previous.replayed_margins().empty() ||
      was_exhaustive) {
    margins.resize(kReplayedKs.size(),
                   GetUnmeasuredMargin(manifest, list_count));
    return margins;
  }
  const float doubling_count =
      std::log2(static_cast<float>(list_count) /
                static_cast<float>(GetLargestModel(manifest).list_count()));
  const float increase = std::clamp(kMarginPerDoublingOfLists * doubling_count,
                                    0.0F, kUnmeasuredMargin);
  for (const float margin : previous.replayed_margins()) {
    margins.push_back(std::min(std::max(margin, previous.margin()) + increase,
                               kExhaustiveMargin));
  }
  return margins;
}

}  // namespace

const proto::ModelInfo& GetLargestModel(const proto::Manifest& manifest) {
  std::map<std::string, uint64_t> row_counts;
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    row_counts[segment.fingerprint()] += CountUnmarkedRows(segment);
  }
  return *FindModel(
      manifest, std::ranges::max_element(row_counts, {}, [](const auto& entry) {
                  return entry.second;
                })->first);
}

proto::Calibration MakeCalibration(const proto::Manifest& manifest,
                                   const FittedMargin& fitted) {
  const std::set<std::string> fingerprints = GetSegmentFingerprints(manifest);
  proto::Calibration calibration = manifest.calibration();
  // The probe counts of different releases are not comparable.
  if (!HasCurrentMargin(manifest) || calibration.replayed_margins().empty() !=
                                         fitted.replayed_margins.empty()) {
    calibration.set_first_probe_count(fitted.mean_probe_count);
  }
  calibration.set_probe_count(fitted.mean_probe_count);
  calibration.set_margin(fitted.margin);
  calibration.mutable_replayed_margins()->Assign(
      fitted.replayed_margins.begin(), fitted.replayed_margins.end());
  calibration.set_target_recall(GetTargetRecall(manifest.settings()));
  calibration.set_row_count(CountUnmarkedRows(manifest));
  calibration.mutable_fingerprints()->Assign(fingerprints.begin(),
                                             fingerprints.end());
  calibration.set_added_row_count(manifest.added_row_count());
  calibration.set_last_segment_id(manifest.last_segment_id());
  calibration.set_soft_max_norm(CombineSoftMaxNorms(manifest));
  *calibration.mutable_norm_bins() =
      EncodeNormBins(CombineNormHistograms(manifest));
  *calibration.mutable_list_norm_bins() =
      EncodeNormBins(CombineListNorms(manifest, NormUnit::kAbsolute));
  *calibration.mutable_relative_list_norm_bins() =
      EncodeNormBins(CombineListNorms(manifest, NormUnit::kRelativeToCentroid));
  *calibration.mutable_excess_list_norm_bins() =
      EncodeNormBins(CombineListNorms(manifest, NormUnit::kExcessOverCentroid));
  return calibration;
}

bool NeedsCalibration(const proto::Manifest& manifest, double added_share) {
  const uint64_t row_count = CountUnmarkedRows(manifest);
  const uint64_t measured_count = manifest.calibration().row_count();
  return row_count > 0 &&
         (!HasCurrentMargin(manifest) ||
          CountAddedRows(manifest) >= added_share * measured_count ||
          row_count <= kShrinkFactor * measured_count ||
          CountUncalibratedRows(manifest) >= kRewrittenShare * row_count ||
          HasUncalibratedLongRows(manifest));
}

uint64_t ChooseCalibrationQueryCount(const proto::Manifest& manifest,
                                     size_t worker_count) {
  // The first shuffle is about to make this calibration obsolete.
  if (manifest.settings().auto_compaction() &&
      ShardLayout(manifest).GetShards().empty() &&
      NeedsShuffle(manifest, worker_count)) {
    return kMinCalibrationQueryCount;
  }
  return std::clamp(CountUnmarkedRows(manifest) / kRowsPerQuery,
                    kMinCalibrationQueryCount, kMaxQueryCount);
}

proto::Calibration MakeProvisionalCalibration(const proto::Manifest& manifest,
                                              uint32_t list_count) {
  const uint32_t estimate = std::min<uint32_t>(
      list_count, std::ceil(kProvisionalProbeFactor * std::sqrt(list_count)));
  proto::Calibration calibration;
  calibration.set_probe_count(
      std::max(estimate, manifest.calibration().probe_count()));
  const std::vector<float> margins =
      EstimateReplayedMargins(manifest, list_count);
  calibration.mutable_replayed_margins()->Assign(margins.begin(),
                                                 margins.end());
  return calibration;
}

}  // namespace sivf
