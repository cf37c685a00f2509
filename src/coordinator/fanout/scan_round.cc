#include "coordinator/fanout/scan_round.h"

#include <algorithm>
#include <chrono>
#include <numeric>
#include <utility>

#include "base/async.h"
#include "base/bytes.h"
#include "metadata/candidate_encoding.h"

namespace sivf {
namespace {

// Rough scan costs per vector component. They affect only replica choice and
// the delay of hedges.
using Picoseconds = std::chrono::duration<double, std::pico>;
constexpr Picoseconds kQuantizedComponentTime{12};
constexpr Picoseconds kExactComponentTime{200};

// Returns the number of rows that the round reads from each group.
std::vector<double> EstimateGroupRowCounts(const ScanRound& round,
                                           const ActiveQueries& queries) {
  const SegmentLayout& layout = *round.scope.layout;
  std::vector<double> row_counts(layout.GetGroups().size());
  if (round.fingerprint.empty()) {
    const double probed_fraction = static_cast<double>(queries.size()) *
                                   queries.front().result.stats.probe_count /
                                   layout.GetMaxListCount();
    for (size_t i = 0; i < row_counts.size(); ++i) {
      row_counts[i] = probed_fraction * layout.GetGroups()[i].row_count;
    }
    return row_counts;
  }
  std::vector<uint32_t> probe_counts(layout.GetIntervalCount());
  for (const ActiveQuery& query : queries) {
    for (const ProbedList& list : query.lists) {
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
                          const ActiveQueries& queries) {
  const SegmentLayout& layout = *round.scope.layout;
  const Picoseconds row_time =
      (round.options.is_exact ? kExactComponentTime : kQuantizedComponentTime) *
      layout.GetManifest()->settings().dimension();
  const std::vector<double> row_counts = EstimateGroupRowCounts(round, queries);
  ReadTargets targets;
  for (size_t i = 0; i < row_counts.size(); ++i) {
    if (row_counts[i] == 0) continue;
    targets.push_back(
        {&layout.GetGroups()[i],
         std::chrono::duration_cast<Duration>(row_time * row_counts[i])});
  }
  return targets;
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
         std::cmp_equal(
             std::accumulate(counts.begin(), counts.end(), size_t{0}),
             results.candidates().ids_size());
}

// Adds the results of the request's query number `position`, whose candidates
// begin at `first_candidate`.
void RecordResults(const proto::ScanResults& results,
                   std::span<const Candidate> all_candidates, int position,
                   size_t first_candidate, ActiveQuery& query) {
  SegmentMatches& matches = query.matches;
  matches.probed_row_count += results.scanned_row_counts(position);
  query.result.stats.scanned_row_count += results.scanned_row_counts(position);
  query.result.stats.routing_count += results.routing_count();
  const auto candidates = all_candidates.subspan(
      first_candidate, results.candidate_counts(position));
  matches.candidates.insert(matches.candidates.end(), candidates.begin(),
                            candidates.end());
  if (results.attribute_records().empty()) return;
  for (size_t index = first_candidate;
       const Candidate& candidate : candidates) {
    matches.attribute_records.emplace_back(
        candidate.id, GetAttributeRecord(results.attribute_records(), index++));
  }
}

// Maps the queries of one round to its requests, and the responses back.
class RoundQueries {
 public:
  RoundQueries(const ScanRound& round, ActiveQueries queries)
      : round_(round),
        probe_count_(queries.front().result.stats.probe_count),
        queries_(std::move(queries)),
        is_taken_(queries_.size()) {
    max_keys_.reserve(queries_.size());
    for (ActiveQuery& query : queries_) {
      max_keys_.push_back(query.matches.KeepLowest(round.options.k));
    }
  }

  // Call it in the order of SegmentReadOutcome::requests.
  void FillRequest(const ReadTargets& targets, proto::ScanQueries& scan);

  // Removes and returns the queries that lack no segment in `outcome`, and with
  // `is_final` all others too.
  absl::StatusOr<ActiveQueries> TakeQueries(const SegmentReadOutcome& outcome,
                                            bool is_final);

 private:
  bool IsRoutingShared() const { return !round_.fingerprint.empty(); }
  void RecordMissingSegments(const SegmentReadOutcome& outcome,
                             ActiveQuery& query) const;

  const ScanRound& round_;
  const uint32_t probe_count_;
  ActiveQueries queries_;
  // Per query.
  std::vector<double> max_keys_;
  std::vector<uint8_t> is_taken_;
  // Per request, indexes into `queries_`.
  std::vector<std::vector<uint32_t>> request_queries_;
};

void RoundQueries::FillRequest(const ReadTargets& targets,
                               proto::ScanQueries& scan) {
  const SearchOptions& options = round_.options;
  scan.set_k(options.k);
  scan.set_is_exact(options.is_exact);
  scan.set_probe_count(probe_count_);
  scan.set_disable_memoization(options.force_per_segment_routing);
  scan.set_fingerprint(round_.fingerprint);
  scan.set_scans_outliers(round_.scans_outliers);
  scan.set_includes_attributes(options.includes_attributes);
  scan.set_is_calibration(options.is_calibration);
  if (!options.compiled_filter.empty())
    scan.set_filter(options.compiled_filter);

  const std::vector<uint8_t> is_interval_held =
      MarkIntervals(*round_.scope.layout, targets);
  std::vector<uint32_t>& indexes = request_queries_.emplace_back();
  indexes.reserve(queries_.size());
  std::vector<ListId> list_ids;
  size_t list_count = 0;
  for (uint32_t index = 0; index < queries_.size(); ++index) {
    // A retry concerns only segments that were missing at every TakeQueries.
    if (is_taken_[index] != 0) continue;
    if (IsRoutingShared()) {
      const std::vector<ProbedList>& lists = queries_[index].lists;
      const size_t begin = list_count;
      list_ids.resize(std::max(list_ids.size(), begin + lists.size()));
      // Branch-free, since the outcome is unpredictable.
      for (const ProbedList& list : lists) {
        list_ids[list_count] = list.list_id;
        list_count += is_interval_held[list.interval_index];
      }
      if (list_count == begin) continue;
      scan.add_list_counts(list_count - begin);
    }
    scan.add_max_keys(max_keys_[index]);
    indexes.push_back(index);
  }
  list_ids.resize(list_count);
  *scan.mutable_list_ids() = ViewAsBytes(list_ids);
  std::string& vectors = *scan.mutable_vectors();
  for (const uint32_t index : indexes) {
    const std::string_view bytes = ViewAsBytes(queries_[index].input->vector);
    vectors.reserve(indexes.size() * bytes.size());
    vectors += bytes;
  }
}

absl::StatusOr<ActiveQueries> RoundQueries::TakeQueries(
    const SegmentReadOutcome& outcome, bool is_final) {
  const std::vector<uint8_t> is_interval_missing =
      MarkIntervals(*round_.scope.layout, outcome.missing_targets);
  const auto is_missing = [&](const ProbedList& list) {
    return is_interval_missing[list.interval_index] != 0;
  };
  ActiveQueries taken;
  taken.reserve(std::ranges::count(is_taken_, 0));
  std::vector<ActiveQuery*> taken_by_index(queries_.size());
  for (size_t index = 0; index < queries_.size(); ++index) {
    if (is_taken_[index] != 0) continue;
    ActiveQuery& query = queries_[index];
    if (!outcome.missing_targets.empty() &&
        (!IsRoutingShared() || std::ranges::any_of(query.lists, is_missing))) {
      if (!is_final) continue;
      RecordMissingSegments(outcome, query);
    }
    is_taken_[index] = 1;
    taken_by_index[index] = &taken.emplace_back(std::move(query));
  }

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
      ActiveQuery* query = taken_by_index[index];
      if (query != nullptr && !request.is_retry &&
          std::ranges::count(query->asked_node_ids, request.node_id) == 0) {
        query->asked_node_ids.push_back(request.node_id);
      }
      if (results == nullptr) continue;
      if (query != nullptr) {
        RecordResults(*results, candidates, position, first_candidate, *query);
      }
      first_candidate += results->candidate_counts(position++);
    }
  }
  return taken;
}

void RoundQueries::RecordMissingSegments(const SegmentReadOutcome& outcome,
                                         ActiveQuery& query) const {
  query.matches.last_error = outcome.last_error;
  for (const proto::SegmentInfo* segment :
       GetSegments(outcome.missing_targets)) {
    if (!IsRoutingShared() ||
        std::ranges::any_of(query.lists, [&](const ProbedList& list) {
          return segment->list_begin() <= list.list_id &&
                 list.list_id < segment->list_end();
        })) {
      query.matches.missing_segment_ids.push_back(segment->segment_id());
    }
  }
}

}  // namespace

Task<absl::Status> RunScanRound(ScanRound round, ActiveQueries queries,
                                SearchStage next_stage) {
  EventLoop& loop = round.context.loop;
  const MonotonicTime start_time = loop.GetTime();
  ReadTargets targets = SelectTargets(round, queries);
  RoundQueries round_queries(round, std::move(queries));
  TaskGroup stages(loop);
  absl::Status status;
  const auto pass_on = [&](const SegmentReadOutcome& outcome, bool is_final) {
    absl::StatusOr<ActiveQueries> taken =
        round_queries.TakeQueries(outcome, is_final);
    status.Update(taken.status());
    if (taken.ok() && !taken->empty()) {
      stages.Start(next_stage(*std::move(taken)));
    }
  };
  absl::StatusOr<SegmentReadOutcome> outcome =
      co_await round.context.fanout.ReadSegments(
          round.scope, std::move(targets), round.deadline,
          [&](const ReadTargets& held, proto::ReadSegmentsRequest& request) {
            round_queries.FillRequest(held, *request.mutable_scan());
          },
          {round.straggler_delay_factor,
           [&](const SegmentReadOutcome& partial_outcome) {
             pass_on(partial_outcome, /*is_final=*/false);
           }});
  round.durations.Record(loop.GetTime() - start_time);
  status.Update(outcome.status());
  if (outcome.ok()) pass_on(std::exchange(*outcome, {}), /*is_final=*/true);
  status.Update(co_await stages.Join());
  co_return status;
}

}  // namespace sivf
