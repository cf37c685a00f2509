#pragma once

#include <algorithm>
#include <vector>

#include "base/executor.h"
#include "routing/routing_model.h"

namespace sivf {

// Returns model.AssignLists(rows), computed on `executor`.
inline std::vector<ListId> AssignListsInParallel(const RoutingModel& model,
                                                 MatrixView rows,
                                                 Executor& executor) {
  // Large enough to amortize reading the centroids.
  constexpr size_t kRowsPerTask = 1024;
  std::vector<ListId> list_ids(rows.GetRowCount());
  ForEachRange(
      executor, list_ids.size(), kRowsPerTask, [&](size_t begin, size_t end) {
        std::ranges::copy(model.AssignLists(rows.GetRows(begin, end - begin)),
                          &list_ids[begin]);
      });
  return list_ids;
}

}  // namespace sivf
