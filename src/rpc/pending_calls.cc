#include "rpc/pending_calls.h"

#include <algorithm>
#include <vector>

namespace sivf {

Duration ComputeCallTimeout(MonotonicTime now, MonotonicTime deadline) {
  constexpr Duration kMaxTimeout = std::chrono::days(365);
  return std::clamp(deadline, now, now + kMaxTimeout) - now;
}

absl::StatusOr<std::string> RemoveErrorPayloads(
    absl::StatusOr<std::string> response) {
  if (response.ok()) return response;
  return absl::Status(response.status().code(), response.status().message());
}

PendingCalls::~PendingCalls() {
  for (const auto& [call_id, call] : calls_) loop_.CancelTimer(call.timer_id);
}

PendingCalls::CallId PendingCalls::AddCall(
    MonotonicTime deadline, Transport::ResponseCallback callback) {
  const CallId call_id = ++last_call_id_;
  const EventLoop::TimerId timer_id =
      loop_.StartTimer(deadline, [this, call_id] {
        CompleteCall(call_id,
                     absl::DeadlineExceededError(absl::StrFormat(
                         "node %s did not respond by the deadline", node_id_)));
      });
  calls_.emplace(call_id, Call{std::move(callback), timer_id});
  return call_id;
}

void PendingCalls::CompleteCall(CallId call_id,
                                absl::StatusOr<std::string> response) {
  auto entry = calls_.extract(call_id);
  if (entry.empty()) return;
  loop_.CancelTimer(entry.mapped().timer_id);
  entry.mapped().callback(std::move(response));
}

void PendingCalls::FailAllCalls(const absl::Status& error) {
  // Callbacks may add calls, which must stay pending.
  std::vector<CallId> call_ids;
  call_ids.reserve(calls_.size());
  for (const auto& [call_id, call] : calls_) call_ids.push_back(call_id);
  std::ranges::sort(call_ids);
  for (const CallId call_id : call_ids) CompleteCall(call_id, error);
}

void HandlerTable::DispatchCall(uint16_t method_id,
                                Transport::IncomingCall call) const {
  const auto handler = handlers_.find(method_id);
  if (handler == handlers_.end()) {
    call.respond(absl::UnavailableError(
        absl::StrFormat("no handler for method %d", method_id)));
    return;
  }
  handler->second(std::move(call));
}

}  // namespace sivf
