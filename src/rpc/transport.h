#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "absl/functional/any_invocable.h"
#include "base/status.h"
#include "base/types.h"

namespace sivf {

// Each class has its own connection, so bulk transfers delay no query.
enum class TrafficClass : uint8_t { kInteractive, kBulk };

// Log methods have the IDs 1 to 99, worker methods 100 to 199, the
// controller's ping has 200, and the directory's method 201.
struct MethodInfo {
  uint16_t id = 0;
  TrafficClass traffic_class = TrafficClass::kInteractive;
};

inline constexpr size_t kMaxMessageBytes = size_t{256} << 20;

// Request-response messaging between nodes. A request is delivered at most once
// by a real network, but handlers must tolerate loss, delay, reordering and
// duplication. All methods and callbacks run on the node's event loop.
class Transport {
 public:
  using ResponseCallback =
      absl::AnyInvocable<void(absl::StatusOr<std::string>)>;

  struct IncomingCall {
    std::string request;
    // The caller's remaining timeout, added to the local time of arrival.
    MonotonicTime deadline;
    // Call at most once. The caller receives an error's code and message.
    ResponseCallback respond;
  };
  using Handler = std::function<void(IncomingCall)>;

  virtual ~Transport() = default;

  // Sends `request` to `node_id`, which may be the local node. Calls `callback`
  // exactly once and never before returning: with the response, with
  // DeadlineExceeded at `deadline`, or with Unavailable if the node is unknown,
  // its connection fails or its send queue is full. After an error, the request
  // may still be handled.
  virtual void Call(const NodeId& node_id, MethodInfo method,
                    std::string request, MonotonicTime deadline,
                    ResponseCallback callback) = 0;

  // Calls to a method without a handler fail with Unavailable.
  virtual void RegisterHandler(MethodInfo method, Handler handler) = 0;

  // Sets the "host:port" at which `node_id` listens.
  virtual void SetAddress(const NodeId& node_id,
                          const std::string& address) = 0;
};

}  // namespace sivf
