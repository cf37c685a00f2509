#include "controller/procedures/extra_copies.h"

#include <utility>
#include <vector>

#include "base/logging.h"
#include "controller/pacing.h"
#include "controller/procedures/move.h"
#include "metadata/task_methods.h"

namespace sivf {
namespace {

constexpr Duration kLoadPollInterval = 2s;
constexpr Duration kLoadPollTimeout = 1s;

Task<WorkerLoads> PollLoads(Term& term) {
  EventLoop& loop = term.GetLoop();
  const NodeIds workers = term.GetNodes().GetLiveWorkers();
  proto::TakeShardLoadsRequest request;
  request.mutable_scope()->set_collection_id(term.GetCollection()->GetId());
  request.mutable_scope()->set_is_read_only(true);
  TaskPacer pacer(loop, Pacing::kPaced, workers.size());
  WorkerLoads loads;
  std::vector<Task<absl::StatusOr<proto::ShardLoads>>> calls;
  for (const NodeId& node_id : workers) {
    co_await pacer.WaitForStart();
    calls.push_back(term.GetContext().routes.Call(
        node_id, kTakeShardLoads, request, loop.GetTime() + kLoadPollTimeout));
  }
  for (size_t i = 0; i < workers.size(); ++i) {
    absl::StatusOr<proto::ShardLoads> report = co_await calls[i];
    if (report.ok()) loads[workers[i]] = *std::move(report);
  }
  co_return loads;
}

}  // namespace

Task<absl::Status> ExtraCopyBalancer::operator()(Term& term) {
  EventLoop& loop = term.GetLoop();
  if (loop.GetTime() < next_poll_time_ ||
      term.GetManifest()->shard_map().boundaries().empty()) {
    co_return absl::OkStatus();
  }
  const WorkerLoads loads = co_await PollLoads(term);
  std::vector<SegmentMove> moves =
      policy_.PlanMoves(*term.GetManifest(), loads, loop.GetTime(),
                        term.GetNodes().GetWorkerZones());
  absl::Status status;
  if (!moves.empty()) {
    LogInfo("collection %s: changing the extra copies of %d segments",
            term.GetCollection()->GetName(), moves.size());
    status = co_await MoveSegments(term, std::move(moves));
    // Discards the loads of the previous holders.
    co_await PollLoads(term);
  }
  next_poll_time_ = loop.GetTime() + kLoadPollInterval;
  co_return status;
}

}  // namespace sivf
