#include "coordinator/search/query_plan.h"

#include <algorithm>
#include <utility>

namespace sivf {
namespace {

// The groups of the nearest 1/128 of the lists form the seed round, which is
// worthwhile only if the threshold spares several workers their own top k. See
// journal/threshold-seeding.md.
constexpr size_t kListsPerSeedList = 128;
constexpr size_t kMinSeededWorkerCount = 4;

// Keys rise steeply beyond the cutoff. Where it suits the query, the last one
// is about 1.1 times as great; see journal/scan-margins.md.
constexpr double kMaxKeyPerCutoff = 1.3;

bool ContainsRank(const ProbeRange& range, uint32_t rank) {
  return range.begin <= rank && rank < range.end && !range.IsSkipped(rank);
}

// Returns the range of `ranks`, which ascend, and those of `repeated`.
ProbeRange JoinRanks(std::vector<uint32_t> ranks, const ProbeRange& repeated) {
  for (uint32_t rank = repeated.begin; rank < repeated.end; ++rank) {
    if (!repeated.IsSkipped(rank)) ranks.push_back(rank);
  }
  if (repeated.end > 0) std::ranges::sort(ranks);
  return ranks.empty() ? ProbeRange() : ProbeRange::FromRanks(ranks);
}

}  // namespace

QueryPlan::QueryPlan(const SearchSetup& setup, QueryInput& input,
                     size_t query_index)
    : setup_(&setup),
      input_(&input),
      query_index_(query_index),
      is_routed_(!setup.options.force_per_segment_routing),
      is_exact_(setup.options.is_exact) {
  if (setup.goal.has_value())
    class_ = setup.goal->GetClass(setup.ClassifyType(input.vector));
  if (setup.rule.has_value()) {
    probing_.emplace(*setup.rule, class_.value_or(SearchClass{}).type);
    step_ = SearchStep::kApplyRule;
    return;
  }
  if (setup.goal.has_value() && class_.has_value()) {
    is_exact_ |= GetEffort(setup.goal->GetLevel(class_->type)).is_exact;
  }
  if (setup.initial_probe_count > 0) WidenTo(setup.initial_probe_count);
}

QueryPlan::QueryPlan(QueryPlan plan, QueryInput& input)
    : QueryPlan(std::move(plan)) {
  input_ = &input;
}

void QueryPlan::ApplyRule() {
  if (std::exchange(ranked_depth_, GetRankingDepth()) != GetRankingDepth()) {
    matches_.routing_count += input_->rankings.models.size();
  }
  matches_.KeepLowest(setup_->GetCandidateCount());
  const ProbeDecision decision =
      probing_.value().Decide(input_->rankings, matches_);
  if (class_.has_value()) class_->type = decision.query_type;
  switch (decision.action) {
    case ProbeDecision::Action::kFinish:
      step_ = SearchStep::kMergeTail;
      return;
    case ProbeDecision::Action::kScan:
      BeginRuleRound(decision.ranks, decision.distrusts_cutoff);
      if (decision.distrusts_narrow_margins) {
        margins_ = SelectWiderMargins(margins_, ScanMargins{});
      }
      return;
    case ProbeDecision::Action::kScanAllExactly:
      is_exact_ = true;
      return BeginUnrankedRound();
    case ProbeDecision::Action::kScanAll:
      return BeginUnrankedRound();
    case ProbeDecision::Action::kRankDeeper:
      return;
  }
}

ScanMargins QueryPlan::ChooseMargins() const {
  if (setup_->goal.has_value() && class_.has_value()) {
    return setup_->goal->GetMargins(class_->type);
  }
  const QueryType type = setup_->ClassifyType(input_->vector);
  if (setup_->options.trial_list_margin > 0 && type != QueryType::kCentral) {
    return GetCalibrationReferenceMargins(setup_->options.trial_list_margin);
  }
  const uint64_t row_count = setup_->layout.GetRowCount();
  return setup_->options.is_reference && !is_ranked_
             ? GetReferenceMargins(type, row_count)
             : GetExplicitMargins(type, row_count);
}

void QueryPlan::BeginRound(ProbeRange range,
                           std::vector<ProbeRange> model_ranges) {
  margins_ = SelectWiderMargins(margins_, ChooseMargins());
  range_ = std::move(range);
  model_ranges_ = std::move(model_ranges);
  const ProbeRange& widest =
      model_ranges_.empty()
          ? range_
          : *std::ranges::max_element(model_ranges_, {}, &ProbeRange::GetSize);
  probe_count_ = std::min(probe_count_ + widest.GetSize(),
                          setup_->layout.GetMaxListCount());
  step_ = is_routed_ ? SearchStep::kRoute : SearchStep::kScanUnrouted;
}

bool QueryPlan::AreHitsBeyondCutoff() const {
  // The spare candidates depend on a predicted threshold.
  const size_t count = setup_->GetDecisiveCount();
  return matches_.candidates.size() < count ||
         matches_.candidates[count - 1].key >
             kMaxKeyPerCutoff * margins_.cutoff;
}

void QueryPlan::BeginRuleRound(std::vector<uint32_t> ranks,
                               bool distrusts_cutoff) {
  // If the hits lie much farther than the cutoff assumed, as after deletes, a
  // further round also repeats the first one without it.
  const bool repeats_round = !is_first_round_ &&
                             margins_.cutoff != ScanMargins{}.cutoff &&
                             (distrusts_cutoff || AreHitsBeyondCutoff());
  if (repeats_round) {
    DiscardRounds();
  } else {
    range_ = {};
    model_ranges_.clear();
  }
  std::vector<ProbeRange> model_ranges;
  for (const auto& model_ranks : probing_.value().GetModelRanks()) {
    model_ranges.push_back(
        JoinRanks(model_ranks, GetModelRange(model_ranges.size())));
  }
  BeginRound(JoinRanks(std::move(ranks), range_), std::move(model_ranges));
  if (is_first_round_ && class_.has_value()) {
    margins_.cutoff = setup_->goal->ComputeCutoff(
        class_->type, input_->rankings.rankings, probe_count_);
  }
}

void QueryPlan::DiscardRounds() {
  // The k-th key cannot grow, unless the next round misses a segment.
  matches_.DiscardRows(setup_->options.allow_partial ? kNoMaxKey
                                                     : ComputeMaxKey());
  probe_count_ = 0;
}

void QueryPlan::WidenTo(uint32_t probe_count) {
  if ((!setup_->options.compiled_filter.empty() ||
       setup_->options.is_reference) &&
      probe_count == setup_->layout.GetMaxListCount()) {
    return BeginUnrankedRound();
  }
  BeginRound({probe_count_, probe_count});
}

// A narrow filter leaves so few rows that ranking all lists would take longer
// than scanning them, and the workers share the reads of such queries.
void QueryPlan::BeginUnrankedRound() {
  DiscardRounds();
  is_ranked_ = false;
  BeginRound({0, setup_->layout.GetMaxListCount()});
}

bool QueryPlan::NeedsRanking() const {
  return is_ranked_ && !probing_.has_value();
}

bool QueryPlan::NeedsPosition() const {
  return setup_->predictor != nullptr && is_routed_ && is_first_round_;
}

void QueryPlan::SelectThreshold() {
  const SegmentLayout& layout = setup_->layout;
  // With a seed round, a query for all lists could outlast its snapshot.
  const bool may_seed = setup_->seeds_thresholds && is_first_round_ &&
                        layout.GetWorkerCount() >= kMinSeededWorkerCount &&
                        probe_count_ < layout.GetMaxListCount();
  if (NeedsPosition() && setup_->predictor->IsAccurate()) {
    threshold_source_ = ThresholdSource::kPrediction;
    matches_.requested_max_key =
        setup_->predictor->PredictMaxKey(input_->position.value());
  } else {
    threshold_source_ =
        may_seed ? ThresholdSource::kSeedRound : ThresholdSource::kCandidates;
  }
}

ListId QueryPlan::GetListId(size_t model_index, uint32_t rank) const {
  if (!is_ranked_) return rank;
  return probing_.has_value()
             ? input_->rankings.rankings[model_index].list_ids[rank]
             : input_->list_ids[model_index][rank - range_.begin];
}

void QueryPlan::AssignLists() {
  const SegmentLayout& layout = setup_->layout;
  const RoutingModels& models = setup_->models;
  matches_.routing_count += NeedsRanking() ? models.size() : 0;
  const bool is_seeded = threshold_source_ == ThresholdSource::kSeedRound;
  const size_t nearest_count =
      is_seeded ? ((range_.GetSize() / kListsPerSeedList) + 1) * models.size()
                : 0;
  lists_.reserve(range_.GetSize() * models.size());
  if (is_seeded) deferred_lists_.reserve(lists_.capacity());
  std::vector<uint32_t> seed_groups;
  const auto add_list = [&](const ProbedList& list) {
    const auto group = layout.GetMajorityGroup(list.interval_index);
    if (group.has_value() &&
        lists_.size() + deferred_lists_.size() < nearest_count) {
      seed_groups.push_back(*group);
    }
    const bool is_deferred =
        !seed_groups.empty() && std::ranges::count(seed_groups, group) == 0;
    (is_deferred ? deferred_lists_ : lists_).push_back(list);
  };
  for (uint32_t rank = range_.begin; rank < range_.end; ++rank) {
    if (range_.IsSkipped(rank)) continue;
    for (size_t index = 0; index < models.size(); ++index) {
      if (rank >= models[index]->GetListCount() ||
          (!model_ranges_.empty() &&
           !ContainsRank(model_ranges_[index], rank))) {
        continue;
      }
      const ListId list_id = GetListId(index, rank);
      add_list({list_id, layout.FindInterval(index, list_id)});
    }
  }
  step_ = deferred_lists_.empty() ? SearchStep::kScanLists
                                  : SearchStep::kScanSeedLists;
}

void QueryPlan::DelegateRouting() {
  is_routed_ = false;
  if (step_ == SearchStep::kRoute) step_ = SearchStep::kScanUnrouted;
}

void QueryPlan::RecordScan(SegmentMatches scanned) {
  input_->RemoveHeldOutRows(scanned.candidates);
  matches_.AddRound(std::move(scanned));
  if (step_ == SearchStep::kScanSeedLists) return FinishSeedScan();
  if (!CheckMisprediction()) return FinishRound();
  // The step stays the same, so the round is repeated without a threshold.
  matches_.DiscardRows(kNoMaxKey);
}

void QueryPlan::Supersede() {
  is_superseded_ = true;
  step_ = SearchStep::kMergeTail;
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
  if (!matches_.missing_segment_ids.empty() && !setup_->options.allow_partial) {
    return;
  }
  TrainPredictor();
  if (!std::exchange(is_first_round_, false)) ++setup_->metrics.widening_count;
  const uint32_t list_count = setup_->layout.GetMaxListCount();
  if (probe_count_ == list_count && model_ranges_.empty()) return;
  if (probing_.has_value()) {
    step_ = SearchStep::kApplyRule;
  } else if (matches_.candidates.size() < setup_->options.k) {
    WidenTo(std::min(probe_count_ * kWideningFactor, list_count));
  } else if (setup_->options.is_reference) {
    BeginUnrankedRound();
  }
}

bool QueryPlan::CheckMisprediction() {
  if (std::exchange(threshold_source_, ThresholdSource::kCandidates) !=
          ThresholdSource::kPrediction ||
      matches_.requested_max_key == kNoMaxKey ||
      !matches_.missing_segment_ids.empty()) {
    return false;
  }
  const bool is_too_low =
      matches_.candidates.size() < setup_->GetDecisiveCount();
  ++(is_too_low ? setup_->metrics.repeated_prediction_count
                : setup_->metrics.sufficient_prediction_count);
  return is_too_low;
}

void QueryPlan::TrainPredictor() {
  std::vector<Candidate>& candidates = matches_.candidates;
  if (!NeedsPosition() || candidates.size() < setup_->GetDecisiveCount())
    return;
  matches_.KeepLowest(setup_->GetCandidateCount());
  SortByKey(candidates);
  setup_->predictor->RecordResult(input_->position.value(),
                                  candidates[(candidates.size() - 1) / 2].key,
                                  candidates.back().key);
}

bool QueryPlan::RemoveChangedRows(absl::FunctionRef<bool(RowId)> has_changed) {
  matches_.KeepLowest(setup_->GetCandidateCount());
  const bool were_removed =
      std::erase_if(matches_.candidates, [&](const Candidate& row) {
        if (!has_changed(row.id)) return false;
        matches_.removed_keys.Offer(row.key);
        return true;
      }) > 0;
  if (!matches_.missing_segment_ids.empty()) return true;
  if (were_removed && matches_.candidates.size() < setup_->GetDecisiveCount()) {
    return false;
  }
  return !probing_.has_value() ||
         probing_->ConfirmDecisions(input_->rankings, matches_, were_removed,
                                    has_changed);
}

void QueryPlan::RankSampleByDistance() {
  if (setup_->GetDecisiveCount() == setup_->options.k) return;
  matches_.KeepLowest(setup_->GetDecisiveCount());
  for (Candidate& row : matches_.candidates) row.key = row.distance;
}

QueryPlans::QueryPlans(const SearchSetup& setup,
                       std::span<QueryInput* const> inputs)
    : queries_(inputs.size()) {
  plans_.reserve(inputs.size());
  for (QueryInput* input : inputs) {
    plans_.emplace_back(setup, *input, plans_.size());
  }
}

QueryPlan* QueryPlans::ForkPlan(const QueryPlan& plan) {
  ++queries_[plan.GetQueryIndex()].running_plan_count;
  return &forks_.emplace_back(plan, fork_inputs_.emplace_back(plan.GetInput()));
}

std::vector<QueryPlan*> QueryPlans::SelectResults(
    std::span<QueryPlan* const> ended) {
  const auto count_missing = [](QueryPlan* plan) {
    return plan->GetMatches().missing_segment_ids.size();
  };
  std::vector<QueryPlan*> results;
  for (QueryPlan* plan : ended) {
    QueryState& query = queries_[plan->GetQueryIndex()];
    --query.running_plan_count;
    if (query.has_result) continue;
    // Of two plans that lack equally many, the later one had more responses.
    if (!plan->IsSuperseded() &&
        (query.best_plan == nullptr ||
         count_missing(plan) <= count_missing(query.best_plan))) {
      query.best_plan = plan;
    }
    query.has_result =
        query.best_plan != nullptr &&
        (query.running_plan_count == 0 || count_missing(query.best_plan) == 0);
    if (query.has_result) results.push_back(query.best_plan);
  }
  return results;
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
