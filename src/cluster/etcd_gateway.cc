#include "cluster/etcd_gateway.h"

#include <algorithm>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <charconv>
#include <optional>
#include <utility>

#include "base/async.h"

namespace sivf {
namespace {

namespace json = boost::json;

// Bounds the copies of one request that wait at a paused member.
constexpr Duration kAttemptTimeout = 3s;
// Each unanswered copy costs a connection, so their rate during an outage must
// not grow with the number of calls. The delay exceeds an election.
constexpr Duration kProbingDelay = 2s;
constexpr Duration kProbeInterval = 500ms;
constexpr int kHttpOk = 200;
constexpr int kHttpNotFound = 404;

const json::value& FindJsonValue(const json::value& message,
                                 std::string_view pointer) {
  static const json::value absent;
  json::error_code error;
  const json::value* value = message.find_pointer(pointer, error);
  return value != nullptr ? *value : absent;
}

// Parses the last of the first `message_count` messages of `response`. A stream
// has one message per line.
absl::StatusOr<json::value> ParseResponse(const HttpResponse& response,
                                          size_t message_count) {
  std::string_view text = response.body;
  for (size_t i = 1; i < message_count; ++i) {
    text.remove_prefix(text.find('\n') + 1);
  }
  text = text.substr(0, text.find('\n'));
  json::error_code error;
  json::value message = json::parse(text, error);
  const bool has_error = !FindJsonValue(message, "/error").is_null();
  if (response.status_code == kHttpOk && message.is_object() && !has_error) {
    return message;
  }
  return absl::Status(has_error && response.status_code == kHttpNotFound
                          ? absl::StatusCode::kNotFound
                          : absl::StatusCode::kUnavailable,
                      absl::StrFormat("etcd responded with status %d: %.200s",
                                      response.status_code, text));
}

}  // namespace

// Shared with the attempts, which may finish after the call.
struct EtcdGateway::HedgedCall {
  explicit HedgedCall(EventLoop& loop) : attempt_finished(loop) {}

  Notifier attempt_finished;
  std::optional<absl::StatusOr<json::value>> result;
  size_t responding_index = 0;
  size_t failure_count = 0;
  absl::Status last_error;
};

// Limits the attempts of all calls while no member responds. Shared with the
// attempts.
struct EtcdGateway::ProbeSchedule {
  explicit ProbeSchedule(EventLoop& loop) : member_responded(loop) {}

  Notifier member_responded;
  // kProbingDelay after the first attempt since the last response.
  MonotonicTime start_time = MonotonicTime::max();
  MonotonicTime next_time;
  size_t sent_count = 0;
};

EtcdGateway::EtcdGateway(AsioEventLoop& loop)
    : loop_(loop), probes_(std::make_shared<ProbeSchedule>(loop)) {}

absl::StatusOr<EtcdGateway> EtcdGateway::Create(
    AsioEventLoop& loop, const ClusterEndpoints& endpoints,
    Duration hedge_delay) {
  if (endpoints.urls.empty()) {
    return absl::InvalidArgumentError("expected at least one etcd endpoint");
  }
  EtcdGateway gateway(loop);
  gateway.hedge_delay_ = hedge_delay;
  for (const std::string& url : endpoints.urls) {
    SIVF_ASSIGN_OR_RETURN(gateway.members_.emplace_back(),
                          HttpClient::Create(loop, url, endpoints.credentials));
  }
  gateway.preferred_index_ = loop.GenerateRandomBits() % endpoints.urls.size();
  return gateway;
}

Task<absl::StatusOr<EtcdGateway::Response>> EtcdGateway::Call(
    std::string target, const json::value& request, MonotonicTime deadline) {
  return SendWithHedging({"POST", std::move(target), json::serialize(request)},
                         deadline);
}

Task<absl::StatusOr<json::value>> EtcdGateway::ReadStream(
    std::string target, const json::value& request, size_t message_count,
    MonotonicTime deadline) {
  return SendToMember(preferred_index_,
                      {.method = "POST",
                       .target = std::move(target),
                       .body = json::serialize(request),
                       .is_body_sufficient =
                           [message_count](std::string_view body) {
                             return std::cmp_greater_equal(
                                 std::ranges::count(body, '\n'), message_count);
                           }},
                      deadline, message_count);
}

uint64_t EtcdGateway::GetLostConnectionCount() const {
  uint64_t count = 0;
  for (const auto& member : members_) count += member->GetLostConnectionCount();
  return count;
}

Task<absl::StatusOr<json::value>> EtcdGateway::SendToMember(
    size_t member_index, HttpRequest request, MonotonicTime deadline,
    size_t message_count) {
  SIVF_CO_ASSIGN_OR_RETURN(
      const HttpResponse response,
      co_await members_[member_index]->Send(std::move(request), deadline));
  co_return ParseResponse(response, message_count);
}

void EtcdGateway::StartAttempt(const std::shared_ptr<HedgedCall>& call,
                               size_t member_index, HttpRequest request,
                               MonotonicTime deadline) {
  Spawn(loop_,
        SendToMember(member_index, std::move(request),
                     std::min(deadline, loop_.GetTime() + kAttemptTimeout)),
        [call, member_index,
         probes = probes_](absl::StatusOr<json::value> response) {
          if (!absl::IsDeadlineExceeded(response.status())) {
            probes->start_time = MonotonicTime::max();
            probes->member_responded.NotifyAll();
          }
          if (!response.ok() && !absl::IsNotFound(response.status())) {
            ++call->failure_count;
            call->last_error = response.status();
          } else if (!call->result.has_value()) {
            call->result = std::move(response);
            call->responding_index = member_index;
          }
          call->attempt_finished.NotifyAll();
        });
}

Task<absl::StatusOr<EtcdGateway::Response>> EtcdGateway::SendWithHedging(
    HttpRequest request, MonotonicTime deadline) {
  const auto call = std::make_shared<HedgedCall>(loop_);
  const size_t first_index = preferred_index_;
  size_t attempt_count = 0;
  while (!call->result.has_value()) {
    const MonotonicTime now = loop_.GetTime();
    if (now >= deadline) {
      // Calls with deadlines below the hedge delay must fail over as well.
      preferred_index_ = (first_index + 1) % members_.size();
      co_return absl::DeadlineExceededError(
          "etcd did not respond by the deadline");
    }
    if (call->failure_count >= members_.size()) {
      co_return absl::UnavailableError(call->last_error.message());
    }
    const bool is_probing = now >= probes_->start_time;
    if (!is_probing) {
      probes_->start_time = std::min(probes_->start_time, now + kProbingDelay);
      const size_t index = (first_index + attempt_count++) % members_.size();
      StartAttempt(call, index, request, deadline);
      co_await call->attempt_finished.WaitUntil(
          std::min(deadline, now + hedge_delay_));
      continue;
    }
    if (now >= probes_->next_time) {
      probes_->next_time = now + kProbeInterval;
      ++attempt_count;
      StartAttempt(call, probes_->sent_count++ % members_.size(), request,
                   deadline);
    }
    co_await probes_->member_responded.WaitUntil(
        std::min(deadline, probes_->next_time));
  }
  preferred_index_ = call->responding_index;
  SIVF_CO_ASSIGN_OR_RETURN(json::value body, std::move(*call->result));
  co_return Response{std::move(body), attempt_count > 1};
}

json::value MakeQuorumRead() {
  // A read is linearizable by default, and any key does.
  return json::object{{"key", "AA=="}};
}

std::string_view GetJsonString(const json::value& message,
                               std::string_view pointer) {
  const json::string* text = FindJsonValue(message, pointer).if_string();
  return text != nullptr ? std::string_view(*text) : std::string_view();
}

int64_t GetJsonInteger(const json::value& message, std::string_view pointer) {
  // The gateway writes 64-bit integers as strings.
  const std::string_view text = GetJsonString(message, pointer);
  int64_t value = 0;
  std::from_chars(text.begin(), text.end(), value);
  return value;
}

bool GetJsonBool(const json::value& message, std::string_view pointer) {
  return FindJsonValue(message, pointer) == json::value(true);
}

std::span<const json::value> GetJsonArray(const json::value& message,
                                          std::string_view pointer) {
  const json::array* values = FindJsonValue(message, pointer).if_array();
  if (values == nullptr) return {};
  return {values->data(), values->size()};
}

}  // namespace sivf
