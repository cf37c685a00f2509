#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>

#include "kernels/distance.h"
#include "kernels/matrix.h"
#include "kernels/projection.h"

namespace sivf {

// The projection that all snapshots of one tail share. It decides only how fast
// a scan is, never its result. Thread-safe.
class TailProjector {
 public:
  TailProjector(Metric metric, size_t dimension);

  // Returns how many rows Train needs.
  size_t GetSampleRowCount() const;

  // Returns whether a training is due for a tail that stores `stored_row_count`
  // of the `appended_row_count` rows so far. The caller must then call Train.
  bool ClaimTraining(size_t stored_row_count, uint64_t appended_row_count);

  // Replaces the projection. Takes about 0.3 s at 768 dimensions.
  void Train(MatrixView sample);

  // Returns null before the first training, and if a projection does not pay.
  std::shared_ptr<const Projection> GetProjection() const;

 private:
  const Metric metric_;
  const size_t output_dimension_;  // 0 if no projection can pay.
  mutable std::mutex mutex_;
  bool is_training_ = false;
  uint64_t next_training_row_count_ = 0;
  std::shared_ptr<const Projection> projection_;
};

}  // namespace sivf
