#include "segment/scan/prepared_query.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <limits>

namespace sivf {
namespace {

// journal/projected-codes.md and journal/near-duplicates.md have the
// measurements behind these constants, and so does
// journal/bug-codes-discard-neighbors.md.

// The widths of the bounds, in standard deviations of the codes' errors.
constexpr float kRowDeviationCount = 2.7F;
constexpr float kRefinementDeviationCount = 2.5F;
// Among near duplicates, or if `k` is small, most neighbors are close to the
// threshold. The refined bound of a wide projection then needs this width,
// divided by the square root of the gain factor. See
// journal/wide-projection.md.
constexpr float kWideRefinementDeviationCount = 2.7F;
// The share of the floor by which rounding widens a refined bound. It is higher
// among rows so close together that rounding is the main error.
constexpr float kMinRoundingMarginShare = 0.25F;
constexpr float kMaxRoundingMarginShare = 0.5F;
// A list's block gain holds for the distances at which it was calibrated. It
// applies up to this multiple of that range. Beyond it, a block's bound grows
// with kFarBlockGainShare of its gain.
constexpr float kBlockRangeFactor = 2;
constexpr float kFarBlockGainShare = 0.5F;
// Isotropic rows calibrate to a gain that is too high for other queries.
constexpr float kMaxBlockGain = 0.9F;
// The neighbors of a query from outside a list lie at the near edges of their
// blocks. An unprojected block's bound has no slack for that, unlike a
// projected one, so its gain is multiplied by this.
constexpr float kUnprojectedBlockGainShare = 0.85F;
// A projected block's calibrated gain includes distance outside the primary
// space, so it is too high for a query that has little of it.
constexpr float kMaxProjectedBlockGain = 0.58F;
// In few dimensions, a row often lies straight toward the query from the mean
// of its block. With this many, the greatest gain is halved.
constexpr float kHalvingDimension = 8;
// The least share of its usual slope that a row's bound has for a far query.
constexpr float kMinSlopeShare = 1.0F / 64;

// Each bound is lowered to cover rounding: of an offset to bfloat16, of sums in
// float32 and in float64, and of values that underflow.
constexpr float kOffsetError = 0x1.02p-8F;
constexpr double kFloat32Error = 0x1p-20;
constexpr double kFloat64Error = 1e-11;
constexpr double kUnderflowError = 1e-36;

constexpr float kNoEstimate = std::numeric_limits<float>::quiet_NaN();
constexpr float kNoFloor = -std::numeric_limits<float>::infinity();

// The lower threshold of a small `k` would hide more neighbors, so its gains
// are lower too.
float GetGainFactor(size_t k) {
  constexpr std::array kByBitWidth = {0.7F, 0.76F, 0.82F, 0.88F, 0.94F, 1.0F};
  return kByBitWidth[std::min<size_t>(std::bit_width(k), kByBitWidth.size()) -
                     1];
}

}  // namespace

void PreparedQuery::Reset(const RoutingModel& model, const CodeLayout& layout,
                          std::span<const float> query, size_t k,
                          std::optional<ListId> origin_list_id) {
  basis_ = &model.GetCodeBasis();
  axes_ = basis_->GetPrincipalAxes(layout.axis_count);
  layout_ = &layout;
  metric_ = model.GetMetric();
  centroids_ = model.GetCentroids();
  query_ = query;
  origin_list_id_ = origin_list_id;
  gain_factor_ = GetGainFactor(k);
  max_block_gain_ =
      layout.IsProjected()
          ? kMaxProjectedBlockGain
          : kMaxBlockGain * query.size() / (query.size() + kHalvingDimension);
  refinement_deviation_count_ =
      layout.IsWide() ? kWideRefinementDeviationCount / std::sqrt(gain_factor_)
                      : kRefinementDeviationCount;
  slope_ = kRowDeviationCount * layout.row_error /
           std::sqrt(static_cast<float>(layout.primary_dimension));
}

void PreparedQuery::PrefetchList(ListId list_id) const {
  PrefetchVector(centroids_.GetRow(list_id));
  if (axes_ != nullptr) PrefetchVector(axes_->GetCentroidComponents(list_id));
}

void PreparedQuery::BuildTables() {
  residual_.resize(layout_->rotated_dimension);
  components_.resize(layout_->axis_count);
  SubtractCenter(metric_, query_,
                 origin_list_id_.has_value()
                     ? basis_->GetListCenter(*origin_list_id_)
                     : basis_->GetOrigin(),
                 residual_);
  norm_ = ComputeNorm(residual_);
  if (norm_ > kMaxMagnitude) std::ranges::fill(residual_, 0);
  if (axes_ != nullptr) axes_->ProjectResidual(residual_, components_.data());
  RotateVector(residual_);
  refinement_tables_.Build(residual_, layout_->refinement_word_count);
  const std::span primary(residual_.data(), layout_->primary_dimension);
  if (axes_ != nullptr) std::ranges::copy(components_, primary.begin());
  row_tables_.Build(primary, layout_->row_word_count);
  MixComponents(primary);
  centroid_tables_.Build(primary, layout_->centroid_word_count);
}

// With the unit centroid u, the query is length * u plus an orthogonal rest.
// The error of an estimate is proportional to the norm of that rest.
RunTerms PreparedQuery::ComputeDotTerms(ListId list_id, double distance) const {
  const double centroid_norm = ComputeNorm(centroids_.GetRow(list_id));
  const double length = centroid_norm > 0 ? -distance / centroid_norm : 0;
  const double magnitude = norm_ + std::abs(length);
  if (std::max(magnitude, centroid_norm) > kMaxMagnitude) return {kNoEstimate};
  const double squared_rest = std::max(
      0.0, norm_ * norm_ - (origin_list_id_.has_value() ? 0 : length * length));
  // A table entry covers 4 components, and its error is uniform.
  const double rounding_variance = double{row_tables_.step} * row_tables_.step *
                                   layout_->rotated_dimension / (4 * 12);
  const auto compute_margin = [&](double deviation_count, double error,
                                  double rounding_weight) {
    return static_cast<float>(
        deviation_count * std::sqrt(error * error * squared_rest +
                                    rounding_weight * rounding_variance) +
        kFloat64Error * magnitude);
  };
  // The scale of a row code is about twice that of its refinement.
  constexpr double kRefinedRoundingWeight = 1 + 2 * 2;
  const auto offset_weight = static_cast<float>(-length);
  const auto offset_margin =
      static_cast<float>(kOffsetError * std::abs(length) +
                         kFloat64Error * magnitude + kUnderflowError);
  return {
      .constant =
          static_cast<float>(distance - kFloat32Error * std::abs(distance) -
                             kFloat64Error * magnitude * centroid_norm -
                             kUnderflowError * (1 + magnitude)),
      .rows = {.offset_weight = offset_weight,
               .gain = 1,
               .offset_margin = offset_margin,
               .scale_margin =
                   compute_margin(kRowDeviationCount, layout_->row_error, 1),
               .floor = kNoFloor},
      .refinements = {.offset_weight = offset_weight,
                      .offset_margin = offset_margin,
                      .scale_margin = compute_margin(kRefinementDeviationCount,
                                                     layout_->refinement_error,
                                                     kRefinedRoundingWeight),
                      .floor = kNoFloor}};
}

void PreparedQuery::MeasureList(ListId list_id, ListId upcoming_list_id) {
  if (axes_ != nullptr)
    PrefetchVector(axes_->GetCentroidComponents(upcoming_list_id));
  const std::span<const float> centroid = centroids_.GetRow(list_id);
  const float* const upcoming = centroids_.GetRow(upcoming_list_id).data();
  // The other metrics cancel terms, so they need float64.
  const double distance =
      metric_ == Metric::kL2
          ? EstimateSquaredL2(query_, centroid, upcoming)
          : ComputeDistanceAndPrefetch(metric_, query_, centroid, upcoming);
  if (metric_ == Metric::kDot) {
    list_terms_ = ComputeDotTerms(list_id, distance);
    return;
  }
  if (std::max(norm_ * norm_, distance) > kMaxMagnitude * kMaxMagnitude) {
    list_terms_ = {kNoEstimate};
    return;
  }
  double primary_distance = distance;
  if (axes_ != nullptr) {
    primary_distance =
        origin_list_id_.has_value()
            ? -ComputeDistance(Metric::kDot, components_, components_)
            : EstimateSquaredL2(
                  components_, axes_->GetCentroidComponents(list_id), upcoming);
  }
  const double outer_distance = distance - primary_distance;
  centroid_distance_ = std::sqrt(distance);
  // A cosine distance has an absolute rounding error.
  const double error = kFloat32Error * distance +
                       (metric_ == Metric::kCosine
                            ? kFloat64Error
                            : GetSquaredL2Error(query_.size()) * distance) +
                       kUnderflowError * (1 + norm_);
  const float deviation =
      2 * refinement_deviation_count_ * layout_->refinement_error;
  list_terms_ = {.constant = static_cast<float>(primary_distance - error),
                 .refinements = {.constant = static_cast<float>(outer_distance),
                                 .offset_weight = 1,
                                 .offset_margin = kOffsetError,
                                 .estimate_variance = deviation * deviation}};
}

// An estimate exceeds the squared distance d^2 by at most 2 * w * d, where w is
// a multiple of the row's scale. For any slope s, that is at most
// s * d^2 + w^2 / s, which gives a bound that is linear in the estimate. It is
// tight if s = w / d, and a neighbor is about sqrt(dimension) scales away.
void PreparedQuery::ComputeRunTerms(const ListEncoding& encoding,
                                    RunTerms& terms) const {
  terms = list_terms_;
  if (metric_ == Metric::kDot || std::isnan(terms.constant)) return;
  const float floor =
      layout_->GetBoundFloor(norm_, centroid_distance_, encoding.radius);
  const float width = kRowDeviationCount * layout_->row_error;
  float slope = slope_;
  if (centroid_distance_ > 2 * encoding.radius) {
    slope *= std::max(kMinSlopeShare, 2 * encoding.radius / centroid_distance_);
  }
  // A row may equal the query outside the primary space, as another view of its
  // item does. So no bound assumes a distance there.
  const float row_gain = 1 / (1 + slope);
  const float range = encoding.GetNeighborDistance() * encoding.range_share *
                      ListEncoding::kGainUnit;
  const float block_gain =
      (layout_->IsProjected() ? 1 : kUnprojectedBlockGainShare) * gain_factor_ *
      std::min(max_block_gain_, encoding.block_gain * ListEncoding::kGainUnit);
  terms.centroids = {
      .offset_weight = 1,
      .gain = block_gain,
      .offset_margin = block_gain * kOffsetError,
      .floor = encoding.block_floor,
      .far_gain = kFarBlockGainShare * block_gain,
      .far_offset = (1 - kFarBlockGainShare) * kBlockRangeFactor * range};
  terms.rows = {.offset_weight = 1,
                .gain = row_gain,
                .offset_margin = row_gain * kOffsetError,
                .squared_scale_margin = row_gain * width * width / slope,
                .floor = floor};
  terms.refinements.rounding_margin =
      floor *
      std::clamp(floor / std::max(range, std::numeric_limits<float>::min()),
                 kMinRoundingMarginShare, kMaxRoundingMarginShare);
  terms.refinements.floor = floor;
}

}  // namespace sivf
