// The tasks that find out which rows of an import share an ID with another row.

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

#include "metadata/id_ranges.h"
#include "worker/peer_methods.h"
#include "worker/tasks/partition_tasks.h"
#include "worker/tasks/run_access.h"

namespace sivf {
namespace {

constexpr size_t kMaxConcurrentCalls = 64;
constexpr Duration kPeerTimeout = 20s;

std::span<const RowRun::IndexedId> FindIds(const RowRun& run, uint64_t min_hash,
                                           uint64_t max_hash) {
  const auto begin =
      std::ranges::lower_bound(run.ids, min_hash, {}, &RowRun::IndexedId::hash);
  return {begin, std::ranges::upper_bound(begin, run.ids.end(), max_hash, {},
                                          &RowRun::IndexedId::hash)};
}

absl::Status CheckRankCount(const proto::RankedIds& ids) {
  if (ids.hashes_size() == ids.ranks_size()) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("there are %d hashes and %d ranks, expected equal counts",
                      ids.hashes_size(), ids.ranks_size()));
}

// Calls the holder of `request.runs()`, which may be this node.
template <typename Request, typename Response>
Task<absl::Status> CallRunHolder(const TaskContext& task,
                                 Method<Request, Response> method,
                                 Task<absl::StatusOr<Response>> (*handler)(
                                     const TaskContext&, const Request&),
                                 Request request, Response& response) {
  const NodeContext& node = task.context.node;
  const NodeId holder_id = request.runs().node_id();
  *request.mutable_scope() = task.scope;
  absl::StatusOr<Response> result;
  if (holder_id == node.node_id) {
    result = co_await handler(task, request);
  } else {
    result = co_await task.context.peer_rpc.Call(
        holder_id, method, request,
        std::min(task.deadline, node.loop.GetTime() + kPeerTimeout));
  }
  if (!result.ok()) {
    co_return absl::AbortedError(
        absl::StrFormat("joining the IDs of node %s: %s", holder_id,
                        GetMessage(result.status())));
  }
  response = *std::move(result);
  co_return absl::OkStatus();
}

// Returns for each holder the winners of the IDs of which it has a losing row.
std::vector<proto::RankedIds> FindWinners(
    std::vector<proto::RankedIds> ids_by_holder) {
  struct Row {
    uint64_t hash = 0;
    uint64_t rank = 0;
    size_t holder_index = 0;
  };
  std::vector<Row> rows;
  for (size_t holder = 0; holder < ids_by_holder.size(); ++holder) {
    const proto::RankedIds ids = std::move(ids_by_holder[holder]);
    for (int i = 0; i < ids.hashes_size(); ++i) {
      rows.push_back({ids.hashes(i), ids.ranks(i), holder});
    }
  }
  std::ranges::sort(rows, std::greater(), [](const Row& row) {
    return std::pair(row.hash, row.rank);
  });
  std::vector<proto::RankedIds> winners(ids_by_holder.size());
  const Row* winner = nullptr;
  for (const Row& row : rows) {
    if (winner == nullptr || winner->hash != row.hash) {
      winner = &row;
      continue;
    }
    proto::RankedIds& ids = winners[row.holder_index];
    if (!ids.hashes().empty() && *ids.hashes().rbegin() == row.hash) continue;
    ids.add_hashes(row.hash);
    ids.add_ranks(winner->rank);
  }
  return winners;
}

void DropLosingRows(const proto::RankedIds& winners, RowRun& run) {
  for (int i = 0; i < winners.hashes_size(); ++i) {
    for (const RowRun::IndexedId& id :
         FindIds(run, winners.hashes(i), winners.hashes(i))) {
      if (id.GetRank() < winners.ranks(i)) {
        run.is_dropped[id.sequence_number] = true;
      }
    }
  }
}

}  // namespace

Task<absl::StatusOr<proto::JoinRunIdsResponse>> JoinRunIds(
    const TaskContext& task, const proto::JoinRunIdsRequest& request) {
  EventLoop& loop = task.context.node.loop;
  std::vector<proto::RankedIds> ids(request.runs_size());
  SIVF_CO_RETURN_IF_ERROR(co_await RunConcurrently(
      loop, ids.size(), kMaxConcurrentCalls, [&](int index) {
        proto::ReadRunIdsRequest read;
        *read.mutable_runs() = request.runs(index);
        *read.mutable_ids() = request.ids();
        return CallRunHolder(task, kReadRunIds, ReadRunIds, std::move(read),
                             ids[index]);
      }));
  for (const proto::RankedIds& holder_ids : ids) {
    SIVF_CO_RETURN_IF_ERROR(CheckRankCount(holder_ids));
  }
  std::vector<proto::RankedIds> winners = co_await task.RunInBackground(
      [&] { return FindWinners(std::move(ids)); });
  std::vector<proto::DropRunRowsRequest> drops;
  for (int i = 0; i < request.runs_size(); ++i) {
    if (winners[i].hashes().empty()) continue;
    *drops.emplace_back().mutable_runs() = request.runs(i);
    *drops.back().mutable_winners() = std::move(winners[i]);
  }
  proto::DropRunRowsResponse ignored_response;
  SIVF_CO_RETURN_IF_ERROR(co_await RunConcurrently(
      loop, drops.size(), kMaxConcurrentCalls, [&](size_t index) {
        return CallRunHolder(task, kDropRunRows, DropRunRows,
                             std::move(drops[index]), ignored_response);
      }));
  co_return proto::JoinRunIdsResponse();
}

Task<absl::StatusOr<proto::RankedIds>> ReadRunIds(
    const TaskContext& task, const proto::ReadRunIdsRequest& request) {
  SIVF_CO_ASSIGN_OR_RETURN(const auto runs, FindRuns(task, request.runs()));
  co_return co_await task.context.store.RunOnDisk([&] {
    proto::RankedIds response;
    for (const std::shared_ptr<RowRun>& run : runs) {
      for (const RowRun::IndexedId& id :
           FindIds(*run, request.ids().min_hash(), request.ids().max_hash())) {
        response.add_hashes(id.hash);
        response.add_ranks(id.GetRank());
      }
    }
    return response;
  });
}

Task<absl::StatusOr<proto::DropRunRowsResponse>> DropRunRows(
    const TaskContext& task, const proto::DropRunRowsRequest& request) {
  SIVF_CO_RETURN_IF_ERROR(CheckRankCount(request.winners()));
  SIVF_CO_ASSIGN_OR_RETURN(const auto runs, FindRuns(task, request.runs()));
  co_await task.context.store.RunOnDisk([&] {
    for (const std::shared_ptr<RowRun>& run : runs) {
      DropLosingRows(request.winners(), *run);
    }
  });
  co_return proto::DropRunRowsResponse();
}

Task<absl::StatusOr<proto::FindSegmentsWithIdsResponse>> FindSegmentsWithIds(
    const TaskContext& task, const proto::FindSegmentsWithIdsRequest& request) {
  const Snapshot snapshot = task.context.collection->GetLatestSnapshot();
  const IdRanges ranges(
      {request.id_bounds().begin(), request.id_bounds().end()});
  Throttle throttle = task.MakeThrottle();
  proto::FindSegmentsWithIdsResponse response;
  for (const SegmentId segment_id : request.segment_ids()) {
    SIVF_CO_ASSIGN_OR_RETURN(
        const proto::SegmentInfo* info,
        GetPublishedSegment(*snapshot.manifest, segment_id));
    SIVF_CO_ASSIGN_OR_RETURN(const LiveSegment live,
                             co_await task.context.cache.LoadSegment(
                                 *info, *snapshot.manifest, throttle));
    bool has_id = false;
    const absl::Status status = co_await task.RunInBackground([&] {
      return live.segment->VisitRowIds([&](RowPosition position, RowId id) {
        has_id = has_id || (ranges.Overlaps(id, id) &&
                            live.IsLive(snapshot.changes, position, id));
      });
    });
    if (!status.ok()) co_return task.ReportCorruption(live, status);
    if (has_id) response.add_segment_ids(segment_id);
  }
  co_return response;
}

}  // namespace sivf
