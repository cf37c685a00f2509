#include "launcher/etcd_recovery_plan.h"

#include <algorithm>
#include <cstdlib>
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

// Returns two members that exclude each other after forced restarts whose order
// the difference between their clocks may have reversed, or no member.
EtcdMemberIndexes FindUnorderedRestarts(const EtcdMemberStates& states) {
  for (size_t index = 0; index < kEtcdMemberCount; ++index) {
    const EtcdMemberState& earlier = states[index];
    if (earlier.forced_restart_count == 0) continue;
    for (const size_t other : earlier.excluded_indexes) {
      const EtcdMemberState& later = states[other];
      if (absl::c_linear_search(later.excluded_indexes, index) &&
          later.forced_restart_count > earlier.forced_restart_count &&
          std::cmp_less_equal(
              later.forced_restart_count - earlier.forced_restart_count,
              std::abs(later.clock_offset_ms - earlier.clock_offset_ms))) {
        return {index, other};
      }
    }
  }
  return {};
}

// The members that a forced restart gave up may have the higher terms.
auto GetLogRank(const EtcdMemberState& state) {
  return std::pair(state.forced_restart_count,
                   std::max(state.position, state.refused_position));
}

// Treats excluded members as having no log. A member that has joined since its
// exclusion has a later log than the record's holder, whose disk is then older.
void ApplyExclusions(EtcdMemberStates& states) {
  for (EtcdMemberState& holder : states) {
    // A sole member that a forced restart gave up would serve by itself.
    if (!holder.is_running &&
        holder.excluded_indexes.size() == kEtcdMemberCount - 1 &&
        std::ranges::any_of(holder.excluded_indexes, [&](size_t index) {
          return states[index].forced_restart_count >
                 holder.forced_restart_count;
        })) {
      holder = {};
    }
    if (std::ranges::any_of(holder.excluded_indexes, [&](size_t index) {
          return GetLogRank(states[index]) > GetLogRank(holder);
        })) {
      holder.excluded_indexes.clear();
    }
    for (const size_t index : holder.excluded_indexes) states[index] = {};
  }
}

// Treats a member as having no log if that predates a forced restart after
// which both others got theirs. Its terms may exceed theirs.
void IgnoreAbandonedLog(EtcdMemberStates& states) {
  const uint64_t latest_count =
      std::ranges::max(states, {}, &EtcdMemberState::forced_restart_count)
          .forced_restart_count;
  const auto has_latest_log = [&](const EtcdMemberState& state) {
    return state.position.has_value() &&
           state.forced_restart_count == latest_count;
  };
  if (std::cmp_less(std::ranges::count_if(states, has_latest_log),
                    kEtcdQuorumSize)) {
    return;
  }
  for (EtcdMemberState& state : states) {
    if (state.forced_restart_count < latest_count) state = {};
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
           return GetLogRank(state) > GetLogRank(survivor);
         });
}

}  // namespace

EtcdRecoveryPlan PlanEtcdRecovery(EtcdMemberStates states) {
  using Action = EtcdRecoveryPlan::Action;
  const EtcdMemberIndexes awaited = ListAwaitedMembers(states);
  if (!awaited.empty()) return {Action::kAwaitStates, awaited};
  const EtcdMemberIndexes unordered = FindUnorderedRestarts(states);
  if (!unordered.empty()) return {Action::kAwaitChoice, unordered};
  IgnoreAbandonedLog(states);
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
