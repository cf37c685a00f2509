// Random inputs for RapidCheck properties of exact search.

#pragma once

#include <rapidcheck.h>

#include <numeric>
#include <vector>

#include "kernels/test_support.h"

namespace sivf {

struct SearchProblem {
  MatrixView GetQueries() const { return {query_values, rows.dimension}; }

  Metric metric = Metric::kL2;
  size_t k = 1;
  RowBatch rows;  // Each row's ID is its index.
  std::vector<float> query_values;
};

// Returns rows and queries of one distribution, with outliers of another. The
// last query equals a row. Must be called inside a property.
inline SearchProblem GenerateSearchProblem(
    size_t max_row_count, size_t min_row_count = 1,
    const std::vector<size_t>& dimensions = {1, 2, 3, 4, 5, 16, 17, 67, 128}) {
  // Without the resize, early test cases would draw only the lowest values.
  const auto draw = [](size_t min, size_t max) {
    return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(min, max + 1));
  };
  const auto draw_distribution = [&] {
    return static_cast<Distribution>(
        draw(0, static_cast<size_t>(Distribution::kCount) - 1));
  };
  const Distribution distribution = draw_distribution();
  const Distribution outlier_distribution = draw_distribution();
  const size_t dimension = *rc::gen::elementOf(dimensions);
  const auto generate_rows = [&](size_t row_count) {
    std::mt19937_64 random(draw(0, UINT32_MAX));
    std::vector<float> values =
        GenerateTestRows(distribution, row_count, dimension, random());
    for (size_t row = 0; row < row_count; ++row) {
      if (random() % 16 != 0) continue;
      std::ranges::copy(
          GenerateTestRows(outlier_distribution, 1, dimension, random()),
          &values[row * dimension]);
    }
    return values;
  };

  SearchProblem problem = {.metric = *rc::gen::elementOf(kAllMetrics),
                           .k = *rc::gen::element<size_t>(1, 2, 10, 50, 700),
                           .rows = {.dimension = dimension}};
  problem.rows.ids.resize(draw(min_row_count, max_row_count));
  std::iota(problem.rows.ids.begin(), problem.rows.ids.end(), 0);
  problem.rows.values = generate_rows(problem.rows.ids.size());
  problem.query_values = generate_rows(draw(0, 8));
  const auto stored_row =
      problem.rows.GetVectors().GetRow(draw(0, problem.rows.ids.size() - 1));
  problem.query_values.insert(problem.query_values.end(), stored_row.begin(),
                              stored_row.end());
  return problem;
}

}  // namespace sivf
