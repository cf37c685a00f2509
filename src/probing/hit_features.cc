#include "probing/hit_features.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>

#include "kernels/instruction_set.h"

namespace sivf {
namespace {

// The nearest lists, whose rows describe the query's surroundings.
constexpr size_t kLocalListCount = 8;

// Below the norm of any nonzero float32 vector.
constexpr double kMinNorm = 0x1p-160;

// Each feature is about proportional to its ratio below these units, and to
// the ratio's logarithm above them.
constexpr double kGapUnit = 0.01;
constexpr double kDistanceUnit = 0.1;
constexpr double kShareUnit = 0.05;
constexpr double kSelectivityUnit = 0.001;

// Larger values are outside of the fitted range, and count as these.
constexpr float kMaxFeature = 16384;
constexpr size_t kMaxListCountFeature = 2048;
constexpr uint32_t kMaxKFeature = 512;

enum ListFeature : uint8_t {
  kGap,
  kRecentGap,
  kRank,
  kFartherListShare,
  kRadius,
  kRowCount,
  kMeanRowDistance,
  kThresholdExcess,
  kIsRemainder,
};

// Replaces x by about sign(x) * log2(1 + |x|) / 4, and NaN by the maximum.
// Unlike std::log2, this gives equal bits on every machine.
[[gnu::always_inline]] inline void CompressLanes(Float32x16& values) {
  constexpr int32_t kOneBits = 0x3f800000;
  const Float32x16 magnitudes = __builtin_elementwise_abs(values);
  const auto bits = __builtin_bit_cast(
      Int32x16,
      1 + (magnitudes < kMaxFeature ? magnitudes : Float32x16{} + kMaxFeature));
  const Float32x16 fractions =
      __builtin_convertvector(bits & 0x7fffff, Float32x16) * 0x1p-23F;
  const Float32x16 logarithms =
      (__builtin_convertvector(bits - kOneBits, Float32x16) * 0x1p-23F) +
      (0.3466F * fractions * (1 - fractions));
  values = (values < 0 ? -logarithms : logarithms) * 0.25F;
}

// Relates the distances of one query to the size of its nearest lists.
class LocalScale {
 public:
  LocalScale(const ListRanking& ranking, const ListStatistics& statistics)
      : ranking_(ranking),
        statistics_(statistics),
        is_dot_(statistics.metric == Metric::kDot),

        spacing_(std::sqrt(std::max(0.0, ranking.centroid_spacing))) {
    const size_t count = std::min(kLocalListCount, ranking.list_ids.size());
    double radius_sum = 0;
    double row_count = 0;
    // If these lists have been emptied, the next ones provide the radius.
    for (size_t rank = 0;
         rank < count || (rank < ranking.list_ids.size() &&
                          row_count < statistics.GetMeanRowCount());
         ++rank) {
      const ListSummary summary = GetSummary(rank);
      radius_sum += double{summary.radius} * summary.row_count;
      row_count += summary.row_count;
      if (rank < count)
        mean_row_count_ = row_count / static_cast<double>(count);
    }
    if (row_count == 0) radius_sum = spacing_;
    radius_ = std::max({radius_sum / std::max(row_count, 1.0), spacing_ / 16,
                        double{std::numeric_limits<float>::min()}});
    if (is_dot_) PlaceDotQuery(count);
    // Moving a row by one radius changes its distance by up to the gradient's
    // norm times that radius.
    const double gradient_norm =
        is_dot_ ? ranking.query_norm
                : 2 * std::sqrt(std::max(0.0, GetSquaredL2(GetRank(1))));
    inverse_unit_ = 1 / (std::max(gradient_norm, kMinNorm) * radius_);
  }

  size_t GetRank(size_t rank) const {
    return std::min(rank, ranking_.list_ids.size() - 1);
  }

  // Without summaries, the spacing of the centroids stands in for the radius.
  ListSummary GetSummary(size_t rank) const {
    if (statistics_.HasSummaries()) {
      return statistics_.GetSummary(ranking_.list_ids[rank]);
    }
    return {static_cast<float>(statistics_.GetMeanRowCount()),
            static_cast<float>(spacing_)};
  }

  double GetSquaredL2(size_t rank) const {
    if (!is_dot_) return ranking_.distances[rank];
    return (row_norm_ * row_norm_) +
           (distance_factor_ * ranking_.distances[rank]) +
           ranking_.squared_norms[rank];
  }

  // Returns a difference of distances in the local unit.
  double Normalize(double difference) const {
    return difference * inverse_unit_;
  }

  double GetGap(size_t rank) const {
    return Normalize(ranking_.distances[GetRank(rank)] - ranking_.distances[0]);
  }

  // Returns the expected distance from the query to a row of the list.
  double GetMeanRowDistance(size_t rank, double radius) const {
    return ranking_.distances[rank] + (is_dot_ ? 0 : radius * radius);
  }

  bool IsDot() const { return is_dot_; }
  double GetSpacing() const { return spacing_; }
  double GetRadius() const { return radius_; }
  double GetMeanRowCount() const { return mean_row_count_; }
  double GetRowNorm() const { return row_norm_; }
  size_t GetHomeRank() const { return home_rank_; }

 private:
  // Rows are assigned by L2 distance, but the hits do not depend on the query's
  // norm. So the query takes the norm of the rows in the first `count` lists.
  void PlaceDotQuery(size_t count) {
    double squared_norm = radius_ * radius_;
    for (size_t rank = 0; rank < count; ++rank) {
      squared_norm += ranking_.squared_norms[rank] / static_cast<double>(count);
    }
    row_norm_ = std::sqrt(squared_norm);
    distance_factor_ = 2 * row_norm_ / std::max(ranking_.query_norm, kMinNorm);
    for (size_t rank = 1; rank < ranking_.list_ids.size(); ++rank) {
      if (GetSquaredL2(rank) < GetSquaredL2(home_rank_)) home_rank_ = rank;
    }
  }

  const ListRanking& ranking_;
  const ListStatistics& statistics_;
  const bool is_dot_;
  const double spacing_;
  double mean_row_count_ = 0;
  double radius_ = 0;
  double inverse_unit_ = 0;
  // Only under kDot.
  double row_norm_ = 0;
  double distance_factor_ = 0;
  size_t home_rank_ = 0;
};

QueryFeatures ComputeQueryFeatures(
    const ListRanking& ranking, const ListStatistics& statistics,
    const LocalScale& scale, uint32_t k,
    const std::optional<ScanEvidence>& evidence) {
  constexpr double kTrue = 15;  // Compressed to 1.
  const double radius = scale.GetRadius();
  const double mean_row_count = statistics.GetMeanRowCount();
  const ListSummary first = scale.GetSummary(0);
  const ScanEvidence found = evidence.value_or(ScanEvidence{});
  const double has_evidence = evidence.has_value() ? 1 : 0;
  const double selectivity = found.selectivity.value_or(1);
  const std::array<double, kQueryFeatureCount> ratios = {
      scale.IsDot() ? kTrue : 0,
      statistics.metric == Metric::kCosine ? kTrue : 0,
      statistics.HasSummaries() ? 0 : kTrue,
      std::min(statistics.list_count, kMaxListCountFeature) / 64.0,
      k / mean_row_count / kGapUnit,
      k / mean_row_count / std::max(selectivity, kSelectivityUnit),
      scale.GetSpacing() / radius / kDistanceUnit,
      scale.GetMeanRowCount() / mean_row_count / kShareUnit,
      first.row_count / mean_row_count / kShareUnit,
      first.radius / radius / kDistanceUnit,
      scale.GetSquaredL2(scale.GetHomeRank()) / (radius * radius) /
          kDistanceUnit,
      static_cast<double>(scale.GetHomeRank()),
      std::min(k, kMaxKFeature) / 1.0,
      first.radius > 0
          ? scale.GetSquaredL2(0) / first.radius / first.radius / kDistanceUnit
          : 0,
      scale.GetRowNorm() / radius / kDistanceUnit,
      scale.Normalize(ranking.distances[0]) / kDistanceUnit,
      scale.GetGap(1) / kGapUnit,
      scale.GetGap(3) / kGapUnit,
      scale.GetGap(7) / kGapUnit,
      scale.GetGap(15) / kGapUnit,
      scale.GetGap(31) / kGapUnit,
      scale.Normalize(ranking.mean_distance - ranking.distances[0]) / kGapUnit,
      scale.Normalize(ranking.distance_deviation) / kGapUnit,
      has_evidence * kTrue,
      found.selectivity.has_value() ? kTrue : 0,
      found.selectivity.has_value() ? selectivity / kSelectivityUnit : 0,
      scale.Normalize(found.last_key) / kDistanceUnit,
      has_evidence * scale.Normalize(found.last_key - ranking.distances[0]) /
          kDistanceUnit,
      scale.Normalize(found.last_key - found.first_key) / kGapUnit,
      scale.Normalize(found.last_key - found.middle_key) / kGapUnit,
  };
  static_assert(kQueryFeatureCount <= 2 * kFloatLaneCount);
  std::array<float, 2 * kFloatLaneCount> values{};
  std::ranges::copy(ratios, values.begin());
  for (size_t begin = 0; begin < values.size(); begin += kFloatLaneCount) {
    Float32x16 lanes = GetLanes(&values[begin]);
    CompressLanes(lanes);
    GetLanes(&values[begin]) = lanes;
  }
  QueryFeatures features;
  std::ranges::copy_n(values.begin(), features.size(), features.begin());
  return features;
}

}  // namespace

HitFeatures ComputeHitFeatures(const ListRanking& ranking,
                               const ListStatistics& statistics, uint32_t k,
                               const std::optional<ScanEvidence>& evidence) {
  const LocalScale scale(ranking, statistics);
  const size_t depth = ranking.list_ids.size();
  const double mean_row_count = statistics.GetMeanRowCount();
  HitFeatures result{
      .query = ComputeQueryFeatures(ranking, statistics, scale, k, evidence),
      .home_rank = scale.GetHomeRank()};
  result.blocks.resize((depth / kFloatLaneCount) + 1);
  result.row_counts.resize(depth + 1);

  const double radius_factor = 1 / (scale.GetRadius() * kDistanceUnit);
  const double row_count_factor = 1 / (mean_row_count * kShareUnit);
  const double list_factor = 1 / (statistics.list_count * kShareUnit);
  const double first_distance = scale.GetMeanRowDistance(0, scale.GetRadius());
  for (size_t entry = 0; entry <= depth; ++entry) {
    const bool is_remainder = entry == depth;
    const size_t rank = scale.GetRank(entry);
    ListSummary summary =
        is_remainder ? ListSummary{static_cast<float>(mean_row_count),
                                   static_cast<float>(scale.GetRadius())}
                     : scale.GetSummary(rank);
    // An empty list has no radius, and 0 would make its rows seem near.
    if (summary.row_count == 0) {
      summary.radius = static_cast<float>(scale.GetRadius());
    }
    const double row_distance = scale.GetMeanRowDistance(rank, summary.radius);
    const auto set_feature = [&](ListFeature feature, double ratio) {
      result.blocks[entry / kFloatLaneCount]
          .features[feature][entry % kFloatLaneCount] =
          static_cast<float>(ratio);
    };
    const double gap = scale.GetGap(rank);
    set_feature(kGap, gap * (1 / kDistanceUnit));
    set_feature(kRecentGap, (gap - scale.GetGap(rank / 2)) * (1 / kGapUnit));
    set_feature(kRank, static_cast<double>(rank));
    set_feature(
        kFartherListShare,
        static_cast<double>(statistics.list_count - rank) * list_factor);
    set_feature(kRadius, summary.radius * radius_factor);
    set_feature(kRowCount, summary.row_count * row_count_factor);
    set_feature(kMeanRowDistance,
                scale.IsDot() ? (scale.GetSquaredL2(rank) -
                                 scale.GetSquaredL2(scale.GetHomeRank())) *
                                    radius_factor / scale.GetRadius()
                              : scale.Normalize(row_distance - first_distance) *
                                    (1 / kDistanceUnit));
    if (evidence.has_value()) {
      set_feature(kThresholdExcess,
                  scale.Normalize(row_distance - evidence->last_key) *
                      (1 / kDistanceUnit));
    }
    set_feature(kIsRemainder, is_remainder ? 15 : 0);
    // Most of the remainder's hits are in its first `depth` lists.
    result.row_counts[entry] = static_cast<float>(
        is_remainder
            ? std::min(depth, statistics.list_count - depth) * mean_row_count
            : statistics.EstimateRowCount(ranking.list_ids[rank]));
  }
  RunVectorized([&] {
    for (ListFeatureBlock& block : result.blocks) {
      for (Float32x16& lanes : block.features) CompressLanes(lanes);
    }
  });
  return result;
}

}  // namespace sivf
