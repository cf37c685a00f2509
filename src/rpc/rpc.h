// Typed calls over a Transport, with protobuf requests and responses.

#pragma once

#include <string>
#include <utility>

#include "base/async.h"
#include "base/event_loop.h"
#include "base/status.h"
#include "base/task.h"
#include "rpc/serialization.h"
#include "rpc/transport.h"

namespace sivf {

template <typename Request, typename Response>
struct Method : MethodInfo {};

// A cheap handle to a node's transport and loop.
class Rpc {
 public:
  Rpc(EventLoop& loop, Transport& transport)
      : loop_(loop), transport_(transport) {}

  // Sends `request` at once and retains no argument. Await the result, which
  // has the contract of Transport::Call, or discard it.
  template <typename Request, typename Response>
  Task<absl::StatusOr<Response>> Call(const NodeId& node_id,
                                      Method<Request, Response> method,
                                      const Request& request,
                                      MonotonicTime deadline) const {
    const Promise<absl::StatusOr<std::string>> bytes(loop_);
    absl::StatusOr<std::string> payload =
        SerializeMessage(request, kMaxMessageBytes);
    if (payload.ok()) {
      transport_.Call(node_id, method, *std::move(payload), deadline,
                      [bytes](absl::StatusOr<std::string> response) {
                        bytes.Resolve(std::move(response));
                      });
    } else {
      bytes.Resolve(std::move(payload));
    }
    return ParseResponse<Response>(bytes);
  }

  // Serves `method` with `handler(Request, MonotonicTime deadline)`, which
  // returns Task<absl::StatusOr<Response>> and lives as long as the transport.
  template <typename Request, typename Response, typename Handler>
  void Serve(Method<Request, Response> method, Handler handler) const {
    transport_.RegisterHandler(
        method, [&loop = loop_, handler](Transport::IncomingCall call) {
          absl::StatusOr<Request> request = ParseMessage<Request>(call.request);
          if (!request.ok()) return call.respond(request.status());
          Spawn(loop, handler(*std::move(request), call.deadline),
                [respond = std::move(call.respond)](
                    const absl::StatusOr<Response>& response) mutable {
                  if (!response.ok()) return respond(response.status());
                  respond(SerializeMessage(*response, kMaxMessageBytes));
                });
        });
  }

 private:
  template <typename Response>
  static Task<absl::StatusOr<Response>> ParseResponse(
      Promise<absl::StatusOr<std::string>> promise) {
    SIVF_CO_ASSIGN_OR_RETURN(const std::string bytes, co_await promise);
    co_return ParseMessage<Response>(bytes);
  }

  EventLoop& loop_;
  Transport& transport_;
};

}  // namespace sivf
