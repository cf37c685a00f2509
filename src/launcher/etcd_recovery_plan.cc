#include "launcher/etcd_recovery_plan.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace sivf {

EtcdRecoveryPlan PlanEtcdRecovery(const EtcdMemberStates& states) {
  using Action = EtcdRecoveryPlan::Action;
  EtcdMemberIndexes running;
  EtcdMemberIndexes stopped;
  EtcdMemberIndexes with_log;
  for (size_t index = 0; index < kEtcdMemberCount; ++index) {
    (states[index].is_running ? running : stopped).push_back(index);
    if (states[index].position.has_value()) with_log.push_back(index);
  }
  if (running.size() >= kEtcdQuorumSize) return {Action::kAwaitQuorum, running};
  if (with_log.empty()) return {Action::kBootstrap, stopped};
  if (with_log.size() < kEtcdQuorumSize) {
    return {Action::kAwaitConsent, with_log};
  }
  const auto get_position = [&](size_t index) {
    return states[index].position;
  };
  std::ranges::sort(stopped, std::greater(), [&](size_t index) {
    return std::pair(get_position(index), kEtcdMemberCount - index);
  });
  // If all logs end at one position, any two of them include the best.
  if (!running.empty() ||
      get_position(stopped.front()) != get_position(stopped.back())) {
    stopped.resize(kEtcdQuorumSize - running.size());
  }
  return {Action::kRestart, stopped};
}

}  // namespace sivf
