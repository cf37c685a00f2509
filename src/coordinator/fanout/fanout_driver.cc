#include "coordinator/fanout/fanout_driver.h"

#include <algorithm>
#include <memory>
#include <string>
#include <utility>

#include "base/async.h"
#include "metadata/collection.h"
#include "metadata/unloaded_segment.h"
#include "metadata/worker_methods.h"
#include "service/service.h"

namespace sivf {
namespace {

// Copying a large filter into each request blocks the event loops of both ends,
// for about a nanosecond per byte. While other reads are frequent, such a read
// pauses after each round, for at most a fraction of its remaining time. See
// journal/admission-control.md.
constexpr size_t kMaxSmallFilterBytes = size_t{256} << 10;
constexpr Duration kYieldTimePerFilterByte = 4ns;
constexpr Duration kContentionWindow = 1s;
constexpr int kYieldTimeDivisor = 16;

// However many workers lag behind, a response is used after this delay, or this
// fraction of the read's timeout if that is shorter.
constexpr Duration kSilentWorkerDelay = 50ms;
constexpr int kSilentWorkerTimeDivisor = 8;

void CountAttempt(const std::vector<SegmentFanout::Attempt>& attempts,
                  size_t index, FanoutMetrics& metrics) {
  const std::optional<size_t> parent_index = attempts[index].parent_index;
  if (!parent_index.has_value()) {
    ++metrics.first_request_count;
  } else if (attempts[*parent_index].state == SegmentFanout::State::kFailed) {
    ++metrics.failover_count;
  } else {
    ++metrics.hedge_count;
  }
}

void CountReadRows(const proto::ReadSegmentsResponse& response,
                   FanoutMetrics& metrics) {
  if (response.cpu_time_ns() != 0) return;  // That of a background scan.
  for (const uint64_t row_count : response.scan().read_row_counts()) {
    metrics.read_row_count += row_count;
  }
}

// Drops the superseded responses, and names the targets without a response.
void UpdateOutcome(const SegmentFanout& fanout, SegmentReadOutcome& outcome) {
  for (size_t i = 0; i < outcome.requests.size(); ++i) {
    if (fanout.GetAttempts()[i].state != SegmentFanout::State::kAccepted) {
      outcome.requests[i].response.reset();
    }
  }
  outcome.missing_targets = fanout.GetMissingTargets();
}

}  // namespace

// Outlives the read, since superseded attempts still reply.
struct FanoutDriver::Inbox {
  struct Reply {
    size_t attempt_index;
    absl::StatusOr<proto::ReadSegmentsResponse> response;
  };

  explicit Inbox(EventLoop& loop) : reply_arrived(loop) {}

  std::vector<Reply> replies;
  Notifier reply_arrived;
};

absl::Status MakeMissingSegmentsError(
    const std::vector<SegmentId>& missing_segment_ids,
    const absl::Status& last_error) {
  const std::string message =
      absl::StrFormat("%d segments did not answer before the deadline",
                      missing_segment_ids.size());
  return AttachMissingSegmentIds(
      IsSegmentTimeout(last_error)
          ? absl::DeadlineExceededError(message)
          : absl::UnavailableError(
                absl::StrFormat("%s; %s", message, last_error.message())),
      missing_segment_ids);
}

std::vector<SegmentId> GetSegmentIds(const ReadTargets& targets) {
  const std::vector<const proto::SegmentInfo*> segments = GetSegments(targets);
  std::vector<SegmentId> ids(segments.size());
  std::ranges::transform(segments, ids.begin(),
                         &proto::SegmentInfo::segment_id);
  return ids;
}

ReadScope FanoutDriver::CreateScope(const Snapshot& snapshot,
                                    MonotonicTime deadline) {
  ReadScope scope{snapshot, GetLayout(snapshot), deadline};
  scope.lease =
      lease_renewer_.AddRead({snapshot.collection_id, snapshot.index,
                              scope.layout, loop_.GetTime(), deadline});
  return scope;
}

Task<absl::StatusOr<SegmentReadOutcome>> FanoutDriver::ReadSegments(
    const ReadScope& scope, ReadTargets targets, MonotonicTime deadline,
    SegmentPredicate is_needed, SetOperation set_operation,
    StragglerHandler stragglers) {
  const MonotonicTime start_time = loop_.GetTime();
  SegmentFanout fanout(std::move(targets), tracker_, start_time, deadline,
                       std::move(is_needed));
  const std::vector<SegmentFanout::Attempt>& attempts = fanout.GetAttempts();
  const auto inbox = std::make_shared<Inbox>(loop_);
  SegmentReadOutcome outcome;
  const auto get_straggler_time = [&](MonotonicTime now) {
    if (!stragglers.handle_partial_outcome) return MonotonicTime::max();
    const auto delay = std::chrono::duration_cast<Duration>(
        stragglers.delay_factor * (now - start_time));
    if (fanout.IsNearlyComplete()) return now + delay;
    return now + std::min(std::max(delay, kSilentWorkerDelay),
                          (deadline - start_time) / kSilentWorkerTimeDivisor);
  };
  // A query may need none of the targets.
  MonotonicTime straggler_time = get_straggler_time(start_time);
  const auto get_overdue_time = [&](MonotonicTime now) {
    return stragglers.handle_overdue_outcome ? now + ((deadline - now) / 2)
                                             : MonotonicTime::max();
  };
  MonotonicTime overdue_time = get_overdue_time(start_time);
  size_t large_filter_bytes = 0;

  while (!fanout.IsComplete() && loop_.GetTime() < deadline) {
    if (loop_.GetTime() >= straggler_time) {
      straggler_time = MonotonicTime::max();
      UpdateOutcome(fanout, outcome);
      stragglers.handle_partial_outcome(outcome);
    }
    if (loop_.GetTime() >= overdue_time) {
      overdue_time = MonotonicTime::max();
      UpdateOutcome(fanout, outcome);
      stragglers.handle_overdue_outcome(outcome);
    }
    const MonotonicTime next_time = fanout.HandleTimeout(loop_.GetTime());
    for (size_t i = outcome.requests.size(); i < attempts.size(); ++i) {
      proto::ReadSegmentsRequest request;
      request.set_collection_id(scope.snapshot.collection_id);
      request.set_snapshot_index(scope.snapshot.index);
      for (const ReadTarget& target : attempts[i].targets) {
        for (const proto::SegmentInfo* segment : target.group->segments) {
          request.add_segment_ids(segment->segment_id());
        }
      }
      set_operation(attempts[i].targets, request);
      if (request.scan().filter().size() > kMaxSmallFilterBytes) {
        large_filter_bytes += request.scan().filter().size();
      } else {
        last_small_request_time_ = start_time;
      }
      CountAttempt(attempts, i, metrics_.fanout);
      SendRequest(attempts[i], i, request, deadline, inbox);
      outcome.requests.push_back({attempts[i].node_id, attempts[i].targets,
                                  attempts[i].parent_index.has_value()});
    }

    co_await inbox->reply_arrived.WaitUntil(
        std::min({next_time, straggler_time, overdue_time, deadline}));
    const MonotonicTime now = loop_.GetTime();
    for (auto& [index, response] : std::exchange(inbox->replies, {})) {
      if (const auto segment_id = ParseUnloadedSegmentId(response.status())) {
        fanout.HandleUnreadableSegment(index, *segment_id, now);
      } else {
        fanout.HandleOutcome(index, response.ok(), now);
      }
      if (response.ok()) {
        CountReadRows(*response, metrics_.fanout);
        outcome.requests[index].response = *std::move(response);
        overdue_time = std::min(overdue_time, get_overdue_time(now));
        straggler_time = std::min(straggler_time, get_straggler_time(now));
        continue;
      }
      outcome.last_error =
          AddContext(response.status(), "node " + attempts[index].node_id);
      if (absl::IsNotFound(response.status())) co_return outcome.last_error;
      // If a long read has lost its lease, only its hedges fail, so it
      // continues while its first attempts do.
      if (absl::IsOutOfRange(response.status()) && !fanout.IsComplete() &&
          (now - start_time < Collection::kSnapshotRetention ||
           !fanout.HasOutstandingAttempt())) {
        ++metrics_.fanout.expired_snapshot_count;
        co_return outcome.last_error;
      }
    }
    if (stragglers.is_outcome_sufficient) {
      UpdateOutcome(fanout, outcome);
      if (stragglers.is_outcome_sufficient(outcome)) break;
    }
  }

  UpdateOutcome(fanout, outcome);
  const Duration yield_duration =
      GetYieldDuration(large_filter_bytes, deadline);
  if (yield_duration > Duration::zero())
    co_await SleepFor(loop_, yield_duration);
  co_return outcome;
}

Duration FanoutDriver::GetYieldDuration(size_t filter_bytes,
                                        MonotonicTime deadline) const {
  if (filter_bytes == 0) return Duration::zero();
  const MonotonicTime now = loop_.GetTime();
  if (last_small_request_time_ < now - kContentionWindow)
    return Duration::zero();
  return std::min<Duration>(filter_bytes * kYieldTimePerFilterByte,
                            (deadline - now) / kYieldTimeDivisor);
}

void FanoutDriver::SendRequest(const SegmentFanout::Attempt& attempt,
                               size_t attempt_index,
                               const proto::ReadSegmentsRequest& request,
                               MonotonicTime deadline,
                               std::shared_ptr<Inbox> inbox) {
  tracker_.RecordRequest(attempt.node_id, attempt.work, attempt.start_time);
  absl::StatusOr<std::string> payload =
      SerializeMessage(request, kMaxMessageBytes);
  Transport::ResponseCallback receive =
      [this, node_id = attempt.node_id, attempt_index, work = attempt.work,
       start_time = attempt.start_time,
       inbox = std::move(inbox)](const absl::StatusOr<std::string>& bytes) {
        const MonotonicTime now = loop_.GetTime();
        absl::StatusOr<proto::ReadSegmentsResponse> response =
            bytes.ok() ? ParseMessage<proto::ReadSegmentsResponse>(*bytes)
                       : bytes.status();
        // Also if a hedge has superseded the response.
        if (response.ok()) {
          tracker_.RecordResponse(node_id, work, now - start_time, now);
          tracker_.RecordWorkerTime(
              node_id, work,
              std::chrono::microseconds(response->worker_time_us()));
          reported_cpu_time_ +=
              std::chrono::nanoseconds(response->cpu_time_ns());
        } else {
          tracker_.RecordFailure(node_id, work, now);
        }
        inbox->replies.push_back({attempt_index, std::move(response)});
        inbox->reply_arrived.NotifyAll();
      };
  if (!payload.ok()) {
    return loop_.Post([receive = std::move(receive), payload]() mutable {
      receive(payload);
    });
  }
  transport_.Call(attempt.node_id, kReadSegments, *std::move(payload), deadline,
                  std::move(receive));
}

}  // namespace sivf
