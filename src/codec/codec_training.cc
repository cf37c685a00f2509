// Codec::Train and Codec::Derive.

#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

#include "codec/codec.h"
#include "codec/list_clustering.h"
#include "codec/parallel.h"
#include "codec/vector_math.h"

namespace sivf {
namespace {

// A smaller collection is cheap to scan with isotropic codebooks.
constexpr size_t kMinSampleRowCount = 4096;

// In few dimensions, the rounding of the axes exceeds the distances between
// neighbors. In very many, the covariance is too large.
constexpr size_t kMinProjectedDimension = 33;
constexpr size_t kMaxProjectedDimension = 4096;
// The sample is sparser than a list, so smaller clusters imitate fine lists.
constexpr size_t kClusterRowCount = 8;
constexpr size_t kGroupRowCount = 512;
constexpr size_t kTaskRowCount = 256;
constexpr size_t kMaxCodebookRowCount = 4096;

struct WordCounts {
  explicit WordCounts(const CodeSizes& sizes)
      : fine(sizes.fine_word_count - CodeSizes::kFineFactorCount),
        row(sizes.row_word_count - CodeSizes::kRowFactorCount),
        refinement(sizes.refinement_word_count -
                   CodeSizes::kRefinementFactorCount) {}

  size_t fine;
  size_t row;
  size_t refinement;
};

Codec::Parts CreateIsotropicParts(PointSpace space) {
  const size_t dimension = space.GetDimension();
  const WordCounts counts(CodeSizes::ForDimension(dimension));
  Basis basis(space.GetPaddedDimension());
  return {std::move(space), std::move(basis),
          Codebook::CreateIsotropic(dimension, counts.fine),
          Codebook::CreateIsotropic(dimension, counts.row),
          Codebook::CreateIsotropic(dimension, counts.refinement)};
}

void NormalizeRows(std::vector<float>& values, size_t dimension) {
  for (size_t i = 0; i < values.size(); i += dimension) {
    NormalizeValues(dimension, &values[i]);
  }
}

// Returns the directions of evenly spaced `rows` from their centroids, ordered
// by list.
std::vector<float> SampleDirections(const PointSpace& space,
                                    MatrixView centroids, MatrixView rows,
                                    std::span<const ListId> list_ids) {
  const size_t count = std::min(rows.GetRowCount(), Codec::kMaxSampleRowCount);
  std::vector<size_t> indexes(count);
  for (size_t i = 0; i < count; ++i) {
    indexes[i] = i * rows.GetRowCount() / count;
  }
  std::ranges::sort(indexes, {},
                    [&](size_t row) { return std::pair(list_ids[row], row); });
  const size_t size = space.GetPaddedDimension();
  std::vector<float> directions(count * size);
  std::vector<float> center(size);
  for (size_t i = 0; i < count; ++i) {
    space.MapRow(rows.GetRow(indexes[i]), &directions[i * size]);

    space.MapRow(centroids.GetRow(list_ids[indexes[i]]), center.data());
    AddScaled(-1, center.data(), size, &directions[i * size]);
  }
  NormalizeRows(directions, size);
  return directions;
}

// Subtracts from each row the mean of its cluster, and returns the means.
std::vector<float> SubtractClusterMeans(std::vector<float>& coordinates,
                                        const Basis& basis,
                                        Executor* executor) {
  const size_t size = basis.GetAxisCount();
  const size_t row_count = coordinates.size() / size;
  std::vector<std::vector<float>> group_means(row_count / kGroupRowCount + 1);
  VisitRanges(
      executor, row_count, kGroupRowCount, [&](size_t begin, size_t end) {
        RowIndexes group(end - begin);
        std::iota(group.begin(), group.end(), begin);
        std::vector<float>& means = group_means[begin / kGroupRowCount];
        for (const RowIndexes& cluster :
             ClusterRows({{coordinates, size}, CountClusteredAxes(basis)},
                         group, (group.size() - 1) / kClusterRowCount + 1)) {
          means.resize(means.size() + size);
          float* const mean = &means[means.size() - size];
          ComputeMean({coordinates, size}, cluster, mean);
          if (cluster.size() == 1) continue;
          for (const size_t row : cluster) {
            AddScaled(-1, mean, size, &coordinates[row * size]);
          }
        }
      });
  std::vector<float> means;
  for (const auto& group : group_means) {
    means.insert(means.end(), group.begin(), group.end());
  }
  return means;
}

Codec::Parts TrainParts(PointSpace space, const std::vector<float>& directions,
                        Executor* executor) {
  const size_t dimension = space.GetDimension();
  const size_t padded_dimension = space.GetPaddedDimension();
  const size_t row_count = directions.size() / padded_dimension;
  Basis basis =
      dimension >= kMinProjectedDimension && dimension <= kMaxProjectedDimension
          ? Basis::Train({directions, padded_dimension}, dimension, executor)
          : Basis(padded_dimension);
  const size_t size = basis.GetAxisCount();
  const size_t used_count = std::min(row_count, kMaxCodebookRowCount);
  std::vector<float> residuals(used_count * size);
  VisitRanges(executor, used_count, kTaskRowCount,
              [&](size_t begin, size_t end) {
                const size_t first = begin * row_count / used_count;
                basis.ProjectPoints(&directions[first * padded_dimension],
                                    end - begin, &residuals[begin * size]);
              });

  const WordCounts counts(CodeSizes::ForDimension(dimension));
  std::vector<float> means = SubtractClusterMeans(residuals, basis, executor);
  NormalizeRows(means, size);
  Codebook fine = Codebook::Train({means, size}, counts.fine, executor);
  NormalizeRows(residuals, size);
  Codebook row = Codebook::Train({residuals, size}, counts.row, executor);
  VisitRanges(
      executor, used_count, kTaskRowCount, [&](size_t begin, size_t end) {
        std::vector<uint32_t> words(counts.row);
        std::vector<float> decoded(size);
        for (size_t i = begin; i < end; ++i) {
          float* const residual = &residuals[i * size];
          row.EncodeResidual({residual, size}, words.data(), 1, decoded.data());
          AddScaled(-FitScale(residual, decoded.data(), size), decoded.data(),
                    size, residual);
          NormalizeValues(size, residual);
        }
      });
  Codebook refinement =
      Codebook::Train({residuals, size}, counts.refinement, executor);
  return {std::move(space), std::move(basis), std::move(fine), std::move(row),
          std::move(refinement)};
}

}  // namespace

std::shared_ptr<const Codec> Codec::Train(Metric metric, MatrixView centroids,
                                          MatrixView sample,
                                          std::span<const ListId> list_ids,
                                          Executor* executor) {
  PointSpace space = PointSpace::Fit(metric, sample);
  if (sample.GetRowCount() >= kMinSampleRowCount) {
    const std::vector<float> directions =
        SampleDirections(space, centroids, sample, list_ids);
    // A row that equals its centroid has no direction.
    const float direction_count =
        ComputeDot(directions.data(), directions.data(), directions.size());
    if (2 * direction_count >= kMinSampleRowCount) {
      return std::make_shared<const Codec>(
          TrainParts(std::move(space), directions, executor), centroids);
    }
  }
  return std::make_shared<const Codec>(CreateIsotropicParts(std::move(space)),
                                       centroids);
}

std::shared_ptr<const Codec> Codec::Derive(Metric metric,
                                           MatrixView centroids) {
  return std::make_shared<const Codec>(
      CreateIsotropicParts(PointSpace::Fit(metric, centroids)), centroids);
}

}  // namespace sivf
