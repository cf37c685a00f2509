#include "bench/ground_truth.h"

#include <algorithm>
#include <utility>

#include "bench/answer_checks.h"
#include "bench/query_source.h"
#include "kernels/distance.h"

namespace sivf {
namespace {

RowBatch GenerateWrittenRows(const SyntheticDataset& dataset,
                             const WritePlan& plan, uint64_t begin,
                             uint64_t end) {
  RowBatch rows = {.dimension = dataset.GetDimension()};
  for (uint64_t number = begin; number < end; ++number) {
    const PlannedWrite write = plan.GetWrite(number);
    if (write.kind == WriteKind::kDelete) continue;
    const RowVersion version = {.id = write.id, .is_written = true};
    rows.AppendRow(write.id, dataset.GenerateRow(version.GetDatasetId()));
  }
  return rows;
}

}  // namespace

GroundTruth::GroundTruth(const SyntheticDataset& dataset,
                         const WriteHistory& history, const TruthIds& ids)
    : dataset_(dataset), history_(history), neighbors_(kTruthQueryCount) {
  const RowBatch queries =
      dataset.GenerateRows(SyntheticDataset::kFirstQueryId, kTruthQueryCount);
  for (size_t i = 0; i < kTruthQueryCount; ++i) {
    for (const RowId id :
         std::span(ids).subspan(i * kTruthDepth, kTruthDepth)) {
      const double distance = ComputeDistance(
          Metric::kL2, queries.GetVectors().GetRow(i), dataset.GenerateRow(id));
      neighbors_[i].push_back({distance, {.id = id}});
    }
    std::ranges::sort(neighbors_[i], {}, &Neighbor::distance);
  }
}

void GroundTruth::IncludeWrites(Executor& executor) {
  const uint64_t end_number = history_.EstimateEndNumber();
  const auto generate_chunk = [&](uint64_t begin, uint64_t end) {
    return GenerateWrittenRows(dataset_, history_.GetPlan(), begin, end);
  };
  TruthCollector collector(dataset_);
  collector.OfferChunks(included_write_count_, end_number, generate_chunk,
                        executor);
  std::vector<TopK> results = collector.TakeResults();
  included_write_count_ = end_number;

  for (size_t i = 0; i < kTruthQueryCount; ++i) {
    std::vector<Neighbor>& neighbors = neighbors_[i];
    // Both lists are complete only up to this distance.
    const double radius =
        std::min(neighbors.back().distance, results[i].GetThreshold());
    for (const Candidate& row : std::move(results[i]).TakeSorted()) {
      neighbors.push_back({row.distance, {.id = row.id, .is_written = true}});
    }
    std::erase_if(neighbors, [&](const Neighbor& neighbor) {
      return neighbor.distance > radius;
    });
    std::ranges::sort(neighbors, {}, &Neighbor::distance);
  }
}

RecallCount GroundTruth::MeasureRecall(const TruthSample& sample) const {
  RecallCount count = {.query_count = 1};
  const uint64_t max_expected_count =
      kHitCount -
      std::ranges::count_if(sample.answer.hits, IsExtraRow, &AnswerHit::id);
  for (const Neighbor& neighbor : neighbors_[sample.truth_index]) {
    if (count.expected_count == max_expected_count) break;
    if (history_.EstimateVisibility(neighbor.version, sample.interval) ==
        Visibility::kNever) {
      continue;
    }
    count.found_count += HasHit(sample.answer, neighbor.version.id) ? 1 : 0;
    ++count.expected_count;
  }
  return count;
}

}  // namespace sivf
