// An int8 screen of the rows' leading principal components. It needs a
// threshold, and then reads a fraction of the bytes of the complete screen.
// docs/exact-search.md proves the bound.

#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "kernels/distance.h"
#include "kernels/matrix.h"
#include "kernels/projection.h"
#include "kernels/screen_codes.h"
#include "kernels/screen_tile.h"

namespace sivf {

// The screen codes of the projections of fixed rows. Thread-safe.
class ProjectedRows {
 public:
  // Requires valid `rows`, a multiple of kScreenBlockRows.
  ProjectedRows(std::shared_ptr<const Projection> projection, MatrixView rows);

  const Projection& GetProjection() const { return *projection_; }

 private:
  friend class ProjectedScreen;

  const std::shared_ptr<const Projection> projection_;
  const size_t block_count_;
  ScreenRowCodes codes_;
  double rounding_error_ = 0;  // The maximum over the rows.
};

// Screens ProjectedRows for one batch of queries. Not thread-safe.
class ProjectedScreen {
 public:
  // What the screen keeps for one query.
  struct Survivors {
    // If set, the screen has stopped, and `rows` is incomplete.
    bool has_overflowed = false;
    // Pairs of the index of a row set and the index of a row in it.
    std::vector<std::pair<uint32_t, uint32_t>> rows;
  };

  // Requires valid `queries`, and that `projection` outlives the screen.
  ProjectedScreen(const Projection& projection, MatrixView queries);

  const Projection& GetProjection() const { return projection_; }

  // Returns for query i every row of `row_sets` whose separation may be at most
  // `thresholds[i]`, unless those are over `max_row_count`. The result is valid
  // until the next call. Requires row sets of this screen's projection.
  std::span<const Survivors> ScreenRows(
      std::span<const ProjectedRows* const> row_sets,
      std::span<const double> thresholds, size_t max_row_count);

 private:
  struct EncodedQuery {
    ScreenQuery query;
    ScreenQueryBounds bounds;
    double rounding_error = 0;
  };

  // Appends to the survivors of the queries that have not overflowed.
  void ScreenRowSet(const ProjectedRows& rows, uint32_t set_index,
                    std::span<const double> thresholds, size_t max_row_count);

  const Projection& projection_;
  const ScreenKernel kernel_;
  std::vector<int8_t> query_codes_;
  std::vector<EncodedQuery> queries_;
  std::vector<Survivors> survivors_;
  std::vector<ScreenSurvivors> tile_survivors_;
};

}  // namespace sivf
