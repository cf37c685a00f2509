#include "routing/centroid_index.h"

#include <algorithm>

namespace sivf {

CentroidIndex::CentroidIndex(Metric metric, MatrixView centroids,
                             RoutingRule rule) {
  if (rule != RoutingRule::kExact) {
    quantized_index_ =
        std::make_unique<QuantizedIndex>(metric, centroids, rule);
  } else {
    exact_index_ = std::make_unique<ExactIndex>(metric, centroids);
  }
}

CentroidIndex::CentroidIndex(Metric metric, MatrixView centroids)
    : quantized_index_(QuantizedIndex::CreateIfAccurate(metric, centroids)),
      exact_index_(quantized_index_
                       ? nullptr
                       : std::make_unique<ExactIndex>(metric, centroids)) {}

std::vector<ListId> CentroidIndex::FindLists(MatrixView queries, size_t count,
                                             RowOrder order) const {
  return quantized_index_
             ? quantized_index_->FindLists(queries, count)
             : exact_index_->FindNearestRows(queries, count, order);
}

std::vector<ListId> CentroidIndex::FindListsInParallel(
    MatrixView queries, size_t count, Executor& executor) const {
  // Enough to amortize reading the centroids.
  constexpr size_t kQueriesPerTask = 1024;
  std::vector<ListId> list_ids(queries.GetRowCount() * count);
  ForEachRange(executor, queries.GetRowCount(), kQueriesPerTask,
               [&](size_t begin, size_t end) {
                 std::ranges::copy(
                     FindLists(queries.GetRows(begin, end - begin), count),
                     &list_ids[begin * count]);
               });
  return list_ids;
}

}  // namespace sivf
