#include "routing/list_order.h"

#include <algorithm>
#include <span>
#include <utility>

#include "routing/clustering.h"

namespace sivf {
namespace {

constexpr int kSplitIterations = 8;
// Each side of a split gets at least 1 / this of the rows, to bound the depth.
constexpr size_t kMaxSplitRatio = 4;

// Orders rows by recursive 2-means.
class Bisector {
 public:
  Bisector(Metric metric, MatrixView vectors, Executor& executor)
      : metric_(metric),
        vectors_(vectors),
        executor_(executor),
        clustering_(metric, vectors, executor) {}

  // `before` and `after` are the centers of the adjacent ranges, or empty.
  void OrderRows(std::span<uint32_t> rows, std::span<const float> before,
                 std::span<const float> after) const {
    if (rows.size() < 2) return;
    std::vector<float> centers = clustering_.FitCentroids(rows, 2, rows[0]);
    std::span<float> first = std::span(centers).first(vectors_.dimension);
    std::span<float> second = std::span(centers).last(vectors_.dimension);
    for (int iteration = 0; iteration < kSplitIterations; ++iteration) {
      const size_t split = SplitRows(rows, first, second);
      clustering_.UpdateCentroid(rows.first(split), first);
      clustering_.UpdateCentroid(rows.subspan(split), second);
    }
    if (MeasureGap(before, second) + MeasureGap(after, first) <
        MeasureGap(before, first) + MeasureGap(after, second)) {
      std::swap(first, second);
    }
    const size_t split = SplitRows(rows, first, second);
    ParallelFor(executor_, 2, [&](size_t side) {
      if (side == 0) {
        OrderRows(rows.first(split), before, second);
      } else {
        OrderRows(rows.subspan(split), first, after);
      }
    });
  }

 private:
  double MeasureGap(std::span<const float> neighbor,
                    std::span<const float> center) const {
    return neighbor.empty() ? 0 : ComputeDistance(metric_, neighbor, center);
  }

  // Moves the rows on the side of `first` to the front and returns their count.
  size_t SplitRows(std::span<uint32_t> rows, std::span<const float> first,
                   std::span<const float> second) const {
    std::vector<std::pair<double, uint32_t>> margins;
    size_t split = 0;
    for (const uint32_t row : rows) {
      const double margin =
          ComputeDistance(metric_, vectors_.GetRow(row), first) -
          ComputeDistance(metric_, vectors_.GetRow(row), second);
      margins.emplace_back(margin, row);
      split += margin < 0 ? 1 : 0;
    }
    std::ranges::sort(margins);
    for (size_t i = 0; i < rows.size(); ++i) rows[i] = margins[i].second;
    const size_t min_size = std::max<size_t>(1, rows.size() / kMaxSplitRatio);
    return std::clamp(split, min_size, rows.size() - min_size);
  }

  const Metric metric_;
  const MatrixView vectors_;
  Executor& executor_;
  const Clustering clustering_;
};

}  // namespace

std::vector<uint32_t> OrderByLocality(Metric metric, MatrixView centroids,
                                      Executor& executor) {
  std::vector<uint32_t> order = ListAllRows(centroids.GetRowCount());
  Bisector(metric, centroids, executor).OrderRows(order, {}, {});
  return order;
}

}  // namespace sivf
