// The routing rules that read no float32 centroid. See
// journal/shortlist-routing.md.
//
// kQuantized ranks all lists by (int8 screen score, list ID).
//
// Under kShortlist the ranks form tiers: [0, 1), [1, 256), [256, 512),
// [512, 1024) and so on. Each tier has a shortlist: a fixed number of the first
// lists by (SignSketch score, list ID). Its ranks go to the first of those by
// (screen score, list ID) that no earlier tier has. So a shorter ranking is a
// prefix of a longer one, and a list that one shortlist misses appears later.

#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "kernels/row_screen.h"
#include "kernels/sign_sketch.h"
#include "routing/routing_model.h"

namespace sivf {

// Thread-safe.
class QuantizedIndex {
 public:
  // Returns whether the constructor accepts these arguments.
  static bool Supports(Metric metric, MatrixView centroids, RoutingRule rule);

  // Returns the fastest index that finds nearly all of the nearest neighbors of
  // the centroids themselves, or null.
  static std::unique_ptr<const QuantizedIndex> CreateIfAccurate(
      Metric metric, MatrixView centroids);

  // Requires Supports, and valid `centroids` that outlive the index.
  QuantizedIndex(Metric metric, MatrixView centroids, RoutingRule rule);

  RoutingRule GetRule() const {
    return sketch_ ? RoutingRule::kShortlist : RoutingRule::kQuantized;
  }

  // Returns the lists of the first `count` ranks in order, query after query.
  // Requires `count` in [1, list count].
  std::vector<ListId> FindLists(MatrixView queries, size_t count) const;

  // Returns the screen score of each of `list_ids`.
  std::vector<float> ScoreLists(std::span<const float> query,
                                std::span<const ListId> list_ids) const;

  // Returns an estimate of the distance of each of `list_ids`, with equal bits
  // on every instruction set.
  std::vector<double> EstimateDistances(std::span<const float> query,
                                        std::span<const ListId> list_ids) const;

 private:
  struct EncodedQuery;

  void EncodeCentroids();
  ScreenTile GetBlocks(size_t first_block, size_t block_count) const;
  EncodedQuery EncodeQuery(std::span<const float> query) const;
  std::vector<ScreenedRow> ScreenLists(const EncodedQuery& query,
                                       std::span<const ListId> list_ids) const;

  // Both append to `list_ids`.
  void RankAllLists(MatrixView queries, size_t count,
                    std::vector<ListId>& list_ids) const;
  void RankShortlists(MatrixView queries, size_t count,
                      std::vector<ListId>& list_ids) const;

  // Returns the shortlist of the last of `count` ranks. That of each earlier
  // tier is a prefix.
  std::vector<ListId> ChooseShortlist(std::span<const float> scores,
                                      size_t count) const;
  size_t GetShortlistSize(size_t rank) const;

  // `neighbors` are the exact nearest lists of `queries`.
  bool FindsNeighbors(MatrixView queries,
                      std::span<const ListId> neighbors) const;

  const Metric metric_;
  const MatrixView centroids_;
  const std::vector<float> center_;
  // In whole tiles, which repeated centroids complete. Under kShortlist only
  // `row_screen_` keeps the codes.
  std::vector<ScreenCodeGroup> groups_;
  std::vector<ScreenBlockFactors> factors_;
  std::unique_ptr<const RowScreen> row_screen_;
  std::unique_ptr<const SignSketch> sketch_;
};

}  // namespace sivf
