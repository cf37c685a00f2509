#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "base/executor.h"
#include "kernels/exact_search.h"
#include "routing/quantized_index.h"
#include "routing/routing_model.h"

namespace sivf {

// Ranks centroids by one routing rule. Thread-safe.
class CentroidIndex {
 public:
  // Requires valid `centroids` that outlive the index and support `rule`.
  CentroidIndex(Metric metric, MatrixView centroids, RoutingRule rule);

  // Uses the fastest rule that is accurate for the centroids.
  CentroidIndex(Metric metric, MatrixView centroids);

  RoutingRule GetRule() const {
    return quantized_index_ ? quantized_index_->GetRule() : RoutingRule::kExact;
  }

  // Returns null under kExact.
  const QuantizedIndex* GetQuantizedIndex() const {
    return quantized_index_.get();
  }

  // Returns the lists of the first `count` ranks, query after query.
  std::vector<ListId> FindLists(MatrixView queries, size_t count,
                                RowOrder order = RowOrder::kExact) const;

  std::vector<ListId> FindListsInParallel(MatrixView queries, size_t count,
                                          Executor& executor) const;

 private:
  // Exactly one is set.
  std::unique_ptr<const QuantizedIndex> quantized_index_;
  std::unique_ptr<const ExactIndex> exact_index_;
};

}  // namespace sivf
