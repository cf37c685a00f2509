#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "base/event_loop.h"
#include "rpc/transport.h"

namespace sivf {

// Returns the timeout to send with a request: the time left until `deadline`,
// limited so that the receiver can add it to its clock without overflow.
Duration ComputeCallTimeout(MonotonicTime now, MonotonicTime deadline);

// Returns `response` as a remote caller receives it: an error keeps only its
// code and message.
absl::StatusOr<std::string> RemoveErrorPayloads(
    absl::StatusOr<std::string> response);

// The calls to one node that await a response. Runs each call's callback
// exactly once, at the latest at its deadline. Use it on the loop's thread.
class PendingCalls {
 public:
  using CallId = uint64_t;

  PendingCalls(EventLoop& loop, NodeId node_id)
      : loop_(loop), node_id_(std::move(node_id)) {}
  PendingCalls(const PendingCalls&) = delete;
  PendingCalls& operator=(const PendingCalls&) = delete;

  // Discards the remaining callbacks without running them.
  ~PendingCalls();

  // Returns an ID that this object has never returned before.
  CallId AddCall(MonotonicTime deadline, Transport::ResponseCallback callback);

  bool IsEmpty() const { return calls_.empty(); }
  bool Contains(CallId call_id) const { return calls_.contains(call_id); }

  // Runs the call's callback, unless the call has already completed.
  void CompleteCall(CallId call_id, absl::StatusOr<std::string> response);

  // Completes all calls with `error`, in the order in which they were added.
  void FailAllCalls(const absl::Status& error);

 private:
  struct Call {
    Transport::ResponseCallback callback;
    EventLoop::TimerId timer_id;
  };

  EventLoop& loop_;
  const NodeId node_id_;
  absl::flat_hash_map<CallId, Call> calls_;
  CallId last_call_id_ = 0;
};

// The handlers of a transport, by method ID.
class HandlerTable {
 public:
  void RegisterHandler(uint16_t method_id, Transport::Handler handler) {
    handlers_[method_id] = std::move(handler);
  }

  // Passes `call` to its handler, or responds with Unavailable.
  void DispatchCall(uint16_t method_id, Transport::IncomingCall call) const;

 private:
  std::map<uint16_t, Transport::Handler> handlers_;
};

}  // namespace sivf
