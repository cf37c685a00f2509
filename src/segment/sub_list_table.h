// A long list of a segment is divided into sub-lists, each with a 4-bit
// centroid. The query's distance to a centroid bounds the rows of the sub-list
// from below, so most sub-lists are never read. Everything here is in the space
// of the list's rotated residuals. See journal/sub-lists.md.

#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "kernels/nibble_product.h"
#include "segment/segment_format.h"

namespace sivf {

// A nibble n stands for (n - kNibbleCenter) times the scale of its centroid.
inline constexpr float kNibbleCenter = 7.5F;

// A residual, rounded for comparison with centroids.
struct CentroidQuery {
  std::span<const int8_t> levels;
  float step = 0;  // The value of level 1.
  float level_sum = 0;
  float squared_norm = 0;  // Never an overestimate. NaN disables all bounds.
};

// The words of one divided list: the centroids as in kernels/nibble_product.h,
// then the columns. A view.
class SubListTable {
 public:
  enum Column : uint8_t {
    kScales,
    kNorms,  // Of the centroids.
    kRadii,  // The distance from each centroid to its farthest row.
    kEnds,   // The end of each sub-list's rows, from the start of the list.
    kColumnCount,
  };

  // Holds one query's values, by sub-list.
  struct Scratch {
    std::vector<int32_t> products;
    std::vector<float> squared_distances;
    std::vector<float> bounds;
    std::vector<uint32_t> indexes;
  };

  struct Nearest {
    uint32_t index = 0;  // The first, if several are equally near.
    float squared_distance = 0;
  };

  static size_t GetWordCount(size_t sub_list_count, size_t rotated_dimension) {
    return sub_list_count *
           (rotated_dimension / kNibblesPerWord + kColumnCount);
  }

  SubListTable(const DividedListEntry& entry, size_t rotated_dimension,
               const uint32_t* words)
      : entry_(entry),
        words_(words, GetWordCount(entry.sub_list_count, rotated_dimension)) {}

  size_t GetSize() const { return entry_.sub_list_count; }
  std::span<const uint32_t> GetWords() const { return words_; }

  // Returns the index of the column's first word.
  size_t GetColumnOffset(Column column) const {
    return words_.size() - (kColumnCount - column) * GetSize();
  }

  std::span<const uint32_t> GetEnds() const { return words_.last(GetSize()); }

  // Sets `squared_distances` to slight underestimates, with equal bits on every
  // instruction set.
  Nearest ComputeDistances(const CentroidQuery& query, Scratch& scratch) const;

  // Also sets `bounds`, and returns the sub-lists whose bound is at most
  // `threshold`. The bounds are statistical, and hide about 1 in 200 neighbors.
  // The nearest sub-list has none, so a stored vector finds itself.
  std::span<const uint32_t> SelectSubLists(const CentroidQuery& query, size_t k,
                                           float threshold,
                                           Scratch& scratch) const;

 private:
  DividedListEntry entry_;
  std::span<const uint32_t> words_;
};

}  // namespace sivf
