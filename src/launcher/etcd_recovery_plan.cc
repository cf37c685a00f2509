#include "launcher/etcd_recovery_plan.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "absl/algorithm/container.h"

namespace sivf {
namespace {

// Returns the unreachable members, except one that both others exclude. One of
// those two is undamaged, so its record is true.
EtcdMemberIndexes ListAwaitedMembers(const EtcdMemberStates& states) {
  EtcdMemberIndexes indexes;
  for (size_t index = 0; index < kEtcdMemberCount; ++index) {
    const size_t record_count =
        std::ranges::count_if(states, [&](const EtcdMemberState& state) {
          return state.position.has_value() &&
                 absl::c_linear_search(state.excluded_indexes, index);
        });
    if (!states[index].is_reachable && record_count < kEtcdQuorumSize) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

bool HasExclusion(const EtcdMemberStates& states, size_t left, size_t right) {
  return absl::c_linear_search(states[left].excluded_indexes, right) ||
         absl::c_linear_search(states[right].excluded_indexes, left);
}

// Returns whether forced restarts have put two members into separate clusters.
// Partners that both had consent also have an ID each, until they exchange it.
bool HaveForked(const EtcdMemberStates& states, size_t left, size_t right) {
  return AreBranches(states[left].lineage, states[right].lineage) &&
         HasExclusion(states, left, right);
}

// The members that a forced restart gave up may have the higher terms.
bool HasLaterLog(const EtcdMemberState& state, const EtcdMemberState& other) {
  if (IsDescendant(other.lineage, state.lineage)) return false;
  return IsDescendant(state.lineage, other.lineage) ||
         std::max(state.position, state.refused_position) >
             std::max(other.position, other.refused_position);
}

// Treats excluded members as having no log. A member that has joined since its
// exclusion has a later log than the record's holder, whose disk is then older.
void ApplyExclusions(EtcdMemberStates& states) {
  for (EtcdMemberState& holder : states) {
    if (std::ranges::any_of(holder.excluded_indexes, [&](size_t index) {
          return HasLaterLog(states[index], holder);
        })) {
      holder.excluded_indexes.clear();
    }
    for (const size_t index : holder.excluded_indexes) states[index] = {};
  }
}

// Treats a stopped sole member as having no log if a forced restart gave it up,
// since it would serve by itself.
void IgnoreAbandonedSoleMembers(EtcdMemberStates& states) {
  for (EtcdMemberState& holder : states) {
    if (!holder.is_running &&
        holder.excluded_indexes.size() == kEtcdMemberCount - 1 &&
        std::ranges::any_of(holder.excluded_indexes, [&](size_t index) {
          return IsDescendant(states[index].lineage, holder.lineage);
        })) {
      holder = {};
    }
  }
}

// Treats a member as having no log if both others have continued on one branch
// by a forced restart that it lacks. Its terms may exceed theirs.
void IgnoreAbandonedLog(EtcdMemberStates& states) {
  for (size_t index = 0; index < kEtcdMemberCount; ++index) {
    const auto has_continued = [&](size_t other) {
      return states[other].position.has_value() &&
             !std::ranges::includes(states[index].lineage,
                                    states[other].lineage);
    };
    const EtcdMemberIndexes others = ListOtherEtcdMembers(index);
    if (std::ranges::all_of(others, has_continued) &&
        !HaveForked(states, others.front(), others.back())) {
      states[index] = {};
    }
  }
}

// With fewer than three voters, each write is in the log of every voter. The
// member with the only usable log is undamaged, since its partner is not.
bool HasAllWrites(const EtcdMemberState& survivor,
                  const EtcdMemberStates& states) {
  if (!survivor.excluded_indexes.empty()) return true;
  // A learner may have been promoted without recording it.
  return std::ranges::any_of(states, &EtcdMemberState::is_learner) &&
         std::ranges::none_of(states, [&](const EtcdMemberState& state) {
           return HasLaterLog(state, survivor);
         });
}

}  // namespace

EtcdMemberIndexes ListOtherEtcdMembers(size_t index) {
  return {(index + 1) % kEtcdMemberCount, (index + 2) % kEtcdMemberCount};
}

bool IsDescendant(const EtcdLineage& lineage, const EtcdLineage& ancestor) {
  return lineage != ancestor && std::ranges::includes(lineage, ancestor);
}

bool AreBranches(const EtcdLineage& left, const EtcdLineage& right) {
  return !std::ranges::includes(left, right) &&
         !std::ranges::includes(right, left);
}

EtcdRecoveryPlan PlanEtcdRecovery(EtcdMemberStates states) {
  using Action = EtcdRecoveryPlan::Action;
  const EtcdMemberIndexes awaited = ListAwaitedMembers(states);
  if (!awaited.empty()) return {Action::kAwaitStates, awaited};
  IgnoreAbandonedSoleMembers(states);
  IgnoreAbandonedLog(states);
  for (size_t index = 0; index < kEtcdMemberCount; ++index) {
    const size_t next = (index + 1) % kEtcdMemberCount;
    if (HaveForked(states, index, next)) {
      return {Action::kAwaitChoice,
              {std::min(index, next), std::max(index, next)}};
    }
  }
  ApplyExclusions(states);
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
    return {HasAllWrites(states[with_log.front()], states)
                ? Action::kContinueAlone
                : Action::kAwaitConsent,
            with_log};
  }
  const auto get_position = [&](size_t index) {
    return states[index].position;
  };
  if (std::ranges::any_of(states, &EtcdMemberState::has_moved)) {
    return {Action::kContinueAlone,
            {std::ranges::max(with_log, {}, get_position)}};
  }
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
