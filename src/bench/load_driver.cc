#include "bench/load_driver.h"

#include <utility>

#include "bench/answer_checks.h"

namespace sivf {
namespace {

// A write is retried this long, which outlasts a change of the log leader.
constexpr Duration kWriteTimeout = 10s;

// Searches are bounded by their timeout. Writes need a count, which also keeps
// the gaps between a session's sequence numbers within the server's limit.
constexpr uint64_t kMaxOutstandingWriteCount = 1000;

// A generator that is behind schedule handles replies after this many sends.
// Otherwise each overdue HTTP request would open a connection, which delays it
// more. A gRPC burst must hold the arrivals of a linger interval.
constexpr int kMaxHttpBurstSize = 16;
constexpr int kMaxGrpcBurstSize = 4096;

// An overdue search with less time left is counted as failed without being
// sent. Its timeout would close an HTTP connection, and the TLS handshake for
// the next one would keep the generator behind schedule. See
// journal/security.md.
constexpr Duration kMinRemainingTimeout = kSearchTimeout / 2;

// Lets the first part of a large group leave while the group still fills.
constexpr Duration kMaxWakeUpInterval = 1500us;

}  // namespace

LoadDriver::LoadDriver(ClusterAccess cluster, Workload workload,
                       ClientProtocol protocol)
    : loop_(cluster.loop),
      client_(cluster.client),
      workload_(workload),
      protocol_(protocol),
      queries_(workload.dataset, workload.history, loop_.GenerateRandomBits()),
      random_(loop_.GenerateRandomBits()),
      drained_(loop_) {}

Task<Measurements> LoadDriver::DriveSearches(QueryMix mix, double rate,
                                             TrialSchedule& schedule) {
  schedule_ = &schedule;
  // The crowd arrives at once, after the first quarter of the trial.
  const MonotonicTime crowd_time =
      schedule.measurement_start +
      ((schedule.end - schedule.measurement_start) / 4);
  co_return co_await DriveArrivals(rate, [&](MonotonicTime scheduled_time) {
    const bool precedes_crowd =
        mix == QueryMix::kCrowd && scheduled_time < crowd_time;
    return SendSearch(
        queries_.DrawLoadQuery(precedes_crowd ? QueryMix::kUniform : mix),
        scheduled_time);
  });
}

Task<Measurements> LoadDriver::DriveWrites(double rate,
                                           TrialSchedule& schedule) {
  if (rate == 0) co_return Measurements();
  schedule_ = &schedule;
  const MonotonicTime start = loop_.GetTime();
  const auto session =
      co_await client_.Call(workload_.requests.CreateSessionRequest(),
                            start + kWriteTimeout, Hedging::kEnabled);
  session_id_ = session.ok() ? ParseSessionId(*session) : session.status();
  last_sequence_number_ = 0;
  co_return co_await DriveArrivals(rate, [this](MonotonicTime scheduled_time) {
    return SendWrite(scheduled_time);
  });
}

Task<Measurements> LoadDriver::DriveArrivals(
    double rate, absl::FunctionRef<Task<>(MonotonicTime)> send) {
  std::exponential_distribution<double> gap_seconds(rate);
  const auto draw_gap = [&] {
    return std::chrono::duration_cast<Duration>(gap_seconds(random_) * 1.0s);
  };
  const int max_burst_size = protocol_ == ClientProtocol::kHttp
                                 ? kMaxHttpBurstSize
                                 : kMaxGrpcBurstSize;
  MonotonicTime next = schedule_->start + draw_gap();
  while (next < schedule_->end && !schedule_->IsAborted()) {
    // Suspends also when behind schedule, so that replies are handled. One
    // wake-up per group, not per arrival, halves the CPU time.
    co_await SleepFor(
        loop_, std::max(next, std::min(client_.GetNextGroupTime(),
                                       loop_.GetTime() + kMaxWakeUpInterval)) -
                   loop_.GetTime());
    const MonotonicTime now = loop_.GetTime();
    for (int i = 0; i < max_burst_size && next <= now && next < schedule_->end;
         ++i, next += draw_gap()) {
      ++outstanding_count_;
      Spawn(loop_, send(next), [this] {
        if (--outstanding_count_ == 0) drained_.NotifyAll();
      });
    }
  }
  while (outstanding_count_ > 0) {
    co_await drained_.WaitUntil(loop_.GetTime() + kWriteTimeout);
  }
  co_return std::exchange(measurements_, {});
}

Task<absl::StatusOr<Answer>> LoadDriver::CallSearch(auto request,
                                                    MonotonicTime deadline) {
  if (loop_.GetTime() + kMinRemainingTimeout > deadline) {
    co_return absl::CancelledError(
        "not sent, because the generator is overloaded");
  }
  SIVF_CO_ASSIGN_OR_RETURN(
      const auto response,
      co_await client_.Call(std::move(request), deadline, Hedging::kEnabled));
  absl::StatusOr<Answer> answer = ParseAnswer(response);
  measurements_.wrong_answers.Record(answer.status());
  co_return answer;
}

Task<> LoadDriver::SendSearch(Query query, MonotonicTime scheduled_time) {
  const RequestFactory& requests = workload_.requests;
  const MonotonicTime deadline = scheduled_time + kSearchTimeout;
  Task<absl::StatusOr<Answer>> call =
      protocol_ == ClientProtocol::kGrpc
          ? CallSearch(requests.CreateSearchMessage(query.vector), deadline)
          : CallSearch(requests.CreateSearchRequest(query.vector), deadline);
  RequestInterval interval = {.start = loop_.GetTime()};
  absl::StatusOr<Answer> answer = co_await call;
  interval.end = loop_.GetTime();

  if (answer.ok()) CheckSearch(query, *answer, interval);
  if (answer.ok() && answer->is_partial) {
    answer = absl::UnavailableError("the answer is partial");
  } else if (answer.ok() && interval.end > deadline) {
    answer = absl::DeadlineExceededError("the answer is late");
  }

  if (scheduled_time < schedule_->measurement_start) co_return;
  Duration latency = LatencyHistogram::kInfinite;
  if (answer.ok()) {
    latency = interval.end - scheduled_time;
    measurements_.RecordAnswer(*answer);
  } else {
    measurements_.RecordFailure("search", answer.status());
  }
  measurements_.RecordSearchLatency(
      scheduled_time - schedule_->measurement_start, latency);
  measurements_.send_delays.Record(interval.start - scheduled_time);
  if (latency >= kLatencyLimit) ++schedule_->slow_search_count;
}

void LoadDriver::CheckSearch(const Query& query, const Answer& answer,
                             RequestInterval interval) {
  if (answer.is_partial) return;
  measurements_.wrong_answers.Record(CheckAnswer(
      workload_.dataset, workload_.history, query, answer, interval));
  if (query.verifies_hits) ++measurements_.verified_answer_count;
  if (query.probed_row.has_value()) ++measurements_.probed_row_count;
  if (query.truth_index.has_value()) {
    measurements_.truth_samples.push_back(
        {*query.truth_index, interval, answer});
  }
}

Task<> LoadDriver::SendWrite(MonotonicTime scheduled_time) {
  const absl::Status status = co_await ApplyNextWrite();
  if (scheduled_time < schedule_->measurement_start) co_return;
  if (!status.ok()) measurements_.RecordFailure("write", status);
  measurements_.write_latencies.Record(status.ok()
                                           ? loop_.GetTime() - scheduled_time
                                           : LatencyHistogram::kInfinite);
}

Task<absl::Status> LoadDriver::ApplyNextWrite() {
  SIVF_CO_RETURN_IF_ERROR(session_id_.status());
  if (outstanding_count_ > kMaxOutstandingWriteCount) {
    co_return absl::CancelledError(
        absl::StrFormat("not sent, because %d writes are outstanding",
                        kMaxOutstandingWriteCount));
  }
  WriteHistory& history = workload_.history;
  const MonotonicTime now = loop_.GetTime();
  const uint64_t number = history.StartWrite(now);
  SIVF_CO_ASSIGN_OR_RETURN(
      const LogIndex snapshot_version,
      co_await CallWrite(history.GetPlan().GetWrite(number),
                         now + kWriteTimeout));
  history.AcknowledgeWrite(number, snapshot_version, loop_.GetTime());
  co_return absl::OkStatus();
}

Task<absl::StatusOr<LogIndex>> LoadDriver::CallWrite(PlannedWrite write,
                                                     MonotonicTime deadline) {
  const auto call = [&](auto create_request) {
    return client_.Call(
        (workload_.requests.*create_request)(
            workload_.dataset, write, *session_id_, ++last_sequence_number_),
        deadline, Hedging::kEnabled);
  };
  if (protocol_ == ClientProtocol::kHttp) {
    SIVF_CO_ASSIGN_OR_RETURN(
        const std::string body,
        co_await call(&RequestFactory::CreateWriteRequest));
    co_return ParseIntegerField(body, "snapshot_version");
  }
  SIVF_CO_ASSIGN_OR_RETURN(const v1::StreamResponse response,
                           co_await call(&RequestFactory::CreateWriteMessage));
  if (response.has_write()) co_return response.write().snapshot_version();
  co_return absl::DataLossError(
      "the response to a write has no snapshot_version");
}

}  // namespace sivf
