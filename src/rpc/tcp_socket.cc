#include "rpc/tcp_socket.h"

#include <algorithm>
#include <boost/asio/connect.hpp>
#include <memory>
#include <string>
#include <tuple>

#include "base/async.h"

namespace sivf {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

// Shared with the completion handlers, which may run after the deadline.
struct ConnectAttempt : std::enable_shared_from_this<ConnectAttempt> {
  explicit ConnectAttempt(AsioEventLoop& loop)
      : resolver(loop.GetIoContext()),
        socket(loop.GetIoContext()),
        result(loop) {}

  void Start(const NetworkAddress& address) {
    error_code parse_error;
    const auto ip_address =
        boost::asio::ip::make_address(address.host, parse_error);
    if (!parse_error) {
      return Connect(tcp::resolver::results_type::create(
          tcp::endpoint(ip_address, address.port), "", ""));
    }
    resolver.async_resolve(
        address.host, std::to_string(address.port),
        tcp::resolver::numeric_service,
        [self = shared_from_this()](error_code error, const auto& endpoints) {
          if (error || self->is_finished) return self->result.Resolve(error);
          self->Connect(endpoints);
        });
  }

  void Connect(const tcp::resolver::results_type& endpoints) {
    boost::asio::async_connect(
        socket, endpoints,
        [self = shared_from_this()](error_code error, const tcp::endpoint&) {
          if (!error)
            error = self->socket.set_option(tcp::no_delay(true), error);
          self->result.Resolve(error);
        });
  }

  tcp::resolver resolver;
  TcpSocket socket;
  Promise<error_code> result;
  bool is_finished = false;
};

}  // namespace

Task<absl::StatusOr<TcpSocket>> ConnectTcp(AsioEventLoop& loop,
                                           NetworkAddress address,
                                           MonotonicTime deadline) {
  const auto attempt = std::make_shared<ConnectAttempt>(loop);
  attempt->Start(address);
  const error_code error = co_await attempt->result.WaitUntil(
      deadline, boost::asio::error::timed_out);
  if (!error) co_return std::move(attempt->socket);
  attempt->is_finished = true;
  attempt->resolver.cancel();
  CloseSocket(attempt->socket);
  co_return absl::Status(loop.GetTime() >= deadline
                             ? absl::StatusCode::kDeadlineExceeded
                             : absl::StatusCode::kUnavailable,
                         absl::StrFormat("cannot connect to %s: %s",
                                         address.ToString(), error.message()));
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
