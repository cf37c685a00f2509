#include "controller/recall_collector.h"

#include <utility>
#include <vector>

#include "base/logging.h"
#include "controller/pacing.h"
#include "metadata/recall_methods.h"

namespace sivf {
namespace {

constexpr Duration kRecallPollInterval = 2s;
constexpr Duration kRecallPollTimeout = 5s;

}  // namespace

RecallCollector::RecallCollector(ControllerContext& context,
                                 const CollectionRegistry& registry)
    : context_(context), registry_(registry) {
  Spawn(context.loop, RunPolls());
}

Task<> RecallCollector::RunPolls() {
  while (true) {
    co_await SleepFor(context_.loop, kRecallPollInterval);
    if (context_.IsElected() && !registry_.GetCollections().empty()) {
      co_await PollNodes();
    } else {
      collections_.clear();
    }
  }
}

Task<> RecallCollector::PollNodes() {
  std::erase_if(collections_, [&](const auto& entry) {
    return !registry_.GetCollections().contains(entry.first);
  });
  proto::ExchangeRecallRequest request;
  for (auto& [collection_id, recall] : collections_) {
    if (!recall.estimate.has_value()) continue;
    recall.estimate->set_collection_id(collection_id);
    *request.add_estimates() = *recall.estimate;
  }
  const NodeIds node_ids = context_.nodes.GetLiveNodes();
  TaskPacer pacer(context_.loop, Pacing::kPaced, node_ids.size());
  std::vector<Task<absl::StatusOr<proto::ExchangeRecallResponse>>> calls;
  for (const NodeId& node_id : node_ids) {
    co_await pacer.WaitForStart();
    calls.push_back(context_.routes.GetRpc().Call(
        node_id, kExchangeRecall, request,
        context_.loop.GetTime() + kRecallPollTimeout));
  }
  const auto responses = co_await WaitForAll(context_.loop, std::move(calls));

  for (const auto& [collection_id, collection] : registry_.GetCollections()) {
    collections_[collection_id].policy.SetConditions(
        GetRecallConditions(*collection->GetLatestSnapshot().manifest));
  }
  for (const auto& response : responses) {
    if (response.ok()) RecordSamples(*response);
  }
  for (auto& [collection_id, recall] : collections_) {
    recall.estimate = recall.policy.GetEstimate();
    recall.next_miss_factor = recall.policy.ChooseMissFactor();
  }
}

void RecallCollector::RecordSamples(
    const proto::ExchangeRecallResponse& response) {
  for (const proto::RecallSample& sample : response.samples()) {
    const auto found = collections_.find(sample.collection_id());
    if (found != collections_.end()) found->second.policy.RecordSample(sample);
  }
}

Task<absl::Status> RecallCollector::UpdateMissFactor(Term& term) {
  const auto found = collections_.find(term.GetCollection()->GetId());
  if (found == collections_.end()) co_return absl::OkStatus();
  const std::optional<double> factor = found->second.next_miss_factor;
  const std::optional<proto::RecallEstimate>& estimate = found->second.estimate;
  if (!factor.has_value() || !estimate.has_value() ||
      !AreConditionsEqual(estimate->conditions(),
                          GetRecallConditions(*term.GetManifest()))) {
    co_return absl::OkStatus();
  }
  LogInfo(
      "collection %s: %d sampled queries have recall %.3f, target %g; changing "
      "the miss factor from %.2f to %.2f",
      term.GetCollection()->GetName(), estimate->sample_count(),
      estimate->mean_recall(), estimate->conditions().target_recall(),
      estimate->conditions().miss_factor(), *factor);
  proto::Command command;
  command.mutable_set_miss_factor()->set_previous_miss_factor(
      estimate->conditions().miss_factor());
  command.mutable_set_miss_factor()->set_miss_factor(*factor);
  co_return (co_await term.Propose(std::move(command))).status();
}

}  // namespace sivf
