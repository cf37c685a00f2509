#include "coordinator/active_query.h"

#include <algorithm>
#include <limits>

namespace sivf {

double SegmentMatches::KeepLowest(size_t k) {
  if (candidates.size() < k) return std::numeric_limits<double>::infinity();
  std::ranges::nth_element(candidates,
                           candidates.begin() + static_cast<ptrdiff_t>(k - 1),
                           [](const Candidate& left, const Candidate& right) {
                             return HasLowerKey(left, right);
                           });
  candidates.resize(k);
  return candidates.back().key;
}

void AppendQueries(size_t request_index, MatrixView vectors,
                   ActiveQueries& queries) {
  for (size_t index = 0; index < vectors.GetRowCount(); ++index) {
    queries.push_back({request_index, index, vectors.GetRow(index)});
  }
}

RowBatch GatherVectors(std::span<const ActiveQuery> queries) {
  RowBatch rows{queries.front().vector.size()};
  rows.values.reserve(queries.size() * rows.dimension);
  for (const ActiveQuery& query : queries) {
    rows.AppendRow(query.query_index, query.vector);
  }
  return rows;
}

}  // namespace sivf
