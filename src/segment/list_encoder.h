#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "kernels/matrix.h"
#include "routing/routing_model.h"
#include "segment/quantizer.h"
#include "segment/segment_format.h"

namespace sivf {

// The rows of one list, and the memory for their codes and refinements.
struct ListRows {
  ListId list_id = 0;
  std::span<uint32_t> input_indexes;  // By position.
  uint32_t* codes = nullptr;
  uint64_t* refinements = nullptr;  // Zeroed.
};

struct DividedList {
  DividedListEntry entry;
  std::vector<uint32_t> table_words;  // See SubListTable.
};

// Encodes the lists of a segment. The results depend only on the model and the
// list's rows. Not thread-safe.
class ListEncoder {
 public:
  // The arguments must outlive the encoder.
  ListEncoder(const RoutingModel& model, MatrixView input)
      : model_(model),
        input_(input),
        dimension_(GetRotatedDimension(input.dimension)) {}

  // Writes the codes of `list`. If it divides the list, it also sorts
  // `input_indexes` stably by sub-list.
  std::optional<DividedList> EncodeList(const ListRows& list);

 private:
  void SelectCentroid(const ListRows& list, bool is_divided);
  std::span<const float> ReadRow(const ListRows& list, size_t position) const;
  CodeOutput GetOutput(const ListRows& list, size_t run_begin, size_t run_end,
                       size_t position) const;

  // Returns false if the magnitudes of the rows rule out a division.
  bool ComputeResiduals(const ListRows& list);

  // The steps of k-means.
  void QuantizeCentroids(DividedList& divided);
  void AssignRows(const DividedList& divided, size_t row_stride);
  void UpdateCentroids(size_t row_stride);
  void RemoveEmptySubLists(DividedList& divided);

  void EncodeSubLists(const ListRows& list, DividedList& divided);
  void CalibrateBounds(DividedList& divided);

  SubListTable GetTable(const DividedList& divided) const {
    return {divided.entry, dimension_, divided.table_words.data()};
  }

  const RoutingModel& model_;
  const MatrixView input_;
  const size_t dimension_;  // Rotated.
  Quantizer quantizer_;
  SubListTable::Scratch scratch_;

  // By row, in the order of the input.
  std::vector<RowResidual> residuals_;
  std::vector<float> residual_values_;
  std::vector<int8_t> residual_levels_;
  std::vector<uint32_t> sub_list_indexes_;
  std::vector<float> squared_distances_;  // To the row's sub-list.

  // By sub-list.
  std::vector<float> centroids_;
  std::vector<float> quantized_centroids_;
};

}  // namespace sivf
