#include "coordinator/search/query_plan.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace sivf {
namespace {

constexpr uint32_t kWideningFactor = 4;

// The groups of the nearest 1/128 of the lists form the seed round, which is
// worthwhile only if the threshold spares several workers their own top k. See
// journal/threshold-seeding.md.
constexpr size_t kListsPerSeedList = 128;
constexpr size_t kMinSeededWorkerCount = 4;

// A narrow filter leaves so few rows that ranking all lists would take longer
// than scanning them, and the workers share the reads of such queries.
bool IsUnrankedScan(const SearchSetup& setup, uint32_t probe_count) {
  return !setup.options.compiled_filter.empty() &&
         probe_count == setup.layout.GetMaxListCount();
}

}  // namespace

QueryPlan::QueryPlan(const SearchSetup& setup, QueryInput& input)
    : setup_(&setup),
      input_(&input),
      is_routing_shared_(sivf::IsRoutingShared(setup.layout, setup.options)) {
  if (setup.initial_probe_count > 0) BeginRound(setup.initial_probe_count);
}

void QueryPlan::BeginRound(uint32_t probe_count) {
  range_ = {range_.end, probe_count};
  if (IsUnrankedScan(*setup_, probe_count)) {
    range_.begin = 0;
    // The k-th key cannot grow, unless the round misses a segment.
    matches_.DiscardRows(setup_->options.allow_partial ? kNoMaxKey
                                                       : ComputeMaxKey());
  }
  step_ = is_routing_shared_ ? SearchStep::kRoute : SearchStep::kScanUnrouted;
}

bool QueryPlan::NeedsRanking() const {
  return !IsUnrankedScan(*setup_, range_.end);
}

bool QueryPlan::NeedsPosition() const {
  return setup_->predictor != nullptr && is_routing_shared_ &&
         range_.begin == 0;
}

void QueryPlan::SelectThreshold() {
  const SegmentLayout& layout = setup_->layout;
  // With a seed round, a query for all lists could outlast its snapshot.
  const bool may_seed = setup_->seeds_thresholds && range_.begin == 0 &&
                        layout.GetWorkerCount() >= kMinSeededWorkerCount &&
                        range_.end < layout.GetMaxListCount();
  if (NeedsPosition() && setup_->predictor->IsAccurate()) {
    threshold_source_ = ThresholdSource::kPrediction;
    matches_.requested_max_key =
        setup_->predictor->PredictMaxKey(input_->position.value());
  } else {
    threshold_source_ =
        may_seed ? ThresholdSource::kSeedRound : ThresholdSource::kCandidates;
  }
}

void QueryPlan::AssignLists() {
  const SegmentLayout& layout = setup_->layout;
  const bool is_ranked = NeedsRanking();
  matches_.routing_count += is_ranked ? 1 : 0;
  const uint32_t list_count = range_.GetSize();
  const bool is_seeded = threshold_source_ == ThresholdSource::kSeedRound;
  const size_t nearest_count =
      is_seeded ? (list_count / kListsPerSeedList) + 1 : 0;
  lists_.reserve(list_count);
  if (is_seeded) deferred_lists_.reserve(list_count);
  std::vector<uint32_t> seed_groups;
  for (uint32_t rank = 0; rank < list_count; ++rank) {
    const ListId list_id = is_ranked ? input_->list_ids[rank] : rank;
    const ProbedList list{list_id, layout.FindInterval(list_id)};
    const auto group = layout.GetMajorityGroup(list.interval_index);
    if (group.has_value() && rank < nearest_count) {
      seed_groups.push_back(*group);
    }
    const bool is_deferred =
        !seed_groups.empty() && std::ranges::count(seed_groups, group) == 0;
    (is_deferred ? deferred_lists_ : lists_).push_back(list);
  }
  step_ = deferred_lists_.empty() ? SearchStep::kScanLists
                                  : SearchStep::kScanSeedLists;
}

void QueryPlan::DelegateRouting() {
  is_routing_shared_ = false;
  step_ = SearchStep::kScanUnrouted;
}

void QueryPlan::RecordScan(SegmentMatches scanned) {
  matches_.AddRound(std::move(scanned));
  if (step_ == SearchStep::kScanSeedLists) return FinishSeedScan();
  if (step_ == SearchStep::kScanOutliers) return FinishOutlierScan();
  if (!CheckMisprediction()) return FinishRound();
  // The step stays the same, so the round is repeated without a threshold.
  matches_.DiscardRows(kNoMaxKey);
}

void QueryPlan::FinishSeedScan() {
  if (matches_.missing_segment_ids.empty()) {
    lists_ = std::move(deferred_lists_);
  } else {
    // The seed round had only a part of the timeout.
    matches_.DiscardRows(kNoMaxKey);
    lists_.insert(lists_.end(), deferred_lists_.begin(), deferred_lists_.end());
  }
  deferred_lists_.clear();
  step_ = SearchStep::kScanLists;
}

void QueryPlan::FinishRound() {
  lists_ = std::vector<ProbedList>();
  step_ = SearchStep::kMergeTail;
  if (!matches_.missing_segment_ids.empty()) return;
  TrainPredictor();
  if (const uint32_t count = ChooseProbeCount(); count > range_.end) {
    ++setup_->metrics.widening_count;
    return BeginRound(count);
  }
  BeginOutlierStep();
}

uint32_t QueryPlan::ChooseProbeCount() const {
  uint32_t count = range_.end;
  if (matches_.candidates.size() < setup_->options.k) {
    count = std::min(count * kWideningFactor, setup_->layout.GetMaxListCount());
  }
  if (setup_->filtered_probing.has_value()) {
    count = std::max(count, setup_->filtered_probing->GetNextProbeCount(
                                range_.end, matches_.scanned_row_count));
  }
  return count;
}

bool QueryPlan::CheckMisprediction() {
  if (std::exchange(threshold_source_, ThresholdSource::kCandidates) !=
          ThresholdSource::kPrediction ||
      matches_.requested_max_key == kNoMaxKey ||
      !matches_.missing_segment_ids.empty()) {
    return false;
  }
  const bool is_too_low = matches_.candidates.size() < setup_->options.k;
  ++(is_too_low ? setup_->metrics.repeated_prediction_count
                : setup_->metrics.sufficient_prediction_count);
  return is_too_low;
}

void QueryPlan::TrainPredictor() {
  std::vector<Candidate>& candidates = matches_.candidates;
  if (!NeedsPosition() || candidates.size() < setup_->options.k) return;
  matches_.KeepLowest(setup_->GetCandidateCount());
  SortByKey(candidates);
  setup_->predictor->RecordResult(input_->position.value(),
                                  candidates[(candidates.size() - 1) / 2].key,
                                  candidates.back().key);
}

void QueryPlan::BeginOutlierStep() {
  const std::optional<OutlierSearch>& outliers = setup_->outliers;
  if (!outliers || range_.end == setup_->layout.GetMaxListCount()) return;
  if (!is_outlier_) {
    if (outliers->MayBeOutlier(*input_)) step_ = SearchStep::kTestOutlier;
  } else if (outliers->ScansOutlierRows()) {
    matches_.list_candidates = matches_.candidates;
    step_ = SearchStep::kScanOutliers;
  }
}

void QueryPlan::RecordOutlierTest(bool is_outlier) {
  step_ = SearchStep::kMergeTail;
  is_outlier_ = is_outlier;
  if (!is_outlier) return;
  ++setup_->metrics.outlier_query_count;
  const uint32_t count =
      std::min(setup_->outliers.value().GetWidenedProbeCount(),
               setup_->layout.GetMaxListCount());
  if (count > range_.end) return BeginRound(count);
  BeginOutlierStep();
}

// Of a row that both scans found, keeps the candidate with the lower key.
void QueryPlan::FinishOutlierScan() {
  std::vector<Candidate>& candidates = matches_.candidates;
  std::ranges::sort(candidates, {}, [](const Candidate& candidate) {
    return std::tie(candidate.id, candidate.key);
  });
  candidates.erase(std::ranges::unique(candidates, {}, &Candidate::id).begin(),
                   candidates.end());
  step_ = SearchStep::kMergeTail;
}

QueryPlans::QueryPlans(const SearchSetup& setup,
                       std::span<QueryInput* const> inputs) {
  plans_.reserve(inputs.size());
  for (QueryInput* input : inputs) plans_.emplace_back(setup, *input);
}

std::vector<QueryPlan*> QueryPlans::GetPointers() {
  std::vector<QueryPlan*> pointers;
  pointers.reserve(plans_.size());
  for (QueryPlan& plan : plans_) pointers.push_back(&plan);
  return pointers;
}

std::vector<QueryInput*> GetInputs(std::span<QueryPlan* const> plans) {
  std::vector<QueryInput*> inputs;
  inputs.reserve(plans.size());
  for (const QueryPlan* plan : plans) inputs.push_back(&plan->GetInput());
  return inputs;
}

}  // namespace sivf
