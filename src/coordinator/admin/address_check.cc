#include "coordinator/admin/address_check.h"

#include <algorithm>
#include <utility>

#include "base/async.h"
#include "log/node_ping.h"

namespace sivf {
namespace {

constexpr size_t kMaxPeerCount = 8;
constexpr Duration kMinRetryDelay = 5ms;
constexpr Duration kMaxRetryDelay = 500ms;

// How long the other peers may fail after one has succeeded. It exceeds the
// 30 s of Kubernetes' DNS cache. A later failure is a fault of that peer.
constexpr Duration kPropagationTimeout = 35s;

// How long silent peers delay the check after another one has responded.
constexpr Duration kSilentPeerTimeout = 100ms;

// Yields those of `node_ids` that respond to a ping.
Task<std::vector<NodeId>> SelectResponsiveNodes(const NodeContext& context,
                                                std::vector<NodeId> node_ids) {
  struct Responses {
    Notifier changed;
    size_t pending_count = 0;
    std::vector<NodeId> node_ids;
  };
  EventLoop& loop = context.loop;
  const auto responses =
      std::make_shared<Responses>(Notifier(loop), node_ids.size());
  for (const NodeId& node_id : node_ids) {
    Spawn(loop, replication::PingNode(context, node_id),
          [responses, node_id](bool has_responded) {
            if (has_responded) responses->node_ids.push_back(node_id);
            --responses->pending_count;
            responses->changed.NotifyAll();
          });
  }
  MonotonicTime deadline = MonotonicTime::max();
  while (responses->pending_count > 0 && loop.GetTime() < deadline) {
    if (!responses->node_ids.empty()) {
      deadline = std::min(deadline, loop.GetTime() + kSilentPeerTimeout);
    }
    co_await responses->changed.WaitUntil(deadline);
  }
  co_return responses->node_ids;
}

}  // namespace

AddressCheck::AddressCheck(const NodeContext& context,
                           ClusterDirectory& directory)
    : context_(context),
      directory_(directory),
      status_(
          absl::UnavailableError("checking that other nodes reach this node")) {
  Spawn(context.loop, ConfirmAddress());
}

Task<> AddressCheck::ConfirmAddress() {
  EventLoop& loop = context_.loop;
  while (directory_.GetView() == nullptr ||
         !directory_.GetView()->members.contains(context_.node_id)) {
    co_await SleepFor(loop, kMinRetryDelay);
  }
  MonotonicTime deadline = MonotonicTime::max();
  for (Duration delay = kMinRetryDelay; loop.GetTime() < deadline;
       delay = std::min(2 * delay, kMaxRetryDelay)) {
    const std::vector<NodeId> node_ids = co_await SelectResponsiveNodes(
        context_, SelectPeers(*directory_.GetView()));
    std::vector<Task<absl::Status>> checks;
    checks.reserve(node_ids.size());
    for (const NodeId& node_id : node_ids) {
      checks.push_back(replication::CheckReachabilityFrom(context_, node_id));
    }
    const auto statuses = co_await WaitForAll(loop, std::move(checks));
    const auto failure = std::ranges::find_if(statuses, absl::IsUnavailable);
    if (failure == statuses.end()) break;
    status_ = *failure;
    if (std::ranges::any_of(statuses, &absl::Status::ok)) {
      deadline = std::min(deadline, loop.GetTime() + kPropagationTimeout);
    }
    co_await SleepFor(loop, delay);
  }
  status_ = absl::OkStatus();
}

std::vector<NodeId> AddressCheck::SelectPeers(const ClusterView& view) const {
  std::vector<NodeId> node_ids;
  for (const auto& [node_id, member] : view.members) {
    if (member.is_live && node_id != context_.node_id)
      node_ids.push_back(node_id);
  }
  // The sample starts after this node, so that the nodes' pings are spread.
  std::ranges::rotate(node_ids,
                      std::ranges::upper_bound(node_ids, context_.node_id));
  node_ids.resize(std::min(node_ids.size(), kMaxPeerCount));
  return node_ids;
}

}  // namespace sivf
