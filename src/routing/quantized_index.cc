#include "routing/quantized_index.h"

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

// These five define the rules. Every kernel accepts the query code.
constexpr int kMaxQueryCode = 64;
constexpr size_t kFirstShortlistSize = 128;
constexpr size_t kSecondTierEnd = 256;
constexpr size_t kShortlistSizePerRank = 2;
constexpr size_t kShortlistMargin = 128;

// With fewer lists, the next more exact rule costs about as much.
constexpr size_t kMinQuantizedListCount = 512;
constexpr size_t kMinShortlistListCount = 4096;

// Queries that share one pass over the codes, or over the sketch.
constexpr size_t kScreenPassQueries = 16;
constexpr size_t kSketchPassQueries = 4;
// A limit on the scores comes from this many minima per selected list.
constexpr size_t kMinimaPerList = 3;

// An accurate index finds the nearest neighbors of some centroids: nearly all
// on average, and at least half for all but 1 / the divisor of the centroids.
constexpr size_t kMaxCheckedCentroidCount = 1024;
constexpr size_t kCheckedNeighborCount = 9;  // The centroid itself is one.
constexpr double kMinMeanCoverage = 0.97;
constexpr size_t kToleratedFailureDivisor = 256;

size_t GetTierEnd(size_t rank) {
  return rank == 0 ? 1 : std::max(kSecondTierEnd, std::bit_ceil(rank + 1));
}

// Moves the lowest `count` keys to the front, in order.
void SortLowestKeys(std::span<uint64_t> keys, size_t count) {
  std::ranges::nth_element(keys, keys.begin() + count);
  std::ranges::sort(keys.first(count));
}

// Returns an integer with the order of (`score`, `list_id`). Its low half is
// the list ID.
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

struct QuantizedIndex::EncodedQuery {
  std::vector<int8_t> codes;
  ScreenQuery query;  // Points to `codes`, and discards nothing.
  ScreenQueryBounds bounds;
};

bool QuantizedIndex::Supports(Metric metric, MatrixView centroids,
                              RoutingRule rule) {
  return metric != Metric::kDot && rule != RoutingRule::kExact &&
         centroids.GetRowCount() >= (rule == RoutingRule::kShortlist
                                         ? kMinShortlistListCount
                                         : kMinQuantizedListCount) &&
         centroids.dimension >= kSketchSignCount &&
         centroids.dimension <= kMaxSketchDimension;
}

std::unique_ptr<const QuantizedIndex> QuantizedIndex::CreateIfAccurate(
    Metric metric, MatrixView centroids) {
  if (!Supports(metric, centroids, RoutingRule::kQuantized)) return nullptr;
  std::vector<uint32_t> checked_ids(
      std::min(kMaxCheckedCentroidCount, centroids.GetRowCount()));
  for (size_t i = 0; i < checked_ids.size(); ++i) {
    checked_ids[i] = i * centroids.GetRowCount() / checked_ids.size();
  }
  const std::vector<float> values = GatherRows(centroids, checked_ids);
  const MatrixView queries = {values, centroids.dimension};
  const std::vector<ListId> neighbors =
      ExactIndex(metric, centroids)
          .FindNearestRows(queries, kCheckedNeighborCount,
                           RowOrder::kApproximate);
  for (const RoutingRule rule :
       {RoutingRule::kShortlist, RoutingRule::kQuantized}) {
    if (!Supports(metric, centroids, rule)) continue;
    auto index = std::make_unique<QuantizedIndex>(metric, centroids, rule);
    if (index->FindsNeighbors(queries, neighbors)) return index;
  }
  return nullptr;
}

bool QuantizedIndex::FindsNeighbors(MatrixView queries,
                                    std::span<const ListId> neighbors) const {
  // A centroid beyond the range of the codes would be first for every query.
  const std::vector<float> scores =
      ScoreLists(queries.GetRow(0), ListAllRows(centroids_.GetRowCount()));
  if (!std::isfinite(std::ranges::min(scores))) return false;
  constexpr size_t kRankCount = 2 * kCheckedNeighborCount;
  const std::vector<ListId> rankings = FindLists(queries, kRankCount);
  size_t found_count = 0;
  size_t failure_count = 0;
  for (size_t i = 0; i < queries.GetRowCount(); ++i) {
    size_t count = 0;
    for (const ListId list_id :
         std::span(rankings).subspan(i * kRankCount, kRankCount)) {
      count += std::ranges::count(
          neighbors.subspan(i * kCheckedNeighborCount, kCheckedNeighborCount),
          list_id);
    }
    found_count += count;
    failure_count += 2 * count < kCheckedNeighborCount ? 1 : 0;
  }
  return found_count >= kMinMeanCoverage * neighbors.size() &&
         failure_count <= queries.GetRowCount() / kToleratedFailureDivisor;
}

QuantizedIndex::QuantizedIndex(Metric metric, MatrixView centroids,
                               RoutingRule rule)
    : metric_(metric),
      centroids_(centroids),
      center_(ChooseCenter(metric, centroids)) {
  EncodeCentroids();
  row_screen_ = std::make_unique<RowScreen>(GetBlocks(0, factors_.size()));
  if (rule != RoutingRule::kShortlist) return;
  groups_ = std::vector<ScreenCodeGroup>();
  factors_ = std::vector<ScreenBlockFactors>();
  sketch_ = std::make_unique<SignSketch>(metric, centroids);
}

void QuantizedIndex::EncodeCentroids() {
  const size_t list_count = centroids_.GetRowCount();
  const size_t group_count =
      ((centroids_.dimension - 1) / kScreenGroupComponents) + 1;
  factors_.resize((((list_count - 1) / kScreenTileRows) + 1) *
                  kScreenTileBlocks);
  groups_.resize(factors_.size() * group_count);
  ScreenEncoder encoder(metric_, centroids_.dimension);
  std::vector<uint32_t> list_ids(kScreenBlockRows);
  for (size_t block = 0; block < factors_.size(); ++block) {
    for (size_t i = 0; i < kScreenBlockRows; ++i) {
      list_ids[i] = ((block * kScreenBlockRows) + i) % list_count;
    }
    const std::vector<float> values = GatherRows(centroids_, list_ids);
    encoder.EncodeBlock({values, centroids_.dimension}, center_,
                        {&groups_[block * group_count], group_count},
                        factors_[block]);
  }
}

ScreenTile QuantizedIndex::GetBlocks(size_t first_block,
                                     size_t block_count) const {
  const size_t group_count = groups_.size() / factors_.size();
  const size_t next_block =
      std::min(first_block + block_count, factors_.size() - block_count);
  return {.groups = &groups_[first_block * group_count],
          .factors = &factors_[first_block],
          .group_count = group_count,
          .block_count = block_count,
          .next_groups = &groups_[next_block * group_count]};
}

QuantizedIndex::EncodedQuery QuantizedIndex::EncodeQuery(
    std::span<const float> query) const {
  ScreenEncoder encoder(metric_, query.size());
  EncodedQuery encoded = {.codes = std::vector<int8_t>(encoder.GetCodeCount())};
  encoded.bounds = encoder.EncodeQuery(query, center_, kMaxQueryCode,
                                       encoded.codes.data(), encoded.query);
  encoded.query.limit = INFINITY;
  return encoded;
}

std::vector<ScreenedRow> QuantizedIndex::ScreenLists(
    const EncodedQuery& query, std::span<const ListId> list_ids) const {
  std::vector<ScreenedRow> rows(list_ids.size());
  row_screen_->ScreenRows(query.query, list_ids, rows.data());
  return rows;
}

std::vector<float> QuantizedIndex::ScoreLists(
    std::span<const float> query, std::span<const ListId> list_ids) const {
  std::vector<float> scores;
  scores.reserve(list_ids.size());
  for (const ScreenedRow& row : ScreenLists(EncodeQuery(query), list_ids)) {
    scores.push_back(row.score);
  }
  return scores;
}

std::vector<double> QuantizedIndex::EstimateDistances(
    std::span<const float> query, std::span<const ListId> list_ids) const {
  const EncodedQuery encoded = EncodeQuery(query);
  std::vector<double> distances;
  distances.reserve(list_ids.size());
  for (const ScreenedRow& row : ScreenLists(encoded, list_ids)) {
    const auto [lower, upper] =
        encoded.bounds.BoundSeparation(row.score, row.radius);
    const double separation = (lower + upper) / 2;
    distances.push_back(
        std::isfinite(separation)
            ? separation * separation / (metric_ == Metric::kCosine ? 2 : 1)
            : ComputeDistance(metric_, query, centroids_.GetRow(row.index)));
  }
  return distances;
}

void QuantizedIndex::RankAllLists(MatrixView queries, size_t count,
                                  std::vector<ListId>& list_ids) const {
  const size_t query_count = queries.GetRowCount();
  std::vector<EncodedQuery> encoded(query_count);
  std::vector<ScreenQuery> screen_queries(query_count);
  for (size_t i = 0; i < query_count; ++i) {
    encoded[i] = EncodeQuery(queries.GetRow(i));
    screen_queries[i] = encoded[i].query;
  }
  const ScreenKernel kernel = GetScreenKernel(GetInstructionSet());
  if (count == 1) {
    // A repeated centroid loses every tie.
    std::vector<ScreenedRow> rows(query_count);
    kernel.find_best_rows(GetBlocks(0, factors_.size()), screen_queries,
                          rows.data());
    for (const ScreenedRow& row : rows) list_ids.push_back(row.index);
    return;
  }
  const size_t score_count = factors_.size() * kScreenBlockRows;
  const auto scores =
      std::make_unique_for_overwrite<float[]>(query_count * score_count);
  std::vector<ScreenSurvivors> survivors(query_count);
  for (size_t row = 0; row < score_count; row += kScreenTileRows) {
    kernel.screen_tile(GetBlocks(row / kScreenBlockRows, kScreenTileBlocks),
                       screen_queries, survivors.data());
    for (size_t i = 0; i < query_count; ++i) {
      std::ranges::copy(survivors[i].scores, &scores[(i * score_count) + row]);
    }
  }
  for (size_t i = 0; i < query_count; ++i) {
    const std::span query_scores(&scores[i * score_count], score_count);
    std::ranges::fill(query_scores.subspan(centroids_.GetRowCount()), INFINITY);
    std::vector<uint64_t> keys = CollectLowestScores(query_scores, count);
    SortLowestKeys(keys, count);
    list_ids.insert(list_ids.end(), keys.begin(), keys.begin() + count);
  }
}

size_t QuantizedIndex::GetShortlistSize(size_t rank) const {
  if (rank == 0) return kFirstShortlistSize;
  return std::min(
      centroids_.GetRowCount(),
      (kShortlistSizePerRank * GetTierEnd(rank)) + kShortlistMargin);
}

std::vector<ListId> QuantizedIndex::ChooseShortlist(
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
  return {keys.begin(), keys.begin() + size};
}

void QuantizedIndex::RankShortlists(MatrixView queries, size_t count,
                                    std::vector<ListId>& list_ids) const {
  const size_t score_count = sketch_->GetScoreCount();
  const auto sketch_scores = std::make_unique_for_overwrite<float[]>(
      queries.GetRowCount() * score_count);
  sketch_->ScoreRows(queries, sketch_scores.get());
  for (size_t query = 0; query < queries.GetRowCount(); ++query) {
    const std::vector<ListId> shortlist = ChooseShortlist(
        {&sketch_scores[query * score_count], score_count}, count);
    const std::vector<float> scores =
        ScoreLists(queries.GetRow(query), shortlist);
    std::vector<uint64_t> keys(shortlist.size());
    for (size_t i = 0; i < keys.size(); ++i) {
      keys[i] = MakeKey(scores[i], shortlist[i]);
    }
    for (size_t rank = 0; rank < count; rank = GetTierEnd(rank)) {
      SortLowestKeys(
          std::span(keys).first(GetShortlistSize(rank)).subspan(rank),
          std::min(GetTierEnd(rank), count) - rank);
    }
    list_ids.insert(list_ids.end(), keys.begin(), keys.begin() + count);
  }
}

std::vector<ListId> QuantizedIndex::FindLists(MatrixView queries,
                                              size_t count) const {
  const size_t query_count = queries.GetRowCount();
  const size_t pass_size = sketch_ ? kSketchPassQueries : kScreenPassQueries;
  std::vector<ListId> list_ids;
  list_ids.reserve(query_count * count);
  for (size_t first = 0; first < query_count; first += pass_size) {
    const MatrixView pass =
        queries.GetRows(first, std::min(pass_size, query_count - first));
    if (sketch_) {
      RankShortlists(pass, count, list_ids);
    } else {
      RankAllLists(pass, count, list_ids);
    }
  }
  return list_ids;
}

}  // namespace sivf
