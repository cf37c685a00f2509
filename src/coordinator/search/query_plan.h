#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "coordinator/search/query_input.h"
#include "coordinator/search/search_setup.h"
#include "coordinator/search/segment_matches.h"
#include "routing/probe_range.h"

namespace sivf {

// The queries of a batch wait for those at an earlier step, in this order, so
// that they share the messages of the later one.
enum class SearchStep : uint8_t {
  kTestOutlier,
  kRoute,          // The coordinator selects the lists of a round.
  kScanSeedLists,  // The nearest of them yield a threshold for the others.
  kScanLists,
  kScanUnrouted,  // The workers select the lists of a round, and scan them.
  kScanOutliers,
  kMergeTail,  // The last step.
};

struct ProbedList {
  ListId list_id = 0;
  uint32_t interval_index = 0;  // In the snapshot's SegmentLayout.
};

// Decides which lists one query scans next, and under which maximum key.
// Performs no I/O and reads no clock. Not thread-safe.
//
// A round scans the lists of a ProbeRange, which begins where that of the
// previous round ended. At kMergeTail, the matches include the lowest
// k + kSpareCandidateCount candidates of all probed lists, except spare ones
// above a predicted threshold.
class QueryPlan {
 public:
  // Retains both arguments.
  QueryPlan(const SearchSetup& setup, QueryInput& input);

  SearchStep GetNextStep() const { return step_; }
  QueryInput& GetInput() const { return *input_; }
  // Of the current or last round.
  ProbeRange GetRange() const { return range_; }
  uint32_t GetProbeCount() const { return range_.end; }
  bool IsRoutingShared() const { return is_routing_shared_; }
  SegmentMatches& GetMatches() { return matches_; }

  // Ends kTestOutlier.
  void RecordOutlierTest(bool is_outlier);

  // At kRoute: returns whether SelectThreshold and AssignLists require that the
  // input has the ranking of GetRange, and also its position.
  bool NeedsRanking() const;
  bool NeedsPosition() const;

  // These end kRoute, in this order. AssignLists takes time in proportion to
  // the lists and modifies only this plan, so it may run on another thread.
  void SelectThreshold();
  void AssignLists();

  // Ends kRoute instead. The workers route this round and all later ones.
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

 private:
  enum class ThresholdSource : uint8_t {
    kCandidates,  // Those of the earlier rounds, if there are enough.
    kPrediction,
    kSeedRound,
  };

  // Starts a round after which `probe_count` lists are scanned in all.
  void BeginRound(uint32_t probe_count);
  void FinishSeedScan();
  void FinishRound();

  // Returns how many lists the query probes in all, given the matches of those
  // so far. A result above the current count causes a further round.
  uint32_t ChooseProbeCount() const;

  // Returns whether a predicted threshold left too few candidates.
  bool CheckMisprediction();
  void TrainPredictor();

  void BeginOutlierStep();
  void FinishOutlierScan();

  const SearchSetup* setup_;
  QueryInput* input_;
  SearchStep step_ = SearchStep::kMergeTail;
  ProbeRange range_;
  ThresholdSource threshold_source_ = ThresholdSource::kCandidates;
  bool is_routing_shared_;
  bool is_outlier_ = false;
  std::vector<ProbedList> lists_;
  std::vector<ProbedList> deferred_lists_;  // They follow the seed round.
  SegmentMatches matches_;
};

// Owns one plan per input, at stable addresses.
class QueryPlans {
 public:
  QueryPlans(const SearchSetup& setup, std::span<QueryInput* const> inputs);

  std::vector<QueryPlan*> GetPointers();

  // Returns the index of the input of `plan`.
  size_t GetIndex(const QueryPlan& plan) const { return &plan - plans_.data(); }

 private:
  std::vector<QueryPlan> plans_;
};

std::vector<QueryInput*> GetInputs(std::span<QueryPlan* const> plans);

}  // namespace sivf
