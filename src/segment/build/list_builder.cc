#include "segment/build/list_builder.h"

#include <algorithm>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "base/bytes.h"
#include "codec/list_encoder.h"
#include "kernels/code_basis.h"
#include "segment/format/vector_index.h"

namespace sivf {
namespace {

// The rows of a list are scattered in the input.
constexpr size_t kPrefetchRowCount = 4;

// A longer residual counts as 0, which keeps the squared radius finite.
constexpr double kMaxResidualNorm = 1e16;

struct HashedVector {
  friend bool operator==(const HashedVector&, const HashedVector&) = default;

  // Abseil fixes the name.
  template <typename State>
  friend State AbslHashValue(  // NOLINT(readability-identifier-naming)
      State state, const HashedVector& vector) {
    return State::combine(std::move(state), vector.hash);
  }

  uint64_t hash = 0;
  std::string_view bytes;
};

// The rows of a list that have one vector.
struct RowGroup {
  uint64_t hash = 0;
  uint32_t original_index = 0;
  std::vector<uint32_t> duplicate_indexes;
};

// Appends the vector of each group to `distinct_values`.
std::vector<RowGroup> GroupEqualRows(MatrixView rows,
                                     std::span<const uint32_t> row_indexes,
                                     std::vector<float>& distinct_values) {
  std::vector<RowGroup> groups;
  absl::flat_hash_map<HashedVector, uint32_t> group_indexes(row_indexes.size());
  distinct_values.reserve(row_indexes.size() * rows.dimension);
  for (size_t i = 0; i < row_indexes.size(); ++i) {
    PrefetchVector(rows.GetRow(
        row_indexes[std::min(i + kPrefetchRowCount, row_indexes.size() - 1)]));
    const std::span<const float> vector = rows.GetRow(row_indexes[i]);
    const uint64_t hash = HashVector(vector);
    const auto [entry, is_new] =
        group_indexes.try_emplace({hash, ViewAsBytes(vector)}, groups.size());
    if (is_new) {
      groups.push_back({hash, row_indexes[i]});
      distinct_values.insert(distinct_values.end(), vector.begin(),
                             vector.end());
    } else {
      groups[entry->second].duplicate_indexes.push_back(row_indexes[i]);
    }
  }
  return groups;
}

double SumResidualNorms(const RoutingModel& model, ListId list_id,
                        MatrixView distinct_rows,
                        std::span<const RowGroup> groups) {
  std::vector<float> residual(distinct_rows.dimension);
  double sum = 0;
  for (size_t i = 0; i < groups.size(); ++i) {
    sum +=
        ComputeResidualNorm(model, list_id, distinct_rows.GetRow(i), residual) *
        static_cast<double>(groups[i].duplicate_indexes.size() + 1);
  }
  return sum;
}

}  // namespace

double ComputeResidualNorm(const RoutingModel& model, ListId list_id,
                           std::span<const float> row,
                           std::span<float> residual) {
  SubtractCenter(model.GetMetric(), row,
                 model.GetCodeBasis().GetListCenter(list_id), residual);
  const double norm = ComputeNorm(residual);
  return norm <= kMaxResidualNorm ? norm : 0;
}

BuiltList BuildList(const RoutingModel& model, ListId list_id, MatrixView rows,
                    std::span<uint32_t> row_indexes, Executor& executor) {
  std::vector<float> distinct_values;
  const std::vector<RowGroup> groups =
      GroupEqualRows(rows, row_indexes, distinct_values);
  const MatrixView distinct_rows = {distinct_values, rows.dimension};
  EncodedList encoded =
      EncodeList(model.GetCodec(), list_id, distinct_rows, &executor);
  BuiltList list = {
      .radius = static_cast<float>(
          SumResidualNorms(model, list_id, distinct_rows, groups) /
          static_cast<double>(row_indexes.size())),
      .codes = std::move(encoded.bytes)};
  list.hashes.reserve(groups.size());
  auto end = static_cast<RowPosition>(groups.size());
  for (RowPosition position = 0; position < groups.size(); ++position) {
    const RowGroup& group = groups[encoded.row_order[position]];
    row_indexes[position] = group.original_index;
    list.hashes.push_back(group.hash);
    if (group.duplicate_indexes.empty()) continue;
    const RowPosition begin = end;
    for (const uint32_t index : group.duplicate_indexes) {
      row_indexes[end++] = index;
    }
    list.duplicates.push_back({position, begin, end});
  }
  return list;
}

}  // namespace sivf
