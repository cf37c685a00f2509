#include "codec/list_clustering.h"

#include <algorithm>
#include <limits>
#include <numeric>
#include <utility>

#include "codec/code_table.h"
#include "codec/vector_math.h"
#include "kernels/instruction_set.h"
#include "kernels/projection.h"

namespace sivf {
namespace {

constexpr size_t kMaxPrincipalAxisCount = 320;
constexpr size_t kMaxIdentityAxisCount = 1024;
constexpr size_t kLocalRowCount = 1000;
constexpr size_t kMaxChildCount = 64;
constexpr size_t kFineRowCount = 32;
constexpr size_t kMaxFineRowCount = 96;
constexpr int kIterationCount = 10;
constexpr size_t kTileRowCount = 64;
// To fill a block, a row moves only if its cost grows by less than this factor.
constexpr float kMaxMoveCostRatio = 1.2F;

// Lloyd's iterations with Hartigan's factors, which account for the attraction
// of a small cluster's centroid by its own rows.
class KMeans {
 public:
  KMeans(const ClusteredPoints& points, std::span<const uint32_t> rows,
         size_t cluster_count)
      : points_(points),
        rows_(rows),
        cluster_count_(cluster_count),
        column_count_(
            RoundUpToMultiple(cluster_count, kProjectionDimensionStep)),
        labels_(rows.size(), -1),
        sizes_(cluster_count),
        sums_(cluster_count * points.axis_count) {
    for (size_t cluster = 0; cluster < cluster_count; ++cluster) {
      MoveRow(cluster * rows.size() / cluster_count, cluster);
    }
  }

  // Returns whether a row has moved.
  bool ReassignRows() {
    UpdateCentroids();
    const size_t axis_count = points_.axis_count;
    std::vector<float> tile(kTileRowCount * axis_count);
    costs_.resize(rows_.size() * column_count_);
    bool has_moved = false;
    for (size_t first = 0; first < rows_.size(); first += kTileRowCount) {
      const size_t count = std::min(kTileRowCount, rows_.size() - first);
      for (size_t i = 0; i < count; ++i) {
        std::copy_n(GetPoint(first + i), axis_count, &tile[i * axis_count]);
      }
      MultiplyMatrices({{tile.data(), count * axis_count}, axis_count},
                       {centroids_, column_count_},
                       &costs_[first * column_count_]);
      RunVectorized([&] {
        for (size_t i = 0; i < count; ++i) {
          const int32_t label = ChooseCluster(first + i);
          if (label == labels_[first + i]) continue;
          MoveRow(first + i, label);
          has_moved = true;
        }
      });
    }
    return has_moved;
  }

  // Moves rows so that most clusters fill whole blocks. It takes the clusters
  // with the emptiest last block first, and skips one whose rows would cost too
  // much elsewhere. Requires ReassignRows.
  void FillBlocks() {
    const auto get_remainder = [&](size_t cluster) {
      return sizes_[cluster] % kBlockCodeCount;
    };
    std::vector<size_t> open_clusters(cluster_count_);
    std::iota(open_clusters.begin(), open_clusters.end(), 0);
    while (true) {
      std::erase_if(open_clusters, [&](size_t cluster) {
        return get_remainder(cluster) == 0;
      });
      if (open_clusters.size() < 2) return;
      const auto emptiest =
          std::ranges::min_element(open_clusters, {}, get_remainder);
      const size_t source = *emptiest;
      open_clusters.erase(emptiest);
      const auto moves = PlanMoves(source, open_clusters);
      if (moves.size() < get_remainder(source)) continue;
      for (const Move& move : moves) MoveRow(move.index, move.target);
    }
  }

  std::vector<RowIndexes> GetClusters() const {
    std::vector<RowIndexes> clusters(cluster_count_);
    for (size_t i = 0; i < rows_.size(); ++i) {
      clusters[labels_[i]].push_back(rows_[i]);
    }
    std::erase(clusters, RowIndexes());
    return clusters;
  }

 private:
  struct Move {
    auto operator<=>(const Move&) const = default;

    float cost_ratio;
    size_t index;
    size_t target;
  };

  // Returns the cheapest moves, up to those that empty the last block of
  // `source`, into the free lanes of `targets`.
  std::vector<Move> PlanMoves(size_t source,
                              std::span<const size_t> targets) const {
    std::vector<Move> moves;
    for (size_t i = 0; i < rows_.size(); ++i) {
      if (std::cmp_not_equal(labels_[i], source)) continue;
      const float* const costs = &costs_[i * column_count_];
      for (const size_t target : targets) {
        if (costs[target] < kMaxMoveCostRatio * costs[source]) {
          moves.push_back({costs[target] / costs[source], i, target});
        }
      }
    }
    std::ranges::sort(moves, std::less());
    std::vector<Move> chosen;
    for (const Move& move : moves) {
      if (chosen.size() == sizes_[source] % kBlockCodeCount) break;
      const size_t added_count =
          std::ranges::count(chosen, move.target, &Move::target);
      if ((sizes_[move.target] + added_count) % kBlockCodeCount != 0 &&
          std::ranges::count(chosen, move.index, &Move::index) == 0) {
        chosen.push_back(move);
      }
    }
    return chosen;
  }

  const float* GetPoint(size_t index) const {
    return points_.coordinates.GetRow(rows_[index]).data();
  }

  [[gnu::always_inline]] void MoveRow(size_t index, int32_t label) {
    const size_t axis_count = points_.axis_count;
    if (const int32_t former = labels_[index]; former >= 0) {
      --sizes_[former];
      AddScaled(-1, GetPoint(index), axis_count, &sums_[former * axis_count]);
    }
    labels_[index] = label;
    ++sizes_[label];
    AddScaled(1, GetPoint(index), axis_count, &sums_[label * axis_count]);
  }

  void UpdateCentroids() {
    const size_t axis_count = points_.axis_count;
    // A lower limit on the size prevents oscillation.
    const float min_size = 0.25F * rows_.size() / cluster_count_;
    centroids_.assign(axis_count * column_count_, 0);
    squared_norms_.assign(column_count_, std::numeric_limits<float>::max());
    joining_factors_.assign(column_count_, 1);
    staying_factors_.assign(column_count_, 1);
    for (size_t cluster = 0; cluster < cluster_count_; ++cluster) {
      const float size = sizes_[cluster];
      if (size == 0) continue;
      const float* const sum = &sums_[cluster * axis_count];
      const float scale = 1 / size;
      for (size_t a = 0; a < axis_count; ++a) {
        centroids_[a * column_count_ + cluster] = sum[a] * scale;
      }
      squared_norms_[cluster] =
          ComputeDot(sum, sum, axis_count) * scale * scale;
      joining_factors_[cluster] = 1 - 1 / (std::max(size, min_size) + 1);
      staying_factors_[cluster] = 1 + 1 / std::max(size - 1, 1.0F);
    }
  }

  // Replaces the row's products with the centroids in `costs_` by its costs.
  [[gnu::always_inline]] int32_t ChooseCluster(size_t index) {
    float* const products = &costs_[index * column_count_];
    const float* const point = GetPoint(index);
    const float squared_norm = ComputeDot(point, point, points_.axis_count);
    // The low bits of a cost hold its cluster.
    constexpr int32_t kLabelMask = 0xFF;
    Int32x16 minima = Int32x16{} + std::numeric_limits<int32_t>::max();
    for (size_t first = 0; first < cluster_count_; first += kFloatLaneCount) {
      const Int32x16 labels = kLaneIndexes + static_cast<int32_t>(first);
      const Float32x16 distances = __builtin_elementwise_abs(
          GetLanes(&squared_norms_[first]) + squared_norm -
          2 * GetLanes(products + first));
      const Float32x16 factors = labels == labels_[index]
                                     ? GetLanes(&staying_factors_[first])
                                     : GetLanes(&joining_factors_[first]);
      GetLanes(products + first) = distances * factors;
      minima = __builtin_elementwise_min(
          minima,
          (ReinterpretAsIntegers(distances * factors) & ~kLabelMask) | labels);
    }
    return __builtin_reduce_min(minima) & kLabelMask;
  }

  const ClusteredPoints points_;
  const std::span<const uint32_t> rows_;
  const size_t cluster_count_;
  const size_t column_count_;
  std::vector<int32_t> labels_;  // -1 before the first assignment.
  std::vector<uint32_t> sizes_;
  std::vector<float> sums_;
  std::vector<float> costs_;      // [row][cluster]
  std::vector<float> centroids_;  // [axis][cluster]
  std::vector<float> squared_norms_;
  std::vector<float> joining_factors_;
  std::vector<float> staying_factors_;
};

// Appends equal parts of at most `max_size` rows, along the first axis. It
// serves rows that k-means does not divide, such as identical ones.
void AppendEqualParts(const ClusteredPoints& points, RowIndexes rows,
                      size_t max_size, std::vector<RowIndexes>& lists) {
  std::ranges::sort(rows, {}, [&](uint32_t row) {
    return std::pair(points.coordinates.GetRow(row).front(), row);
  });
  const size_t count = (rows.size() - 1) / max_size + 1;
  for (size_t i = 0; i < count; ++i) {
    lists.emplace_back(rows.begin() + i * rows.size() / count,
                       rows.begin() + (i + 1) * rows.size() / count);
  }
}

// Appends clusters of about `mean_size` and at most `max_size` rows.
void AppendClusters(const ClusteredPoints& points, const RowIndexes& rows,
                    size_t mean_size, size_t max_size,
                    std::vector<RowIndexes>& lists) {
  const size_t count =
      std::min((rows.size() - 1) / mean_size + 1, kMaxChildCount);
  for (RowIndexes& cluster : ClusterRows(
           points, rows, count, /*fills_blocks=*/mean_size == kFineRowCount)) {
    if (cluster.size() <= max_size) {
      lists.push_back(std::move(cluster));
    } else if (8 * cluster.size() > 7 * rows.size()) {
      AppendEqualParts(points, std::move(cluster), mean_size, lists);
    } else {
      AppendClusters(points, cluster, mean_size, max_size, lists);
    }
  }
}

}  // namespace

size_t CountClusteredAxes(const Basis& basis) {
  return std::min(basis.GetAxisCount(), basis.IsIdentity()
                                            ? kMaxIdentityAxisCount
                                            : kMaxPrincipalAxisCount);
}

void ComputeMean(MatrixView points, std::span<const uint32_t> rows,
                 float* mean) {
  std::fill_n(mean, points.dimension, 0);
  RunVectorized([=] {
    for (const uint32_t row : rows) {
      AddScaled(1.0F / rows.size(), points.GetRow(row).data(), points.dimension,
                mean);
    }
  });
}

std::vector<RowIndexes> ClusterRows(const ClusteredPoints& points,
                                    std::span<const uint32_t> rows,
                                    size_t cluster_count, bool fills_blocks) {
  KMeans kmeans(points, rows, std::min(cluster_count, kMaxChildCount));
  for (int i = 0; i < kIterationCount && kmeans.ReassignRows(); ++i) {
  }
  if (fills_blocks) kmeans.FillBlocks();
  return kmeans.GetClusters();
}

std::vector<RowIndexes> DivideIntoLocalLists(const ClusteredPoints& points) {
  RowIndexes rows(points.coordinates.GetRowCount());
  std::iota(rows.begin(), rows.end(), 0);
  if (rows.size() <= kMaxLocalRowCount) return {std::move(rows)};
  std::vector<RowIndexes> lists;
  AppendClusters(points, rows, kLocalRowCount, kMaxLocalRowCount, lists);
  return lists;
}

std::vector<RowIndexes> DivideIntoFineLists(const ClusteredPoints& points,
                                            std::span<const uint32_t> rows) {
  std::vector<RowIndexes> lists;
  AppendClusters(points, {rows.begin(), rows.end()}, kFineRowCount,
                 kMaxFineRowCount, lists);
  return lists;
}

}  // namespace sivf
