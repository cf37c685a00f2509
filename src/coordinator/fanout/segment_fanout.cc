#include "coordinator/fanout/segment_fanout.h"

#include <algorithm>
#include <functional>
#include <string_view>
#include <utility>

#include "base/status.h"

namespace sivf {

std::vector<const proto::SegmentInfo*> GetSegments(const ReadTargets& targets) {
  std::vector<const proto::SegmentInfo*> segments;
  for (const ReadTarget& target : targets) {
    std::ranges::copy(target.group->segments, std::back_inserter(segments));
  }
  std::ranges::sort(segments, {}, &proto::SegmentInfo::segment_id);
  return segments;
}

ReadTargets SplitTarget(const ReadTarget& target,
                        const SegmentPredicate& is_needed) {
  ReadTargets parts;
  for (const SegmentGroup& part : target.group->parts) {
    if (is_needed(part.segments.front())) parts.push_back({&part});
  }
  for (ReadTarget& part : parts) part.work = target.work / std::ssize(parts);
  return parts;
}

SegmentFanout::SegmentFanout(ReadTargets targets, WorkerTracker& tracker,
                             MonotonicTime now, MonotonicTime deadline,
                             SegmentPredicate is_needed)
    : unconditional_hedge_age_((deadline - now) / 4),
      tracker_(tracker),
      is_needed_(std::move(is_needed)),
      target_count_(targets.size()),
      unanswered_count_(targets.size()) {
  // Assigning the largest first lets the small ones even out the load.
  std::ranges::sort(targets, std::greater(), &ReadTarget::work);
  const ReadTargets unassigned = AddAttempts(targets, std::nullopt, now);
  SIVF_CHECK(unassigned.empty());
}

void SegmentFanout::HandleOutcome(size_t attempt_index, bool is_success,
                                  MonotonicTime now) {
  Attempt& attempt = attempts_[attempt_index];
  if (attempt.state != State::kOutstanding) return;
  if (!is_success) {
    attempt.state = State::kFailed;
    attempt.retry_time = now;
    failure_times_[attempt.node_id] = now;
    return;
  }
  // One hedge becomes a request per other holder, so if their responses earned
  // credit, hedges would pay for further hedges.
  if (!attempt.parent_index.has_value()) tracker_.AddHedgeCredit();
  for (size_t index = attempt_index; index < attempts_.size(); ++index) {
    if (!IsAncestor(attempt_index, index)) continue;
    Attempt& descendant = attempts_[index];
    descendant.state = State::kSuperseded;
    unanswered_count_ -= std::exchange(descendant.unretried_targets, {}).size();
  }
  attempt.state = State::kAccepted;
}

void SegmentFanout::HandleUnreadableSegment(size_t attempt_index,
                                            SegmentId segment_id,
                                            MonotonicTime now) {
  Attempt& attempt = attempts_[attempt_index];
  if (attempt.state != State::kOutstanding) return;
  attempt.state = State::kFailed;
  attempt.retry_time = now;
  // The retries of a known segment must not keep the worker from being asked
  // for the others.
  const bool is_new = unreadable_times_[segment_id]
                          .insert_or_assign(attempt.node_id, now)
                          .second;
  if (is_new) failure_times_[attempt.node_id] = now;
}

MonotonicTime SegmentFanout::HandleTimeout(MonotonicTime now) {
  MonotonicTime next_time = MonotonicTime::max();
  // AddAttempts invalidates references, and the new attempts are visited too.
  for (size_t index = 0; index < attempts_.size(); ++index) {
    if (attempts_[index].unretried_targets.empty()) continue;
    if (attempts_[index].retry_time <= now) {
      const bool is_retried = attempts_[index].state == State::kFailed ||
                              TryChargeHedge(attempts_[index], now);
      if (is_retried) {
        ReadTargets unassigned =
            AddAttempts(SplitUnreadableGroups(std::exchange(
                            attempts_[index].unretried_targets, {})),
                        index, now);
        attempts_[index].unretried_targets = std::move(unassigned);
      }
      attempts_[index].retry_time =
          now + (is_retried ? kRetryInterval : WorkerTracker::kMinHedgeDelay);
    }
    next_time = std::min(next_time, attempts_[index].retry_time);
  }
  return next_time;
}

bool SegmentFanout::HasOutstandingAttempt() const {
  return std::ranges::count(attempts_, State::kOutstanding, &Attempt::state) >
         0;
}

bool SegmentFanout::IsNearlyComplete() const {
  constexpr size_t kTargetsPerUnansweredTarget = 6;
  return unanswered_count_ * kTargetsPerUnansweredTarget <= target_count_;
}

ReadTargets SegmentFanout::GetMissingTargets() const {
  ReadTargets missing;
  for (const Attempt& attempt : attempts_) {
    std::ranges::copy(attempt.unretried_targets, std::back_inserter(missing));
  }
  return missing;
}

ReadTargets SegmentFanout::SplitUnreadableGroups(ReadTargets targets) {
  if (unreadable_times_.empty()) return targets;
  const auto is_unreadable = [&](const proto::SegmentInfo* segment) {
    return unreadable_times_.contains(segment->segment_id());
  };
  ReadTargets result;
  for (const ReadTarget& target : targets) {
    if (target.group->parts.empty() ||
        std::ranges::none_of(target.group->segments, is_unreadable)) {
      result.push_back(target);
    } else {
      std::ranges::copy(SplitTarget(target, is_needed_),
                        std::back_inserter(result));
    }
  }
  target_count_ = target_count_ + result.size() - targets.size();
  unanswered_count_ = unanswered_count_ + result.size() - targets.size();
  return result;
}

std::optional<MonotonicTime> SegmentFanout::FindUnreadableTime(
    const ReadTarget& target, const NodeId& node_id) const {
  if (unreadable_times_.empty()) return std::nullopt;
  const auto times =
      unreadable_times_.find(target.group->segments.front()->segment_id());
  if (times == unreadable_times_.end()) return std::nullopt;
  const auto time = times->second.find(node_id);
  if (time == times->second.end()) return std::nullopt;
  return time->second;
}

ReadTargets SegmentFanout::AddAttempts(const ReadTargets& targets,
                                       std::optional<size_t> parent_index,
                                       MonotonicTime now) {
  struct Assignment {
    WorkerTracker::Cost GetCost() const {
      return {cost.first,
              cost.second + (targets.empty() ? kNewWorkerPenalty : work)};
    }

    bool is_eligible = false;
    WorkerTracker::Cost cost;
    ReadTargets targets;
    Duration work{};
  };
  // By node ID, and by whether that node has failed to read the targets.
  std::map<std::pair<std::string_view, bool>, Assignment> assignments;
  // Bounds the rate of retries for any number of unreadable segments.
  const Duration unreadable_retry_interval =
      kRetryInterval * std::ssize(unreadable_times_);
  ReadTargets unassigned;
  for (const ReadTarget& target : targets) {
    Assignment* best = nullptr;
    WorkerTracker::Cost best_cost;
    for (const NodeId& node_id : target.group->node_ids) {
      const std::optional<MonotonicTime> unreadable_time =
          FindUnreadableTime(target, node_id);
      if (unreadable_time.has_value() &&
          now < *unreadable_time + unreadable_retry_interval) {
        continue;
      }
      const auto [entry, is_new] =
          assignments.try_emplace({node_id, unreadable_time.has_value()});
      Assignment& assignment = entry->second;
      if (is_new) {
        assignment.is_eligible = IsEligible(node_id, parent_index, now);
        assignment.cost = tracker_.GetCost(node_id, now);
      }
      WorkerTracker::Cost cost = assignment.GetCost();
      if (node_id != target.group->node_ids.front()) {
        cost.second += kLaterHolderPenalty;
      }
      if (assignment.is_eligible && (best == nullptr || cost < best_cost)) {
        best = &assignment;
        best_cost = cost;
      }
    }
    if (best == nullptr) {
      unassigned.push_back(target);
    } else {
      best->targets.push_back(target);
      best->work += target.work;
    }
  }

  for (const auto& [key, assignment] : assignments) {
    if (assignment.targets.empty()) continue;
    const Duration work = assignment.work + kMessageWork;
    attempts_.push_back(
        {.node_id = NodeId(key.first),
         .targets = assignment.targets,
         .work = work,
         .parent_index = parent_index,
         .start_time = now,
         .unretried_targets = assignment.targets,
         .retry_time = now + std::min(kMessageWork +
                                          tracker_.GetHedgeAge(assignment.work),
                                      unconditional_hedge_age_)});
  }
  return unassigned;
}

bool SegmentFanout::IsEligible(const NodeId& node_id,
                               std::optional<size_t> parent_index,
                               MonotonicTime now) const {
  for (auto index = parent_index; index;
       index = attempts_[*index].parent_index) {
    const Attempt& ancestor = attempts_[*index];
    if (ancestor.node_id == node_id && ancestor.state == State::kOutstanding) {
      return false;
    }
  }
  const auto failure = failure_times_.find(node_id);
  return failure == failure_times_.end() ||
         now >= failure->second + kRetryInterval;
}

bool SegmentFanout::TryChargeHedge(const Attempt& attempt, MonotonicTime now) {
  // Only first attempts are charged: later ones have few eligible holders left,
  // and their polling would drain the budget without sending anything.
  return attempt.parent_index.has_value() ||
         now - attempt.start_time >= unconditional_hedge_age_ ||
         (!IsCongested() && tracker_.TryChargeHedge());
}

// When the network or this node stalls, hedges only add to the backlog.
bool SegmentFanout::IsCongested() const {
  constexpr size_t kMinStragglerLimit = 2;
  constexpr size_t kAttemptsPerStraggler = 10;
  const size_t outstanding_count =
      std::ranges::count_if(attempts_, [](const Attempt& attempt) {
        return !attempt.parent_index && !attempt.unretried_targets.empty();
      });
  return outstanding_count >
         std::max(kMinStragglerLimit, attempts_.size() / kAttemptsPerStraggler);
}

bool SegmentFanout::IsAncestor(size_t ancestor_index,
                               size_t attempt_index) const {
  std::optional<size_t> index = attempt_index;
  while (index && *index > ancestor_index)
    index = attempts_[*index].parent_index;
  return index == ancestor_index;
}

}  // namespace sivf
