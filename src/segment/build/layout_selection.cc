#include "segment/build/layout_selection.h"

#include <algorithm>
#include <array>
#include <functional>
#include <vector>

#include "kernels/code_basis.h"
#include "kernels/exact_search.h"
#include "routing/clustering.h"
#include "segment/build/list_calibration.h"

namespace sivf {
namespace {

// journal/projected-codes.md has the measurements behind these two constants.
constexpr size_t kSampleRowCount = 256;
constexpr double kMinNarrowShare = 0.5;

// journal/wide-projection.md has the measurements behind the others.
constexpr std::array<size_t, 3> kWideAxisCounts = {128, 256, 512};
// A wide projection must shorten the row codes at least by this factor.
constexpr size_t kMinDimensionsPerAxis = 3;
// Of the squared distance from a held-out query to its neighbors.
constexpr double kMinWideShare = 0.7;
// A query is projected again for each list with its own origin, which cancels
// the gain above this share of the rows.
constexpr double kMaxOwnOriginShare = 0.1;
constexpr size_t kHeldOutListStride = 4;
constexpr size_t kQueryCount = 128;
constexpr size_t kNeighborCount = 4;
constexpr size_t kMinCandidateCount = 1024;
constexpr size_t kMaxCandidateCount = 16384;

// Returns up to `count` evenly spaced elements of `indexes`.
std::vector<uint32_t> SampleIndexes(std::span<const uint32_t> indexes,
                                    size_t count) {
  std::vector<uint32_t> sample(std::min(count, indexes.size()));
  for (size_t i = 0; i < sample.size(); ++i) {
    sample[i] = indexes[i * indexes.size() / sample.size()];
  }
  return sample;
}

// Returns whether kNarrowAxisCount axes hold most of most rows' residuals.
bool FitsNarrowProjection(const RoutingModel& model, MatrixView rows,
                          std::span<const uint32_t> indexes,
                          std::span<const ListId> list_ids) {
  const CodeBasis& basis = model.GetCodeBasis();
  const PrincipalAxes* const axes = basis.GetPrincipalAxes(kNarrowAxisCount);
  if (axes == nullptr) return false;
  const std::vector sample = SampleIndexes(indexes, kSampleRowCount);
  std::vector<float> residual(rows.dimension);
  std::vector<float> components(kNarrowAxisCount);
  size_t suitable_count = 0;
  for (const uint32_t index : sample) {
    SubtractCenter(model.GetMetric(), rows.GetRow(index),
                   basis.GetListCenter(list_ids[index]), residual);
    axes->ProjectResidual(residual, components.data());
    if (ComputeProduct(components, components) >
        kMinNarrowShare * ComputeProduct(residual, residual)) {
      ++suitable_count;
    }
  }
  return 2 * suitable_count > sample.size();
}

// Estimates the share of the rows whose lists have their own origin.
double EstimateOwnOriginShare(const RoutingModel& model, MatrixView rows,
                              std::span<const uint32_t> indexes,
                              std::span<const ListId> list_ids) {
  const CodeBasis& basis = model.GetCodeBasis();
  std::vector<float> residual(rows.dimension);
  const auto measure_distance = [&](std::span<const float> vector,
                                    const ResidualCenter& center) {
    SubtractCenter(model.GetMetric(), vector, center, residual);
    return ComputeNorm(residual);
  };
  const std::vector sample = SampleIndexes(indexes, kSampleRowCount);
  const double count = std::ranges::count_if(sample, [&](uint32_t index) {
    const ListId list_id = list_ids[index];
    return measure_distance(model.GetCentroids().GetRow(list_id),
                            basis.GetOrigin()) >
           kMaxOriginDistanceRatio *
               measure_distance(rows.GetRow(index),
                                basis.GetListCenter(list_id));
  });
  return count / sample.size();
}

// Returns the differences between some rows and their nearest rows in other
// lists, padded to the rotated dimension. Holding out a query's whole list also
// holds out its near duplicates, so it behaves like an unseen query. Returns
// nothing if the rows are too few, or if most are in lists too short to divide,
// whose bounds have no gain.
std::vector<float> SampleNeighborDifferences(const RoutingModel& model,
                                             MatrixView rows,
                                             std::span<const uint32_t> indexes,
                                             std::span<const ListId> list_ids) {
  std::vector<uint32_t> list_sizes(model.GetListCount());
  for (const uint32_t index : indexes) ++list_sizes[list_ids[index]];
  std::vector<bool> is_held_out(list_sizes.size());
  size_t divided_list_count = 0;
  size_t divided_row_count = 0;
  for (size_t i = 0; i < list_sizes.size(); ++i) {
    if (list_sizes[i] < kMinDividedRowCount) continue;
    is_held_out[i] = divided_list_count++ % kHeldOutListStride == 0;
    divided_row_count += list_sizes[i];
  }
  std::vector<uint32_t> queries;
  std::vector<uint32_t> candidates;
  for (const uint32_t index : indexes) {
    (is_held_out[list_ids[index]] ? queries : candidates).push_back(index);
  }
  if (2 * divided_row_count <= indexes.size() || queries.size() < kQueryCount ||
      candidates.size() < kMinCandidateCount) {
    return {};
  }
  queries = SampleIndexes(queries, kQueryCount);
  candidates = SampleIndexes(candidates, kMaxCandidateCount);

  const Metric metric = model.GetMetric();
  const CodeBasis& basis = model.GetCodeBasis();
  const std::vector<float> candidate_values = GatherRows(rows, candidates);
  const MatrixView candidate_rows = {candidate_values, rows.dimension};
  ScreenRowCodes codes(metric, rows.dimension, candidates.size(),
                       ChooseCenter(metric, candidate_rows));
  codes.EncodeNewBlocks(candidate_rows);
  const std::vector<uint32_t> neighbors = FindNearestRows(
      metric, candidate_rows, codes, /*filter=*/nullptr,
      {GatherRows(rows, queries), rows.dimension}, kNeighborCount);
  std::vector<float> differences;
  std::vector<float> query(GetRotatedDimension(rows.dimension));
  std::vector<float> difference(query.size());
  for (size_t i = 0; i < neighbors.size(); ++i) {
    const uint32_t index = queries[i / kNeighborCount];
    const ResidualCenter center = basis.GetListCenter(list_ids[index]);
    SubtractCenter(metric, rows.GetRow(index), center, query);
    SubtractCenter(metric, candidate_rows.GetRow(neighbors[i]), center,
                   difference);
    std::ranges::transform(difference, query, difference.begin(), std::minus());
    if (ComputeNorm(difference) <= kMaxMagnitude) {
      differences.insert(differences.end(), difference.begin(),
                         difference.end());
    }
  }
  return differences;
}

// Returns the mean share of the squared norms of `differences` that lies within
// `axis_count` principal axes.
double MeasureProjectedShare(const CodeBasis& basis, size_t axis_count,
                             MatrixView differences) {
  std::vector<float> values(differences.GetRowCount() * axis_count);
  basis.GetPrincipalAxes(axis_count)
      ->ProjectResiduals(differences, values.data());
  const MatrixView components = {values, axis_count};
  RatioMoments shares;
  for (size_t i = 0; i < differences.GetRowCount(); ++i) {
    shares.AddRatio(
        ComputeProduct(components.GetRow(i), components.GetRow(i)),
        ComputeProduct(differences.GetRow(i), differences.GetRow(i)));
  }
  return shares.GetMean();
}

}  // namespace

LayoutSelection SelectCodeLayout(const RoutingModel& model, MatrixView rows,
                                 std::span<const uint32_t> indexes,
                                 std::span<const ListId> list_ids,
                                 bool allows_wide_projection) {
  if (FitsNarrowProjection(model, rows, indexes, list_ids)) {
    return {MakeCodeLayout(rows.dimension, kNarrowAxisCount)};
  }
  const LayoutSelection unprojected = {MakeCodeLayout(rows.dimension, 0)};
  const CodeBasis& basis = model.GetCodeBasis();
  const auto is_possible = [&](size_t axis_count) {
    return basis.SupportsAxisCount(axis_count) &&
           axis_count * kMinDimensionsPerAxis <= rows.dimension;
  };
  if (!allows_wide_projection || !is_possible(kWideAxisCounts.front()) ||
      EstimateOwnOriginShare(model, rows, indexes, list_ids) >
          kMaxOwnOriginShare) {
    return unprojected;
  }
  const std::vector<float> differences =
      SampleNeighborDifferences(model, rows, indexes, list_ids);
  for (const size_t axis_count : kWideAxisCounts) {
    if (differences.empty() || !is_possible(axis_count)) break;
    const double share = MeasureProjectedShare(
        basis, axis_count, {differences, GetRotatedDimension(rows.dimension)});
    if (share >= kMinWideShare) {
      return {MakeCodeLayout(rows.dimension, axis_count), 1 / share};
    }
  }
  return unprojected;
}

}  // namespace sivf
