// Runs the three steps of routes.h on their threads, for either HTTP version.

#pragma once

#include <boost/asio/post.hpp>
#include <chrono>
#include <utility>

#include "api/connection_limits.h"
#include "api/http/http_connection.h"
#include "api/http/routes.h"

namespace sivf {

// Executes the ServiceCall that `decode` returns, and passes its ApiResponse to
// `send` on `executor`, the connection's. Call it on that executor.
template <typename Decode, typename Send>
void DispatchApiRequest(HttpServerContext& context,
                        const TcpSocket::executor_type& executor,
                        MonotonicTime arrival_time, bool has_large_body,
                        Decode decode, Send send) {
  const auto encode = [arrival_time](Reply& reply) {
    return reply.encode(std::chrono::steady_clock::now() - arrival_time);
  };
  // Runs on the event loop.
  const auto handle_reply = [&context, executor, encode, send](Reply reply) {
    --context.call_count;
    if (!reply.is_large) {
      boost::asio::post(executor,
                        [encode, send, reply = std::move(reply)]() mutable {
                          send(encode(reply));
                        });
      return;
    }
    auto reservation = ReserveResponse(context, reply.refusable_bytes);
    if (!reservation.ok()) {
      boost::asio::post(executor, [send, error = reservation.status()] {
        send(MakeErrorResponse(error));
      });
      return;
    }
    context.large_body_executor->Submit(
        [executor, encode, send, reply = std::move(reply),
         reservation = *std::move(reservation)]() mutable {
          boost::asio::post(executor,
                            [send, response = encode(reply),
                             reservation = std::move(reservation)]() mutable {
                              send(std::move(response));
                            });
        });
  };
  auto decode_and_call = [&context, handle_reply,
                          decode = std::move(decode)]() mutable {
    context.loop.Post([&context, handle_reply, call = decode()]() mutable {
      call(context.loop, context.service, handle_reply);
    });
  };
  ++context.call_count;
  if (!has_large_body) return decode_and_call();
  context.large_body_executor->Submit(std::move(decode_and_call));
}

}  // namespace sivf
