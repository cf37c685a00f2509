#include "probing/probe_rule.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <numeric>
#include <utility>

#include "probing/estimate_check.h"
#include "probing/level_trials.h"
#include "probing/list_limit.h"
#include "probing/long_rows.h"
#include "probing/neighbor_gap.h"
#include "probing/portable_math.h"
#include "probing/shard_dropping.h"
#include "probing/shard_selection.h"

namespace sivf {
namespace {

// journal/probe-rule.md and journal/effort-levels.md have the measurements
// behind these constants.

// A query is unusual below these base-2 log odds of the network's classifier,
// or if its first round needs this multiple of the typical lists plus this
// count, as in a small dense region.
constexpr float kMinOrdinaryLogOdds = 0;
constexpr double kUnusualProbeFactor = 2;
constexpr double kUnusualExtraListCount = 3;

// Nearly every collection under writes may lack rows, and the audits of a large
// one take minutes. So from this size, only a query whose scans have reported
// removed neighbors gets further levels. See
// journal/bug-removed-neighbors-in-large-collections.md.
constexpr uint64_t kMaxHeadroomRowCount = 1'000'000;

// From this size, a stored row is as hard as an unseen query, and audits take
// long. So ordinary queries have the narrow margins of the calibration at once.
constexpr uint64_t kMinUnauditedNarrowRowCount = 1'000'000;

// Long rows in skipped lists may take this part of the permitted miss. A round
// for them leaves half of that.
constexpr double kLongRowMissShare = 0.5;

// The ranking is deepened while the lists that it omits take more than this
// part of the allowed share, since worse lists would have to make up for them.
constexpr double kMaxRemainderShare = 0.6;
constexpr size_t kDepthFactor = 4;
constexpr double kDepthPerProbe = 2.25;

// The first round of a filtered search is the unfiltered one for this multiple
// of k. It suffices if that many nearest rows contain the hits. See
// journal/thinned-neighbors.md.
constexpr uint32_t kFilteredKFactor = 2;

// If this share of the hits lies in a few of the needed lists, the hits
// are usually all there, as for a copy of a stored row. The first round then
// scans only a multiple of those few.
constexpr double kCoreShare = 0.85;
constexpr size_t kMaxCoreCount = 4;
constexpr size_t kMinCoreFactor = 6;
constexpr size_t kCoreMultiple = 2;
// For more hits, most of those searches need a further round, unless the rows
// lie in separate clusters. With many shards, that costs more than the lists.
constexpr uint32_t kMaxShardedCoreK = 25;

// Of the rows of the scanned lists.
constexpr double kMaxFewMatchShare = 0.25;

// More lists lower the k-th key, which can make still more unnecessary.
constexpr size_t kMaxGrowthFactor = 16;

constexpr uint32_t kMinSampleSize = 32;

// Lists count as emptied if the estimate for the sample expects more than this
// share of it elsewhere, and more than this multiple of the permitted miss.
// Hits below this part of the sample's last key are near copies of the query,
// and say nothing about the other rows.
constexpr double kMaxUnscannedSampleShare = 0.15;
constexpr double kUnscannedSampleMissFactor = 3;
constexpr double kNearCopyKeyShare = 0.25;

// For a top-50 search, if the collection HasListLimit.
constexpr float kListLimitOfLevel0 = 24;
constexpr double kDepthPerLimitedList = 1.5;
// Unlike the accepted estimate, the limit does not follow a raised target by
// itself. It gets these further levels until the next calibration.
constexpr float kLimitLevelsPerTargetHalving = 2;

// At this limit, a search asks a shard for this part of the permitted miss. It
// then misses about as much as with the limit itself.
constexpr double kReferenceListLimit = 96;
constexpr double kShardMissShare = 0.05;
// Where a lower level suffices, the estimate is good, and its own rule copes
// better with removed rows. A trial level precedes this one, and the levels up
// to kNeutralLevel select alike, so a calibration's interpolation holds.
constexpr EffortLevel kMinShardSelectionLevel = kTrialLevels[1] + 1;
// The ranking is deepened if the selection has more than this share of it.
constexpr double kMaxSelectedDepthShare = 0.8;

// Returns the k of the first round.
uint32_t GetFirstK(const ProbeGoal& goal) {
  return goal.k * (goal.has_filter ? kFilteredKFactor : 1);
}

// Returns the typical lists of a search for `k` rows relative to those of a
// top-50 search. They grow with about the fourth root of k.
double GetProbeFactor(double k) { return std::sqrt(std::sqrt(k / kTypicalK)); }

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

// Per entry of HitFeatures.
struct HitEstimate {
  std::vector<float> scores;
  std::vector<float> shares;  // Their sum is 1.
  float ordinary_log_odds = 0;
  size_t home_rank = 0;
};

HitEstimate EstimateHits(HitFeatures features) {
  HitEstimate estimate{
      .scores = std::vector<float>(features.blocks.size() * kFloatLaneCount),
      .shares = std::move(features.row_counts),
      .home_rank = features.home_rank};
  estimate.ordinary_log_odds = GetFittedHitNetwork().ScoreLists(
      features.query, features.blocks, estimate.scores);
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
  std::vector<Candidate> lists(by_distance.size());  // Each ID is a rank.
  for (const uint32_t rank : by_distance) {
    lists[rank] = {.key = -estimate.scores[rank], .id = rank};
  }
  SortByKey(lists);
  std::vector<uint32_t> by_score(lists.size());
  std::ranges::transform(lists, by_score.begin(), &Candidate::id);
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
    if (goal.has_filter && !IsFirstRound()) {
      selectivity_ = EstimateSelectivity(rankings, models, progress);
    }
    has_neighbor_gap_ = (goal.has_filter || MayLackNeighbors()) &&
                        HasNeighborGap(goal.metric, progress.sample_distances);
    // Further lists dilute what a filter excludes near the query. With a limit
    // of lists, the estimate would then no longer continue the search.
    is_thinned_ = has_neighbor_gap_ || selectivity_ * kFilteredKFactor < 1 ||
                  (goal.has_filter && progress.round_count > 1 &&
                   HasListLimit(goal.calibrated_row_count, list_count_));
  }

  ProbeDecision Decide() {
    QueryType type = progress_.query_type;
    if (scanned_list_count_ == list_count_) return {.query_type = type};
    if (IsFirstRound() || progress_.evidence.has_value()) {
      for (size_t model = 0; model < models_.size(); ++model) {
        estimates_.push_back(
            EstimateModelHits(model, GetModelK(model), progress_.evidence));
      }
    }
    if (type == QueryType::kOrdinary && IsClassifiedAsUnusual()) {
      type = QueryType::kUnusual;
    }
    if (type == QueryType::kOrdinary && IsFirstRound() &&
        goal_.typical_probe_count > 0) {
      // The type must not depend on audits: a raised level would move its
      // queries to a class whose level is still low.
      const EffortLevel level = GetLevel(goal_.levels.OmitAudits(), type);
      ProbeDecision decision = DecideAtLevel(level, type);
      if (NeedsUnusuallyManyLists(decision)) {
        type = QueryType::kUnusual;
      } else if (decision.action == ProbeDecision::Action::kRankDeeper ||
                 level == GetLevel(goal_.levels, type)) {
        return decision;
      }
    }
    return DecideAtLevel(GetLevel(goal_.levels, type), type);
  }

 private:
  bool IsClassifiedAsUnusual() const {
    return std::ranges::any_of(estimates_, [](const HitEstimate& estimate) {
      return estimate.ordinary_log_odds < kMinOrdinaryLogOdds;
    });
  }

  // Requires that `decision` is the result of the last DecideAtLevel.
  bool NeedsUnusuallyManyLists(const ProbeDecision& decision) const {
    // A deeper ranking would only confirm that these lists do not suffice.
    const bool needs_unranked_lists =
        decision.action == ProbeDecision::Action::kRankDeeper &&
        std::ranges::any_of(estimates_, [&](const HitEstimate& estimate) {
          return estimate.shares.back() > GetAllowedEstimate();
        });
    return static_cast<double>(needs_unranked_lists ? depth_
                                                    : decision.ranks.size()) >=
           kUnusualExtraListCount +
               (kUnusualProbeFactor *
                std::max(1.0, GetProbeFactor(GetFirstK(goal_))) *
                static_cast<double>(goal_.typical_probe_count));
  }

  EffortLevel GetLevel(const EffortLevels& levels, QueryType type) const {
    const SearchClass search_class = goal_.GetClass(type);
    const size_t bucket = FindBucket(CountSpannedRows());
    // Such queries are too rare for the audits of their class to protect them.
    if (has_neighbor_gap_ && type == QueryType::kOrdinary) {
      return AddAbsentRowHeadroom(levels.GetLevel(search_class, bucket));
    }
    return levels.GetLevel(
        search_class, bucket,
        is_thinned_ || NeedsLateHeadroom(type) ||
            (goal_.may_lack_rows && row_count_ < kMaxHeadroomRowCount));
  }

  // Returns whether the first round lacked the levels and margins that a
  // smaller collection has for removed rows, and has found such rows.
  bool NeedsLateHeadroom(QueryType type) const {
    return progress_.has_removed_neighbors && !IsFirstRound() &&
           row_count_ >= kMaxHeadroomRowCount && type == QueryType::kOrdinary &&
           !goal_.levels.IsAudited(goal_.GetClass(type));
  }

  // Returns the scanned lists at which the estimate counts as satisfied. A
  // level that was calibrated without a limit keeps none as the lists grow.
  size_t GetListLimit(EffortLevel level) const {
    if (IsCentral() || !HasListLimit(goal_.calibrated_row_count, list_count_)) {
      return SIZE_MAX;
    }
    const float limit_level =
        static_cast<float>(level) +
        (kLimitLevelsPerTargetHalving * goal_.levels.target_halving_count);
    return static_cast<size_t>(
        kListLimitOfLevel0 *
        GetProbeFactor(std::max<double>(GetFirstK(goal_), CountSpannedRows())) *
        ComputePowerOfTwo(limit_level / kLevelsPerHalving));
  }

  ProbeDecision DecideAtLevel(EffortLevel level, QueryType type) {
    level_ = level;
    effort_ = GetEffort(level);
    // The tolerance would cancel the headroom.
    if (IsNewlyThinned() || NeedsLateHeadroom(type)) effort_.miss_tolerance = 1;
    list_limit_ = std::max(GetListLimit(level), GetMinListCount());
    ProbeDecision decision = SelectLists();
    decision.query_type = type;
    if (decision.action == ProbeDecision::Action::kScan && !IsFirstRound()) {
      decision.distrusts_narrow_margins =
          is_thinned_ || NeedsLateHeadroom(type);
      decision.distrusts_cutoff =
          decision.distrusts_narrow_margins || goal_.has_filter ||
          (MayLackNeighbors() && list_limit_ != SIZE_MAX);
    }
    return decision;
  }

  ProbeDecision SelectLists() const {
    using enum ProbeDecision::Action;
    if (effort_.is_exact) return {.action = kScanAllExactly};
    if (effort_.min_list_exponent == 1) return {.action = kScanAll};
    if (estimates_.empty()) return Widen();
    if (depth_ < GetMinListCount()) return RankDeeper();
    if (IsCentral() && scanned_list_count_ < GetMinListCount()) {
      return ScanLists(std::vector(GetMinListCount(), true));
    }
    // The first round may have skipped shards and used a cutoff. Only a further
    // round repeats it without those, so this selects at least one more list.
    std::vector<bool> is_selected(
        IsNewlyThinned() && goal_.AllowsNarrowMargins(QueryType::kOrdinary)
            ? scanned_list_count_ + 1
            : 0,
        true);
    if (is_selected.size() > depth_) return RankDeeper();
    is_selected.resize(depth_);
    for (size_t model = 0; model < models_.size(); ++model) {
      if (!SelectListsOfLongRows(model, is_selected)) return RankDeeper();
      const HitEstimate& estimate = estimates_[model];
      if (SelectsByShard()) {
        const size_t count = SelectProfitableShards(estimate, is_selected);
        if (static_cast<double>(count) >
                kMaxSelectedDepthShare * static_cast<double>(depth_) &&
            NeedsDeeperRanking(estimate)) {
          return RankDeeper();
        }
        if (count > 0) continue;
      }
      const double miss_share = SumUnscannedShares(estimate.shares);
      const bool is_estimate_allowed =
          IsCentral() || SelectsByShard() ||
          scanned_list_count_ >= list_limit_ ||
          (scanned_list_count_ >= GetMinListCount() &&
           miss_share <= GetToleratedEstimate());
      if (is_estimate_allowed && !DoHitsNeedMoreLists(model, estimate))
        continue;
      if (HasFewMatches()) return {.action = kScanAll};
      if (is_estimate_allowed) {
        if (depth_ < std::min(2 * scanned_list_count_, list_count_)) {
          return RankDeeper();
        }
        DoubleLists(estimate, is_selected);
      } else if (NeedsDeeperRanking(estimate)) {
        return RankDeeper();
      } else {
        SelectDensestLists(estimate, miss_share, is_selected);
      }
    }
    return ScanLists(is_selected);
  }

  bool IsCentral() const { return progress_.query_type == QueryType::kCentral; }

  bool MayLackNeighbors() const {
    return goal_.may_lack_rows && !progress_.has_intact_neighbors;
  }

  bool IsFirstRound() const { return scanned_list_count_ == 0; }

  bool IsNewlyThinned() const {
    return is_thinned_ && progress_.round_count == 1;
  }

  bool IsScanned(size_t rank) const {
    return rank < progress_.is_scanned.size() && progress_.is_scanned[rank];
  }

  // Returns among how many of the nearest rows the hits lie, counting those
  // that a narrow filter excludes.
  double CountSpannedRows() const {
    return is_thinned_ && selectivity_ > 0 ? goal_.k / selectivity_ : goal_.k;
  }

  // Returns at least 1.
  size_t GetMinListCount() const {
    const float list_exponent =
        IsCentral() ? effort_.central_list_exponent : effort_.min_list_exponent;
    const float exponent =
        list_exponent * ComputeBinaryLogarithm(static_cast<float>(list_count_));
    return std::min(static_cast<size_t>(ComputePowerOfTwo(exponent)),
                    list_count_);
  }

  HitEstimate EstimateModelHits(size_t model, uint32_t k,
                                std::optional<ScanEvidence> evidence) const {
    if (goal_.has_filter && is_thinned_ && evidence.has_value()) {
      evidence->selectivity = selectivity_;
    }
    return EstimateHits(
        ComputeHitFeatures(rankings_[model], models_[model], k, evidence));
  }

  // Returns no share without long rows or `evidence`.
  std::vector<float> EstimateModelLongRows(
      size_t model, uint32_t k,
      const std::optional<ScanEvidence>& evidence) const {
    const ListStatistics& statistics = models_[model];
    if (statistics.long_rows == nullptr || !evidence.has_value()) return {};
    return EstimateLongRowShares(*statistics.long_rows, rankings_[model],
                                 statistics.list_count, k, evidence->last_key);
  }

  // Returns the sampled hits in `list_count` lists from `first_list_id` on.
  uint32_t CountHits(size_t model, ListId first_list_id,
                     size_t list_count) const {
    const std::vector<uint32_t>& indexes = progress_.sample_list_indexes;
    const size_t first = models_[model].first_list_index + first_list_id;
    return std::ranges::lower_bound(indexes, first + list_count) -
           std::ranges::lower_bound(indexes, first);
  }

  // One or two of the rows that remain in emptied lists can be as near as
  // ordinary hits, unlike the rest of the sample. See
  // journal/bug-stray-rows-end-search.md.
  bool AreScannedListsEmptied(const HitEstimate& sample_estimate) const {
    if (!MayLackNeighbors() || goal_.has_filter ||
        goal_.metric == Metric::kDot || goal_.k >= kMinSampleSize) {
      return false;
    }
    return progress_.evidence.value().last_key >
               kNearCopyKeyShare * progress_.sample_evidence.value().last_key &&
           SumUnscannedShares(sample_estimate.shares) >
               std::max(kMaxUnscannedSampleShare,
                        kUnscannedSampleMissFactor * goal_.permitted_miss);
  }

  // `estimate` is the model's for its part of k.
  bool DoHitsNeedMoreLists(size_t model, const HitEstimate& estimate) const {
    const ListStatistics& statistics = models_[model];
    const uint32_t hit_count = CountHits(model, 0, statistics.list_count);
    if (hit_count == 0) return false;
    const HitEstimate sample_estimate =
        models_.size() == 1 && hit_count == goal_.k
            ? estimate
            : EstimateModelHits(model, hit_count, progress_.sample_evidence);
    if (AreScannedListsEmptied(sample_estimate)) return true;
    const std::span list_ids(rankings_[model].list_ids);
    const CheckContext context{
        .hit_count = progress_.sample_list_indexes.size(),
        .permitted_miss = goal_.permitted_miss,
        .may_lack_rows = goal_.has_filter || MayLackNeighbors()};
    // A list that is scanned for its long rows says nothing about the others.
    const std::vector<float> long_row_shares =
        EstimateModelLongRows(model, hit_count, progress_.sample_evidence);
    std::vector<CheckedList> lists;
    lists.reserve(scanned_list_count_);
    for (const std::vector<uint32_t>& ranks : OrderRanks(sample_estimate)) {
      lists.clear();
      for (const uint32_t rank : ranks) {
        if (!IsScanned(rank) ||
            (!long_row_shares.empty() &&
             long_row_shares[rank] > sample_estimate.shares[rank])) {
          continue;
        }
        lists.push_back({statistics.EstimateRowCount(list_ids[rank]),
                         sample_estimate.shares[rank],
                         CountHits(model, list_ids[rank], 1)});
      }
      if (NeedsMoreLists(lists, context)) return true;
    }
    // No calibration has measured the limit or the estimate for such a search.
    // `lists` are in the order of their distances.
    return ((is_thinned_ && scanned_list_count_ >= list_limit_) ||
            (has_neighbor_gap_ && row_count_ >= kMaxHeadroomRowCount)) &&
           HasHitsInLastHalf(lists, list_count_ - scanned_list_count_, context);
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
    const uint64_t k = IsFirstRound() ? GetFirstK(goal_) : goal_.k;
    return std::max<uint64_t>(
        {1, k * models_[model].row_count / std::max<uint64_t>(row_count_, 1),
         k * CountHits(model, 0, models_[model].list_count) /
             std::max<size_t>(progress_.sample_list_indexes.size(), 1)});
  }

  // `shares` has an element per ranked list, and then one for all others.
  double SumUnscannedShares(std::span<const float> shares) const {
    double sum = shares.back();
    for (size_t rank = 0; rank + 1 < shares.size(); ++rank) {
      if (!IsScanned(rank)) sum += shares[rank];
    }
    return sum;
  }

  // Returns the estimated share of the hits that the search may skip.
  double GetAllowedEstimate() const {
    return goal_.permitted_miss * effort_.miss_scale;
  }

  // Returns the estimated share of the hits that causes no further round.
  double GetToleratedEstimate() const {
    return effort_.miss_tolerance * GetAllowedEstimate() *
           GetConfidence(scanned_list_count_);
  }

  // Selects the lists whose long rows are most probably hits. Returns false if
  // the ranking omits some of those.
  bool SelectListsOfLongRows(size_t model,
                             std::vector<bool>& is_selected) const {
    const std::vector<float> shares =
        EstimateModelLongRows(model, goal_.k, progress_.evidence);
    if (shares.empty()) return true;
    const double allowed_share = kLongRowMissShare * goal_.permitted_miss;
    double miss_share = SumUnscannedShares(shares);
    if (miss_share <= allowed_share) return true;
    if (shares.back() > kMaxRemainderShare * allowed_share / 2) return false;
    std::vector<Candidate> lists;  // Each ID is a rank.
    for (uint32_t rank = 0; rank + 1 < shares.size(); ++rank) {
      if (!IsScanned(rank)) lists.push_back({.key = -shares[rank], .id = rank});
    }
    SortByKey(lists);
    for (const Candidate& list : lists) {
      if (miss_share <= allowed_share / 2) break;
      is_selected[list.id] = true;
      miss_share -= shares[list.id];
    }
    return true;
  }

  // Returns whether all matches of the filter cost less than ranking further.
  bool HasFewMatches() const {
    return goal_.has_filter && progress_.match_count > 0 &&
           selectivity_ * static_cast<double>(list_count_) <=
               kMaxFewMatchShare * static_cast<double>(scanned_list_count_);
  }

  bool NeedsDeeperRanking(const HitEstimate& estimate) const {
    return estimate.shares.back() > kMaxRemainderShare * GetAllowedEstimate() &&
           static_cast<double>(depth_) <
               kDepthPerLimitedList * static_cast<double>(list_limit_);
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
      if (total_count >= list_limit_) break;
      if (total_count >= min_list_count &&
          miss_share <= GetAllowedEstimate() * GetConfidence(total_count)) {
        break;
      }
      if (miss_share > 1 - kCoreShare) ++core_count;
      miss_share -= estimate.shares[lists[count].id];
    }
    if (!IsFirstRound()) {
      count = std::min(count, scanned_list_count_ * (kMaxGrowthFactor - 1));
    } else if (MayScanCoreFirst() && core_count <= kMaxCoreCount &&
               count > kMinCoreFactor * core_count) {
      count = kCoreMultiple * core_count;
    }
    for (const uint32_t index : DropShards(estimate, lists, count)) {
      is_selected[lists[index].id] = true;
    }
  }

  bool HasManyShards() const {
    return std::ranges::any_of(models_, [](const ListStatistics& statistics) {
      return statistics.shard_boundaries.size() > kMinDroppingShardCount;
    });
  }

  bool MayScanCoreFirst() const {
    return goal_.k <= kMaxShardedCoreK || goal_.has_filter || !HasManyShards();
  }

  // Requires a single model. Without a shard map, all lists share one shard.
  ShardedList GetShardedList(const HitEstimate& estimate, uint32_t rank) const {
    const ListStatistics& statistics = models_.front();
    const std::span boundaries = statistics.shard_boundaries;
    const ListId list_id = rankings_.front().list_ids[rank];
    const auto shard_end = std::ranges::upper_bound(boundaries, list_id);
    return {static_cast<uint32_t>(shard_end - boundaries.begin() - 1),
            estimate.shares[rank], statistics.EstimateRowCount(list_id)};
  }

  // Returns the indexes of the `lists` to scan in place of the first `count`.
  std::vector<uint32_t> DropShards(const HitEstimate& estimate,
                                   std::span<const Candidate> lists,
                                   size_t count) const {
    // The ranks that one model needs are scanned in any shard of another.
    if (models_.size() > 1 || !HasManyShards()) {
      std::vector<uint32_t> indexes(count);
      std::iota(indexes.begin(), indexes.end(), 0);
      return indexes;
    }
    std::vector<ShardedList> sharded_lists;
    sharded_lists.reserve(lists.size());
    for (const Candidate& list : lists) {
      sharded_lists.push_back(GetShardedList(estimate, list.id));
    }
    return DropSparseShards(sharded_lists, count);
  }

  // Returns whether the level sets a least yield of a shard in place of its
  // limit of lists.
  bool SelectsByShard() const {
    return goal_.calibrated_shard_count > 0 && models_.size() == 1 &&
           !is_thinned_ && list_limit_ != SIZE_MAX &&
           level_ >= kMinShardSelectionLevel && level_ <= kMaxEstimatedLevel;
  }

  // Returns the share of the hits for which a search asks a further shard.
  double ComputeSharePerShard() const {
    const double ratio =
        kReferenceListLimit /
        static_cast<double>(GetListLimit(std::max(level_, kNeutralLevel)));
    // The parts of a shard that was split since the calibration yield less.
    const size_t shard_count =
        std::max(goal_.calibrated_shard_count + 1,
                 models_.front().shard_boundaries.size()) -
        1;
    return kShardMissShare * goal_.permitted_miss * ratio *
           static_cast<double>(goal_.calibrated_shard_count) /
           static_cast<double>(shard_count);
  }

  // Selects the unscanned lists that repay their cost, unless they are not
  // worth a further round. Returns their count.
  size_t SelectProfitableShards(const HitEstimate& estimate,
                                std::vector<bool>& is_selected) const {
    std::vector<uint32_t> ranks;
    std::vector<ShardedList> lists;
    // Relative to this, a diffuse estimate has profitable shards too.
    double ranked_share = 0;
    for (uint32_t rank = 0; rank + 1 < estimate.shares.size(); ++rank) {
      ranked_share += estimate.shares[rank];
      if (IsScanned(rank)) continue;
      ranks.push_back(rank);
      lists.push_back(GetShardedList(estimate, rank));
      // A stored vector must find itself.
      if (rank == estimate.home_rank) {
        lists.back().hit_share = std::numeric_limits<double>::infinity();
      }
    }
    const std::vector<uint32_t> indexes =
        SelectShardedLists(lists, ranked_share * ComputeSharePerShard());
    double selected_share = 0;
    for (const uint32_t index : indexes) {
      selected_share += lists[index].hit_share;
    }
    if (!IsFirstRound() && selected_share <= GetToleratedEstimate()) return 0;
    for (const uint32_t index : indexes) is_selected[ranks[index]] = true;
    return indexes.size();
  }

  const std::span<const ListRanking> rankings_;
  const std::span<const ListStatistics> models_;
  const ProbeGoal& goal_;
  const ProbeProgress& progress_;
  const size_t scanned_list_count_;
  // The greatest among the models.
  size_t depth_ = 0;
  size_t list_count_ = 0;
  uint64_t row_count_ = 0;  // Of all models.
  double selectivity_ = 1;  // Of the scanned lists, if there are any.
  bool has_neighbor_gap_ = false;
  // Whether the scans have shown that a filter or removals exclude most of the
  // nearest rows. Until then, a search probes as if all rows were present.
  bool is_thinned_ = false;
  // Per model. Empty if a round has yielded fewer than k rows.
  std::vector<HitEstimate> estimates_;
  EffortLevel level_ = 0;
  Effort effort_;
  size_t list_limit_ = SIZE_MAX;
};

// Returns the least margins of a search that may not have narrow ones. A
// measured pruning replaces the assumptions about the collection's size.
ScanMargins GetMinWideMargins(const ProbeGoal& goal, QueryType type) {
  return goal.pruning.has_value() && type != QueryType::kCentral
             ? ScanMargins{}
             : GetSafeMargins(type, goal.calibrated_row_count);
}

}  // namespace

bool ProbeGoal::AllowsNarrowMargins(QueryType type) const {
  // Under kDot, a few long rows can be most hits, and a sample misses them.
  return GetMinWideMargins(*this, type) == ScanMargins{} &&
         metric != Metric::kDot &&
         (levels.trial_level.has_value() || levels.IsAudited(GetClass(type)) ||
          (type == QueryType::kOrdinary &&
           calibrated_row_count >= kMinUnauditedNarrowRowCount));
}

ScanMargins ProbeGoal::GetMargins(QueryType type) const {
  ScanMargins margins = GetEffort(GetLevel(type)).margins;
  margins.list *= pruning.value_or(ListPruning{}).list_margin;
  return AllowsNarrowMargins(type)
             ? margins
             : SelectWiderMargins(margins, GetMinWideMargins(*this, type));
}

double ProbeGoal::ComputeCutoff(QueryType type,
                                std::span<const ListRanking> rankings,
                                size_t probe_count) const {
  // This multiple of the distance at a tenth of the probed ranks loses this
  // share of the hits, and each step more halves that; see
  // journal/list-cutoff.md.
  constexpr float kReferenceMultiple = 1.14F;
  constexpr float kReferenceLoss = 0.02F;
  constexpr float kMultiplePerHalving = 0.048F;
  constexpr size_t kRankDivisor = 10;
  constexpr size_t kMinRank = 2;
  // The loss is this share of the accepted miss.
  constexpr double kLossShare = 0.2;
  constexpr double kMaxMissScale = 1.5;
  constexpr float kMaxLoss = 0.04F;
  constexpr double kNoCutoff = ScanMargins{}.cutoff;

  const EffortLevel level = GetLevel(type);
  if (type != QueryType::kOrdinary || level > kMaxEstimatedLevel ||
      !AllowsNarrowMargins(type)) {
    return kNoCutoff;
  }
  const size_t rank = std::max(kMinRank, probe_count / kRankDivisor);
  double distance = 0;
  for (const ListRanking& ranking : rankings) {
    if (rank >= ranking.distances.size()) return kNoCutoff;
    distance = std::max(distance, ranking.distances[rank]);
  }
  const auto loss =
      static_cast<float>(kLossShare * permitted_miss *
                         std::min(kMaxMissScale, GetEffort(level).miss_scale));
  if (distance <= 0 || loss <= 0) return kNoCutoff;
  return distance *
         (kReferenceMultiple + pruning.value_or(ListPruning{}).cutoff_increase +
          kMultiplePerHalving * ComputeBinaryLogarithm(
                                    kReferenceLoss / std::min(loss, kMaxLoss)));
}

void ProbeProgress::MarkScanned(std::span<const uint32_t> ranks) {
  is_scanned.resize(std::max<size_t>(is_scanned.size(), ranks.back() + 1));
  for (const uint32_t rank : ranks) is_scanned[rank] = true;
  ++round_count;
}

void ProbeProgress::RecordCandidates(std::span<const Candidate> candidates,
                                     uint32_t k) {
  evidence = SummarizeCandidates(candidates, k);
  sample_evidence.reset();
  sample_list_indexes.clear();
  sample_distances.clear();
  if (!evidence.has_value()) return;
  const std::span sample =
      candidates.first(std::min<size_t>(candidates.size(), GetSampleSize(k)));
  sample_evidence = SummarizeCandidates(sample, sample.size());
  sample_list_indexes.reserve(sample.size());
  sample_distances.reserve(sample.size());
  for (const Candidate& row : sample) {
    sample_list_indexes.push_back(row.list_index);
    sample_distances.push_back(row.distance);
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
      static_cast<size_t>(kDepthPerProbe * GetProbeFactor(GetFirstK(goal)) *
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
