#include "tail/tail_projector.h"

#include <algorithm>
#include <utility>

namespace sivf {
namespace {

// journal/tail-projection.md has the measurements behind these constants.
constexpr size_t kMinDimension = 2 * kProjectionDimensionStep;
constexpr size_t kDimensionsPerAxis = 4;
constexpr size_t kMaxAxisCount = 256;
constexpr size_t kSampleRowsPerAxis = 16;
constexpr size_t kMinSampleRowCount = 2048;
constexpr double kMinVarianceShare = 0.6;
// A new projection follows the rows' drift.
constexpr uint64_t kRowsPerTraining = 500'000;

size_t ChooseAxisCount(Metric metric, size_t dimension) {
  if (metric == Metric::kDot || dimension < kMinDimension) return 0;
  return std::clamp(dimension / kDimensionsPerAxis / kProjectionDimensionStep *
                        kProjectionDimensionStep,
                    kProjectionDimensionStep, kMaxAxisCount);
}

}  // namespace

TailProjector::TailProjector(Metric metric, size_t dimension)
    : metric_(metric), output_dimension_(ChooseAxisCount(metric, dimension)) {}

size_t TailProjector::GetSampleRowCount() const {
  return std::max(kMinSampleRowCount, kSampleRowsPerAxis * output_dimension_);
}

bool TailProjector::ClaimTraining(size_t stored_row_count,
                                  uint64_t appended_row_count) {
  if (output_dimension_ == 0 || stored_row_count < GetSampleRowCount()) {
    return false;
  }
  const std::lock_guard lock(mutex_);
  if (is_training_ || appended_row_count < next_training_row_count_) {
    return false;
  }
  is_training_ = true;
  next_training_row_count_ = appended_row_count + kRowsPerTraining;
  return true;
}

void TailProjector::Train(MatrixView sample) {
  auto projection =
      std::make_shared<const Projection>(metric_, sample, output_dimension_);
  if (projection->GetVarianceShare() < kMinVarianceShare) projection = nullptr;
  const std::lock_guard lock(mutex_);
  projection_ = std::move(projection);
  is_training_ = false;
}

std::shared_ptr<const Projection> TailProjector::GetProjection() const {
  const std::lock_guard lock(mutex_);
  return projection_;
}

}  // namespace sivf
