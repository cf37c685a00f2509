#include "controller/worker_balancer.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/logging.h"
#include "controller/policy/training_policy.h"
#include "controller/policy/worker_balance.h"
#include "controller/procedures/move.h"

namespace sivf {
namespace {

// After a check that finds no move, or a failed move.
constexpr Duration kCheckInterval = 5s;

CollectionId GetCollectionId(const std::shared_ptr<Term>& term) {
  return term->GetCollection()->GetId();
}

}  // namespace

WorkerBalancer::WorkerBalancer(EventLoop& loop) : loop_(loop) {
  Spawn(loop, RunMoves());
}

void WorkerBalancer::AddTerm(const std::shared_ptr<Term>& term) {
  terms_[GetCollectionId(term)] = term;
}

Task<> WorkerBalancer::RunMoves() {
  while (true) {
    if (!co_await MoveNextSegment()) co_await SleepFor(loop_, kCheckInterval);
  }
}

Task<bool> WorkerBalancer::MoveNextSegment() {
  std::erase_if(terms_, [](const auto& entry) {
    const std::shared_ptr<Term> term = entry.second.lock();
    return term == nullptr || !term->IsActive();
  });
  if (terms_.size() < 2) co_return false;
  std::vector<std::shared_ptr<Term>> terms;
  WorkerByteCounts byte_counts;
  for (const auto& [collection_id, term] : terms_) {
    AddStoredBytes(*terms.emplace_back(term)->GetManifest(), byte_counts);
  }
  // Collections take turns, so one whose moves fail blocks no other.
  std::ranges::rotate(terms,
                      std::ranges::upper_bound(terms, last_collection_id_, {},
                                               GetCollectionId));
  const NodeTracker& nodes = terms.front()->GetContext().nodes;
  const MovePlanner planner(std::move(byte_counts),
                            nodes.SelectResponsive(nodes.GetLiveWorkers(), 0),
                            nodes.GetWorkerZones());
  for (const std::shared_ptr<Term>& term : terms) {
    if (FindNextJob(*term->GetManifest()) != nullptr) continue;
    const auto move = planner.PlanMove(*term->GetManifest());
    if (!move.has_value()) continue;
    last_collection_id_ = GetCollectionId(term);
    LogInfo("collection %s: moving segment %d to a worker with fewer bytes",
            term->GetCollection()->GetName(), move->segment_id);
    co_return (co_await MoveSegments(*term, std::vector(1, *move))).ok();
  }
  co_return false;
}

}  // namespace sivf
