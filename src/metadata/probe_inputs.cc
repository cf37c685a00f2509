#include "metadata/probe_inputs.h"

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <span>

#include "metadata/manifest.h"
#include "probing/portable_math.h"
#include "probing/shard_dropping.h"

namespace sivf {
namespace {

template <typename T>
std::span<const T> ViewField(const google::protobuf::RepeatedField<T>& field) {
  return {field.data(), static_cast<size_t>(field.size())};
}

// Returns a level that exceeds every margin of an earlier release. A margin
// halves the accepted estimate, and did not cover all kinds of query.
EffortLevel ConvertMargins(const proto::Calibration& calibration) {
  if (calibration.replayed_margins().empty()) return kAllListsLevel;
  const float margin = std::max(
      calibration.margin(), std::ranges::max(calibration.replayed_margins()));
  return static_cast<EffortLevel>(std::clamp<float>(
      std::ceil(kNeutralLevel + (kLevelsPerHalving * (margin + 1))),
      kMaxEstimatedLevel, kAllListsLevel));
}

// The calibration has no target before the first measurement.
float CountTargetHalvings(const proto::Manifest& manifest) {
  const double calibrated = manifest.calibration().target_recall();
  const double current = GetTargetRecall(manifest.settings());
  if (calibrated == 0 || calibrated >= current) return 0;
  return ComputeBinaryLogarithm(
      static_cast<float>((1 - calibrated) / (1 - current)));
}

void EncodeLongRow(const LongRow& row, proto::LongRow& message) {
  message.set_list_id(row.list_id);
  message.set_centroid_norm(row.centroid_norm);
  message.set_excess_norm(row.excess_norm);
  message.set_parallel_excess(row.parallel_excess);
  message.set_deviation(row.deviation);
  message.set_row_count(row.row_count);
}

LongRow DecodeLongRow(const proto::LongRow& message) {
  return {.list_id = message.list_id(),
          .centroid_norm = message.centroid_norm(),
          .excess_norm = message.excess_norm(),
          .parallel_excess = message.parallel_excess(),
          .deviation = message.deviation(),
          .row_count = message.row_count()};
}

}  // namespace

double GetSearchTargetRecall(const proto::Manifest& manifest) {
  return std::max(manifest.calibration().target_recall(),
                  GetTargetRecall(manifest.settings()));
}

EffortLevels GetEffortLevels(const proto::Manifest& manifest) {
  const proto::Calibration& calibration = manifest.calibration();
  const proto::AuditedLevels& audited = manifest.audited_levels();
  EffortLevels levels{
      .stored_row_levels = ViewField(calibration.stored_row_levels()),
      .central_levels = ViewField(calibration.central_levels()),
      .audited_levels = ViewField(audited.levels()),
      .uncalibrated_level = ConvertMargins(calibration),
      .target_halving_count = CountTargetHalvings(manifest)};
  if (audited.fingerprint() == manifest.current_fingerprint() &&
      audited.target_recall() == GetSearchTargetRecall(manifest)) {
    levels.is_audited = ViewField(audited.is_audited());
  }
  return levels;
}

std::optional<ListPruning> DecodePruning(float list_margin,
                                         float cutoff_increase) {
  const bool is_valid = list_margin >= 1 &&
                        list_margin <= kWidestPruning.list_margin &&
                        cutoff_increase >= 0;
  if (!is_valid) return std::nullopt;
  return ListPruning{list_margin, cutoff_increase};
}

std::optional<ListPruning> GetPruning(const proto::Calibration& calibration) {
  return DecodePruning(calibration.list_margin(),
                       calibration.cutoff_increase());
}

void SetPruning(const std::optional<ListPruning>& pruning,
                proto::Calibration& calibration) {
  const ListPruning values = pruning.value_or(ListPruning{.list_margin = 0});
  calibration.set_list_margin(values.list_margin);
  calibration.set_cutoff_increase(values.cutoff_increase);
}

uint32_t CountSelectedShards(const proto::Manifest& manifest) {
  const proto::ShardMap& shards = manifest.shard_map();
  const auto boundary_count = static_cast<uint32_t>(shards.boundaries_size());
  const bool has_many_shards =
      boundary_count > kMinDroppingShardCount && manifest.models_size() == 1 &&
      manifest.models(0).fingerprint() == shards.fingerprint();
  return has_many_shards ? boundary_count - 1 : 0;
}

void EncodeLongRows(const LongRowSummary& summary,
                    proto::SegmentInfo& segment) {
  for (const LongRow& row : summary.rows) {
    EncodeLongRow(row, *segment.add_long_rows());
  }
  if (summary.others.row_count > 0) {
    EncodeLongRow(summary.others, *segment.mutable_other_long_rows());
  }
}

LongRowSummary DecodeLongRows(const proto::SegmentInfo& segment) {
  LongRowSummary summary{.others = DecodeLongRow(segment.other_long_rows())};
  for (const proto::LongRow& message : segment.long_rows()) {
    summary.rows.push_back(DecodeLongRow(message));
  }
  return summary;
}

}  // namespace sivf
