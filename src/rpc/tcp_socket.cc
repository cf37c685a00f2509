#include "rpc/tcp_socket.h"

#include <algorithm>
#include <boost/asio/connect.hpp>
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

// Shared with the completion handler, which may run after the deadline.
struct ConnectAttempt {
  explicit ConnectAttempt(AsioEventLoop& loop)
      : socket(loop.GetIoContext()), result(loop) {}

  TcpSocket socket;
  Promise<error_code> result;
};

}  // namespace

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
  const auto attempt = std::make_shared<ConnectAttempt>(loop);
  boost::asio::async_connect(attempt->socket, endpoints,
                             [attempt](error_code error, const tcp::endpoint&) {
                               if (!error)
                                 error = attempt->socket.set_option(
                                     tcp::no_delay(true), error);
                               attempt->result.Resolve(error);
                             });
  const error_code error = co_await attempt->result.WaitUntil(
      deadline, boost::asio::error::timed_out);
  if (!error) co_return std::move(attempt->socket);
  CloseSocket(attempt->socket);
  co_return make_error(error.message());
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
