// Decides which lists a search without an explicit nprobe scans. It estimates
// each list's share of the query's true top k, and adds lists until the others
// hold at most an allowed share. See docs/recall.md.

#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "kernels/top_k.h"
#include "probing/hit_features.h"
#include "probing/list_ranking.h"
#include "probing/list_statistics.h"

namespace sivf {

// A search whose lists yield fewer than k rows multiplies them by this factor.
inline constexpr uint32_t kWideningFactor = 4;

// Up to this size, probing every list costs less than a round trip.
inline constexpr uint64_t kMaxExhaustiveRowCount = 2000;

// The features read up to this many lists.
inline constexpr size_t kMinRankingDepth = 32;

inline constexpr uint32_t kCalibrationK = 50;

// Calibration also fits a margin for each of these values of k.
inline constexpr std::array<uint32_t, 12> kReplayedKs = {
    1, 3, 10, 22, kCalibrationK, 100, 200, 450, 1000, 2200, 4700, 10000};

// Values of ProbeGoal::calibrated_margin.
inline constexpr float kMinCalibratedMargin = -2;
// Under kDot, unusual queries are harder to tell from ordinary ones.
inline constexpr float kMinDotMargin = 0.5;
inline constexpr float kUncalibratedMargin = 1.5;
inline constexpr float kMaxCalibratedMargin = 6;
// A margin above the first shows that the estimate is unreliable. So it also
// sets a least number of lists, which is all of them at the second.
inline constexpr float kMaxReliableMargin = 3.5;
inline constexpr float kExhaustiveMargin = 14;

struct ProbeGoal {
  uint32_t k = 1;
  bool has_filter = false;
  // The share of the top k that may lie in lists that are skipped.
  double allowed_miss_share = 0;
  // For an ordinary search, the true share is 2 to this power times the
  // estimate.
  float calibrated_margin = kUncalibratedMargin;
  // Whether enough rows to empty a list may have been removed.
  bool may_lack_rows = false;
  // Whether `may_lack_rows` may be wrongly false. The hits are then checked as
  // if it were true, but hits without a list do not double the lists: that
  // would double the load of every collection during a rolling upgrade.
  bool has_incomplete_row_history = false;
  // Empty, or for each of kReplayedKs a lower limit of `calibrated_margin`.
  std::span<const float> replayed_margins;
  // The mean lists of calibration's top-50 searches, or 0 if it is unknown.
  size_t calibrated_probe_count = 0;
};

// Returns how many of the lowest candidates the rule reads. With fewer, the
// lists in which they lie would say too little about its estimate.
uint32_t GetSampleSize(uint32_t k);

// What the completed rounds of a query have scanned and found.
struct ProbeProgress {
  // Requires ascending `ranks`.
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
  std::vector<double> sample_keys;  // Ascending.
  // The sample and the number of scanned lists before the latest round.
  std::vector<double> previous_sample_keys;
  size_t previous_list_count = 0;
};

struct ProbeDecision {
  enum class Action : uint8_t {
    kFinish,
    kScan,        // Scan `ranks`, then decide again.
    kScanAll,     // Scan all other lists, in any order, and finish.
    kRankDeeper,  // Rank `depth` lists, then decide again.
  };

  friend bool operator==(const ProbeDecision&, const ProbeDecision&) = default;

  Action action = Action::kFinish;
  std::vector<uint32_t> ranks;  // Ascending, not empty and not yet scanned.
  size_t depth = 0;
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
