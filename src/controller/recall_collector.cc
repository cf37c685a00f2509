#include "controller/recall_collector.h"

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/logging.h"
#include "controller/pacing.h"
#include "metadata/probe_inputs.h"
#include "metadata/recall_methods.h"

namespace sivf {
namespace {

constexpr Duration kRecallPollInterval = 2s;
constexpr Duration kRecallPollTimeout = 5s;

void LogLevelChanges(std::string_view collection_name,
                     const EffortLevels& previous,
                     const EffortLevels& current) {
  constexpr std::array kTypeNames = {"ordinary", "unusual", "central"};
  for (size_t index = 0; index < SearchClass::kCount; ++index) {
    const SearchClass changed = SearchClass::FromIndex(index);
    if (previous.GetLevel(changed) == current.GetLevel(changed)) continue;
    std::string options;
    for (size_t bit = 0; bit < kSelectionOptionNames.size(); ++bit) {
      if (((changed.selection_mask >> bit) & 1) == 0) continue;
      options.append(kSelectionOptionNames[bit]).append(" and ");
    }
    LogInfo(
        "collection %s: audits changed the effort level of %s%s searches with "
        "%sk up to %d from %d to %d",
        collection_name, kTypeNames[static_cast<size_t>(changed.type)],
        changed.has_filter ? " filtered" : "", options,
        kBucketKs[changed.bucket], previous.GetLevel(changed),
        current.GetLevel(changed));
  }
}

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
      policies_.clear();
    }
  }
}

Task<> RecallCollector::PollNodes() {
  std::erase_if(policies_, [&](const auto& entry) {
    return !registry_.GetCollections().contains(entry.first);
  });
  proto::ExchangeRecallRequest request;
  request.set_lent_thread_count(lent_thread_count_);
  for (const auto& [collection_id, policy] : policies_) {
    std::optional<proto::RecallEstimate> estimate = policy.GetEstimate();
    if (!estimate.has_value()) continue;
    estimate->set_collection_id(collection_id);
    *request.add_estimates() = *std::move(estimate);
  }
  const NodeIds node_ids = context_.nodes.GetLiveNodes();
  TaskPacer pacer(context_.loop, Pacing::kPaced, node_ids.size());
  std::vector<Task<absl::StatusOr<proto::ExchangeRecallResponse>>> calls;
  for (const NodeId& node_id : node_ids) {
    co_await pacer.WaitForStart();
    calls.push_back(
        context_.routes.Call(node_id, kExchangeRecall, request,
                             context_.loop.GetTime() + kRecallPollTimeout));
  }
  const auto responses = co_await WaitForAll(context_.loop, std::move(calls));

  for (const auto& [collection_id, collection] : registry_.GetCollections()) {
    policies_[collection_id].ObserveManifest(
        *collection->GetLatestSnapshot().manifest);
  }
  size_t auditing_count = 0;
  double idle_thread_count = 0;
  for (const auto& response : responses) {
    auditing_count += !response.ok() || response->has_pending_audits() ? 1 : 0;
    if (!response.ok()) continue;
    if (!response->has_pending_audits())
      idle_thread_count += response->thread_count();
    for (const proto::RecallSample& sample : response->samples()) {
      const auto found = policies_.find(sample.collection_id());
      if (found != policies_.end()) found->second.RecordSample(sample);
    }
  }
  // Any node may be the next to receive searches.
  lent_thread_count_ =
      auditing_count == 0
          ? 0
          : idle_thread_count / static_cast<double>(auditing_count);
  for (const auto& [collection_id, collection] : registry_.GetCollections()) {
    policies_[collection_id].EvaluateSamples(
        *collection->GetLatestSnapshot().manifest);
  }
}

Task<absl::Status> RecallCollector::UpdateLevels(Term& term) {
  const auto found = policies_.find(term.GetCollection()->GetId());
  if (found == policies_.end()) co_return absl::OkStatus();
  const auto manifest = term.GetManifest();
  std::optional<proto::AuditedLevels> chosen =
      found->second.ChooseLevels(*manifest);
  if (!chosen.has_value()) co_return absl::OkStatus();
  proto::Command command;
  *command.mutable_set_audited_levels() = *std::move(chosen);
  SIVF_CO_RETURN_IF_ERROR((co_await term.Propose(std::move(command))).status());
  LogLevelChanges(term.GetCollection()->GetName(), GetEffortLevels(*manifest),
                  GetEffortLevels(*term.GetManifest()));
  co_return absl::OkStatus();
}

}  // namespace sivf
