#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
#include "kernels/distance.h"
#include "kernels/matrix.h"
#include "kernels/resident_buffer.h"
#include "kernels/screen_codes.h"

namespace sivf {

// The screen codes of queries that many indexes search. They are a quarter of
// the vectors' size. Thread-safe.
class EncodedQueries {
 public:
  // Requires kL2 or kCosine, and at least one valid query.
  EncodedQueries(Metric metric, MatrixView queries);

  std::span<const float> GetCenter() const { return center_; }

 private:
  friend class ApproximateIndex;

  // Precedes the codes of a query.
  struct Header {
    ScreenQueryBounds bounds;
    int32_t initial_sum = 0;
    float multiplier = 0;
  };

  char* GetRecord(size_t index) const {
    return &records_.GetBytes()[index * record_byte_count_];
  }

  const std::vector<float> center_;
  const size_t record_byte_count_;
  const ResidentBuffer records_;
};

// Finds a near row for k-means, by the screen's scores alone wherever they are
// accurate. Results are equal on every instruction set. Thread-safe.
class ApproximateIndex {
 public:
  // Requires kL2 or kCosine, and valid `rows` that outlive the index. Codes are
  // relative to `center`, or if it is empty, to that of `rows`.
  ApproximateIndex(Metric metric, MatrixView rows,
                   std::span<const float> center = {});

  // Writes one row index for each of the `query_indexes` into `queries`.
  void FindNearRows(MatrixView queries, std::span<const uint32_t> query_indexes,
                    uint32_t* row_indexes) const;

  // The same for an index with the center of `queries`. Returns the positions
  // in `query_indexes` whose result is unreliable, because the codes are too
  // coarse.
  std::vector<uint32_t> FindNearRows(const EncodedQueries& queries,
                                     std::span<const uint32_t> query_indexes,
                                     uint32_t* row_indexes) const;

 private:
  // Sets the screen query for a position, and returns its bounds.
  using QueryLoader =
      absl::FunctionRef<ScreenQueryBounds(size_t, ScreenQuery&)>;

  // Writes the row of the lowest score, and returns the unreliable positions.
  std::vector<uint32_t> FindBestRows(size_t query_count, QueryLoader load_query,
                                     uint32_t* row_indexes) const;

  const Metric metric_;
  const MatrixView rows_;
  const size_t block_count_;
  ScreenRowCodes codes_;
};

}  // namespace sivf
