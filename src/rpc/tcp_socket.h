// Creation of TCP sockets.

#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "rpc/asio_event_loop.h"
#include "rpc/network_address.h"

namespace sivf {

// The concrete executor type avoids type erasure in every socket operation.
using TcpSocket =
    boost::asio::basic_stream_socket<boost::asio::ip::tcp,
                                     boost::asio::io_context::executor_type>;
using TcpAcceptor =
    boost::asio::basic_socket_acceptor<boost::asio::ip::tcp,
                                       TcpSocket::executor_type>;

// Yields a connected socket with TCP_NODELAY, Unavailable, or DeadlineExceeded.
// Resolves a host name with ResolveHost.
Task<absl::StatusOr<TcpSocket>> ConnectTcp(AsioEventLoop& loop,
                                           NetworkAddress address,
                                           MonotonicTime deadline);

// Yields the first socket that connects, or Unavailable, also at `deadline`.
// Tries `endpoints`, which must not be empty, in order; a silent one only
// briefly delays the next.
Task<absl::StatusOr<TcpSocket>> ConnectToAnyEndpoint(
    AsioEventLoop& loop, std::vector<boost::asio::ip::tcp::endpoint> endpoints,
    MonotonicTime deadline);

// Returns a listening socket with SO_REUSEADDR, or Unavailable. Port 0 selects
// a free port. Blocks while it resolves a host name.
absl::StatusOr<TcpAcceptor> ListenTcp(boost::asio::io_context& io_context,
                                      const NetworkAddress& address);

// Returns whether `host` resolves to loopback addresses only. Blocks.
bool IsLoopbackHost(const std::string& host);

// Closes `socket`, which aborts its operations. Idempotent.
void CloseSocket(TcpSocket& socket);

}  // namespace sivf
