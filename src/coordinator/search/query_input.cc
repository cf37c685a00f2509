#include "coordinator/search/query_input.h"

#include <algorithm>

namespace sivf {

void QueryInput::RemoveHeldOutRows(std::vector<Candidate>& candidates) const {
  if (held_out_ids.empty()) return;
  std::erase_if(candidates, [this](const Candidate& candidate) {
    return std::ranges::binary_search(held_out_ids, candidate.id);
  });
}

std::vector<QueryInput> CreateQueryInputs(MatrixView vectors) {
  std::vector<QueryInput> inputs(vectors.GetRowCount());
  for (size_t index = 0; index < inputs.size(); ++index) {
    const std::span<const float> vector = vectors.GetRow(index);
    inputs[index].vector.assign(vector.begin(), vector.end());
  }
  return inputs;
}

std::vector<QueryInput*> GetInputPointers(std::span<QueryInput> inputs) {
  std::vector<QueryInput*> pointers;
  pointers.reserve(inputs.size());
  for (QueryInput& input : inputs) pointers.push_back(&input);
  return pointers;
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
