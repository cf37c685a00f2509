#include "probing/trial_replay.h"

#include <algorithm>
#include <array>
#include <cstdint>
#include <utility>

namespace sivf {
namespace {

// A trial that misses at most this part of the allowed share also stands for
// the greater margins.
constexpr double kNegligibleMissShare = 0.2;

// Returns the lowest `count` of the `neighbors` in the lists that `is_scanned`
// marks. Those lists have `row_count` rows. Rows beyond the known neighbors get
// the last known key: it is too low, so the replay stops no later than a scan.
std::vector<Candidate> SelectScannedRows(std::span<const Candidate> neighbors,
                                         const std::vector<bool>& is_scanned,
                                         size_t row_count, size_t count) {
  std::vector<Candidate> rows;
  rows.reserve(count);
  for (const Candidate& row : neighbors) {
    if (is_scanned[row.list_index]) rows.push_back(row);
    if (rows.size() == count) break;
  }
  rows.resize(std::clamp(row_count, rows.size(), count),
              {.key = neighbors.back().key});
  return rows;
}

// As in ComputeSampleRecall, rows with equal keys are interchangeable.
double ComputeRecall(std::span<const Candidate> rows,
                     std::span<const Candidate> neighbors, uint32_t k) {
  const auto hit_count = std::ranges::count_if(rows, [&](const Candidate& row) {
    return row.list_index != Candidate::kUnknownList &&
           row.key <= neighbors[k - 1].key;
  });
  return std::min(1.0, static_cast<double>(hit_count) / k);
}

}  // namespace

TrialReplay::TrialReplay(std::span<const ListStatistics> models,
                         RankFunction rank_lists, double allowed_miss_share,
                         size_t typical_probe_count)
    : models_(models),
      rank_lists_(std::move(rank_lists)),
      allowed_miss_share_(allowed_miss_share),
      typical_probe_count_(typical_probe_count) {
  for (const ListStatistics& model : models) {
    max_list_count_ = std::max(max_list_count_, model.list_count);
    list_index_count_ =
        std::max(list_index_count_, model.first_list_index + model.list_count);
  }
}

std::vector<RecallTrial> TrialReplay::ReplayTrials(
    std::span<const Candidate> neighbors, size_t max_k) {
  std::vector<RecallTrial> trials;
  trials.reserve(kReplayedKs.size() * kReplayedMargins.size());
  std::array<RecallTrial, kReplayedMargins.size()> series;
  uint32_t series_k = 0;
  for (const uint32_t k : kReplayedKs) {
    if (k > max_k) break;
    // A few more neighbors would yield about the same series.
    if (neighbors.size() > series_k + (series_k / 8)) {
      series_k = std::min<uint32_t>(k, neighbors.size());
      RecallTrial trial;
      for (size_t i = 0; i < series.size(); ++i) {
        if (1 - trial.recall > kNegligibleMissShare * allowed_miss_share_) {
          trial = ReplaySearch(neighbors,
                               {.k = series_k,
                                .allowed_miss_share = allowed_miss_share_,
                                .calibrated_margin = kReplayedMargins[i]});
        }
        series[i] = trial;
      }
    }
    trials.insert(trials.end(), series.begin(), series.end());
  }
  return trials;
}

RecallTrial TrialReplay::ReplaySearch(std::span<const Candidate> neighbors,
                                      const ProbeGoal& goal) {
  std::vector<ListRanking> rankings = RankLists(
      ChooseRankingDepth(goal, typical_probe_count_, max_list_count_));
  ProbeProgress progress;
  std::vector<bool> is_scanned(list_index_count_);
  double row_count = 0;
  RecallTrial trial;
  while (trial.recall < 1) {
    const ProbeDecision decision =
        DecideProbes(rankings, models_, goal, progress);
    switch (decision.action) {
      case ProbeDecision::Action::kFinish:
        return trial;
      case ProbeDecision::Action::kScanAll:
        return {.recall = 1};
      case ProbeDecision::Action::kRankDeeper:
        rankings = RankLists(decision.depth);
        continue;
      case ProbeDecision::Action::kScan:
        break;
    }
    for (size_t model = 0; model < models_.size(); ++model) {
      const std::vector<ListId>& list_ids = rankings[model].list_ids;
      for (const uint32_t rank : decision.ranks) {
        if (rank >= list_ids.size()) break;
        is_scanned[models_[model].first_list_index + list_ids[rank]] = true;
        row_count += models_[model].EstimateRowCount(list_ids[rank]);
      }
    }
    const std::vector<Candidate> rows =
        SelectScannedRows(neighbors, is_scanned, static_cast<size_t>(row_count),
                          GetSampleSize(goal.k));
    progress.MarkScanned(decision.ranks);
    progress.RecordCandidates(rows, goal.k);
    trial.recall = ComputeRecall(rows, neighbors, goal.k);
  }
  return trial;
}

std::vector<ListRanking> TrialReplay::RankLists(size_t depth) {
  if (depth > depth_) {
    rankings_ = rank_lists_(depth);
    depth_ = depth;
  }
  std::vector<ListRanking> rankings = rankings_;
  for (ListRanking& ranking : rankings) {
    if (ranking.list_ids.size() <= depth) continue;
    ranking.list_ids.resize(depth);
    ranking.distances.resize(depth);
    if (!ranking.squared_norms.empty()) ranking.squared_norms.resize(depth);
  }
  return rankings;
}

}  // namespace sivf
