// Routing rule 2, which reads 40 bytes of most centroids, whatever their
// dimension. See journal/shortlist-routing.md.
//
// The ranks form tiers: [0, 1), [1, 256), [256, 512), [512, 1024) and so on.
// Each tier has a shortlist: a fixed number of the first lists by (SignSketch
// score, list ID). Its ranks go to the first of those lists by (canonical
// distance, list ID) that no earlier tier has. So a shorter ranking is a prefix
// of a longer one, and a list that one shortlist misses appears in a later
// tier.

#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "kernels/exact_selection.h"
#include "kernels/row_screen.h"
#include "kernels/sign_sketch.h"

namespace sivf {

// Thread-safe.
class ShortlistIndex {
 public:
  // Returns whether the constructor accepts such centroids.
  static bool Supports(Metric metric, MatrixView centroids);

  // Returns null unless the index is supported, and its shortlists have nearly
  // all of the nearest neighbors of the centroids themselves.
  static std::unique_ptr<const ShortlistIndex> CreateIfAccurate(
      Metric metric, MatrixView centroids);

  // Returns the first rank of the tier after that of `rank`.
  static size_t GetTierEnd(size_t rank);

  // Requires Supports, and valid `centroids` that outlive the index.
  ShortlistIndex(Metric metric, MatrixView centroids);

  // Returns the lists of the first `count` ranks, query after query. `order`
  // applies within each tier. Requires `count` in [1, list count].
  std::vector<uint32_t> FindLists(MatrixView queries, size_t count,
                                  RowOrder order = RowOrder::kExact) const;

 private:
  ShortlistIndex(Metric metric, MatrixView centroids,
                 const ScreenRowCodes& codes);

  // Returns the shortlist of the last of `count` ranks. That of each earlier
  // tier is a prefix.
  std::vector<uint32_t> ChooseShortlist(std::span<const float> scores,
                                        size_t count) const;
  void RankShortlist(std::span<const float> query,
                     std::span<const uint32_t> shortlist, size_t count,
                     RowOrder order, std::vector<uint32_t>& list_ids) const;
  size_t GetShortlistSize(size_t rank) const;

  const Metric metric_;
  const MatrixView centroids_;
  const SignSketch sketch_;
  const std::vector<float> center_;  // Of `screen_`.
  const RowScreen screen_;
};

}  // namespace sivf
