#include "bench/query_source.h"

namespace sivf {
namespace {

// The three kinds of unstored rows have disjoint IDs.
constexpr RowId kFirstAnchorId =
    SyntheticDataset::kFirstQueryId + kTruthQueryCount;
constexpr size_t kAnchorCount = 100'000;
constexpr RowId kFirstUniformId = kFirstAnchorId + kAnchorCount;
constexpr uint64_t kUniformIdCount = uint64_t{1} << 60;

constexpr uint64_t kCrowdAnchorCount = 3;
constexpr uint64_t kCrowdPercent = 30;

// Verifying regenerates all 50 rows, which costs as much as the request itself.
constexpr uint64_t kVerifiedPercent = 5;

// With n load processes, a row's fate is certain with a probability of 1/n.
constexpr int kMaxStoredRowDrawCount = 256;

}  // namespace

std::string_view GetMixName(QueryMix mix) {
  if (mix == QueryMix::kCrowd) return "crowd";
  return mix == QueryMix::kUniform ? "uniform" : "zipf";
}

QuerySource::QuerySource(const SyntheticDataset& dataset,
                         const WriteHistory& history, uint64_t random_seed)
    : dataset_(dataset),
      history_(history),
      random_(random_seed),
      // The weight function receives the midpoints 1, 2, 3, ...
      anchor_ranks_(kAnchorCount, 0.5, kAnchorCount + 0.5,
                    [](double rank) { return 1 / rank; }),
      next_truth_index_(random_() % kTruthQueryCount) {}

Query QuerySource::DrawMixQuery(QueryMix mix) {
  Query query = {.verifies_hits = true};
  const bool is_crowd = mix == QueryMix::kCrowd;
  if (mix == QueryMix::kUniform ||
      (is_crowd && random_() % 100 >= kCrowdPercent)) {
    query.vector =
        dataset_.GenerateRow(kFirstUniformId + (random_() % kUniformIdCount));
  } else {
    const RowId rank =
        is_crowd ? random_() % kCrowdAnchorCount : anchor_ranks_(random_);
    query.vector = dataset_.GenerateRow(kFirstAnchorId + rank);
    dataset_.AddNoise(random_(), query.vector);
  }
  return query;
}

Query QuerySource::DrawLoadQuery(QueryMix mix) {
  const WriteHistory::Progress progress = history_.GetProgress();
  const uint64_t percentile = random_() % 100;
  Query query = {.verifies_hits = true};
  if (percentile == 0) {
    query.truth_index = next_truth_index_++ % kTruthQueryCount;
    query.vector = dataset_.GenerateRow(SyntheticDataset::kFirstQueryId +
                                        *query.truth_index);
  } else if (percentile == 1) {
    query.probed_row = DrawProbedRow(progress);
    query.vector = dataset_.GenerateRow(query.probed_row->GetDatasetId());
  } else {
    query = DrawMixQuery(mix);
    query.verifies_hits = percentile >= 100 - kVerifiedPercent;
  }
  query.min_snapshot_version = progress.snapshot_version;
  return query;
}

RowVersion QuerySource::DrawProbedRow(const WriteHistory::Progress& progress) {
  const uint64_t kind = random_() % 3;
  if (kind == 0 && progress.last_added) return *progress.last_added;
  if (kind == 1 && progress.last_removed) return *progress.last_removed;
  return DrawStoredRow();
}

RowVersion QuerySource::DrawStoredRow() {
  const RequestInterval future = {.start = MonotonicTime::max()};
  RowVersion row;
  for (int i = 0; i < kMaxStoredRowDrawCount; ++i) {
    row.id = random_() % history_.GetPlan().GetLoadedRowCount();
    if (history_.GetVisibility(row, future) == Visibility::kAlways) break;
  }
  return row;
}

}  // namespace sivf
