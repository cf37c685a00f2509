#include "probing/probe_rule.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <iterator>
#include <limits>
#include <numeric>
#include <utility>

#include "probing/estimate_check.h"

namespace sivf {
namespace {

// journal/probe-rule.md has the measurements behind these constants.

// A further round costs messages and latency, so it starts only if the
// estimate exceeds the allowed share by a factor. That is greater for an
// ordinary search without a filter, whose first round was calibrated, except
// under kDot.
constexpr double kMissTolerance = 1.6;
constexpr double kOrdinaryMissTolerance = 4.5;

// Calibration says little about a search that is not ordinary, so its margin
// is at least the first constant, and the second above the calibrated one.
constexpr float kUnusualMargin = 2.25;
constexpr float kUnusualExtraMargin = 2;

// Calibration measures one k without a filter, so other searches get further
// margins.
constexpr float kFilterMargin = 1.25;
constexpr float kMarginPerDoublingOfK = 0.22;
constexpr float kMaxMarginOfK = 1;

// Calibration sees few queries that need several times the mean lists, such as
// those of a small dense region. Between these multiples of the mean, the
// calibrated margin rises to at least kRareMargin.
constexpr double kMaxCommonProbeFactor = 2;
constexpr double kMinRareProbeFactor = 3;
constexpr float kRareMargin = 1;

// The ranking is deepened while the lists that it omits take more than this
// part of the allowed share, since worse lists would have to make up for them.
constexpr double kMaxRemainderShare = 0.6;
constexpr size_t kDepthFactor = 4;
constexpr double kDepthPerProbe = 2.25;

// The first round of a filtered search is that for this multiple of k, which
// suffices for broad filters.
constexpr uint32_t kFilteredKFactor = 4;

// If this share of the hits lies in a few of the needed lists, the hits
// are usually all there, as for a copy of a stored row. The first round then
// scans only a multiple of those few.
constexpr double kCoreShare = 0.85;
constexpr size_t kMaxCoreCount = 4;
constexpr size_t kMinCoreFactor = 6;
constexpr size_t kCoreMultiple = 2;

// Of the rows of the scanned lists.
constexpr double kMaxFewMatchShare = 0.25;

// More lists lower the k-th key, which can make still more unnecessary.
constexpr size_t kMaxGrowthFactor = 16;

constexpr uint32_t kMinSampleSize = 32;

// A query is short below this multiple of the row norm of its nearest list.
// journal/bug-short-queries-miss-recall.md has the measurements.
constexpr double kShortQueryNormRatio = 0.5;

// Returns about 2^`exponent`, with equal bits on every machine. The exponent
// is clamped to [-100, 100].
float ComputePowerOfTwo(float exponent) {
  const float biased = std::clamp(exponent, -100.0F, 100.0F) + 127;
  const auto whole = static_cast<int32_t>(biased);
  const float fraction = biased - static_cast<float>(whole);
  return std::bit_cast<float>(whole << 23) *
         (1 + (fraction * (0.6565F + (0.3435F * fraction))));
}

// Returns about log2(`value` / `base`), with equal bits on every machine: the
// bits of a float are nearly linear in its logarithm.
float CountDoublings(double base, double value) {
  return static_cast<float>(std::bit_cast<int32_t>(static_cast<float>(value)) -
                            std::bit_cast<int32_t>(static_cast<float>(base))) *
         0x1p-23F;
}

// Returns the calibrated margin for hits among the nearest `row_count` rows.
float InterpolateCalibratedMargin(const ProbeGoal& goal, double row_count) {
  const std::span<const float> margins = goal.replayed_margins;
  if (margins.size() != kReplayedKs.size()) return goal.calibrated_margin;
  size_t upper = 1;
  while (upper + 1 < margins.size() && kReplayedKs[upper] < row_count) ++upper;
  const float weight = std::min(
      1.0F, CountDoublings(kReplayedKs[upper - 1], row_count) /
                CountDoublings(kReplayedKs[upper - 1], kReplayedKs[upper]));
  const float first = std::max(goal.calibrated_margin, margins[upper - 1]);
  const float second = std::max(goal.calibrated_margin, margins[upper]);
  // The required margin can change abruptly, so the greater one prevails.
  const float distance = first > second ? weight : 1 - weight;
  // It peaks where k exceeds a cluster's rows, which may be between the two.
  const bool may_peak =
      row_count > kCalibrationK && std::max(first, second) > kMaxReliableMargin;
  return std::max(first, second) + (may_peak ? 4 * weight * (1 - weight) : 0) -
         (distance * distance * distance * std::abs(first - second));
}

// Returns the greatest calibrated margin from k to `spanned_row_count` rows. If
// a filter correlates with the query, the hits lie among fewer rows than its
// selectivity implies.
float GetMaxCalibratedMargin(const ProbeGoal& goal, double spanned_row_count) {
  float margin = std::max(InterpolateCalibratedMargin(goal, goal.k),
                          InterpolateCalibratedMargin(goal, spanned_row_count));
  for (const uint32_t k : kReplayedKs) {
    if (k > goal.k && k < spanned_row_count) {
      margin = std::max(margin, InterpolateCalibratedMargin(goal, k));
    }
  }
  return margin;
}

// Returns the typical lists of `goal` relative to those of a top-50 search.
// They grow with about the fourth root of k.
double GetProbeFactor(const ProbeGoal& goal) {
  return std::sqrt(std::sqrt(goal.k * (goal.has_filter ? kFilteredKFactor : 1) /
                             double{kCalibrationK}));
}

float GetRequestMargin(const ProbeGoal& goal, Metric metric) {
  const float difference = CountDoublings(kCalibrationK, goal.k);
  const float doubling_count = std::abs(difference);
  // Under kDot, the first hits are long rows, which can be in any list.
  const float k_factor = metric == Metric::kDot && difference < 0 ? 2 : 1;
  return std::max(goal.has_filter ? kFilterMargin : 0,
                  k_factor * std::min(kMarginPerDoublingOfK * doubling_count,
                                      kMaxMarginOfK));
}

// Returns the part of the allowed share that an estimate for `list_count` lists
// may use. With few lists, the error of one list's estimate is a large share of
// the hits.
double GetConfidence(size_t list_count) {
  constexpr double kUncertainListCount = 5;
  constexpr double kMinConfidence = 0.15;
  return std::max(kMinConfidence, 1 - (kUncertainListCount /
                                       static_cast<double>(list_count + 1)));
}

// Returns nullopt if there are fewer than `k` `candidates`.
std::optional<ScanEvidence> SummarizeCandidates(
    std::span<const Candidate> candidates, uint32_t k) {
  if (candidates.size() < k) return std::nullopt;
  return ScanEvidence{.first_key = candidates[0].key,
                      .middle_key = candidates[(k - 1) / 2].key,
                      .last_key = candidates[k - 1].key};
}

// Under kL2, the hits of a short query can be the shortest rows of many lists.
// A list's summary does not show them, and calibration sees few such queries.
bool IsShortQuery(const ListRanking& ranking,
                  const ListStatistics& statistics) {
  if (statistics.metric != Metric::kL2) return false;
  const double radius = statistics.HasSummaries()
                            ? statistics.GetSummary(ranking.list_ids[0]).radius
                            : 0;
  const double centroid_norm = ranking.first_centroid_norm;
  const double row_norm =
      std::sqrt((centroid_norm * centroid_norm) + (radius * radius));
  return ranking.query_norm < kShortQueryNormRatio * row_norm;
}

// Per entry of HitFeatures.
struct HitEstimate {
  std::vector<float> scores;
  std::vector<float> shares;  // Their sum is 1.
  float ordinary_probability = 0;
  size_t home_rank = 0;
};

HitEstimate EstimateHits(HitFeatures features) {
  HitEstimate estimate{
      .scores = std::vector<float>(features.blocks.size() * kFloatLaneCount),
      .shares = std::move(features.row_counts),
      .home_rank = features.home_rank};
  const float log_odds = GetFittedHitNetwork().ScoreLists(
      features.query, features.blocks, estimate.scores);
  estimate.ordinary_probability = 1 / (1 + ComputePowerOfTwo(-log_odds));
  estimate.scores.resize(estimate.shares.size());
  const float max_score = std::ranges::max(estimate.scores);
  double sum = 0;
  for (size_t entry = 0; entry < estimate.shares.size(); ++entry) {
    estimate.shares[entry] *=
        ComputePowerOfTwo(estimate.scores[entry] - max_score);
    sum += estimate.shares[entry];
  }
  const auto factor = static_cast<float>(1 / sum);
  for (float& share : estimate.shares) share *= factor;
  return estimate;
}

// Returns the ranks by estimated hits per row, and by distance. The second
// order holds even where the estimate is wrong about single lists.
std::array<std::vector<uint32_t>, 2> OrderRanks(const HitEstimate& estimate) {
  std::vector<uint32_t> by_distance(estimate.scores.size() - 1);
  std::iota(by_distance.begin(), by_distance.end(), 0);
  std::vector<uint32_t> by_score = by_distance;
  std::ranges::sort(by_score, {}, [&](uint32_t rank) {
    return std::pair(-estimate.scores[rank], rank);
  });
  return {std::move(by_score), std::move(by_distance)};
}

// The arguments of DecideProbes.
class ProbeRule {
 public:
  ProbeRule(std::span<const ListRanking> rankings,
            std::span<const ListStatistics> models, const ProbeGoal& goal,
            const ProbeProgress& progress)
      : rankings_(rankings),
        models_(models),
        goal_(goal),
        progress_(progress),
        scanned_list_count_(std::ranges::count(progress.is_scanned, true)) {
    for (size_t model = 0; model < models.size(); ++model) {
      depth_ = std::max(depth_, rankings[model].list_ids.size());
      list_count_ = std::max(list_count_, models[model].list_count);
      row_count_ += models[model].row_count;
    }
    calibrated_margin_ = GetMaxCalibratedMargin(goal, CountSpannedRows());
  }

  ProbeDecision Decide() const {
    if (scanned_list_count_ == list_count_) return {};
    if (!IsFirstRound() && !progress_.evidence.has_value()) return Widen();
    if (depth_ < GetMinListCount()) return RankDeeper();
    std::vector<bool> is_selected(depth_);
    for (size_t model = 0; model < models_.size(); ++model) {
      const HitEstimate estimate =
          EstimateModelHits(model, GetModelK(model), progress_.evidence);
      const double miss_share = SumUnscannedShares(estimate);
      const double allowed_share =
          GetAllowedEstimate(estimate, scanned_list_count_);
      const bool is_estimate_allowed =
          scanned_list_count_ >= GetMinListCount() &&
          miss_share <= GetTolerance(estimate) *
                            GetConfidence(scanned_list_count_) * allowed_share;
      if (is_estimate_allowed && !DoHitsNeedMoreLists(model, estimate))
        continue;
      if (HasFewMatches()) return {.action = ProbeDecision::Action::kScanAll};
      if (is_estimate_allowed) {
        if (depth_ < std::min(2 * scanned_list_count_, list_count_)) {
          return RankDeeper();
        }
        DoubleLists(estimate, is_selected);
      } else if (estimate.shares.back() > kMaxRemainderShare * allowed_share) {
        return RankDeeper();
      } else {
        SelectDensestLists(estimate, miss_share, is_selected);
      }
    }
    return ScanLists(is_selected);
  }

 private:
  bool IsFirstRound() const { return scanned_list_count_ == 0; }

  bool IsScanned(size_t rank) const {
    return rank < progress_.is_scanned.size() && progress_.is_scanned[rank];
  }

  // Returns among how many of the nearest rows the hits lie, counting those
  // that do not match the filter.
  double CountSpannedRows() const {
    if (!goal_.has_filter) return goal_.k;
    if (progress_.match_count == 0) return goal_.k * kFilteredKFactor;
    return goal_.k / EstimateSelectivity(rankings_, models_, progress_);
  }

  // Returns at least 1.
  size_t GetMinListCount() const {
    if (calibrated_margin_ <= kMaxReliableMargin) return 1;
    if (calibrated_margin_ >= kExhaustiveMargin) return list_count_;
    const float exponent = CountDoublings(1, static_cast<double>(list_count_)) *
                           (calibrated_margin_ - kMaxReliableMargin) /
                           (kExhaustiveMargin - kMaxReliableMargin);
    return std::min(static_cast<size_t>(ComputePowerOfTwo(exponent)),
                    list_count_);
  }

  bool MayLackRows() const { return goal_.has_filter || goal_.may_lack_rows; }

  HitEstimate EstimateModelHits(size_t model, uint32_t k,
                                std::optional<ScanEvidence> evidence) const {
    if (goal_.has_filter && evidence.has_value()) {
      evidence->selectivity =
          EstimateSelectivity(rankings_, models_, progress_);
    }
    return EstimateHits(
        ComputeHitFeatures(rankings_[model], models_[model], k, evidence));
  }

  // Returns the sampled hits in `list_count` lists from `first_list_id` on.
  uint32_t CountHits(size_t model, ListId first_list_id,
                     size_t list_count) const {
    const std::vector<uint32_t>& indexes = progress_.sample_list_indexes;
    const size_t first = models_[model].first_list_index + first_list_id;
    return std::ranges::lower_bound(indexes, first + list_count) -
           std::ranges::lower_bound(indexes, first);
  }

  // Returns whether the latest round has at least doubled the lists, and has
  // changed little of the sample.
  bool HasSampleConverged() const {
    std::vector<double> new_keys;
    std::ranges::set_difference(progress_.sample_keys,
                                progress_.previous_sample_keys,
                                std::back_inserter(new_keys));
    return scanned_list_count_ >= 2 * progress_.previous_list_count &&
           static_cast<double>(new_keys.size()) <=
               goal_.allowed_miss_share *
                   static_cast<double>(progress_.sample_keys.size());
  }

  // `estimate` is the model's for its part of k.
  bool DoHitsNeedMoreLists(size_t model, const HitEstimate& estimate) const {
    // Workers of older releases do not report the lists of their rows.
    if (MayLackRows() &&
        std::ranges::binary_search(progress_.sample_list_indexes,
                                   Candidate::kUnknownList)) {
      return !HasSampleConverged();
    }
    const ListStatistics& statistics = models_[model];
    const uint32_t hit_count = CountHits(model, 0, statistics.list_count);
    if (hit_count == 0) return false;
    const HitEstimate sample_estimate =
        models_.size() == 1 && hit_count == goal_.k
            ? estimate
            : EstimateModelHits(model, hit_count, progress_.sample_evidence);
    const std::span list_ids(rankings_[model].list_ids);
    const CheckContext context{
        .hit_count = progress_.sample_list_indexes.size(),
        .allowed_miss_share = goal_.allowed_miss_share,
        .may_lack_rows = MayLackRows() || goal_.has_incomplete_row_history,
        .has_emptied_list = std::ranges::any_of(
            list_ids.first(std::min(list_ids.size(), kLocalListCount)),
            [&](ListId list_id) { return statistics.IsNearlyEmpty(list_id); }),
        .has_unreliable_row_counts = MayLackRows(),
        .is_short_query = IsShortQuery(rankings_[model], statistics)};
    for (const std::vector<uint32_t>& ranks : OrderRanks(sample_estimate)) {
      std::vector<ScannedList> lists;
      for (const uint32_t rank : ranks) {
        if (!IsScanned(rank)) continue;
        lists.push_back({statistics.EstimateRowCount(list_ids[rank]),
                         sample_estimate.shares[rank],
                         CountHits(model, list_ids[rank], 1)});
      }
      if (NeedsMoreLists(lists, context)) return true;
    }
    return false;
  }

  // Selects, in each order, as many further lists as have been scanned.
  void DoubleLists(const HitEstimate& estimate,
                   std::vector<bool>& is_selected) const {
    for (std::vector<uint32_t>& ranks : OrderRanks(estimate)) {
      std::erase_if(ranks, [&](uint32_t rank) { return IsScanned(rank); });
      ranks.resize(std::min(ranks.size(), scanned_list_count_));
      for (const uint32_t rank : ranks) is_selected[rank] = true;
    }
  }

  // Returns the model's part of k, by its share of the rows or, if that is
  // greater, of the sampled hits.
  uint32_t GetModelK(size_t model) const {
    const uint64_t k = goal_.has_filter && IsFirstRound()
                           ? goal_.k * kFilteredKFactor
                           : goal_.k;
    return std::max<uint64_t>(
        {1, k * models_[model].row_count / std::max<uint64_t>(row_count_, 1),
         k * CountHits(model, 0, models_[model].list_count) /
             std::max<size_t>(progress_.sample_list_indexes.size(), 1)});
  }

  double SumUnscannedShares(const HitEstimate& estimate) const {
    double sum = estimate.shares.back();
    for (size_t rank = 0; rank + 1 < estimate.shares.size(); ++rank) {
      if (!IsScanned(rank)) sum += estimate.shares[rank];
    }
    return sum;
  }

  // Returns from 0 to 1 how rarely calibration has seen a search of
  // `list_count` lists.
  float GetRarity(size_t list_count) const {
    if (goal_.calibrated_probe_count == 0) return 0;
    const double factor = static_cast<double>(list_count) /
                          static_cast<double>(goal_.calibrated_probe_count) /
                          std::max(1.0, GetProbeFactor(goal_));
    return static_cast<float>(
        std::clamp((factor - kMaxCommonProbeFactor) /
                       (kMinRareProbeFactor - kMaxCommonProbeFactor),
                   0.0, 1.0));
  }

  // Returns the estimated share that a search of `list_count` lists may skip.
  double GetAllowedEstimate(const HitEstimate& estimate,
                            size_t list_count) const {
    const float calibrated = models_[0].metric == Metric::kDot
                                 ? std::max(calibrated_margin_, kMinDotMargin)
                                 : calibrated_margin_;
    const float ordinary =
        calibrated + GetRequestMargin(goal_, models_[0].metric) +
        (GetRarity(list_count) * std::max(0.0F, kRareMargin - calibrated));
    const float unusual =
        std::max(kUnusualMargin, calibrated + kUnusualExtraMargin);
    const float margin =
        unusual + (estimate.ordinary_probability * (ordinary - unusual));
    return goal_.allowed_miss_share * ComputePowerOfTwo(-margin);
  }

  double GetTolerance(const HitEstimate& estimate) const {
    if (goal_.has_filter || models_[0].metric == Metric::kDot) {
      return kMissTolerance;
    }
    const double weight =
        estimate.ordinary_probability * estimate.ordinary_probability;
    return kMissTolerance +
           (weight * (kOrdinaryMissTolerance - kMissTolerance));
  }

  // Returns whether all matches of the filter cost less than ranking further.
  bool HasFewMatches() const {
    return goal_.has_filter && progress_.match_count > 0 &&
           EstimateSelectivity(rankings_, models_, progress_) *
                   static_cast<double>(list_count_) <=
               kMaxFewMatchShare * static_cast<double>(scanned_list_count_);
  }

  ProbeDecision RankDeeper() const {
    return {.action = ProbeDecision::Action::kRankDeeper,
            .depth = std::min(depth_ * kDepthFactor, list_count_)};
  }

  ProbeDecision ScanLists(const std::vector<bool>& is_selected) const {
    ProbeDecision decision;
    for (uint32_t rank = 0; rank < is_selected.size(); ++rank) {
      if (is_selected[rank] && !IsScanned(rank)) decision.ranks.push_back(rank);
    }
    if (!decision.ranks.empty()) decision.action = ProbeDecision::Action::kScan;
    return decision;
  }

  // Without a k-th key, nothing says where the other rows are.
  ProbeDecision Widen() const {
    const size_t count = scanned_list_count_ * kWideningFactor;
    if (HasFewMatches() || count >= list_count_) {
      return {.action = ProbeDecision::Action::kScanAll};
    }
    return count > depth_ ? RankDeeper() : ScanLists(std::vector(count, true));
  }

  // Selects the lists with the most hits per row, until `miss_share` is
  // allowed.
  void SelectDensestLists(const HitEstimate& estimate, double miss_share,
                          std::vector<bool>& is_selected) const {
    std::vector<Candidate> lists;  // Each ID is a rank.
    lists.reserve(estimate.scores.size());
    for (uint32_t rank = 0; rank + 1 < estimate.scores.size(); ++rank) {
      // A stored vector must find itself.
      const float cost = rank == estimate.home_rank
                             ? std::numeric_limits<float>::lowest()
                             : -estimate.scores[rank];
      if (!IsScanned(rank)) lists.push_back({.key = cost, .id = rank});
    }
    SortByKey(lists);
    size_t count = 0;
    size_t core_count = 0;
    const size_t min_list_count = GetMinListCount();
    for (; count < lists.size(); ++count) {
      const size_t total_count = scanned_list_count_ + count;
      if (total_count >= min_list_count &&
          miss_share <= GetAllowedEstimate(estimate, total_count) *
                            GetConfidence(total_count)) {
        break;
      }
      if (miss_share > 1 - kCoreShare) ++core_count;
      miss_share -= estimate.shares[lists[count].id];
    }
    if (!IsFirstRound()) {
      count = std::min(count, scanned_list_count_ * (kMaxGrowthFactor - 1));
    } else if (core_count <= kMaxCoreCount &&
               count > kMinCoreFactor * core_count) {
      count = kCoreMultiple * core_count;
    }
    for (const Candidate& list : std::span(lists).first(count)) {
      is_selected[list.id] = true;
    }
  }

  const std::span<const ListRanking> rankings_;
  const std::span<const ListStatistics> models_;
  const ProbeGoal& goal_;
  const ProbeProgress& progress_;
  const size_t scanned_list_count_;
  // The greatest among the models.
  size_t depth_ = 0;
  size_t list_count_ = 0;
  uint64_t row_count_ = 0;       // Of all models.
  float calibrated_margin_ = 0;  // For this k and selectivity.
};

}  // namespace

void ProbeProgress::MarkScanned(std::span<const uint32_t> ranks) {
  previous_sample_keys = sample_keys;
  previous_list_count = std::ranges::count(is_scanned, true);
  is_scanned.resize(std::max<size_t>(is_scanned.size(), ranks.back() + 1));
  for (const uint32_t rank : ranks) is_scanned[rank] = true;
}

void ProbeProgress::RecordCandidates(std::span<const Candidate> candidates,
                                     uint32_t k) {
  evidence = SummarizeCandidates(candidates, k);
  sample_evidence.reset();
  sample_list_indexes.clear();
  sample_keys.clear();
  if (!evidence.has_value()) return;
  const std::span sample =
      candidates.first(std::min<size_t>(candidates.size(), GetSampleSize(k)));
  sample_evidence = SummarizeCandidates(sample, sample.size());
  sample_list_indexes.reserve(sample.size());
  sample_keys.reserve(sample.size());
  for (const Candidate& row : sample) {
    sample_keys.push_back(row.key);
    sample_list_indexes.push_back(row.list_index);
  }
  std::ranges::sort(sample_list_indexes);
}

uint32_t GetSampleSize(uint32_t k) { return std::max(k, kMinSampleSize); }

double EstimateSelectivity(std::span<const ListRanking> rankings,
                           std::span<const ListStatistics> models,
                           const ProbeProgress& progress) {
  double row_count = 0;
  for (size_t model = 0; model < models.size(); ++model) {
    const std::vector<ListId>& list_ids = rankings[model].list_ids;
    const size_t end = std::min(list_ids.size(), progress.is_scanned.size());
    for (size_t rank = 0; rank < end; ++rank) {
      if (progress.is_scanned[rank]) {
        row_count += models[model].EstimateRowCount(list_ids[rank]);
      }
    }
  }
  return std::min(1.0, static_cast<double>(progress.match_count) / row_count);
}

size_t ChooseRankingDepth(const ProbeGoal& goal, size_t typical_probe_count,
                          size_t list_count) {
  const auto depth =
      static_cast<size_t>(kDepthPerProbe * GetProbeFactor(goal) *
                          static_cast<double>(typical_probe_count));
  return std::min(std::max(depth, kMinRankingDepth), list_count);
}

ProbeDecision DecideProbes(std::span<const ListRanking> rankings,
                           std::span<const ListStatistics> models,
                           const ProbeGoal& goal,
                           const ProbeProgress& progress) {
  return ProbeRule(rankings, models, goal, progress).Decide();
}

}  // namespace sivf
