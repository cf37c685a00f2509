#include "rpc/tcp_socket.h"

#include <algorithm>
#include <list>
#include <memory>
#include <string>
#include <tuple>
#include <vector>

#include "base/async.h"
#include "rpc/host_resolver.h"

namespace sivf {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

// The recommendation of RFC 8305.
constexpr Duration kNextAddressDelay = 250ms;

// Shared with the completion handlers, which may run after the deadline.
struct ConnectAttempts {
  explicit ConnectAttempts(AsioEventLoop& loop) : changes(loop) {}

  std::list<TcpSocket> sockets;
  TcpSocket* connected_socket = nullptr;
  size_t failure_count = 0;
  error_code last_error;
  Notifier changes;
};

void StartConnecting(AsioEventLoop& loop, const tcp::endpoint& endpoint,
                     const std::shared_ptr<ConnectAttempts>& attempts) {
  TcpSocket& socket = attempts->sockets.emplace_back(loop.GetIoContext());
  socket.async_connect(endpoint, [attempts, &socket](error_code error) {
    if (!error) error = socket.set_option(tcp::no_delay(true), error);
    if (error) {
      ++attempts->failure_count;
      attempts->last_error = error;
    } else if (attempts->connected_socket == nullptr) {
      attempts->connected_socket = &socket;
    }
    attempts->changes.NotifyAll();
  });
}

}  // namespace

Task<absl::StatusOr<TcpSocket>> ConnectToAnyEndpoint(
    AsioEventLoop& loop, std::vector<tcp::endpoint> endpoints,
    MonotonicTime deadline) {
  const auto attempts = std::make_shared<ConnectAttempts>(loop);
  std::list<TcpSocket>& sockets = attempts->sockets;
  do {
    if (sockets.size() < endpoints.size()) {
      StartConnecting(loop, endpoints[sockets.size()], attempts);
    }
    co_await attempts->changes.WaitUntil(
        sockets.size() < endpoints.size()
            ? std::min(deadline, loop.GetTime() + kNextAddressDelay)
            : deadline);
  } while (attempts->connected_socket == nullptr &&
           attempts->failure_count < endpoints.size() &&
           loop.GetTime() < deadline);
  for (TcpSocket& socket : sockets) {
    if (&socket != attempts->connected_socket) CloseSocket(socket);
  }
  if (attempts->connected_socket != nullptr) {
    co_return std::move(*attempts->connected_socket);
  }
  const error_code error = attempts->failure_count < endpoints.size()
                               ? boost::asio::error::timed_out
                               : attempts->last_error;
  co_return absl::UnavailableError(error.message());
}

Task<absl::StatusOr<TcpSocket>> ConnectTcp(AsioEventLoop& loop,
                                           NetworkAddress address,
                                           MonotonicTime deadline) {
  const auto make_error = [&](std::string_view reason) {
    return absl::Status(loop.GetTime() >= deadline
                            ? absl::StatusCode::kDeadlineExceeded
                            : absl::StatusCode::kUnavailable,
                        absl::StrFormat("cannot connect to %s: %s",
                                        address.ToString(), reason));
  };
  const absl::StatusOr<IpAddresses> ip_addresses =
      co_await ResolveHost(loop, address.host, deadline);
  if (!ip_addresses.ok())
    co_return make_error(GetMessage(ip_addresses.status()));
  std::vector<tcp::endpoint> endpoints;
  for (const auto& ip_address : *ip_addresses) {
    endpoints.emplace_back(ip_address, address.port);
  }
  absl::StatusOr<TcpSocket> socket =
      co_await ConnectToAnyEndpoint(loop, std::move(endpoints), deadline);
  if (!socket.ok()) co_return make_error(GetMessage(socket.status()));
  co_return socket;
}

absl::StatusOr<TcpAcceptor> ListenTcp(boost::asio::io_context& io_context,
                                      const NetworkAddress& address) {
  try {
    const auto endpoints =
        tcp::resolver(io_context)
            .resolve(address.host, std::to_string(address.port),
                     tcp::resolver::passive | tcp::resolver::numeric_service);
    return TcpAcceptor(io_context, endpoints.begin()->endpoint());
  } catch (const boost::system::system_error& error) {
    return absl::UnavailableError(absl::StrFormat(
        "cannot listen on %s: %s", address.ToString(), error.code().message()));
  }
}

bool IsLoopbackHost(const std::string& host) {
  boost::asio::io_context io_context;
  error_code error;
  const auto entries = tcp::resolver(io_context)
                           .resolve(host, "0", tcp::resolver::passive, error);
  return !error &&
         std::all_of(entries.begin(), entries.end(), [](const auto& entry) {
           return entry.endpoint().address().is_loopback();
         });
}

void CloseSocket(TcpSocket& socket) {
  error_code ignored;
  std::ignore = socket.close(ignored);
}

}  // namespace sivf
