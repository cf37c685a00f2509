#include "coordinator/search/active_query.h"

#include <algorithm>

namespace sivf {

double SegmentMatches::KeepLowest(size_t k) {
  if (candidates.size() < k) return predicted_max_key;
  std::ranges::nth_element(candidates,
                           candidates.begin() + static_cast<ptrdiff_t>(k - 1),
                           [](const Candidate& left, const Candidate& right) {
                             return HasLowerKey(left, right);
                           });
  candidates.resize(k);
  return candidates.back().key;
}

std::vector<QueryInput> CreateQueryInputs(MatrixView vectors) {
  std::vector<QueryInput> inputs(vectors.GetRowCount());
  for (size_t index = 0; index < inputs.size(); ++index) {
    const std::span<const float> vector = vectors.GetRow(index);
    inputs[index].vector.assign(vector.begin(), vector.end());
  }
  return inputs;
}

void AppendQueries(size_t request_index, std::span<QueryInput> inputs,
                   ActiveQueries& queries) {
  for (size_t index = 0; index < inputs.size(); ++index) {
    queries.push_back({request_index, index, &inputs[index]});
  }
}

std::vector<QueryInput*> GetInputs(std::span<const ActiveQuery> queries) {
  std::vector<QueryInput*> inputs(queries.size());
  std::ranges::transform(queries, inputs.begin(), &ActiveQuery::input);
  return inputs;
}

RowBatch GatherVectors(std::span<QueryInput* const> inputs) {
  RowBatch rows{inputs.front()->vector.size()};
  rows.values.reserve(inputs.size() * rows.dimension);
  for (const QueryInput* input : inputs) {
    rows.AppendRow(rows.ids.size(), input->vector);
  }
  return rows;
}

}  // namespace sivf
