#include "coordinator/search/predicted_thresholds.h"

#include <cmath>

namespace sivf {
namespace {

// A seed round on a large share of the lists yields a tighter threshold than a
// prediction: on four workers, it saves a sixth of the scan time. See
// journal/one-machine-throughput.md.
constexpr size_t kMinPredictedWorkerCount = 6;

// A partial result has no time left for a repetition, and each filter would
// need its own model.
bool MayPredictThresholds(const SegmentSearch& search) {
  return search.context.predicts_thresholds && search.model != nullptr &&
         !search.options.allow_partial &&
         search.scope.layout->GetWorkerCount() >= kMinPredictedWorkerCount &&
         search.options.compiled_filter.empty() &&
         search.initial_probe_count < search.scope.layout->GetMaxListCount();
}

ThresholdPredictor* FindPredictor(const SegmentSearch& search,
                                  uint32_t probe_count) {
  return probe_count == search.initial_probe_count ? search.predictor.get()
                                                   : nullptr;
}

}  // namespace

std::shared_ptr<ThresholdPredictor> SelectPredictor(
    const SegmentSearch& search) {
  if (!MayPredictThresholds(search)) return nullptr;
  return search.context.predictors.GetPredictor(
      search.scope.snapshot.collection_id, search.model->GetMetric(),
      search.required_count, search.initial_probe_count);
}

bool PredictThresholds(const SegmentSearch& search, uint32_t probe_count,
                       std::span<ActiveQuery> queries) {
  const ThresholdPredictor* predictor = FindPredictor(search, probe_count);
  if (predictor == nullptr || !predictor->IsAccurate()) return false;
  for (ActiveQuery& query : queries) {
    query.matches.predicted_max_key =
        predictor->PredictMaxKey(query.input->position);
  }
  return true;
}

bool DiscardMisprediction(const SegmentSearch& search, ActiveQuery& query) {
  SegmentMatches& matches = query.matches;
  if (search.predictor == nullptr || std::isinf(matches.predicted_max_key) ||
      !matches.missing_segment_ids.empty()) {
    return false;
  }
  if (matches.candidates.size() >= search.required_count) {
    ++search.context.metrics.sufficient_prediction_count;
    return false;
  }
  ++search.context.metrics.repeated_prediction_count;
  query.result.stats.scanned_row_count -= matches.probed_row_count;
  matches = {};
  return true;
}

void TrainPredictor(const SegmentSearch& search, ActiveQuery& query) {
  ThresholdPredictor* predictor =
      FindPredictor(search, query.result.stats.probe_count);
  SegmentMatches& matches = query.matches;
  if (predictor == nullptr || !matches.missing_segment_ids.empty() ||
      matches.candidates.size() < search.required_count) {
    return;
  }
  matches.KeepLowest(search.options.k);
  SortByKey(matches.candidates);
  predictor->RecordResult(
      query.input->position,
      matches.candidates[(matches.candidates.size() - 1) / 2].key,
      matches.candidates.back().key);
}

}  // namespace sivf
