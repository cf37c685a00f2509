#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "kernels/code_basis.h"
#include "kernels/matrix.h"
#include "routing/routing_model.h"
#include "segment/build/bit_code.h"
#include "segment/build/layout_selection.h"
#include "segment/format/code_layout.h"
#include "segment/format/segment_format.h"

namespace sivf {

// The rows of one list, and the outputs for their codes.
struct ListRows {
  ListId list_id = 0;
  std::span<uint32_t> input_indexes;  // By position.
  std::vector<uint32_t>& codes;
  uint32_t* refinements = nullptr;
};

// Encodes the lists of a segment. The results depend only on the model, the
// layout and the list's rows. Not thread-safe.
class ListEncoder {
 public:
  // The arguments must outlive the encoder.
  ListEncoder(const RoutingModel& model, const LayoutSelection& selection,
              MatrixView input);

  // Writes the codes of `list`. If it divides the list, it also sorts
  // `input_indexes` by block.
  ListEncoding EncodeList(const ListRows& list);

 private:
  struct Row {
    double norm = 0;  // Of the residual, which is zeroed above kMaxMagnitude.
    // Under kDot, the length along the centroid, less that of the centroid.
    double length = 0;
    uint32_t block_index = 0;
    double block_estimate = 0;  // With the row as the query, before the offset.
  };

  struct Block {
    float scale = 0;
    double offset = 0;
    // No greater offset lets a row of the block pass its own query.
    double max_self_offset = 0;
  };

  struct RowCode {
    CodeOutput output;
    float scale = 0;
    double offset = 0;
  };

  void ComputeResiduals(const ListRows& list);
  void ChooseOrigin(ListId list_id);
  // Orders the rows by block, and writes the centroid codes.
  void DivideList(uint32_t* codes);
  void EncodeCentroid(size_t block_index, const CodeOutput& output);
  // Writes the row and refinement codes of the block at position `begin`.
  void EncodeBlock(size_t begin, uint32_t* codes, uint32_t* refinements);
  // Writes the bits of a row's code, which is number `lane` of its block.
  RowCode EncodeRow(size_t row, size_t lane, const CodeOutput& output);
  // Encodes what the row code leaves of a row. Replaces the lane's levels and
  // returns the scale. Rotates the row's residual if it is not yet rotated.
  float EncodeRemainder(size_t row, size_t lane, float row_scale,
                        const CodeOutput& output);
  // Writes the refinement code, and the factor words of both codes.
  void FinishRow(size_t row, size_t lane, const RowCode& row_code,
                 const CodeOutput& refinement);

  // Returns the share of an offset that is due to the code of `lane`.
  double ComputeOffset(size_t lane, std::span<const float> residual,
                       std::span<const float> center, double scale);

  // Returns the estimate of a block for a row as the query, before the offset.
  double EstimateBlock(size_t query_row, size_t block_index) const;

  std::span<float> GetResidual(size_t row) {
    return {&residuals_[row * layout_.rotated_dimension],
            layout_.rotated_dimension};
  }
  std::span<float> GetDifference(size_t lane) {
    return {&differences_[lane * layout_.primary_dimension],
            layout_.primary_dimension};
  }
  std::span<float> GetLevels(size_t lane) {
    return {&levels_[lane * layout_.rotated_dimension],
            layout_.rotated_dimension};
  }
  MatrixView GetPrimaryRows() const {
    return {layout_.IsProjected() ? components_ : residuals_,
            layout_.primary_dimension};
  }
  std::span<const float> GetBlockCentroid(size_t index) const {
    return MatrixView{block_centroids_, layout_.primary_dimension}.GetRow(
        index);
  }

  const RoutingModel& model_;
  const Metric metric_;
  const CodeLayout& layout_;
  const double max_row_gain_;
  const MatrixView input_;
  const PrincipalAxes* const axes_;  // Null unless projected.

  ListEncoding encoding_;
  // The residual of the list's centroid from the origin; under kDot, its unit
  // vector. Zero if the list has its own origin.
  std::vector<float> primary_center_;
  std::vector<float> rotated_center_;
  double center_norm_ = 0;

  // By row, in the order of the input.
  std::vector<Row> rows_;
  std::vector<float> residuals_;   // Rotated unless projected.
  std::vector<float> components_;  // If projected.

  std::vector<uint32_t> order_;  // The row at each position.
  std::vector<Block> blocks_;
  std::vector<float> block_centroids_;  // Quantized; one zero if undivided.

  // Scratch for each row of one block.
  std::vector<float> differences_;
  std::vector<float> remainders_;
  std::vector<float> levels_;
};

}  // namespace sivf
