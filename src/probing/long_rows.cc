#include "probing/long_rows.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <utility>

#include "kernels/distance.h"
#include "probing/portable_math.h"

namespace sivf {
namespace {

// The first bounds the manifest, and the second the work per query.
constexpr size_t kMaxSegmentListCount = 64;
constexpr size_t kMaxModelListCount = 256;

// This many centroids stand in for the queries when a deviation is measured.
constexpr size_t kDeviationSampleCount = 32;

// The ordinary rows of a list are the subject of the hit network, so its long
// rows count as at most one row, or this part of k.
constexpr float kMaxListShare = 0.0625;

float ClampToFloat(double value) {
  constexpr double kMaxValue = std::numeric_limits<float>::max();
  return static_cast<float>(std::clamp(value, -kMaxValue, kMaxValue));
}

// Returns the rows of `row` as a multiple of `longest`, which is no shorter. A
// row that is 2% shorter counts about half.
float WeighRows(const LongRow& row, const LongRow& longest) {
  constexpr int kSquaringCount = 5;
  if (row.row_count == 0) return 0;
  float weight = 1 - ((longest.excess_norm - row.excess_norm) /
                      (longest.excess_norm + longest.centroid_norm));
  for (int i = 0; i < kSquaringCount; ++i) weight *= weight;
  return row.row_count * weight;
}

// Makes `longest` stand for the rows of both, which share a list. Returns
// whether it is now `row`.
bool CombineRows(LongRow row, LongRow& longest) {
  if (!(row.excess_norm > 0)) return false;
  const bool is_longer = row.excess_norm > longest.excess_norm;
  if (is_longer) std::swap(row, longest);
  longest.row_count += WeighRows(row, longest);
  return is_longer;
}

// The direction of one row says little about those of other lists, so `others`
// gets the mean of both.
void AddToOthers(LongRow row, LongRow& others) {
  if (row.excess_norm > others.excess_norm) std::swap(row, others);
  const float count = WeighRows(row, others);
  if (count == 0) return;
  others.row_count += count;
  const double share = count / others.row_count;
  others.parallel_excess = ClampToFloat(((1 - share) * others.parallel_excess) +
                                        (share * row.parallel_excess));
  others.deviation =
      ClampToFloat(((1 - share) * others.deviation) + (share * row.deviation));
}

// Moves all but `max_count` of `rows` to the others.
LongRowSummary KeepLongest(std::vector<LongRow> rows, LongRow others,
                           size_t max_count) {
  std::ranges::sort(rows, {}, [](const LongRow& row) {
    return std::pair(-row.excess_norm, row.list_id);
  });
  for (size_t i = max_count; i < rows.size(); ++i) {
    rows[i].row_count = 1;
    AddToOthers(rows[i], others);
  }
  rows.resize(std::min(rows.size(), max_count));
  std::ranges::sort(rows, {}, &LongRow::list_id);
  return {std::move(rows), others};
}

// Sets the fields of `row` that depend on the direction of its `vector`.
void MeasureDirection(const RoutingModel& model, std::span<const float> vector,
                      LongRow& row) {
  const MatrixView centroids = model.GetCentroids();
  const std::span centroid = centroids.GetRow(row.list_id);
  const double inverse_norm =
      row.centroid_norm > 0 ? 1.0 / row.centroid_norm : 0;
  const double length = ComputeProduct(vector, centroid) * inverse_norm;
  double product_sum = 0;
  double norm_sum = 0;
  for (size_t i = 0; i < kDeviationSampleCount; ++i) {
    const std::span sample =
        centroids.GetRow(i * model.GetListCount() / kDeviationSampleCount);
    const double squared_norm = ComputeProduct(sample, sample);
    if (squared_norm == 0) continue;
    const double sample_length =
        ComputeProduct(sample, centroid) * inverse_norm;
    const double product =
        ComputeProduct(sample, vector) - (sample_length * length);
    product_sum += product * product / squared_norm;
    norm_sum += 1 - (sample_length * sample_length / squared_norm);
  }
  row.parallel_excess = ClampToFloat(length - row.centroid_norm);
  const double norm = ComputeNorm(vector);
  const double max_variance = std::max(0.0, (norm * norm) - (length * length));
  // Queries vary in directions in which the centroids do not.
  const double min_variance = max_variance / static_cast<double>(vector.size());
  row.deviation = ClampToFloat(std::sqrt(
      norm_sum > 0
          ? std::clamp(product_sum / norm_sum, min_variance, max_variance)
          : max_variance));
}

// Returns about the probability that a standard normal value exceeds `value`.
float ComputeNormalTail(double value) {
  const auto distance = static_cast<float>(std::min(std::abs(value), 20.0));
  const float tail =
      0.5F * ComputePowerOfTwo(-distance * (1.034F + (0.6F * distance)));
  return value < 0 ? 1 - tail : tail;
}

// Returns the probability that a row like `row` has a distance below
// `last_key`, if its centroid has `centroid_distance` and `centroid_norm`.
float EstimateHitProbability(const LongRow& row, double centroid_distance,
                             double centroid_norm, double query_norm,
                             double last_key) {
  // The query's component along the centroid.
  const double length = centroid_norm > 0
                            ? std::clamp(-centroid_distance / centroid_norm,
                                         -query_norm, query_norm)
                            : 0;
  const double mean_distance = -length * (centroid_norm + row.parallel_excess);
  const double deviation =
      row.deviation * std::sqrt((query_norm * query_norm) - (length * length));
  if (!(deviation > 0)) return mean_distance < last_key ? 1 : 0;
  return ComputeNormalTail((mean_distance - last_key) / deviation);
}

}  // namespace

LongRowSummary MeasureLongRows(const RoutingModel& model, MatrixView rows,
                               std::span<const ListId> list_ids) {
  struct LongestRow {
    LongRow row;
    size_t row_index = 0;
  };
  std::map<ListId, LongestRow> lists;
  for (size_t index = 0; index < list_ids.size(); ++index) {
    const auto [entry, is_new] = lists.try_emplace(list_ids[index]);
    LongestRow& longest = entry->second;
    if (is_new) {
      longest.row.centroid_norm = ClampToFloat(
          ComputeNorm(model.GetCentroids().GetRow(list_ids[index])));
    }
    const float centroid_norm = longest.row.centroid_norm;
    if (CombineRows({.list_id = list_ids[index],
                     .centroid_norm = centroid_norm,
                     .excess_norm = ClampToFloat(
                         ComputeNorm(rows.GetRow(index)) - centroid_norm),
                     .row_count = 1},
                    longest.row)) {
      longest.row_index = index;
    }
  }
  std::vector<LongRow> long_rows;
  for (auto& [list_id, longest] : lists) {
    if (longest.row.row_count == 0) continue;
    MeasureDirection(model, rows.GetRow(longest.row_index), longest.row);
    long_rows.push_back(longest.row);
  }
  return KeepLongest(std::move(long_rows), {}, kMaxSegmentListCount);
}

LongRowSummary MergeLongRows(std::span<const LongRowSummary> segments) {
  std::map<ListId, LongRow> lists;
  LongRow others;
  for (const LongRowSummary& segment : segments) {
    for (const LongRow& row : segment.rows)
      CombineRows(row, lists[row.list_id]);
    AddToOthers(segment.others, others);
  }
  std::vector<LongRow> rows;
  rows.reserve(lists.size());
  for (const auto& [list_id, row] : lists) rows.push_back(row);
  return KeepLongest(std::move(rows), others, kMaxModelListCount);
}

std::vector<float> EstimateLongRowShares(const LongRowSummary& summary,
                                         const ListRanking& ranking,
                                         size_t list_count, uint32_t k,
                                         double last_key) {
  const size_t depth = ranking.list_ids.size();
  const auto estimate_share = [&](const LongRow& row, size_t rank,
                                  double centroid_norm) {
    const auto hit_count = static_cast<float>(k);
    return std::min(row.row_count, std::max(1.0F, kMaxListShare * hit_count)) /
           hit_count *
           EstimateHitProbability(row, ranking.distances[rank], centroid_norm,
                                  ranking.query_norm, last_key);
  };
  LongRow other = summary.others;
  other.row_count /= static_cast<float>(list_count);
  std::vector<float> shares(depth + 1);
  std::vector<bool> is_ranked(summary.rows.size());
  for (size_t rank = 0; rank < depth; ++rank) {
    const double centroid_norm = std::sqrt(ranking.squared_norms[rank]);
    shares[rank] = estimate_share(other, rank, centroid_norm);
    const auto row = std::ranges::lower_bound(
        summary.rows, ranking.list_ids[rank], {}, &LongRow::list_id);
    if (row == summary.rows.end() || row->list_id != ranking.list_ids[rank]) {
      continue;
    }
    is_ranked[row - summary.rows.begin()] = true;
    shares[rank] =
        std::max(shares[rank], estimate_share(*row, rank, centroid_norm));
  }
  // No unranked list is nearer than the last ranked one. Most of the others'
  // hits are in the next `depth` lists.
  shares.back() = static_cast<float>(std::min(depth, list_count - depth)) *
                  estimate_share(other, depth - 1, other.centroid_norm);
  for (size_t i = 0; i < summary.rows.size(); ++i) {
    if (is_ranked[i]) continue;
    const LongRow& row = summary.rows[i];
    shares.back() += estimate_share(row, depth - 1, row.centroid_norm);
  }
  return shares;
}

}  // namespace sivf
