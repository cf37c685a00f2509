// Decides which lists a search without an explicit nprobe scans. It estimates
// each list's share of the query's true top k, and adds lists until the others
// hold at most an allowed share. See docs/recall.md.

#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "kernels/top_k.h"
#include "probing/effort.h"
#include "probing/hit_features.h"
#include "probing/list_pruning.h"
#include "probing/list_ranking.h"
#include "probing/list_statistics.h"

namespace sivf {

// A search whose lists yield fewer than k rows multiplies them by this factor.
inline constexpr uint32_t kWideningFactor = 4;

// Up to this size, probing every list costs less than a round trip.
inline constexpr uint64_t kMaxExhaustiveRowCount = 2000;

// The features read up to this many lists.
inline constexpr size_t kMinRankingDepth = 32;

struct ProbeGoal {
  SearchClass GetClass(QueryType type) const {
    SearchClass search_class =
        request_class.value_or(SearchClass{FindBucket(k), has_filter});
    search_class.type = type;
    return search_class;
  }

  // Returns the level of `type` before any scan.
  EffortLevel GetLevel(QueryType type) const {
    return levels.GetLevel(GetClass(type), FindBucket(k));
  }

  // Returns the margins of the level of `type`. They are narrower than their
  // defaults only in a trial, in a large collection, or once audits of the
  // class have confirmed them.
  ScanMargins GetMargins(QueryType type) const;

  // Returns ScanMargins::cutoff for a first round of `probe_count` lists. It is
  // infinite unless the margins may be narrow.
  double ComputeCutoff(QueryType type, std::span<const ListRanking> rankings,
                       size_t probe_count) const;

  bool AllowsNarrowMargins(QueryType type) const;

  uint32_t k = 1;
  bool has_filter = false;
  // Whether enough rows to empty a list may have been removed.
  bool may_lack_rows = false;
  Metric metric = Metric::kL2;
  uint64_t calibrated_row_count = 0;  // That for which `levels` were fitted.
  double permitted_miss = 0;          // 1 - target recall.
  EffortLevels levels;
  size_t typical_probe_count = 0;  // 0 if it is unknown.
  // Present if the search is a round of a selection, whose `k` and filter may
  // differ from those of the request.
  std::optional<SearchClass> request_class;
  // That with which `levels` were fitted. Without one, the margins of lists
  // follow from `calibrated_row_count`.
  std::optional<ListPruning> pruning;
  // Unless 0, `levels` were fitted for SelectShardedLists on this many shards.
  size_t calibrated_shard_count = 0;
};

// Returns how many of the lowest candidates the rule reads. With fewer, the
// lists in which they lie would say too little about its estimate.
uint32_t GetSampleSize(uint32_t k);

// What the completed rounds of a query have scanned and found.
struct ProbeProgress {
  // Records a round. Requires ascending `ranks`.
  void MarkScanned(std::span<const uint32_t> ranks);

  // Takes the lowest candidates of all scanned lists, sorted by key.
  void RecordCandidates(std::span<const Candidate> candidates, uint32_t k);

  // By rank, up to the last scanned list. Empty before the first round.
  std::vector<bool> is_scanned;
  uint64_t match_count = 0;  // The rows of those lists that match the filter.
  // Absent while those lists have fewer than k rows. The rule computes the
  // selectivity itself.
  std::optional<ScanEvidence> evidence;
  // The same for the lowest GetSampleSize(k) rows, or as many as there are, and
  // the Candidate::list_index of each, ascending.
  std::optional<ScanEvidence> sample_evidence;
  std::vector<uint32_t> sample_list_indexes;
  std::vector<double> sample_distances;  // In any order.
  // Whether the scans have shown that hardly any row as near as the sample was
  // removed, although the collection may lack rows.
  bool has_intact_neighbors = false;
  // Whether they have shown the opposite. Both are false if they found hardly
  // any, but merges may have dropped some.
  bool has_removed_neighbors = false;
  uint32_t round_count = 0;
  QueryType query_type = QueryType::kOrdinary;  // That of the last decision.
};

struct ProbeDecision {
  enum class Action : uint8_t {
    kFinish,
    kScan,            // Scan `ranks`, then decide again.
    kScanAll,         // Scan all other lists, in any order, and finish.
    kScanAllExactly,  // Likewise for all lists, without the codes.
    kRankDeeper,      // Rank `depth` lists, then decide again.
  };

  friend bool operator==(const ProbeDecision&, const ProbeDecision&) = default;

  Action action = Action::kFinish;
  std::vector<uint32_t> ranks;  // Ascending, not empty and not yet scanned.
  size_t depth = 0;
  QueryType query_type = QueryType::kOrdinary;
  // Whether removed rows may have caused this further round, so that the cutoff
  // may have hidden many hits.
  bool distrusts_cutoff = false;
  // Whether this further round needs at least the default ScanMargins.
  bool distrusts_narrow_margins = false;
};

// Returns the share of the scanned lists' rows that match the filter. Requires
// a scanned list.
double EstimateSelectivity(std::span<const ListRanking> rankings,
                           std::span<const ListStatistics> models,
                           const ProbeProgress& progress);

// Returns how many lists to rank at first, if a top-50 search typically scans
// `typical_probe_count` lists.
size_t ChooseRankingDepth(const ProbeGoal& goal, size_t typical_probe_count,
                          size_t list_count);

// A pure function, with equal results on every instruction set. Takes one
// ranking per routing model of the snapshot, all of one depth or complete. A
// rank that any model needs is scanned in all of them.
ProbeDecision DecideProbes(std::span<const ListRanking> rankings,
                           std::span<const ListStatistics> models,
                           const ProbeGoal& goal,
                           const ProbeProgress& progress);

}  // namespace sivf
