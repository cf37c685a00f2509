#include "coordinator/fanout/scan_round.h"

#include <algorithm>
#include <chrono>
#include <numeric>
#include <optional>
#include <utility>

#include "base/bytes.h"
#include "coordinator/fanout/scan_cost.h"
#include "metadata/candidate_encoding.h"

namespace sivf {
namespace {

bool HasRoutedLists(SearchStep step) {
  return step == SearchStep::kScanSeedLists || step == SearchStep::kScanLists;
}

// Returns the number of rows that the round reads from each group.
std::vector<double> EstimateGroupRowCounts(const ScanRound& round,
                                           std::span<QueryPlan* const> plans) {
  const SegmentLayout& layout = round.setup.layout;
  std::vector<double> row_counts(layout.GetGroups().size());
  if (!HasRoutedLists(round.step)) {
    std::vector<double> list_counts(layout.GetModelRowCounts().size());
    for (const QueryPlan* plan : plans) {
      for (size_t model = 0; model < list_counts.size(); ++model) {
        list_counts[model] += plan->GetModelRange(model).GetSize();
      }
    }
    for (size_t i = 0; i < row_counts.size(); ++i) {
      const SegmentGroup& group = layout.GetGroups()[i];
      row_counts[i] = list_counts[group.model_index] /
                      layout.GetMaxListCount() *
                      static_cast<double>(group.row_count);
    }
    return row_counts;
  }
  std::vector<uint32_t> probe_counts(layout.GetIntervalCount());
  for (const QueryPlan* plan : plans) {
    for (const ProbedList& list : plan->GetLists()) {
      ++probe_counts[list.interval_index];
    }
  }
  for (uint32_t interval = 0; interval < probe_counts.size(); ++interval) {
    if (probe_counts[interval] == 0) continue;
    for (const SegmentLayout::Share& share : layout.GetShares(interval)) {
      row_counts[share.group_index] += probe_counts[interval] * share.row_count;
    }
  }
  return row_counts;
}

// Omits the groups that are known to hold none of the probed lists.
ReadTargets SelectTargets(const ScanRound& round,
                          std::span<QueryPlan* const> plans) {
  const SegmentLayout& layout = round.setup.layout;
  const Picoseconds row_time = EstimateRowScanTime(
      round.is_exact, round.scope.snapshot.manifest->settings().dimension());
  const std::vector<double> row_counts = EstimateGroupRowCounts(round, plans);
  ReadTargets targets;
  for (size_t i = 0; i < row_counts.size(); ++i) {
    if (row_counts[i] == 0) continue;
    targets.push_back(
        {&layout.GetGroups()[i],
         std::chrono::duration_cast<Duration>(row_time * row_counts[i])});
  }
  return targets;
}

bool ReadsModel(const QueryPlan& plan, uint32_t model_index) {
  return plan.GetModelRange(model_index).end > 0;
}

// Returns whether `plan` reads `segment` in `round`.
bool ReadsSegment(const ScanRound& round, const QueryPlan& plan,
                  const proto::SegmentInfo& segment) {
  if (!HasRoutedLists(round.step)) {
    return ReadsModel(plan,
                      round.setup.layout.FindModelIndex(segment.fingerprint()));
  }
  const auto [begin, end] = round.setup.layout.FindIntervals(segment);
  return std::ranges::any_of(plan.GetLists(), [&](const ProbedList& list) {
    return begin <= list.interval_index && list.interval_index < end;
  });
}

// Removes and returns the targets that the round must not ask. Splits a group
// of which only parts are excluded.
ReadTargets TakeExcludedTargets(const ScanRound& round,
                                std::span<QueryPlan* const> plans,
                                ReadTargets& targets) {
  if (round.excluded.groups.empty()) return {};
  const auto is_excluded = [&](const SegmentGroup& group) {
    return std::ranges::count(round.excluded.groups, &group) > 0;
  };
  const auto is_needed = [&](const proto::SegmentInfo* segment) {
    return std::ranges::any_of(plans, [&](const QueryPlan* plan) {
      return ReadsSegment(round, *plan, *segment);
    });
  };
  for (const ReadTarget& target : std::exchange(targets, {})) {
    if (std::ranges::any_of(target.group->created_parts, is_excluded)) {
      std::ranges::copy(SplitTarget(target, is_needed),
                        std::back_inserter(targets));
    } else {
      targets.push_back(target);
    }
  }
  ReadTargets excluded;
  std::erase_if(targets, [&](const ReadTarget& target) {
    if (!is_excluded(*target.group)) return false;
    excluded.push_back(target);
    return true;
  });
  return excluded;
}

// Returns for each interval whether one of `targets` may have rows in it.
std::vector<uint8_t> MarkIntervals(const SegmentLayout& layout,
                                   const ReadTargets& targets) {
  std::vector<uint8_t> is_interval_held(layout.GetIntervalCount());
  for (const ReadTarget& target : targets) {
    for (const uint32_t interval : target.group->interval_indexes) {
      is_interval_held[interval] = 1;
    }
  }
  return is_interval_held;
}

bool IsWellFormed(const proto::ScanResults& results, size_t query_count) {
  const auto& counts = results.candidate_counts();
  return std::cmp_equal(counts.size(), query_count) &&
         results.scanned_row_counts_size() == counts.size() &&
         results.removed_keys_size() == results.removed_key_queries_size() &&
         std::ranges::is_sorted(results.removed_key_queries()) &&
         std::cmp_equal(
             std::accumulate(counts.begin(), counts.end(), size_t{0}),
             results.candidates().ids_size());
}

// Adds the results of the request's query number `position`, whose candidates
// begin at `first_candidate`.
void RecordResults(const proto::ScanResults& results,
                   std::span<const Candidate> all_candidates, int position,
                   size_t first_candidate, SegmentMatches& matches) {
  matches.scanned_row_count += results.scanned_row_counts(position);
  matches.routing_count += results.routing_count();
  const auto candidates = all_candidates.subspan(
      first_candidate, results.candidate_counts(position));
  matches.candidates.insert(matches.candidates.end(), candidates.begin(),
                            candidates.end());
  const auto& removed_queries = results.removed_key_queries();
  const auto [begin, end] = std::ranges::equal_range(
      removed_queries, static_cast<uint32_t>(position));
  for (auto query = begin; query != end; ++query) {
    matches.removed_keys.Offer(results.removed_keys(
        static_cast<int>(query - removed_queries.begin())));
  }
  if (results.attribute_records().empty()) return;
  for (size_t index = first_candidate;
       const Candidate& candidate : candidates) {
    matches.attribute_records.emplace_back(
        candidate.id, GetAttributeRecord(results.attribute_records(), index++));
  }
}

// Sends one count if it describes all `ranges`.
void SetProbeRanges(std::span<const ProbeRange* const> ranges,
                    proto::ScanQueries& scan) {
  const ProbeRange first{0, ranges.front()->end};
  if (std::ranges::all_of(
          ranges, [&](const ProbeRange* range) { return *range == first; })) {
    return scan.set_probe_count(first.end);
  }
  for (const ProbeRange* range : ranges) {
    scan.add_probe_begins(range->begin);
    scan.add_probe_ends(range->end);
    scan.add_probe_skipped_bits(range->skipped_bits);
  }
}

// Maps the queries of one round to its requests, and the responses back.
class RoundQueries {
 public:
  RoundQueries(const ScanRound& round, std::span<QueryPlan* const> plans,
               ReadTargets excluded_targets)
      : round_(round),
        has_lists_(HasRoutedLists(round.step)),
        excluded_targets_(std::move(excluded_targets)) {
    queries_.reserve(plans.size());
    for (QueryPlan* plan : plans) {
      queries_.push_back({plan, plan->ComputeMaxKey()});
    }
  }

  // Returns whether a plan whose step has not ended reads `segment`.
  bool NeedsSegment(const proto::SegmentInfo& segment) const {
    return std::ranges::any_of(queries_, [&](const Query& query) {
      return query.plan != nullptr &&
             ReadsSegment(round_, *query.plan, segment);
    });
  }

  // Call it in the order of SegmentReadOutcome::requests.
  void FillRequest(const ReadTargets& targets, proto::ScanQueries& scan);

  // Ends the step of the plans that await no segment in `outcome`, and with
  // `is_final` of all others too. Appends those plans to `finished`.
  absl::Status FinishQueries(const SegmentReadOutcome& outcome, bool is_final,
                             std::vector<QueryPlan*>& finished);

  // Appends to `forks` a fork of each waiting plan, whose step has ended with
  // `outcome`.
  absl::Status ForkQueries(const SegmentReadOutcome& outcome,
                           std::vector<QueryPlan*>& forks) const;

  // Supersedes the waiting plans, and appends them to `finished`.
  void SupersedeQueries(std::vector<QueryPlan*>& finished);

 private:
  struct Query {
    QueryPlan* plan = nullptr;  // Null once its step has ended.
    double max_key = 0;
  };

  // Per query; present for those whose step ends.
  using RoundMatches = std::vector<std::optional<SegmentMatches>>;

  absl::Status CollectMatches(const SegmentReadOutcome& outcome,
                              RoundMatches& matches) const;
  void RecordMissingSegments(const ReadTargets& targets,
                             const absl::Status& error, const QueryPlan& plan,
                             SegmentMatches& matches) const;

  const ScanRound& round_;
  const bool has_lists_;
  const ReadTargets excluded_targets_;
  std::vector<Query> queries_;
  // Per request, indexes into `queries_`.
  std::vector<std::vector<uint32_t>> request_queries_;
};

void RoundQueries::FillRequest(const ReadTargets& targets,
                               proto::ScanQueries& scan) {
  const SearchOptions& options = round_.setup.options;
  scan.set_k(round_.setup.GetCandidateCount());
  scan.set_is_exact(round_.is_exact);
  scan.set_disable_memoization(options.force_per_segment_routing);
  const uint32_t model_index = targets.front().group->model_index;
  if (has_lists_) {
    scan.set_fingerprint(round_.setup.models[model_index]->GetFingerprint());
  }
  scan.set_includes_attributes(options.includes_attributes);
  if (options.only_attribute_name.has_value()) {
    scan.set_only_attribute_name(*options.only_attribute_name);
  }
  scan.set_includes_removed_keys(round_.setup.rule.has_value() &&
                                 round_.setup.rule->reads_removed_keys &&
                                 !round_.is_exact);
  scan.set_is_calibration(options.is_calibration);
  scan.set_is_background(options.is_background);
  if (!options.compiled_filter.empty())
    scan.set_filter(options.compiled_filter);

  const std::vector<uint8_t> is_interval_held =
      MarkIntervals(round_.setup.layout, targets);
  std::vector<uint32_t>& indexes = request_queries_.emplace_back();
  indexes.reserve(queries_.size());
  std::vector<ListId> list_ids;
  size_t list_count = 0;
  for (uint32_t index = 0; index < queries_.size(); ++index) {
    // A retry concerns only segments that were missing at every FinishQueries.
    if (queries_[index].plan == nullptr) continue;
    if (has_lists_) {
      const std::span<const ProbedList> lists =
          queries_[index].plan->GetLists();
      const size_t begin = list_count;
      list_ids.resize(std::max(list_ids.size(), begin + lists.size()));
      // Branch-free, since the outcome is unpredictable.
      for (const ProbedList& list : lists) {
        list_ids[list_count] = list.list_id;
        list_count += is_interval_held[list.interval_index];
      }
      if (list_count == begin) continue;
      scan.add_list_counts(list_count - begin);
    } else if (!ReadsModel(*queries_[index].plan, model_index)) {
      continue;
    }
    scan.add_max_keys(queries_[index].max_key);
    const ScanMargins& margins = queries_[index].plan->GetMargins();
    scan.add_list_margins(margins.list);
    scan.add_row_margins(margins.row);
    scan.add_refinement_margins(margins.refinement);
    scan.add_cutoffs(margins.cutoff);
    indexes.push_back(index);
  }
  list_ids.resize(list_count);
  *scan.mutable_list_ids() = ViewAsBytes(list_ids);
  std::string& vectors = *scan.mutable_vectors();
  std::vector<const ProbeRange*> ranges;
  ranges.reserve(indexes.size());
  for (const uint32_t index : indexes) {
    const QueryPlan& plan = *queries_[index].plan;
    const std::string_view bytes = ViewAsBytes(plan.GetInput().vector);
    vectors.reserve(indexes.size() * bytes.size());
    vectors += bytes;
    ranges.push_back(&plan.GetModelRange(model_index));
  }
  if (ranges.empty()) return;
  // With list IDs, the worker uses the count only to estimate its work.
  if (has_lists_) return scan.set_probe_count(ranges.front()->GetSize());
  SetProbeRanges(ranges, scan);
}

absl::Status RoundQueries::FinishQueries(const SegmentReadOutcome& outcome,
                                         bool is_final,
                                         std::vector<QueryPlan*>& finished) {
  const std::vector<uint8_t> is_interval_missing =
      MarkIntervals(round_.setup.layout, outcome.missing_targets);
  const auto is_missing = [&](const ProbedList& list) {
    return is_interval_missing[list.interval_index] != 0;
  };
  RoundMatches matches(queries_.size());
  for (size_t index = 0; index < queries_.size(); ++index) {
    const QueryPlan* plan = queries_[index].plan;
    if (plan == nullptr) continue;
    const bool lacks_segments =
        !outcome.missing_targets.empty() &&
        (!has_lists_ || std::ranges::any_of(plan->GetLists(), is_missing));
    if (lacks_segments && !is_final) continue;
    SegmentMatches& query_matches = matches[index].emplace();
    if (lacks_segments) {
      RecordMissingSegments(outcome.missing_targets, outcome.last_error, *plan,
                            query_matches);
    }
    RecordMissingSegments(excluded_targets_, round_.excluded.last_error, *plan,
                          query_matches);
  }
  SIVF_RETURN_IF_ERROR(CollectMatches(outcome, matches));
  for (size_t index = 0; std::optional<SegmentMatches> & scanned : matches) {
    QueryPlan*& plan = queries_[index++].plan;
    if (!scanned.has_value()) continue;
    plan->RecordScan(*std::move(scanned));
    finished.push_back(std::exchange(plan, nullptr));
  }
  return absl::OkStatus();
}

absl::Status RoundQueries::ForkQueries(const SegmentReadOutcome& outcome,
                                       std::vector<QueryPlan*>& forks) const {
  RoundQueries forked = *this;
  for (Query& query : forked.queries_) {
    if (query.plan != nullptr) query.plan = round_.plans.ForkPlan(*query.plan);
  }
  return forked.FinishQueries(outcome, /*is_final=*/true, forks);
}

void RoundQueries::SupersedeQueries(std::vector<QueryPlan*>& finished) {
  for (Query& query : queries_) {
    if (query.plan == nullptr) continue;
    query.plan->Supersede();
    finished.push_back(std::exchange(query.plan, nullptr));
  }
}

absl::Status RoundQueries::CollectMatches(const SegmentReadOutcome& outcome,
                                          RoundMatches& matches) const {
  for (size_t i = 0; i < outcome.requests.size(); ++i) {
    const SegmentReadOutcome::Request& request = outcome.requests[i];
    const proto::ScanResults* results =
        request.response.has_value() ? &request.response->scan() : nullptr;
    if (results != nullptr &&
        !IsWellFormed(*results, request_queries_[i].size())) {
      return absl::UnavailableError("a worker's scan results are malformed");
    }
    std::vector<Candidate> candidates;
    if (results != nullptr) {
      SIVF_ASSIGN_OR_RETURN(candidates,
                            DecodeCandidates(results->candidates()));
    }
    size_t first_candidate = 0;
    for (int position = 0; const uint32_t index : request_queries_[i]) {
      std::optional<SegmentMatches>& query_matches = matches[index];
      if (query_matches.has_value() && !request.is_retry) {
        // The first requests to one node are adjacent.
        std::vector<NodeId>& node_ids = query_matches->asked_node_ids;
        if (node_ids.empty() || node_ids.back() != request.node_id) {
          node_ids.push_back(request.node_id);
        }
      }
      if (results == nullptr) continue;
      if (query_matches.has_value()) {
        RecordResults(*results, candidates, position, first_candidate,
                      *query_matches);
      }
      first_candidate += results->candidate_counts(position++);
    }
  }
  return absl::OkStatus();
}

void RoundQueries::RecordMissingSegments(const ReadTargets& targets,
                                         const absl::Status& error,
                                         const QueryPlan& plan,
                                         SegmentMatches& matches) const {
  for (const proto::SegmentInfo* segment : GetSegments(targets)) {
    matches.unanswered_segment_ids.push_back(segment->segment_id());
    if (ReadsSegment(round_, plan, *segment)) {
      matches.missing_segment_ids.push_back(segment->segment_id());
      matches.last_error.Update(error);
    }
  }
}

// Returns the groups that forks at `outcome` must not ask.
ExcludedGroups ExcludeMissingGroups(ExcludedGroups excluded,
                                    const SegmentReadOutcome& outcome) {
  for (const ReadTarget& target : outcome.missing_targets) {
    excluded.groups.push_back(target.group);
  }
  excluded.last_error.Update(outcome.last_error);
  return excluded;
}

}  // namespace

Task<absl::Status> RunScanRound(
    const ScanRound& round, std::vector<QueryPlan*> plans,
    std::vector<QueryPlan*>& finished,
    absl::FunctionRef<void()> handle_early_finish,
    absl::FunctionRef<void(std::vector<QueryPlan*>, ExcludedGroups)>
        handle_forks) {
  const StageTimer timer(round.context.loop, round.durations);
  ReadTargets targets = SelectTargets(round, plans);
  RoundQueries queries(round, plans,
                       TakeExcludedTargets(round, plans, targets));
  absl::Status status;
  const auto finish_answered = [&](const SegmentReadOutcome& outcome) {
    status.Update(queries.FinishQueries(outcome, /*is_final=*/false, finished));
    if (!finished.empty()) handle_early_finish();
  };
  FanoutDriver::StragglerHandler stragglers{round.straggler_delay_factor,
                                            finish_answered};
  std::optional<size_t> forked_missing_count;
  // A seed round ends early by itself, and the next one repeats it.
  if (round.setup.options.allow_partial &&
      round.step != SearchStep::kScanSeedLists) {
    stragglers.handle_overdue_outcome = [&](const SegmentReadOutcome& outcome) {
      finish_answered(outcome);
      std::vector<QueryPlan*> forks;
      status.Update(queries.ForkQueries(outcome, forks));
      forked_missing_count = GetSegments(outcome.missing_targets).size();
      handle_forks(std::move(forks),
                   ExcludeMissingGroups(round.excluded, outcome));
    };
  }
  SIVF_CO_ASSIGN_OR_RETURN(
      const SegmentReadOutcome outcome,
      co_await round.context.fanout.ReadSegments(
          round.scope, std::move(targets), round.deadline,
          [&](const proto::SegmentInfo* segment) {
            return queries.NeedsSegment(*segment);
          },
          [&](const ReadTargets& held, proto::ReadSegmentsRequest& request) {
            queries.FillRequest(held, *request.mutable_scan());
          },
          std::move(stragglers)));
  SIVF_CO_RETURN_IF_ERROR(status);
  if (forked_missing_count == GetSegments(outcome.missing_targets).size()) {
    queries.SupersedeQueries(finished);
  }
  co_return queries.FinishQueries(outcome, /*is_final=*/true, finished);
}

}  // namespace sivf
