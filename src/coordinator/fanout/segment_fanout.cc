#include "coordinator/fanout/segment_fanout.h"

#include <algorithm>
#include <functional>
#include <string_view>
#include <utility>

#include "base/status.h"
#include "coordinator/fanout/holder_cover.h"

namespace sivf {
namespace {

Duration SumWork(const ReadTargets& targets) {
  Duration work{};
  for (const ReadTarget& target : targets) work += target.work;
  return work;
}

// Returns how much work of `targets` a worker of the cover takes before a
// further worker is worth its message and its own preparation of each query.
Duration GetToleratedWork(const ReadTargets& targets, size_t cover_size) {
  if (cover_size == 0) return Duration::zero();
  return std::min(SumWork(targets) / static_cast<Duration::rep>(cover_size),
                  SegmentFanout::kMaxCoverWork);
}

// Returns how long a request must be overdue for a hedge to a holder with
// `queue_time`. The hedge should win, and it also delays the holder's other
// requests, whose number grows with `queue_time`. See journal/slow-workers.md.
Duration GetMinOverdueTime(Duration queue_time) {
  return std::chrono::duration_cast<Duration>(
      queue_time * (1 + (1.0 * queue_time / WorkerTracker::kMaxHedgeDelay)));
}

}  // namespace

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
  for (const SegmentGroup& part : target.group->GetParts()) {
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
    if (target.group->segments.size() == 1 ||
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
  const std::vector<std::string_view> cover =
      SelectCover(targets, parent_index, now);
  const Duration new_worker_penalty =
      kNewWorkerPenalty + GetToleratedWork(targets, cover.size());
  struct Assignment {
    bool is_eligible = false;
    bool is_in_cover = false;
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
        assignment.is_in_cover = std::ranges::binary_search(cover, node_id);
        assignment.cost = tracker_.GetCost(node_id, now);
      }
      WorkerTracker::Cost cost = assignment.cost;
      cost.second += assignment.is_in_cover || !assignment.targets.empty()
                         ? assignment.work
                         : new_worker_penalty;
      if (!assignment.is_in_cover &&
          node_id != target.group->node_ids.front()) {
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

  for (auto& [key, assignment] : assignments) {
    AddWorkerAttempts(key.first, std::move(assignment.targets), parent_index,
                      now);
  }
  return unassigned;
}

std::vector<std::string_view> SegmentFanout::SelectCover(
    const ReadTargets& targets, std::optional<size_t> parent_index,
    MonotonicTime now) const {
  std::vector<std::span<const NodeId>> holder_lists;
  holder_lists.reserve(targets.size());
  for (const ReadTarget& target : targets) {
    holder_lists.emplace_back(target.group->node_ids);
  }
  std::vector<std::string_view> cover = SelectHolderCover(
      holder_lists, [&](const NodeId& node_id) -> std::optional<Duration> {
        const auto [is_unresponsive, load] = tracker_.GetCost(node_id, now);
        if (is_unresponsive || !IsEligible(node_id, parent_index, now)) {
          return std::nullopt;
        }
        return kNewWorkerPenalty + std::max(load, Duration::zero()) -
               (tracker_.IsLocal(node_id) ? kLocalWorkerDiscount : 0ms);
      });
  std::ranges::sort(cover);
  return cover;
}

void SegmentFanout::AddWorkerAttempts(std::string_view node_id,
                                      ReadTargets targets,
                                      std::optional<size_t> parent_index,
                                      MonotonicTime now) {
  // The list IDs of a request belong to one model.
  for (auto begin = targets.begin(); begin != targets.end();) {
    const uint32_t model_index = begin->group->model_index;
    const auto end =
        std::partition(begin, targets.end(), [&](const ReadTarget& target) {
          return target.group->model_index == model_index;
        });
    const ReadTargets model_targets(std::exchange(begin, end), end);
    const Duration work = SumWork(model_targets);
    attempts_.push_back(
        {.node_id = NodeId(node_id),
         .targets = model_targets,
         .work = work + kMessageWork,
         .parent_index = parent_index,
         .start_time = now,
         .unretried_targets = model_targets,
         .retry_time = now + std::min(kMessageWork + tracker_.GetHedgeAge(work),
                                      unconditional_hedge_age_)});
  }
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
  if (attempt.parent_index.has_value()) return true;
  if (now - attempt.start_time < unconditional_hedge_age_) {
    return !IsCongested() && HasFasterHolders(attempt, now) &&
           tracker_.TryChargeHedge();
  }
  // Under overload every request gets this old, and would be sent twice.
  return !AreOtherHoldersBacklogged(attempt) || tracker_.TryChargeHedge();
}

bool SegmentFanout::HasFasterHolders(const Attempt& attempt,
                                     MonotonicTime now) const {
  const Duration overdue_time = now - attempt.start_time - attempt.work;
  return std::ranges::all_of(
      attempt.unretried_targets, [&](const ReadTarget& target) {
        return std::ranges::any_of(
            target.group->node_ids, [&](const NodeId& node_id) {
              return node_id != attempt.node_id &&
                     GetMinOverdueTime(tracker_.PredictQueueTime(
                         node_id, now)) <= overdue_time;
            });
      });
}

bool SegmentFanout::AreOtherHoldersBacklogged(const Attempt& attempt) const {
  return std::ranges::any_of(
      attempt.unretried_targets, [&](const ReadTarget& target) {
        const std::vector<NodeId>& node_ids = target.group->node_ids;
        return node_ids.size() > 1 &&
               std::ranges::all_of(node_ids, [&](const NodeId& node_id) {
                 return node_id == attempt.node_id ||
                        tracker_.IsBacklogged(node_id,
                                              unconditional_hedge_age_);
               });
      });
}

// When the network or this node stalls, hedges only add to the backlog.
bool SegmentFanout::IsCongested() const {
  constexpr size_t kMinStragglerLimit = 2;
  constexpr size_t kAttemptsPerStraggler = 10;
  size_t outstanding_count = 0;
  // The first attempts of one worker are adjacent, and count once.
  const NodeId* last_node_id = nullptr;
  for (const Attempt& attempt : attempts_) {
    if (attempt.parent_index || attempt.unretried_targets.empty()) continue;
    if (last_node_id == nullptr || *last_node_id != attempt.node_id) {
      ++outstanding_count;
    }
    last_node_id = &attempt.node_id;
  }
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
