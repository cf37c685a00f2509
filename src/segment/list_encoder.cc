#include "segment/list_encoder.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "kernels/exact_search.h"
#include "kernels/instruction_set.h"
#include "routing/clustering.h"

namespace sivf {
namespace {

// journal/sub-lists.md has the measurements behind these constants.
constexpr size_t kRowsPerSubList = 40;
// In fewer dimensions, the rounding error of a centroid rivals the radius of
// its sub-list, so dividing costs recall and gains no speed.
constexpr size_t kMinDividedDimension = 4;
// Bounds the time to assign a row.
constexpr size_t kMaxSubListCount = 1024;
constexpr int kIterationCount = 4;
// The step of the best uniform 4-bit quantizer, in standard deviations.
constexpr float kNibbleStep = 0.335F;
// The squares of smaller residuals are too close to float32 underflow.
constexpr double kMinMagnitude = 1e-12;

// Some rows of a list act as queries for their neighbors in it.
constexpr size_t kSampleRowCount = 32;
constexpr size_t kNeighborCount = 16;
// One in this many sampled neighbors has a smaller angle than the calibrated
// one, before kSafetyFactor lowers the bounds.
constexpr size_t kNeighborsPerOutlier = 20;
constexpr double kSafetyFactor = 0.77;
// The sample has no query from another list, which matters most with few
// sub-lists. With this many, the bounds are halved.
constexpr double kHalvingSubListCount = 5;
// Isotropic rows calibrate to 1, which is too high for queries from elsewhere.
constexpr double kMaxSquaredSine = 0.7;
// Of DividedListEntry::min_bound to the typical distance of the last neighbor.
constexpr double kMinBoundRatio = 0.8;

constexpr size_t kPrefetchRowCount = 8;

double SelectByRank(std::vector<double>& values, size_t rank) {
  std::ranges::nth_element(values, values.begin() + rank);
  return values[rank];
}

}  // namespace

std::optional<DividedList> ListEncoder::EncodeList(const ListRows& list) {
  const size_t row_count = list.input_indexes.size();
  if (row_count < kMinDividedRowCount ||
      input_.dimension < kMinDividedDimension ||
      model_.GetMetric() == Metric::kDot || !ComputeResiduals(list)) {
    SelectCentroid(list, /*is_divided=*/false);
    for (size_t position = 0; position < row_count; ++position) {
      quantizer_.EncodeRow(ReadRow(list, position),
                           GetOutput(list, 0, row_count, position));
    }
    return std::nullopt;
  }
  const size_t count = std::min(kMaxSubListCount, row_count / kRowsPerSubList);
  centroids_.clear();
  for (size_t i = 0; i < count; ++i) {
    const std::span<const float> row = residuals_[i * row_count / count].values;
    centroids_.insert(centroids_.end(), row.begin(), row.end());
  }
  DividedList divided = {.entry = {.list_id = list.list_id}};
  const size_t row_stride = row_count / (count * kRowsPerSubList);
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    QuantizeCentroids(divided);
    AssignRows(divided, row_stride);
    UpdateCentroids(row_stride);
  }
  QuantizeCentroids(divided);
  AssignRows(divided, /*row_stride=*/1);
  RemoveEmptySubLists(divided);
  EncodeSubLists(list, divided);
  CalibrateBounds(divided);
  divided.table_words.resize(GetTable(divided).GetWords().size());
  return divided;
}

void ListEncoder::SelectCentroid(const ListRows& list, bool is_divided) {
  quantizer_.SetCentroid(model_.GetMetric(),
                         model_.GetCentroids().GetRow(list.list_id),
                         is_divided);
}

// The rows of a list are scattered over the input.
std::span<const float> ListEncoder::ReadRow(const ListRows& list,
                                            size_t position) const {
  const auto prefetch_row = [&](size_t upcoming) {
    if (upcoming >= list.input_indexes.size()) return;
    PrefetchVector(input_.GetRow(list.input_indexes[upcoming]));
  };
  if (position == 0) {
    for (size_t i = 0; i < kPrefetchRowCount; ++i) prefetch_row(i);
  }
  prefetch_row(position + kPrefetchRowCount);
  return input_.GetRow(list.input_indexes[position]);
}

CodeOutput ListEncoder::GetOutput(const ListRows& list, size_t run_begin,
                                  size_t run_end, size_t position) const {
  const size_t lane = (position - run_begin) % kCodeBlockRowCount;
  const size_t block_begin = position - lane;
  const size_t word_count = GetRefinementWordCount(dimension_);
  return {
      .words = list.codes + block_begin * GetCodeWordCount(dimension_) + lane,
      .stride = std::min(kCodeBlockRowCount, run_end - block_begin),
      .refinement = {list.refinements + position * word_count, word_count}};
}

bool ListEncoder::ComputeResiduals(const ListRows& list) {
  const size_t row_count = list.input_indexes.size();
  SelectCentroid(list, /*is_divided=*/true);
  residuals_.resize(row_count);
  residual_values_.resize(row_count * dimension_);
  residual_levels_.resize(2 * row_count * dimension_);
  sub_list_indexes_.resize(row_count);
  squared_distances_.resize(row_count);
  double max_norm = 0;
  for (size_t i = 0; i < row_count; ++i) {
    residuals_[i] = {
        .values = {&residual_values_[i * dimension_], dimension_},
        .levels = {&residual_levels_[(row_count + i) * dimension_], dimension_},
        .centroid_levels = {&residual_levels_[i * dimension_], dimension_}};
    max_norm = std::max(
        max_norm, quantizer_.ComputeResidual(ReadRow(list, i), residuals_[i]));
  }
  return kMinMagnitude <= max_norm && max_norm <= kMaxMagnitude;
}

void ListEncoder::QuantizeCentroids(DividedList& divided) {
  const MatrixView centroids = {centroids_, dimension_};
  const size_t count = centroids.GetRowCount();
  divided.entry.sub_list_count = count;
  std::vector<uint32_t>& words = divided.table_words;
  // The table's readers pass its end.
  words.assign(
      SubListTable::GetWordCount(count, dimension_) + kCodeBlockRowCount, 0);
  const SubListTable table = GetTable(divided);
  quantized_centroids_.resize(centroids_.size());
  std::vector<uint8_t> nibbles(dimension_);
  for (size_t index = 0; index < count; ++index) {
    const std::span<const float> centroid = centroids.GetRow(index);
    const std::span quantized(&quantized_centroids_[index * dimension_],
                              dimension_);
    const auto scale = static_cast<float>(
        kNibbleStep * std::max(ComputeNorm(centroid), kMinMagnitude * 1e-3) /
        std::sqrt(dimension_));
    RunVectorized([=, output = nibbles.data()] {
      for (size_t i = 0; i < centroid.size(); ++i) {
        const float level = std::floor(centroid[i] / scale) + 0.5F;
        const float clamped =
            std::min(std::max(level, -kNibbleCenter), kNibbleCenter);
        output[i] = static_cast<int>(clamped + kNibbleCenter);
        quantized[i] = clamped * scale;
      }
    });
    PackNibbleRow(nibbles, index, count, words.data());
    words[table.GetColumnOffset(SubListTable::kScales) + index] =
        std::bit_cast<uint32_t>(scale);
    words[table.GetColumnOffset(SubListTable::kNorms) + index] =
        std::bit_cast<uint32_t>(static_cast<float>(ComputeNorm(quantized)));
  }
}

// Uses the arithmetic of a query, so a row is in its own nearest sub-list.
void ListEncoder::AssignRows(const DividedList& divided, size_t row_stride) {
  const SubListTable table = GetTable(divided);
  for (size_t i = 0; i < residuals_.size(); i += row_stride) {
    const SubListTable::Nearest nearest =
        table.ComputeDistances(residuals_[i].centroid_query, scratch_);
    sub_list_indexes_[i] = nearest.index;
    squared_distances_[i] = nearest.squared_distance;
  }
}

// An empty sub-list moves to the origin.
void ListEncoder::UpdateCentroids(size_t row_stride) {
  std::ranges::fill(centroids_, 0);
  std::vector<uint32_t> row_counts(centroids_.size() / dimension_);
  RunVectorized([&, dimension = dimension_] {
    for (size_t row = 0; row < residuals_.size(); row += row_stride) {
      ++row_counts[sub_list_indexes_[row]];
      float* const sum = &centroids_[sub_list_indexes_[row] * dimension];
      const float* const values = residuals_[row].values.data();
      for (size_t i = 0; i < dimension; ++i) sum[i] += values[i];
    }
    for (size_t index = 0; index < row_counts.size(); ++index) {
      const float weight = 1.0F / std::max(1U, row_counts[index]);
      float* const sum = &centroids_[index * dimension];
      for (size_t i = 0; i < dimension; ++i) sum[i] *= weight;
    }
  });
}

void ListEncoder::RemoveEmptySubLists(DividedList& divided) {
  std::vector<uint32_t> new_indexes(divided.entry.sub_list_count);
  for (const uint32_t index : sub_list_indexes_) new_indexes[index] = 1;
  std::vector<uint32_t> kept_indexes;
  for (uint32_t index = 0; index < new_indexes.size(); ++index) {
    if (new_indexes[index] == 0) continue;
    new_indexes[index] = kept_indexes.size();
    kept_indexes.push_back(index);
  }
  if (kept_indexes.size() == new_indexes.size()) return;
  for (uint32_t& index : sub_list_indexes_) index = new_indexes[index];
  centroids_ = GatherRows({centroids_, dimension_}, kept_indexes);
  QuantizeCentroids(divided);
}

void ListEncoder::EncodeSubLists(const ListRows& list, DividedList& divided) {
  const SubListTable table = GetTable(divided);
  const ClusterPartition partition(ListAllRows(residuals_.size()),
                                   sub_list_indexes_, table.GetSize());
  const std::vector<uint32_t> input_indexes(list.input_indexes.begin(),
                                            list.input_indexes.end());
  for (size_t index = 0; index < table.GetSize(); ++index) {
    const size_t begin = partition.offsets[index];
    const size_t end = partition.offsets[index + 1];
    float radius = 0;
    for (size_t position = begin; position < end; ++position) {
      const uint32_t row = partition.sorted_rows[position];
      list.input_indexes[position] = input_indexes[row];
      radius = std::max(
          radius,
          quantizer_.EncodeSubListRow(
              residuals_[row],
              MatrixView{quantized_centroids_, dimension_}.GetRow(index),
              squared_distances_[row], GetOutput(list, begin, end, position)));
    }
    divided.table_words[table.GetColumnOffset(SubListTable::kRadii) + index] =
        std::bit_cast<uint32_t>(radius);
    divided.table_words[table.GetColumnOffset(SubListTable::kEnds) + index] =
        end;
  }
}

// Near a sub-list, its bound is d^2 * min_squared_sine. It should rarely exceed
// the threshold of a query that has a neighbor there.
void ListEncoder::CalibrateBounds(DividedList& divided) {
  const MatrixView rows = {residual_values_, dimension_};
  std::vector<uint32_t> sample(kSampleRowCount);
  for (size_t i = 0; i < sample.size(); ++i) {
    sample[i] = (2 * i + 1) * residuals_.size() / (2 * sample.size());
  }
  const std::vector<float> queries = GatherRows(rows, sample);
  // So few queries do not repay the filter of an ExactIndex.
  ScreenRowCodes codes(Metric::kL2, dimension_, rows.GetRowCount());
  codes.EncodeNewBlocks(rows);
  const std::vector<uint32_t> nearest_rows =
      FindNearestRows(Metric::kL2, rows, codes, /*filter=*/nullptr,
                      {queries, dimension_}, kNeighborCount + 1);
  std::vector<double> thresholds;
  std::vector<double> ratios;
  for (size_t i = 0; i < sample.size(); ++i) {
    // The first is the row itself.
    const std::span neighbors(&nearest_rows[i * (kNeighborCount + 1) + 1],
                              kNeighborCount);
    thresholds.push_back(ComputeDistance(Metric::kL2, rows.GetRow(sample[i]),
                                         rows.GetRow(neighbors.back())));
    GetTable(divided).ComputeDistances(residuals_[sample[i]].centroid_query,
                                       scratch_);
    for (const uint32_t row : neighbors) {
      const double square = scratch_.squared_distances[sub_list_indexes_[row]];
      ratios.push_back(square > thresholds.back() ? thresholds.back() / square
                                                  : 1);
    }
  }
  const double count = divided.entry.sub_list_count;
  const double ratio =
      kSafetyFactor * count / (count + kHalvingSubListCount) *
      SelectByRank(ratios, ratios.size() / kNeighborsPerOutlier);
  divided.entry.min_squared_sine = std::min(kMaxSquaredSine, ratio);
  divided.entry.min_bound =
      kMinBoundRatio * SelectByRank(thresholds, thresholds.size() / 2);
}

}  // namespace sivf
