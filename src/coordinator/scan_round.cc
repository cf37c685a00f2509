#include "coordinator/scan_round.h"

#include <algorithm>
#include <chrono>
#include <memory>
#include <numeric>
#include <utility>

#include "base/bytes.h"

namespace sivf {
namespace {

// Rough scan costs per vector component. They affect only replica choice and
// the delay of hedges.
using Picoseconds = std::chrono::duration<double, std::pico>;
constexpr Picoseconds kQuantizedComponentTime{12};
constexpr Picoseconds kExactComponentTime{200};

// Returns the number of rows that the round reads from each group.
std::vector<double> EstimateGroupRowCounts(const SegmentLayout& layout,
                                           const ScanRound& round) {
  std::vector<double> row_counts(layout.GetGroups().size());
  if (round.fingerprint.empty()) {
    const double probed_fraction = static_cast<double>(round.queries.size()) *
                                   round.probe_count / layout.GetMaxListCount();
    for (size_t i = 0; i < row_counts.size(); ++i) {
      row_counts[i] = probed_fraction * layout.GetGroups()[i].row_count;
    }
    return row_counts;
  }
  std::vector<uint32_t> probe_counts(layout.GetIntervalCount());
  for (const RoundQuery& query : round.queries) {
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
ReadTargets SelectTargets(const SegmentLayout& layout, const ScanRound& round) {
  const Picoseconds row_time =
      (round.options.is_exact ? kExactComponentTime : kQuantizedComponentTime) *
      layout.GetManifest()->settings().dimension();
  const std::vector<double> row_counts = EstimateGroupRowCounts(layout, round);
  ReadTargets targets;
  for (size_t i = 0; i < row_counts.size(); ++i) {
    if (row_counts[i] == 0) continue;
    targets.push_back(
        {&layout.GetGroups()[i],
         std::chrono::duration_cast<Duration>(row_time * row_counts[i])});
  }
  return targets;
}

// Returns the queries that it added to `scan`.
std::vector<const RoundQuery*> FillScan(const SegmentLayout& layout,
                                        const ScanRound& round,
                                        const ReadTargets& targets,
                                        proto::ScanQueries& scan) {
  scan.set_k(round.options.k);
  scan.set_is_exact(round.options.is_exact);
  scan.set_probe_count(round.probe_count);
  scan.set_disable_memoization(round.options.force_per_segment_routing);
  scan.set_fingerprint(round.fingerprint);
  scan.set_includes_attributes(round.options.includes_attributes);
  if (!round.options.compiled_filter.empty()) {
    scan.set_filter(round.options.compiled_filter);
  }

  std::vector<uint8_t> is_interval_held(layout.GetIntervalCount());
  for (const ReadTarget& target : targets) {
    for (const uint32_t interval : target.group->interval_indexes) {
      is_interval_held[interval] = 1;
    }
  }
  std::vector<const RoundQuery*> added;
  std::vector<ListId> list_ids;
  for (const RoundQuery& query : round.queries) {
    if (!round.fingerprint.empty()) {
      const size_t previous_count = list_ids.size();
      for (const ProbedList& list : query.lists) {
        if (is_interval_held[list.interval_index] != 0) {
          list_ids.push_back(list.list_id);
        }
      }
      if (list_ids.size() == previous_count) continue;
      scan.add_list_counts(list_ids.size() - previous_count);
    }
    scan.add_max_keys(query.max_key);
    added.push_back(&query);
  }
  *scan.mutable_list_ids() = ViewAsBytes(list_ids);
  std::string& vectors = *scan.mutable_vectors();
  vectors.reserve(added.size() * round.queries.front().vector.size_bytes());
  for (const RoundQuery* query : added) vectors += ViewAsBytes(query->vector);
  return added;
}

// Requires well-formed results.
void RecordAttributes(const proto::ScanResults& results,
                      const std::vector<const RoundQuery*>& queries) {
  const auto candidates = CopyFromBytes<Candidate>(results.candidates());
  for (size_t i = 0, index = 0; i < queries.size(); ++i) {
    const size_t end = index + results.candidate_counts(static_cast<int>(i));
    for (; index < end; ++index) {
      queries[i]->matches->attribute_records.emplace_back(
          candidates[index].id,
          GetAttributeRecord(results.attribute_records(), index));
    }
  }
}

absl::Status RecordResults(const proto::ScanResults& results,
                           const std::vector<const RoundQuery*>& queries) {
  const auto& counts = results.candidate_counts();
  std::string_view candidates = results.candidates();
  if (std::cmp_not_equal(counts.size(), queries.size()) ||
      results.scanned_row_counts_size() != counts.size() ||
      std::accumulate(counts.begin(), counts.end(), size_t{0}) *
              sizeof(Candidate) !=
          candidates.size()) {
    return absl::UnavailableError("a worker's scan results are malformed");
  }
  for (int i = 0; i < counts.size(); ++i) {
    SegmentMatches& matches = *queries[i]->matches;
    const size_t byte_count = counts[i] * sizeof(Candidate);
    if (byte_count > 0) {
      matches.candidate_arrays.push_back(candidates.substr(0, byte_count));
    }
    candidates.remove_prefix(byte_count);
    matches.result.stats.routing_count += results.routing_count();
    matches.result.stats.scanned_row_count += results.scanned_row_counts(i);
    matches.probed_row_count += results.scanned_row_counts(i);
  }
  if (!results.attribute_records().empty()) RecordAttributes(results, queries);
  return absl::OkStatus();
}

void RecordMissingSegments(const SegmentReadOutcome& outcome,
                           const ScanRound& round, const RoundQuery& query) {
  for (const proto::SegmentInfo* segment : outcome.missing_segments) {
    if (round.fingerprint.empty() ||
        std::ranges::any_of(query.lists, [&](const ProbedList& list) {
          return segment->list_begin() <= list.list_id &&
                 list.list_id < segment->list_end();
        })) {
      query.matches->result.missing_segment_ids.push_back(
          segment->segment_id());
    }
  }
}

}  // namespace

Task<absl::Status> RunScanRound(FanoutDriver& fanout, const ReadScope& scope,
                                const ScanRound& round) {
  std::vector<std::vector<const RoundQuery*>> queries_by_request;
  SIVF_CO_ASSIGN_OR_RETURN(
      SegmentReadOutcome read_outcome,
      co_await fanout.ReadSegments(
          scope, SelectTargets(*scope.layout, round), round.deadline,
          [&](const ReadTargets& targets, proto::ReadSegmentsRequest& request) {
            queries_by_request.push_back(FillScan(*scope.layout, round, targets,
                                                  *request.mutable_scan()));
          }));
  const auto outcome =
      std::make_shared<const SegmentReadOutcome>(std::move(read_outcome));
  for (const RoundQuery& query : round.queries) {
    query.matches->outcomes.push_back(outcome);
    RecordMissingSegments(*outcome, round, query);
  }
  for (size_t i = 0; i < outcome->requests.size(); ++i) {
    const SegmentReadOutcome::Request& request = outcome->requests[i];
    if (!request.is_retry) {
      for (const RoundQuery* query : queries_by_request[i]) {
        query->matches->asked_node_ids.push_back(request.node_id);
      }
    }
    if (request.response.has_value()) {
      SIVF_CO_RETURN_IF_ERROR(
          RecordResults(request.response->scan(), queries_by_request[i]));
    }
  }
  co_return absl::OkStatus();
}

}  // namespace sivf
