#include "fitting/evaluation.h"

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "absl/strings/str_format.h"
#include "fitting/study_search.h"
#include "probing/probe_rule.h"

namespace sivf {
namespace {

constexpr double kPermittedMiss = 0.05;
constexpr double kCalibratedMissShare = 0.038;
constexpr int kCalibrationStepCount = 3;

struct EvaluationCase {
  QueryKind query_kind = QueryKind::kUnseen;
  uint32_t k = 50;
  StudyFilter filter;
};

std::vector<EvaluationCase> ListCases() {
  std::vector<EvaluationCase> cases;
  for (const uint32_t k : {50, 1, 10, 1000, 10'000}) cases.push_back({.k = k});
  for (const StudyFilter filter : {StudyFilter{FilterKind::kIndependent, 0.5},
                                   {FilterKind::kIndependent, 0.02},
                                   {FilterKind::kCategories, 0.5},
                                   {FilterKind::kCategories, 0.1},
                                   {FilterKind::kOtherCategories},
                                   {FilterKind::kDeletedCategory}}) {
    cases.push_back({.filter = filter});
  }
  for (size_t kind = 1; kind < kQueryKindNames.size(); ++kind) {
    cases.push_back({static_cast<QueryKind>(kind)});
  }
  return cases;
}

std::string FormatCase(const EvaluationCase& evaluated) {
  const StudyFilter& filter = evaluated.filter;
  if (filter.kind != FilterKind::kNone) {
    return absl::StrFormat("%s:%g",
                           kFilterKindNames[static_cast<size_t>(filter.kind)],
                           filter.share);
  }
  return absl::StrFormat(
      "%s:k=%d", kQueryKindNames[static_cast<size_t>(evaluated.query_kind)],
      evaluated.k);
}

// Accumulates the searches of one case.
class CaseTotals {
 public:
  void RunSearch(const MeasuredQuery& query, const StudySearch& search,
                 const ListStatistics& statistics, const ProbeGoal& goal,
                 size_t typical_probe_count) {
    ListRanking ranking = query.GetRanking(
        ChooseRankingDepth(goal, typical_probe_count, statistics.list_count));
    const size_t first_depth = ranking.list_ids.size();
    ProbeProgress progress;
    while (true) {
      const ProbeDecision decision =
          DecideProbes({&ranking, 1}, {&statistics, 1}, goal, progress);
      if (decision.action == ProbeDecision::Action::kFinish) break;
      progress.query_type = decision.query_type;
      if (decision.action == ProbeDecision::Action::kRankDeeper) {
        ranking = query.GetRanking(decision.depth);
        continue;
      }
      ++sums_.round_count;
      if (decision.action == ProbeDecision::Action::kScanAll) {
        progress.is_scanned.assign(statistics.list_count, true);
        break;
      }
      progress.MarkScanned(decision.ranks);
      const uint32_t round_count = progress.round_count;
      progress = search.ScanLists(progress.is_scanned);
      progress.round_count = round_count;
      progress.query_type = decision.query_type;
    }
    sums_.deepened_share += ranking.list_ids.size() > first_depth ? 1 : 0;
    RecordLists(search, progress.is_scanned);
  }

  double GetSearchCount() const { return search_count_; }
  double GetMeanProbeCount() const { return sums_.probe_count / search_count_; }

  CaseResult GetResult(std::string name) const {
    // The constant nprobe may be fractional.
    double lacking_share = (search_count_ - sums_.miss_share) * (1 - 1e-9);
    double constant_row_count = 0;
    for (size_t rank = 0; rank < rank_shares_.size() && lacking_share > 0;
         lacking_share -= rank_shares_[rank++]) {
      constant_row_count += rank_row_counts_[rank] *
                            std::min(1.0, lacking_share / rank_shares_[rank]);
    }
    return {.name = std::move(name),
            .miss_share = sums_.miss_share / search_count_,
            .probe_count = GetMeanProbeCount(),
            .round_count = sums_.round_count / search_count_,
            .deepened_share = sums_.deepened_share / search_count_,
            .cost_ratio = row_count_ / constant_row_count};
  }

 private:
  void RecordLists(const StudySearch& search, std::vector<bool> is_scanned) {
    const std::span<const double> shares = search.GetHitShares();
    is_scanned.resize(shares.size());
    rank_shares_.resize(shares.size());
    rank_row_counts_.resize(shares.size());
    ++search_count_;
    for (size_t rank = 0; rank < shares.size(); ++rank) {
      const auto row_count = static_cast<double>(search.GetRowCount(rank));
      rank_shares_[rank] += shares[rank];
      rank_row_counts_[rank] += row_count;
      if (is_scanned[rank]) {
        row_count_ += row_count;
        ++sums_.probe_count;
      } else {
        sums_.miss_share += shares[rank];
      }
    }
  }

  double search_count_ = 0;
  CaseResult sums_;
  double row_count_ = 0;
  std::vector<double> rank_shares_;
  std::vector<double> rank_row_counts_;
};

std::vector<CaseResult> EvaluateCases(const StudyCollection& collection,
                                      std::span<const MeasuredQuery> queries,
                                      std::span<const EvaluationCase> cases,
                                      ProbeGoal goal,
                                      size_t typical_probe_count) {
  std::vector<CaseResult> results;
  for (const EvaluationCase& evaluated : cases) {
    goal.k = evaluated.k;
    goal.has_filter = evaluated.filter.IsVisible();
    CaseTotals totals;
    for (size_t i = 0; i < queries.size(); ++i) {
      if (collection.queries[i].kind != evaluated.query_kind) continue;
      const StudySearch search(queries[i], evaluated.filter, evaluated.k);
      if (!search.HasEnoughRows()) continue;
      totals.RunSearch(queries[i], search, collection.GetStatistics(), goal,
                       typical_probe_count);
    }
    if (totals.GetSearchCount() > 0)
      results.push_back(totals.GetResult(FormatCase(evaluated)));
  }
  return results;
}

}  // namespace

Evaluation EvaluateProbeRule(const StudyCollection& collection) {
  std::vector<MeasuredQuery> queries;
  queries.reserve(collection.queries.size());
  for (const StudyQuery& query : collection.queries)
    queries.emplace_back(collection, query);
  const std::vector<EvaluationCase> cases = ListCases();
  EffortLevel level = kNeutralLevel;
  size_t typical_probe_count = 1;
  const auto evaluate = [&](std::span<const EvaluationCase> evaluated) {
    return EvaluateCases(
        collection, queries, evaluated,
        {.permitted_miss = kPermittedMiss, .levels = {.trial_level = level}},
        typical_probe_count);
  };
  for (int i = 0; i < kCalibrationStepCount; ++i) {
    const CaseResult result = evaluate(std::span(cases).first(1))[0];
    typical_probe_count = std::lround(result.probe_count);
    const double halving_count =
        std::log2(std::max(result.miss_share, 0.005) / kCalibratedMissShare);
    level = static_cast<EffortLevel>(std::clamp<double>(
        std::round(level + (kLevelsPerHalving * halving_count)), 0,
        kAllListsLevel));
  }
  return {level, evaluate(cases)};
}

}  // namespace sivf
