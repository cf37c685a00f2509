// Under kL2 and kCosine, an estimate differs from the squared distance by a
// linear function of the query. Each offset is chosen so that this function is
// zero at the row itself. The error is then proportional to the distance
// between the query and the row, however far both are from the origin.

#include "segment/build/list_encoder.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <numeric>

#include "kernels/instruction_set.h"
#include "kernels/lanes.h"
#include "segment/build/block_clustering.h"
#include "segment/build/list_calibration.h"

namespace sivf {
namespace {

// journal/projected-codes.md and journal/blocks.md have the measurements behind
// these constants.
// In fewer dimensions, the rounding error of a centroid exceeds the radius of
// its block, so dividing gains no speed.
constexpr size_t kMinDividedDimension = 4;
// A block's estimate is lowered by this share of its squared radius.
constexpr double kRadiusShare = 0.3;

// The squares of smaller residuals are too close to float32 underflow.
constexpr double kMinDividedRadius = 1e-12;
constexpr double kFloat32Error = 0x1p-20;
// The root mean square of the components that a code of scale 1 describes.
constexpr double kNormPerScale = 0.75;
constexpr size_t kPrefetchRowCount = 8;

// Writes `left` + `weight` * `right` to `output`, which may be either.
void AddScaled(std::span<const float> left, float weight,
               std::span<const float> right, std::span<float> output) {
  RunVectorized([=] {
    for (size_t i = 0; i < left.size(); i += kFloatLaneCount) {
      GetLanes(&output[i]) = GetLanes(&left[i]) + weight * GetLanes(&right[i]);
    }
  });
}

// Returns the output for code `index` of the `count` at `words`.
CodeOutput LocateCode(uint32_t* words, size_t word_count, size_t count,
                      size_t index) {
  const size_t lane = index % kCodeBlockRowCount;
  const size_t first = index - lane;
  return {words + first * word_count + lane,
          std::min(kCodeBlockRowCount, count - first), word_count};
}

}  // namespace

ListEncoder::ListEncoder(const RoutingModel& model,
                         const LayoutSelection& selection, MatrixView input)
    : model_(model),
      metric_(model.GetMetric()),
      layout_(selection.layout),
      max_row_gain_(selection.max_row_gain),
      input_(input),
      axes_(model.GetCodeBasis().GetPrincipalAxes(layout_.axis_count)),
      primary_center_(layout_.primary_dimension),
      rotated_center_(layout_.rotated_dimension),
      differences_(kCodeBlockRowCount * layout_.primary_dimension),
      remainders_(kCodeBlockRowCount * layout_.rotated_dimension),
      levels_(kCodeBlockRowCount * layout_.rotated_dimension) {}

ListEncoding ListEncoder::EncodeList(const ListRows& list) {
  const size_t row_count = list.input_indexes.size();
  encoding_ = {};
  ComputeResiduals(list);
  ChooseOrigin(list.list_id);
  const bool is_divided =
      row_count >= kMinDividedRowCount &&
      input_.dimension >= kMinDividedDimension && metric_ != Metric::kDot &&
      encoding_.radius >= kMinDividedRadius &&
      std::ranges::max(rows_, {}, &Row::norm).norm <= kMaxMagnitude;
  list.codes.resize(layout_.GetListWordCount(row_count, is_divided));
  if (is_divided) {
    DivideList(list.codes.data());
  } else {
    order_.resize(row_count);
    std::iota(order_.begin(), order_.end(), 0);
    blocks_.assign(1, {});
    block_centroids_.assign(layout_.primary_dimension, 0);
  }
  uint32_t* const codes =
      &list.codes[layout_.GetRowCodeOffset(row_count, is_divided)];
  for (size_t begin = 0; begin < row_count; begin += kCodeBlockRowCount) {
    EncodeBlock(begin, codes, list.refinements);
  }
  for (uint32_t& row : order_) row = list.input_indexes[row];
  std::ranges::copy(order_, list.input_indexes.begin());
  return encoding_;
}

void ListEncoder::ComputeResiduals(const ListRows& list) {
  const size_t row_count = list.input_indexes.size();
  const ResidualCenter center =
      model_.GetCodeBasis().GetListCenter(list.list_id);
  const double center_length =
      metric_ == Metric::kDot ? ComputeNorm(center.vector) : 0;
  rows_.resize(row_count);
  residuals_.resize(row_count * layout_.rotated_dimension);
  double norm_sum = 0;
  // The rows of a list are scattered over the input.
  for (size_t row = 0, prefetched_count = 0; row < row_count; ++row) {
    while (prefetched_count < std::min(row_count, row + kPrefetchRowCount)) {
      PrefetchVector(input_.GetRow(list.input_indexes[prefetched_count++]));
    }
    const std::span<float> residual = GetResidual(row);
    const double length = SubtractCenter(
        metric_, input_.GetRow(list.input_indexes[row]), center, residual);
    rows_[row] = {ComputeNorm(residual), length - center_length};
    if (rows_[row].norm <= kMaxMagnitude) {
      norm_sum += rows_[row].norm;
    } else {
      std::ranges::fill(residual, 0);
    }
    if (axes_ == nullptr) RotateVector(residual);
  }
  if (axes_ != nullptr) {
    components_.resize(row_count * layout_.axis_count);
    axes_->ProjectResiduals({residuals_, layout_.rotated_dimension},
                            components_.data());
  }
  encoding_.radius = norm_sum / row_count;
}

void ListEncoder::ChooseOrigin(ListId list_id) {
  SubtractCenter(metric_, model_.GetCentroids().GetRow(list_id),
                 model_.GetCodeBasis().GetOrigin(), rotated_center_);
  center_norm_ = ComputeNorm(rotated_center_);
  if (center_norm_ > kMaxOriginDistanceRatio * encoding_.radius) {
    encoding_.has_own_origin = 1;
    center_norm_ = 0;
    std::ranges::fill(rotated_center_, 0);
  } else if (metric_ == Metric::kDot && center_norm_ > 0) {
    for (float& value : rotated_center_) value /= center_norm_;
  }
  if (axes_ != nullptr) {
    axes_->ProjectResidual(rotated_center_, primary_center_.data());
  }
  RotateVector(rotated_center_);
  if (axes_ == nullptr) primary_center_ = rotated_center_;
}

void ListEncoder::DivideList(uint32_t* codes) {
  order_ = ClusterIntoBlocks(GetPrimaryRows());
  blocks_.resize(GetCodeBlockCount(rows_.size()));
  block_centroids_.resize(blocks_.size() * layout_.primary_dimension);
  const auto locate_code = [&](size_t index) {
    return LocateCode(codes, layout_.centroid_word_count, blocks_.size(),
                      index);
  };
  for (size_t i = 0; i < blocks_.size(); ++i) EncodeCentroid(i, locate_code(i));
  CalibrateList(
      {residuals_, layout_.rotated_dimension}, GetPrimaryRows(),
      [this](size_t query_row, size_t row) {
        const size_t index = rows_[row].block_index;
        return EstimateBlock(query_row, index) + blocks_[index].offset;
      },
      max_row_gain_, encoding_);
  const double floor_estimate =
      encoding_.block_floor / (encoding_.block_gain * ListEncoding::kGainUnit);
  for (size_t i = 0; i < blocks_.size(); ++i) {
    Block& block = blocks_[i];
    const uint32_t word = MakeFactorWord(
        std::min(block.offset, block.max_self_offset + floor_estimate),
        block.scale);
    locate_code(i).GetFactorWord() = word;
    block.offset = GetOffsetFactor(word);
  }
}

void ListEncoder::EncodeCentroid(size_t block_index, const CodeOutput& output) {
  const size_t begin = block_index * kCodeBlockRowCount;
  const std::span members(&order_[begin],
                          std::min(kCodeBlockRowCount, order_.size() - begin));
  const std::span centroid(
      &block_centroids_[block_index * layout_.primary_dimension],
      layout_.primary_dimension);
  const std::span<float> mean = GetDifference(0);
  ComputeMeanRow(GetPrimaryRows(), members, mean.data());
  MixComponents(mean);
  const float scale = EncodeVector(mean, output, centroid);
  for (float& value : centroid) value *= scale;
  double offset =
      2 * ComputeProduct(mean, centroid) - ComputeProduct(mean, mean);
  MixComponents(centroid);
  offset += 2 * ComputeProduct(primary_center_, centroid);
  double squared_radius = 0;
  double max_norm = 0;  // From the origin.
  for (const uint32_t index : members) {
    Row& row = rows_[index];
    row.block_index = block_index;
    row.block_estimate = EstimateBlock(index, block_index);
    squared_radius = std::max(squared_radius, row.block_estimate + offset);
    const std::span<float> from_origin = GetDifference(0);
    AddScaled(GetPrimaryRows().GetRow(index), 1, primary_center_, from_origin);
    max_norm = std::max(max_norm, ComputeNorm(from_origin));
  }
  blocks_[block_index] = {
      scale, offset - kRadiusShare * squared_radius,
      offset - squared_radius -
          layout_.GetRoundingError(max_norm, ComputeNorm(centroid))};
}

double ListEncoder::EstimateBlock(size_t query_row, size_t block_index) const {
  const std::span<const float> query = GetPrimaryRows().GetRow(query_row);
  const std::span<const float> centroid = GetBlockCentroid(block_index);
  return ComputeProduct(query, query) -
         2 * (ComputeProduct(query, centroid) +
              ComputeProduct(primary_center_, centroid));
}

// The rows of a block share the loads of the axes, which exceed the L1 cache.
void ListEncoder::EncodeBlock(size_t begin, uint32_t* codes,
                              uint32_t* refinements) {
  const size_t count = std::min(kCodeBlockRowCount, order_.size() - begin);
  std::array<RowCode, kCodeBlockRowCount> row_codes;
  for (size_t lane = 0; lane < count; ++lane) {
    const size_t position = begin + lane;
    if (position + kPrefetchRowCount < order_.size()) {
      PrefetchVector(GetResidual(order_[position + kPrefetchRowCount]));
    }
    row_codes[lane] = EncodeRow(
        order_[position], lane,
        LocateCode(codes, layout_.row_word_count, order_.size(), position));
  }
  if (axes_ != nullptr) {
    axes_->RestoreResiduals(
        MatrixView{differences_, layout_.axis_count}.GetRows(0, count),
        remainders_.data());
  }
  const size_t word_count = layout_.refinement_word_count;
  for (size_t lane = 0; lane < count; ++lane) {
    FinishRow(
        order_[begin + lane], lane, row_codes[lane],
        {refinements + (begin + lane) * word_count, /*stride=*/1, word_count});
  }
}

double ListEncoder::ComputeOffset(size_t lane, std::span<const float> residual,
                                  std::span<const float> center, double scale) {
  const std::span levels = GetLevels(lane).first(center.size());
  const double product = ComputeProduct(center, levels);
  if (metric_ == Metric::kDot) return -scale * product;
  return 2 * scale * (product + ComputeProduct(residual, levels));
}

// If projected, this leaves the components that the centroid code and the row
// code describe together in the lane's difference.
ListEncoder::RowCode ListEncoder::EncodeRow(size_t row, size_t lane,
                                            const CodeOutput& output) {
  const std::span<const float> primary = GetPrimaryRows().GetRow(row);
  const std::span centroid = GetBlockCentroid(rows_[row].block_index);
  const std::span difference = GetDifference(lane);
  AddScaled(primary, -1, centroid, difference);
  const float scale = EncodeVector(difference, output, GetLevels(lane));
  if (axes_ != nullptr) AddScaled(centroid, scale, GetLevels(lane), difference);
  return {
      output, scale,
      rows_[row].length + ComputeOffset(lane, primary, primary_center_, scale)};
}

float ListEncoder::EncodeRemainder(size_t row, size_t lane, float row_scale,
                                   const CodeOutput& output) {
  if (axes_ == nullptr) {
    return EncodeSecondBits(GetDifference(lane), row_scale, output,
                            GetLevels(lane));
  }
  const std::span<float> residual = GetResidual(row);
  const std::span remainder(&remainders_[lane * residual.size()],
                            residual.size());
  AddScaled(residual, -1, remainder, remainder);
  RotateVector(remainder);
  RotateVector(residual);
  return EncodeVector(remainder, output, GetLevels(lane));
}

void ListEncoder::FinishRow(size_t row, size_t lane, const RowCode& row_code,
                            const CodeOutput& refinement) {
  const auto [norm, length, block_index, block_estimate] = rows_[row];
  auto [code, scale, offset] = row_code;
  const Block& block = blocks_[block_index];
  const std::span<const float> primary = GetPrimaryRows().GetRow(row);
  const float refined_scale = EncodeRemainder(row, lane, scale, refinement);
  double refined_offset =
      ComputeOffset(lane, GetResidual(row), rotated_center_, refined_scale);
  if (metric_ != Metric::kDot) {
    const double primary_square =
        axes_ == nullptr ? norm * norm : ComputeProduct(primary, primary);
    offset -=
        encoding_.IsDivided() ? block_estimate + block.offset : primary_square;
    refined_offset -= norm * norm - primary_square;
    // The floor of the bounds covers the rounding errors of a typical row.
    const double query_norm = center_norm_ + norm;
    const double coded_norm =
        kNormPerScale *
        std::sqrt(layout_.primary_dimension *
                  (double{scale} * scale + double{block.scale} * block.scale));
    offset -= std::max(
        0.0, layout_.GetRoundingError(query_norm, coded_norm) +
                 kFloat32Error * (std::abs(offset) + std::abs(block.offset)) -
                 layout_.GetBoundFloor(query_norm, norm, encoding_.radius));
  }
  if (std::max(norm, std::abs(length)) > kMaxMagnitude) {
    code.GetFactorWord() =
        MakeFactorWord(std::numeric_limits<float>::quiet_NaN(), 0);
    return;
  }
  code.GetFactorWord() = MakeFactorWord(offset, scale);
  refinement.GetFactorWord() = MakeFactorWord(
      refined_offset + (offset - GetOffsetFactor(code.GetFactorWord())),
      refined_scale);
}

}  // namespace sivf
