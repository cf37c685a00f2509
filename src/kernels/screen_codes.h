// Int8 codes of rows and queries, and the distance bounds that they imply.
// docs/exact-search.md proves the bounds and uses the names of this file.

#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <limits>
#include <memory>
#include <span>
#include <vector>

#include "kernels/distance.h"
#include "kernels/matrix.h"
#include "kernels/screen_tile.h"

namespace sivf {

// The largest dimension for which the proof holds and int32 sums suffice.
inline constexpr size_t kMaxScreenDimension = 32768;

// Returns the componentwise median of some `rows`, which under kCosine are
// normalized first. One huge row would move a mean far from all the others.
// CodeBasis makes the result part of the segment format.
std::vector<float> ChooseCenter(Metric metric, MatrixView rows);

// Writes `vector` - `center`, after normalizing `vector` under kCosine.
void ComputeResidual(Metric metric, std::span<const float> vector,
                     std::span<const float> center, float* residual);

// The codes of a growing sequence of rows, in complete blocks. Encoded blocks
// never change, so other threads may read them during EncodeNewBlocks.
class ScreenRowCodes {
 public:
  // Requires `dimension` in [1, kMaxScreenDimension]. If `center` is empty, the
  // first blocks determine it.
  ScreenRowCodes(Metric metric, size_t dimension, size_t row_capacity,
                 std::span<const float> center = {});

  // Encodes the complete blocks of `rows` that earlier calls did not. `rows`
  // are all rows so far, and valid.
  void EncodeNewBlocks(MatrixView rows);

  // Returns the first tile of the encoded blocks [first_block, end_block).
  ScreenTile GetTile(size_t first_block, size_t end_block) const {
    const size_t count = std::min(kScreenTileBlocks, end_block - first_block);
    const size_t next_block = std::min(first_block + count, end_block - count);
    return {.groups = &groups_[first_block * group_count_],
            .factors = &factors_[first_block],
            .group_count = group_count_,
            .block_count = count,
            .next_groups = &groups_[next_block * group_count_]};
  }

  // Requires an encoded block.
  std::span<const float> GetCenter() const { return center_; }

 private:
  const Metric metric_;
  const size_t group_count_;
  size_t encoded_row_count_ = 0;
  bool has_center_;
  std::vector<float> center_;
  // Not vectors, so that the pages of unused capacity stay untouched.
  std::unique_ptr<ScreenCodeGroup[]> groups_;
  std::unique_ptr<ScreenBlockFactors[]> factors_;
};

// Returns the value that bounds refer to, an increasing function of the
// canonical `distance`: the Euclidean distance under kL2, that of the unit
// vectors under kCosine, and `distance` itself under kDot.
double ConvertToSeparation(Metric metric, double distance);

struct SeparationBounds {
  double lower = 0;
  double upper = 0;
};

// Turns one query's screen scores into bounds, and thresholds into limits.
class ScreenQueryBounds {
 public:
  // Returns proven bounds, possibly infinite, for a row with this score.
  SeparationBounds BoundSeparation(float score, float row_radius) const {
    constexpr double kInfinity = std::numeric_limits<double>::infinity();
    const double radius = row_radius;
    const double error = is_dot_ ? radius_ * radius : radius_ + radius;
    if (error == kInfinity) return {-kInfinity, kInfinity};
    const double estimate =
        is_dot_ ? offset_ + score
                : std::sqrt(std::max(0.0, offset_ + score + radius * radius));
    return {estimate - error, estimate + error};
  }

  // Makes `query` discard only rows whose separation exceeds `threshold`.
  void ApplyThreshold(double threshold, ScreenQuery& query) const;

 private:
  friend class ScreenEncoder;

  bool is_dot_ = false;
  double offset_ = 0;  // What the query alone adds to a score.
  double radius_ = 0;  // Under kDot, the factor of the row's radius.
};

// Quantizes vectors relative to a center. Not thread-safe.
class ScreenEncoder {
 public:
  ScreenEncoder(Metric metric, size_t dimension);

  // Returns the number of codes per vector, including zero padding.
  size_t GetCodeCount() const { return residual_.size(); }

  // Writes GetCodeCount() `codes` within +-`max_code` and points `query` to
  // them. The caller must then apply a threshold to `query`.
  ScreenQueryBounds EncodeQuery(std::span<const float> vector,
                                std::span<const float> center, int max_code,
                                int8_t* codes, ScreenQuery& query);

  // Encodes the kScreenBlockRows `rows`.
  void EncodeBlock(MatrixView rows, std::span<const float> center,
                   std::span<ScreenCodeGroup> groups,
                   ScreenBlockFactors& factors);

 private:
  const Metric metric_;
  std::vector<float> residual_;
};

}  // namespace sivf
