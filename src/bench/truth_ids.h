// The true nearest loaded rows of the truth queries: their computation, also in
// shares, and their files.

#pragma once

#include <cstdint>

#include <mutex>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "base/executor.h"
#include "base/file_system.h"
#include "base/status.h"
#include "datasets/synthetic_dataset.h"
#include "kernels/top_k.h"

namespace sivf {

// Twice kHitCount, so that enough neighbors outlast the deletes.
inline constexpr size_t kTruthDepth = 100;

// For each truth query, equally many IDs of its nearest rows, by distance. The
// whole truth has kTruthDepth. That of a share may have fewer.
using TruthIds = std::vector<uint32_t>;

// Fills the positions of a query in a share that has too few rows.
inline constexpr uint32_t kNoTruthId = UINT32_MAX;

// Keeps the nearest offered rows of each truth query. Thread-safe.
class TruthCollector {
 public:
  explicit TruthCollector(const SyntheticDataset& dataset);

  // Ignores `rows` if a batch with the same first ID was offered, as happens
  // when an import reads a part again. Other batches must be disjoint.
  void OfferRows(const RowBatch& rows);

  // Offers the rows that `generate_chunk(first, end)` makes from subranges of
  // [`begin`, `end`).
  void OfferChunks(
      uint64_t begin, uint64_t end,
      absl::FunctionRef<RowBatch(uint64_t, uint64_t)> generate_chunk,
      Executor& executor);

  // These require that no call offers rows at the same time or later.
  uint64_t GetRowCount() const { return row_count_; }
  std::vector<TopK> TakeResults() { return std::move(results_); }

  // Returns enough IDs per query for the offered rows' share of a collection
  // with `total_row_count` rows: kTruthDepth if they are all of them.
  TruthIds TakeIds(uint64_t total_row_count);

 private:
  const RowBatch queries_;
  std::mutex mutex_;
  std::vector<TopK> results_;
  std::set<RowId> first_ids_;
  uint64_t row_count_ = 0;
};

// Searches the rows [0, row_count) by brute force. Requires at least
// kTruthDepth rows.
TruthIds ComputeTruthIds(const SyntheticDataset& dataset, uint64_t row_count,
                         Executor& executor);

// Returns the whole truth from the truths of disjoint `shares` that cover all
// rows. Returns FailedPrecondition if a share has too few IDs to prove it.
absl::StatusOr<TruthIds> MergeTruthShares(const SyntheticDataset& dataset,
                                          std::span<const TruthIds> shares,
                                          Executor& executor);

// An .ibin file holds the query count, the depth and then the IDs, all as
// little-endian uint32. Reading returns InvalidArgument for another shape, for
// a depth below `min_depth`, or for an ID of `row_count` or more. kNoTruthId is
// valid only if `min_depth` is below kTruthDepth.
absl::StatusOr<TruthIds> ReadTruthFile(FileSystem& file_system,
                                       const Path& path, uint64_t row_count,
                                       size_t min_depth = kTruthDepth);
absl::Status WriteTruthFile(FileSystem& file_system, const Path& path,
                            const TruthIds& ids);

}  // namespace sivf
