// Creation of TCP sockets.

#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "base/status.h"
#include "base/task.h"
#include "rpc/asio_event_loop.h"
#include "rpc/network_address.h"

namespace sivf {

using TcpSocket = boost::asio::ip::tcp::socket;
using TcpAcceptor = boost::asio::ip::tcp::acceptor;

// Yields a connected socket with TCP_NODELAY, Unavailable, or DeadlineExceeded.
// Resolves a host name without blocking the loop.
Task<absl::StatusOr<TcpSocket>> ConnectTcp(AsioEventLoop& loop,
                                           NetworkAddress address,
                                           MonotonicTime deadline);

// Returns a listening socket with SO_REUSEADDR, or Unavailable. Port 0 selects
// a free port. Blocks while it resolves a host name.
absl::StatusOr<TcpAcceptor> ListenTcp(AsioEventLoop& loop,
                                      const NetworkAddress& address);

// Closes `socket`, which aborts its operations. Idempotent.
void CloseSocket(TcpSocket& socket);

}  // namespace sivf
