#include "codec/prepared_query.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "codec/vector_math.h"
#include "kernels/instruction_set.h"

namespace sivf {
namespace {

// Covers the float32 rounding of the points of the query and of nearby rows.
constexpr float kPointRoundoff = 0x1p-20F;
// Covers the underflow of squares.
constexpr float kMinRoundingError = 1e-14F;

}  // namespace

void PreparedQuery::Prepare(const Codec& codec, std::span<const float> query) {
  PrepareQueries(codec, {&query, 1}, {this, 1});
}

void PreparedQuery::RoundPoint(const Codec& codec, std::span<const float> query,
                               float* point) {
  const size_t size = codec.GetPaddedDimension();
  codec_ = &codec;
  score_scale_ = codec.GetParts().space.MapQuery(query, point);
  point_.resize(size);
  RunVectorized([&] {
    int16_t* const rounded = point_.data();
    step_ = RoundToInt16(point, size, rounded);
    int32_t squared_norm = 0;
    for (size_t i = 0; i < size; ++i) squared_norm += rounded[i] * rounded[i];
    squared_norm_ = double{step_} * step_ * squared_norm;
    for (size_t i = 0; i < size; i += kFloatLaneCount) {
      GetLanes(point + i) -=
          ConvertToFloats(LoadLanes<Lanes<int16_t>>(rounded + i)) * step_;
    }
    rounding_error_ =
        std::sqrt(ComputeDot(point, point, size)) + kMinRoundingError +
        kPointRoundoff * std::sqrt(static_cast<float>(squared_norm_));
  });
}

void PreparedQuery::ComputeTables(const float* coordinates) {
  const Codec::Parts& parts = codec_->GetParts();
  const size_t axis_count = parts.basis.GetAxisCount();
  coordinates_.resize(axis_count + Codebook::kMaxNibbleWidth);
  const float step = RunVectorized([&] {
    return RoundToInt16(coordinates, axis_count, coordinates_.data());
  });
  const auto compute_table = [&](const Codebook& codebook, CodeTable& table) {
    codebook.ComputeTable(coordinates_.data(), step, table);
    // A sum of entries is stored without its lowest bit.
    table.error += rounding_error_ / 2 + table.step;
  };
  compute_table(parts.fine_codebook, fine_table_);
  compute_table(parts.row_codebook, row_table_);
  compute_table(parts.refinement_codebook, refinement_table_);
}

void PrepareQueries(const Codec& codec,
                    std::span<const std::span<const float>> queries,
                    std::span<PreparedQuery> prepared) {
  const Basis& basis = codec.GetParts().basis;
  thread_local AlignedVector<float> scratch;
  scratch.resize(std::max(scratch.size(),
                          kPreparedQueryCount * codec.GetPaddedDimension()));
  for (size_t first = 0; first < queries.size(); first += kPreparedQueryCount) {
    const size_t count = std::min(kPreparedQueryCount, queries.size() - first);
    std::array<Basis::RoundedPoint, kPreparedQueryCount> points;
    for (size_t i = 0; i < count; ++i) {
      PreparedQuery& query = prepared[first + i];
      query.RoundPoint(codec, queries[first + i], scratch.data());
      points[i] = {query.point_.data(), query.step_};
    }
    basis.ProjectPoints(std::span(points).first(count), scratch.data());
    for (size_t i = 0; i < count; ++i) {
      prepared[first + i].ComputeTables(&scratch[i * basis.GetAxisCount()]);
    }
  }
}

}  // namespace sivf
