#include "coordinator/fanout/tail_fanout.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <random>
#include <utility>

#include "base/bytes.h"
#include "coordinator/fanout/scan_cost.h"

namespace sivf {
namespace {

// A tail that fills fewer parts is scanned as fast without the round trip.
constexpr uint64_t kMinDividedPartCount = 4;

// A peer is late after this multiple of the duration of the local part, plus
// the allowance for the network.
constexpr int kHedgeFactor = 3;
constexpr Duration kHedgeAllowance = 20ms;

// Each part may return k rows per query, which the event loop collects.
constexpr size_t kMaxCandidateCount = size_t{1} << 20;

// The parts of one scan. Late responses keep it alive.
struct TailParts {
  struct Part {
    LogIndex index_begin = 0;
    LogIndex index_end = 0;
    bool is_awaited = false;  // From a peer.
    std::optional<proto::ScanTailResponse> response;
  };

  // The parts cover all log indexes, so they cover the tail of any node.
  TailParts(EventLoop& loop, const Snapshot& snapshot, size_t part_count)
      : parts(part_count), changed(loop) {
    for (size_t i = 1; i < part_count; ++i) {
      parts[i - 1].index_end = parts[i].index_begin =
          snapshot.tail.GetInsertIndex(snapshot.tail.GetStoredRowCount() * i /
                                       part_count);
    }
    parts.back().index_end = snapshot.index + 1;
  }

  // Returns a part without a response, preferably one that no peer is scanning.
  Part* FindUnfinishedPart() {
    Part& part = *std::ranges::min_element(parts, {}, [](const Part& part) {
      return std::pair(part.response.has_value(), part.is_awaited);
    });
    return part.response.has_value() ? nullptr : &part;
  }

  std::vector<Part> parts;
  Notifier changed;
};

void SelectPart(const TailParts::Part& part, proto::ScanTailRequest& request) {
  request.set_index_begin(part.index_begin);
  request.set_index_end(part.index_end);
}

proto::ScanTailRequest MakeRequest(const Snapshot& snapshot,
                                   const SearchOptions& options,
                                   std::span<QueryPlan* const> plans) {
  proto::ScanTailRequest request;
  request.set_collection_id(snapshot.collection_id);
  request.set_snapshot_index(snapshot.index);
  request.set_k(options.k + options.max_held_out_count);
  *request.mutable_vectors() =
      ViewAsBytes(GatherVectors(GetInputs(plans)).values);
  request.set_filter(options.compiled_filter);
  // A query that loses more than its spare candidates is repeated anyway.
  for (QueryPlan* plan : plans) request.add_max_keys(plan->ComputeMaxKey());
  return request;
}

TailFanout::QueryCandidates CollectCandidates(const TailParts& scan,
                                              int query_count) {
  TailFanout::QueryCandidates candidates(query_count);
  for (int index = 0; index < query_count; ++index) {
    for (const TailParts::Part& part : scan.parts) {
      std::ranges::copy(DecodeTailCandidates(part.response->candidates(index)),
                        std::back_inserter(candidates[index]));
    }
  }
  return candidates;
}

}  // namespace

Task<absl::StatusOr<TailFanout::QueryCandidates>> TailFanout::ScanBacklog(
    const Snapshot& snapshot, const SearchOptions& options,
    std::span<QueryPlan* const> plans, MonotonicTime deadline) {
  // The parts would run on the query threads.
  if (options.is_background || plans.empty()) co_return QueryCandidates();
  std::vector<NodeId> peers = SelectPeers(snapshot);
  if (peers.size() * plans.size() * options.k > kMaxCandidateCount) {
    peers.clear();
  }
  if (peers.empty() && snapshot.tail.GetStoredRowCount() <=
                           GetTailSliceRowCount(options.filter_clause_count +
                                                options.filter_element_count)) {
    co_return QueryCandidates();
  }
  EventLoop& loop = node_.loop;
  const MonotonicTime start_time = loop.GetTime();
  proto::ScanTailRequest request = MakeRequest(snapshot, options, plans);
  const auto scan =
      std::make_shared<TailParts>(loop, snapshot, peers.size() + 1);
  for (size_t i = 0; i < peers.size(); ++i) {
    TailParts::Part& part = scan->parts[i];
    part.is_awaited = true;
    SelectPart(part, request);
    Spawn(loop, node_.GetRpc().Call(peers[i], kScanTail, request, deadline),
          [this, scan, &part, query_count = request.max_keys_size()](
              absl::StatusOr<proto::ScanTailResponse> response) {
            part.is_awaited = false;
            if (response.ok() && response->candidates_size() == query_count &&
                !part.response.has_value()) {
              part.response = *std::move(response);
              ++metrics_.remote_tail_part_count;
            }
            scan->changed.NotifyAll();
          });
  }

  std::optional<MonotonicTime> hedge_time;
  while (TailParts::Part* part = scan->FindUnfinishedPart()) {
    if (part->is_awaited && loop.GetTime() < hedge_time) {
      co_await scan->changed.WaitUntil(*hedge_time);
      continue;
    }
    SelectPart(*part, request);
    SIVF_CO_ASSIGN_OR_RETURN(part->response, co_await scanner_.ScanPart(
                                                 snapshot, request, deadline));
    ++metrics_.local_tail_part_count;
    hedge_time = hedge_time.value_or(
        start_time + std::min(kHedgeAllowance + (kHedgeFactor *
                                                 (loop.GetTime() - start_time)),
                              (deadline - start_time) / 2));
  }
  co_return CollectCandidates(*scan, request.max_keys_size());
}

std::vector<NodeId> TailFanout::SelectPeers(const Snapshot& snapshot) {
  const uint64_t max_part_count = snapshot.tail.GetStoredRowCount() *
                                  snapshot.manifest->settings().dimension() *
                                  sizeof(float) / min_part_bytes_;
  if (max_part_count < kMinDividedPartCount) return {};
  std::vector<NodeId> peers;
  for (const auto& [node_id, member] : directory_.GetView()->members) {
    if (member.is_live && member.AcceptsSegments() &&
        node_id != node_.node_id) {
      peers.push_back(node_id);
    }
  }
  if (peers.size() >= max_part_count) {
    std::ranges::shuffle(peers,
                         std::minstd_rand(node_.loop.GenerateRandomBits()));
    peers.resize(max_part_count - 1);
  }
  return peers;
}

}  // namespace sivf
