#pragma once

#include <cstdint>
#include <list>
#include <optional>
#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
#include "coordinator/search/query_input.h"
#include "coordinator/search/search_setup.h"
#include "coordinator/search/segment_matches.h"
#include "routing/probe_range.h"

namespace sivf {

// The queries of a batch wait for those at an earlier step, in this order, so
// that they share the messages of the later one.
enum class SearchStep : uint8_t {
  kApplyRule,      // The probe rule selects the ranks of a round, or none.
  kRoute,          // The coordinator selects the lists of those ranks.
  kScanSeedLists,  // The nearest of them yield a threshold for the others.
  kScanLists,
  kScanUnrouted,  // The workers select the lists of a round, and scan them.
  kMergeTail,     // The last step.
};

struct ProbedList {
  ListId list_id = 0;
  uint32_t interval_index = 0;  // In the snapshot's SegmentLayout.
};

// Decides which lists one query scans next, and under which maximum key.
// Performs no I/O and reads no clock. Not thread-safe.
//
// A round scans the lists of a ProbeRange that no earlier round has scanned.
// At kMergeTail, the matches include the lowest
// k + kSpareCandidateCount candidates of all probed lists, except spare ones
// above a predicted threshold.
class QueryPlan {
 public:
  // Retains `setup` and `input`.
  QueryPlan(const SearchSetup& setup, QueryInput& input,
            size_t query_index = 0);

  // Copies `plan`, and retains `input`, which is a copy of its input.
  QueryPlan(QueryPlan plan, QueryInput& input);

  size_t GetQueryIndex() const { return query_index_; }
  SearchStep GetNextStep() const { return step_; }
  QueryInput& GetInput() const { return *input_; }
  // Of the current or last round.
  const ProbeRange& GetRange() const { return range_; }
  // The part of it that one model scans, which may be empty.
  const ProbeRange& GetModelRange(size_t model_index) const {
    return model_ranges_.empty() ? range_ : model_ranges_[model_index];
  }
  // Of all rounds, each of which counts the model with the most lists.
  uint32_t GetProbeCount() const { return probe_count_; }
  // Whether one ranking by the coordinator has served all segments.
  bool IsRoutingShared() const {
    return is_routed_ && setup_->layout.HasOneFingerprint();
  }
  // Whether the current round scans without the codes.
  bool IsExact() const { return is_exact_; }
  // Of the current round. They never narrow, so no row's key grows.
  const ScanMargins& GetMargins() const { return margins_; }
  // As of the last decision. Absent if the setup has no goal.
  std::optional<SearchClass> GetClass() const { return class_; }
  SegmentMatches& GetMatches() { return matches_; }

  // At kApplyRule: the depth of the input's rankings that ApplyRule requires,
  // and whether it has them.
  size_t GetRankingDepth() const { return probing_.value().GetDepth(); }
  bool HasRankings() const {
    return probing_.value().CanUseRankings(input_->rankings);
  }

  // Ends kApplyRule, or raises the ranking depth. Modifies only this plan, so
  // it may run on another thread.
  void ApplyRule();

  // At kRoute: returns whether SelectThreshold and AssignLists require that the
  // input has the ranking of GetRange, and also its position.
  bool NeedsRanking() const;
  bool NeedsPosition() const;

  // These end kRoute, in this order. AssignLists takes time in proportion to
  // the lists and modifies only this plan, so it may run on another thread.
  void SelectThreshold();
  void AssignLists();

  // At kApplyRule or kRoute: the workers route all further rounds.
  void DelegateRouting();

  // At kScanSeedLists and kScanLists: the lists to scan, nearest first.
  std::span<const ProbedList> GetLists() const { return lists_; }

  // Returns a key such that a scan need not return rows with a greater one.
  // Drops the surplus candidates.
  double ComputeMaxKey() {
    return matches_.KeepLowest(setup_->GetCandidateCount());
  }

  // Ends a scan step with what its requests yielded.
  void RecordScan(SegmentMatches scanned);

  // Ends a scan step and the plan without a result, because a fork has
  // continued with the same matches.
  void Supersede();
  bool IsSuperseded() const { return is_superseded_; }

  // At kMergeTail: removes the rows that `has_changed` since the searched
  // snapshot. Returns false if a search without them could have other matches.
  bool RemoveChangedRows(absl::FunctionRef<bool(RowId)> has_changed);

  // After that: if the rule has read more than k rows, keeps those and makes
  // their distances their keys. Their bounds were estimated for the greater
  // count, so they are too high to order the first few.
  void RankSampleByDistance();

 private:
  enum class ThresholdSource : uint8_t {
    kCandidates,  // Those of the earlier rounds, if there are enough.
    kPrediction,
    kSeedRound,
  };

  ScanMargins ChooseMargins() const;
  // Requires the candidates in the order in which the rule leaves them.
  bool AreHitsBeyondCutoff() const;
  void BeginRuleRound(std::vector<uint32_t> ranks, bool distrusts_cutoff);
  // Prepares for a round that scans the earlier rounds' lists again.
  void DiscardRounds();
  // `model_ranges` is empty, or has each model's part of `range`.
  void BeginRound(ProbeRange range, std::vector<ProbeRange> model_ranges = {});
  // Starts a round after which the first `probe_count` lists are scanned.
  void WidenTo(uint32_t probe_count);
  void BeginUnrankedRound();
  // Requires a `rank` of the round, below the list count of the model.
  ListId GetListId(size_t model_index, uint32_t rank) const;
  void FinishSeedScan();
  void FinishRound();

  // Returns whether a predicted threshold left too few candidates.
  bool CheckMisprediction();
  void TrainPredictor();

  const SearchSetup* setup_;
  QueryInput* input_;
  size_t query_index_;
  SearchStep step_ = SearchStep::kMergeTail;
  std::optional<AdaptiveProbing> probing_;  // Present if the setup has a rule.
  std::optional<SearchClass> class_;
  ProbeRange range_;
  std::vector<ProbeRange> model_ranges_;  // Empty if each equals `range_`.
  ScanMargins margins_ = {0, 0, 0};
  uint32_t probe_count_ = 0;
  size_t ranked_depth_ = 0;  // That of the last ApplyRule.
  ThresholdSource threshold_source_ = ThresholdSource::kCandidates;
  bool is_routed_;  // By the coordinator, once per model.
  bool is_exact_;
  bool is_first_round_ = true;
  bool is_superseded_ = false;
  bool is_ranked_ = true;  // Otherwise the round scans all lists by ID.
  std::vector<ProbedList> lists_;
  std::vector<ProbedList> deferred_lists_;  // They follow the seed round.
  SegmentMatches matches_;
};

// Owns one plan per input and their forks, at stable addresses.
class QueryPlans {
 public:
  QueryPlans(const SearchSetup& setup, std::span<QueryInput* const> inputs);

  std::vector<QueryPlan*> GetPointers();

  // Returns a further plan of the same query, which proceeds independently.
  QueryPlan* ForkPlan(const QueryPlan& plan);

  // Takes each plan once, at kMergeTail. Returns the plans whose matches are
  // the results of their queries, one per query over all calls: the first that
  // lacks no segment, or once all have ended, the one that lacks the fewest.
  std::vector<QueryPlan*> SelectResults(std::span<QueryPlan* const> ended);

 private:
  struct QueryState {
    size_t running_plan_count = 1;
    QueryPlan* best_plan = nullptr;
    bool has_result = false;
  };

  std::vector<QueryPlan> plans_;
  std::vector<QueryState> queries_;
  std::list<QueryInput> fork_inputs_;
  std::list<QueryPlan> forks_;
};

std::vector<QueryInput*> GetInputs(std::span<QueryPlan* const> plans);

}  // namespace sivf
