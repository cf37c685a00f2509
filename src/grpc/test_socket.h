#pragma once

#include <array>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>
#include <string>
#include <string_view>

#include "grpc/test_peer.h"

namespace sivf {

// A blocking gRPC client of a loopback port, for tests and benchmarks.
class GrpcTestSocket {
 public:
  explicit GrpcTestSocket(uint16_t port) : socket_(io_context_) {
    socket_.connect({boost::asio::ip::address_v4::loopback(), port});
    socket_.set_option(boost::asio::ip::tcp::no_delay(true));
  }

  GrpcTestPeer& GetPeer() { return peer_; }

  void SendBytes(std::string_view bytes) {
    boost::system::error_code ignored;
    boost::asio::write(socket_, boost::asio::buffer(bytes), ignored);
  }

  // Returns false if the server closes the connection before the call ends.
  bool WaitForCall(Http2StreamId stream_id) {
    boost::system::error_code error;
    while (!error && !peer_.GetCall(stream_id).is_closed) {
      SendBytes(peer_.TakeOutput());
      std::array<char, 65536> input;
      const size_t size = socket_.read_some(boost::asio::buffer(input), error);
      peer_.GetSession().Receive({input.data(), size});
    }
    return !error;
  }

  absl::Status Call(const std::string& method,
                    const std::string& message = "") {
    const Http2StreamId stream_id = peer_.SendCall(method, FrameBytes(message));
    WaitForCall(stream_id);
    return peer_.GetStatus(stream_id);
  }

 private:
  boost::asio::io_context io_context_;
  boost::asio::ip::tcp::socket socket_;
  GrpcTestPeer peer_;
};

}  // namespace sivf
