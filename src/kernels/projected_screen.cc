#include "kernels/projected_screen.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "kernels/instruction_set.h"

namespace sivf {

// Projections are centered already. With the same center in all row sets, a
// query is encoded once.
ProjectedRows::ProjectedRows(std::shared_ptr<const Projection> projection,
                             MatrixView rows)
    : projection_(std::move(projection)),
      block_count_(rows.GetRowCount() / kScreenBlockRows),
      codes_(Metric::kL2, projection_->GetOutputDimension(), rows.GetRowCount(),
             std::vector<float>(projection_->GetOutputDimension())) {
  SIVF_CHECK(block_count_ > 0 && rows.GetRowCount() % kScreenBlockRows == 0);
  const size_t dimension = projection_->GetOutputDimension();
  std::vector<float> values(rows.GetRowCount() * dimension);
  rounding_error_ = std::ranges::max(projection_->ProjectVectors(rows, values));
  codes_.EncodeNewBlocks({values, dimension});
}

ProjectedScreen::ProjectedScreen(const Projection& projection,
                                 MatrixView queries)
    : projection_(projection),
      kernel_(GetScreenKernel(GetInstructionSet())),
      queries_(queries.GetRowCount()),
      survivors_(queries.GetRowCount()),
      tile_survivors_(queries.GetRowCount()) {
  const size_t dimension = projection.GetOutputDimension();
  std::vector<float> values(queries_.size() * dimension);
  const std::vector<double> errors = projection.ProjectVectors(queries, values);
  const MatrixView projections = {values, dimension};
  const std::vector<float> center(dimension);
  ScreenEncoder encoder(Metric::kL2, dimension);
  query_codes_.resize(queries_.size() * encoder.GetCodeCount());
  for (size_t i = 0; i < queries_.size(); ++i) {
    queries_[i].rounding_error = errors[i];
    queries_[i].bounds = encoder.EncodeQuery(
        projections.GetRow(i), center, kernel_.max_query_code,
        &query_codes_[i * encoder.GetCodeCount()], queries_[i].query);
  }
}

std::span<const ProjectedScreen::Survivors> ProjectedScreen::ScreenRows(
    std::span<const ProjectedRows* const> row_sets,
    std::span<const double> thresholds, size_t max_row_count) {
  for (size_t i = 0; i < survivors_.size(); ++i) {
    survivors_[i].has_overflowed = std::isinf(thresholds[i]);
    survivors_[i].rows.clear();
  }
  for (uint32_t set_index = 0; set_index < row_sets.size(); ++set_index) {
    ScreenRowSet(*row_sets[set_index], set_index, thresholds, max_row_count);
  }
  return survivors_;
}

void ProjectedScreen::ScreenRowSet(const ProjectedRows& rows,
                                   uint32_t set_index,
                                   std::span<const double> thresholds,
                                   size_t max_row_count) {
  SIVF_CHECK(&rows.GetProjection() == &projection_);
  std::vector<ScreenQuery> active_queries;
  std::vector<Survivors*> outputs;
  for (size_t i = 0; i < queries_.size(); ++i) {
    if (survivors_[i].has_overflowed) continue;
    const auto& [query, bounds, rounding_error] = queries_[i];
    bounds.ApplyThreshold(projection_.BoundDistance(thresholds[i]) +
                              rounding_error + rows.rounding_error_,
                          active_queries.emplace_back(query));
    outputs.push_back(&survivors_[i]);
  }
  for (size_t block = 0; block < rows.block_count_ && !outputs.empty();
       block += kScreenTileBlocks) {
    size_t count =
        kernel_.screen_tile(rows.codes_.GetTile(block, rows.block_count_),
                            active_queries, tile_survivors_.data());
    // In descending order, so that erasing a query moves no pending index.
    while (count > 0) {
      const ScreenSurvivors& tile = tile_survivors_[--count];
      Survivors& output = *outputs[tile.query_index];
      for (uint64_t mask = tile.row_mask; mask != 0; mask &= mask - 1) {
        output.rows.emplace_back(
            set_index, (block * kScreenBlockRows) + std::countr_zero(mask));
      }
      if (output.rows.size() <= max_row_count) continue;
      output.has_overflowed = true;
      const auto offset = static_cast<ptrdiff_t>(tile.query_index);
      active_queries.erase(active_queries.begin() + offset);
      outputs.erase(outputs.begin() + offset);
    }
  }
}

}  // namespace sivf
