#include "routing/shortlist_index.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <utility>

#include "kernels/exact_search.h"
#include "kernels/instruction_set.h"
#include "kernels/lanes.h"
#include "kernels/rank_limit.h"
#include "routing/clustering.h"

namespace sivf {
namespace {

// These four define the rule.
constexpr size_t kFirstShortlistSize = 128;
constexpr size_t kSecondTierEnd = 256;
constexpr size_t kShortlistSizePerRank = 2;
constexpr size_t kShortlistMargin = 128;

// With fewer lists, exact routing costs about as much.
constexpr size_t kMinListCount = 4096;

// Queries that share one pass over the sketch.
constexpr size_t kPassQueries = 4;
// A limit on the scores comes from this many minima per list of a shortlist.
constexpr size_t kMinimaPerList = 3;

// An accurate index finds the nearest neighbors of some centroids in their
// first shortlists: nearly all on average, and half for nearly each centroid.
constexpr size_t kCheckedCentroidCount = 1024;
constexpr size_t kCheckedNeighborCount = 9;  // The centroid itself is one.
constexpr double kMinMeanCoverage = 0.97;
constexpr size_t kMaxPoorlyCoveredCount = 4;

ScreenRowCodes EncodeCentroids(Metric metric, MatrixView centroids) {
  ScreenRowCodes codes(metric, centroids.dimension, centroids.GetRowCount());
  codes.EncodeNewBlocks(centroids);
  return codes;
}

// Returns an integer with the order of (`score`, `list_id`).
uint64_t MakeKey(float score, size_t list_id) {
  const auto bits = std::bit_cast<int32_t>(score + 0.0F);  // Not -0.0.
  return uint64_t{static_cast<uint32_t>(bits ^ ((bits >> 31) | INT32_MIN))}
             << 32 |
         list_id;
}

// Returns the keys of at least the `count` lowest `scores`, and few others.
std::vector<uint64_t> CollectLowestScores(std::span<const float> scores,
                                          size_t count) {
  // Neighboring lists have close IDs, so they fall into different minima.
  std::vector<float> minima(
      std::min(scores.size(), (kMinimaPerList * count / kSketchBlockRows + 1) *
                                  kSketchBlockRows),
      INFINITY);
  RunVectorized([=, output = std::span(minima)] {
    for (size_t first = 0; first < scores.size(); first += output.size()) {
      const size_t size = std::min(output.size(), scores.size() - first);
      for (size_t i = 0; i < size; i += kFloatLaneCount) {
        const Float32x16 values = GetLanes(&scores[first + i]);
        const Float32x16 lowest = GetLanes(&output[i]);
        GetLanes(&output[i]) = values < lowest ? values : lowest;
      }
    }
  });
  const float limit = FindRankLimit(minima, count);
  std::vector<uint64_t> masks(scores.size() / kSketchBlockRows);
  RunVectorized([=, output = masks.data()] {
    using Floats = float __attribute__((ext_vector_type(kSketchBlockRows)));
    using Bits = bool __attribute__((ext_vector_type(kSketchBlockRows)));
    for (size_t i = 0; i < scores.size() / kSketchBlockRows; ++i) {
      Floats values;
      std::memcpy(&values, &scores[i * kSketchBlockRows], sizeof(values));
      output[i] = __builtin_bit_cast(
          uint64_t, __builtin_convertvector(values <= limit, Bits));
    }
  });
  std::vector<uint64_t> keys;
  keys.reserve(2 * count);
  for (size_t i = 0; i < masks.size(); ++i) {
    for (uint64_t mask = masks[i]; mask != 0; mask &= mask - 1) {
      const size_t list_id = (i * kSketchBlockRows) + std::countr_zero(mask);
      keys.push_back(MakeKey(scores[list_id], list_id));
    }
  }
  return keys;
}

}  // namespace

bool ShortlistIndex::Supports(Metric metric, MatrixView centroids) {
  return metric != Metric::kDot && centroids.GetRowCount() >= kMinListCount &&
         centroids.dimension >= kSketchSignCount &&
         centroids.dimension <= kMaxSketchDimension;
}

std::unique_ptr<const ShortlistIndex> ShortlistIndex::CreateIfAccurate(
    Metric metric, MatrixView centroids) {
  if (!Supports(metric, centroids)) return nullptr;
  std::vector<uint32_t> checked_ids(kCheckedCentroidCount);
  for (size_t i = 0; i < checked_ids.size(); ++i) {
    checked_ids[i] = i * centroids.GetRowCount() / checked_ids.size();
  }
  const std::vector<float> values = GatherRows(centroids, checked_ids);
  const MatrixView queries = {values, centroids.dimension};
  const ScreenRowCodes codes = EncodeCentroids(metric, centroids);
  const std::vector<uint32_t> neighbors = FindNearestRows(
      metric, centroids, codes, nullptr, queries, kCheckedNeighborCount);
  std::unique_ptr<const ShortlistIndex> index(
      new ShortlistIndex(metric, centroids, codes));

  std::vector<float> scores(index->sketch_.GetScoreCount());
  size_t covered_count = 0;
  size_t poorly_covered_count = 0;
  for (size_t i = 0; i < checked_ids.size(); ++i) {
    index->sketch_.ScoreRows(queries.GetRows(i, 1), scores.data());
    size_t count = 0;
    for (const uint32_t list_id : index->ChooseShortlist(scores, 1)) {
      count += std::count(
          &neighbors[i * kCheckedNeighborCount],
          &neighbors[i * kCheckedNeighborCount] + kCheckedNeighborCount,
          list_id);
    }
    covered_count += count;
    poorly_covered_count += 2 * count < kCheckedNeighborCount ? 1 : 0;
  }
  if (covered_count < kMinMeanCoverage * neighbors.size() ||
      poorly_covered_count > kMaxPoorlyCoveredCount) {
    return nullptr;
  }
  return index;
}

size_t ShortlistIndex::GetTierEnd(size_t rank) {
  return rank == 0 ? 1 : std::max(kSecondTierEnd, std::bit_ceil(rank + 1));
}

ShortlistIndex::ShortlistIndex(Metric metric, MatrixView centroids)
    : ShortlistIndex(metric, centroids, EncodeCentroids(metric, centroids)) {}

ShortlistIndex::ShortlistIndex(Metric metric, MatrixView centroids,
                               const ScreenRowCodes& codes)
    : metric_(metric),
      centroids_(centroids),
      sketch_(metric, centroids),
      center_(codes.GetCenter().begin(), codes.GetCenter().end()),
      screen_(codes, centroids.GetRowCount() / kScreenBlockRows) {}

size_t ShortlistIndex::GetShortlistSize(size_t rank) const {
  if (rank == 0) return kFirstShortlistSize;
  return std::min(
      centroids_.GetRowCount(),
      (kShortlistSizePerRank * GetTierEnd(rank)) + kShortlistMargin);
}

std::vector<uint32_t> ShortlistIndex::ChooseShortlist(
    std::span<const float> scores, size_t count) const {
  const size_t size = GetShortlistSize(count - 1);
  std::vector<uint64_t> keys = CollectLowestScores(scores, size);
  auto end = keys.end();
  for (size_t rank = count - 1;;
       rank = rank < kSecondTierEnd ? 0 : (GetTierEnd(rank) / 2) - 1) {
    const auto middle = keys.begin() + GetShortlistSize(rank);
    std::nth_element(keys.begin(), middle, std::exchange(end, middle));
    if (rank == 0) break;
  }
  return {keys.begin(), keys.begin() + size};  // The low halves.
}

void ShortlistIndex::RankShortlist(std::span<const float> query,
                                   std::span<const uint32_t> shortlist,
                                   size_t count, RowOrder order,
                                   std::vector<uint32_t>& list_ids) const {
  ScreenEncoder encoder(metric_, query.size());
  std::vector<int8_t> codes(encoder.GetCodeCount());
  ScreenQuery screen_query;
  const ScreenQueryBounds query_bounds =
      encoder.EncodeQuery(query, center_, INT8_MAX, codes.data(), screen_query);
  screen_query.limit = INFINITY;
  // The lists of an incomplete block have no codes.
  std::vector<uint32_t> encoded_ids(shortlist.begin(), shortlist.end());
  for (uint32_t& list_id : encoded_ids) {
    list_id = list_id < screen_.GetRowCount() ? list_id : 0;
  }
  std::vector<ScreenedRow> rows(shortlist.size());
  screen_.ScreenRows(screen_query, encoded_ids, rows.data());
  std::vector<SeparationBounds> bounds(shortlist.size());
  for (size_t i = 0; i < rows.size(); ++i) {
    bounds[i] =
        shortlist[i] == rows[i].index
            ? query_bounds.BoundSeparation(rows[i].score, rows[i].radius)
            : SeparationBounds{-INFINITY, INFINITY};
  }

  std::vector<bool> is_ranked(centroids_.GetRowCount());
  std::vector<double> upper_bounds;
  ExactSelection selection;
  for (size_t begin = 0; begin < count; begin = GetTierEnd(begin)) {
    const size_t size = GetShortlistSize(begin);
    TopK result(std::min(GetTierEnd(begin), count) - begin);
    selection.StartQuery(metric_, query, result);
    upper_bounds.clear();
    for (size_t i = 0; i < size; ++i) {
      if (!is_ranked[shortlist[i]]) upper_bounds.push_back(bounds[i].upper);
    }
    const double limit = FindRankLimit(upper_bounds, result.GetK());
    selection.ReserveRows(size);
    for (size_t i = 0; i < size; ++i) {
      if (bounds[i].lower > limit || is_ranked[shortlist[i]]) continue;
      selection.DeferRow(shortlist[i], centroids_.GetRow(shortlist[i]).data(),
                         bounds[i]);
    }
    const size_t first = list_ids.size();
    selection.TakeNearestRows(begin == 0 ? RowOrder::kApproximate : order,
                              list_ids);
    for (size_t i = first; i < list_ids.size(); ++i) {
      is_ranked[list_ids[i]] = true;
    }
  }
}

std::vector<uint32_t> ShortlistIndex::FindLists(MatrixView queries,
                                                size_t count,
                                                RowOrder order) const {
  const size_t query_count = queries.GetRowCount();
  const size_t score_count = sketch_.GetScoreCount();
  const auto scores = std::make_unique_for_overwrite<float[]>(
      std::min(query_count, kPassQueries) * score_count);
  std::vector<uint32_t> list_ids;
  list_ids.reserve(query_count * count);
  for (size_t i = 0; i < query_count; ++i) {
    if (i % kPassQueries == 0) {
      sketch_.ScoreRows(
          queries.GetRows(i, std::min(kPassQueries, query_count - i)),
          scores.get());
    }
    RankShortlist(
        queries.GetRow(i),
        ChooseShortlist({&scores[i % kPassQueries * score_count], score_count},
                        count),
        count, order, list_ids);
  }
  return list_ids;
}

}  // namespace sivf
