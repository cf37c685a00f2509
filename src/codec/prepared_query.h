#pragma once

#include <cstdint>
#include <span>

#include "codec/aligned_vector.h"
#include "codec/code_table.h"
#include "codec/codec.h"

namespace sivf {

// PrepareQueries reads the codec's basis once for this many queries.
inline constexpr size_t kPreparedQueryCount = 16;

// A query, prepared for all codes of one codec. It has equal bits on every
// instruction set, alone or in a batch. Memory is reused. Not thread-safe.
class PreparedQuery {
 public:
  // Requires a valid `query`, which is not retained. `codec` must outlive the
  // use of this object.
  void Prepare(const Codec& codec, std::span<const float> query);

  bool IsPreparedFor(const Codec& codec) const { return codec_ == &codec; }

 private:
  friend class CodeScan;
  friend void PrepareQueries(const Codec& codec,
                             std::span<const std::span<const float>> queries,
                             std::span<PreparedQuery> prepared);

  void RoundPoint(const Codec& codec, std::span<const float> query,
                  float* point);
  void ComputeTables(const float* coordinates);

  const Codec* codec_ = nullptr;
  ScoreScale score_scale_;
  // The query's point is `point_` times `step_`, within `rounding_error_`.
  AlignedVector<int16_t> point_;
  float step_ = 0;
  float rounding_error_ = 0;
  double squared_norm_ = 0;  // Of the rounded point.
  AlignedVector<int16_t> coordinates_;
  CodeTable fine_table_;
  CodeTable row_table_;
  CodeTable refinement_table_;
};

// Prepares prepared[i] for queries[i].
void PrepareQueries(const Codec& codec,
                    std::span<const std::span<const float>> queries,
                    std::span<PreparedQuery> prepared);

}  // namespace sivf
