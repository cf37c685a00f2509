// Runs the three steps of routes.h on their threads, for either HTTP version.

#pragma once

#include <boost/asio/post.hpp>
#include <chrono>
#include <utility>

#include "api/connection_limits.h"
#include "api/http/http_connection.h"
#include "api/http/routes.h"
#include "api/large_bodies.h"

namespace sivf {

// Executes the ServiceCall that `decode` returns, and passes its ApiResponse to
// `send` on `executor`, the connection's. Call it on that executor.
template <typename Decode, typename Send>
void DispatchApiRequest(HttpServerContext& context,
                        const TcpSocket::executor_type& executor,
                        MonotonicTime arrival_time, bool has_large_body,
                        bool is_search, Decode decode, Send send) {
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
    ScheduleLargeEncoding(
        context, reply.refusable_bytes, reply.search_deadline,
        [executor, encode, send, reply = Reply{std::move(reply.encode)}](
            MemoryBudget::Reservation reservation) mutable {
          boost::asio::post(executor,
                            [send, response = encode(reply),
                             reservation = std::move(reservation)]() mutable {
                              send(std::move(response));
                            });
        },
        [executor, send](const absl::Status& error) {
          boost::asio::post(executor,
                            [send, error] { send(MakeErrorResponse(error)); });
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
  GetLargeBodyExecutor(context, is_search).Submit(std::move(decode_and_call));
}

}  // namespace sivf
