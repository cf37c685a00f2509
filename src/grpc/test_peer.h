#pragma once

#include <map>
#include <string>
#include <string_view>
#include <utility>

#include "grpc/grpc_wire.h"
#include "grpc/http2_session.h"

namespace sivf {

// A gRPC client for tests, which records all that it receives. Performs no I/O.
class GrpcTestPeer final : private Http2Listener {
 public:
  struct RecordedCall {
    std::map<std::string, std::string> headers;  // Trailers included.
    std::string body;
    bool is_closed = false;
  };

  // Starts a call. `headers` replace the default ones of the same name.
  Http2StreamId StartCall(const std::string& method,
                          Http2Headers headers = {}) {
    Http2Headers defaults = {{":method", "POST"},
                             {":scheme", "http"},
                             {":path", "/sivf.v1.VectorSearch/" + method},
                             {":authority", "test"},
                             {"content-type", "application/grpc+proto"}};
    for (auto& header : headers) {
      std::erase_if(defaults, [&](const auto& other) {
        return other.first == header.first;
      });
      defaults.push_back(std::move(header));
    }
    return session_.StartRequest(defaults);
  }

  // Sends a whole call.
  Http2StreamId SendCall(const std::string& method, std::string body,
                         Http2Headers headers = {}) {
    const Http2StreamId stream_id = StartCall(method, std::move(headers));
    session_.SendData(stream_id, std::move(body));
    session_.SendTrailers(stream_id, {});
    return stream_id;
  }

  // Returns all bytes that flow control lets the peer send.
  std::string TakeOutput() {
    std::string output;
    for (std::string part; session_.TakeOutput(part), !part.empty();) {
      output += part;
    }
    return output;
  }

  // Reads the body received so far, which lets the server send more.
  std::string TakeBody(Http2StreamId stream_id) {
    session_.ReleaseWindow(stream_id, calls_[stream_id].body.size());
    return std::exchange(calls_[stream_id].body, "");
  }

  Http2Session& GetSession() { return session_; }
  RecordedCall& GetCall(Http2StreamId stream_id) { return calls_[stream_id]; }

  // Returns Unknown while the call has no status.
  absl::Status GetStatus(Http2StreamId stream_id) {
    auto headers = calls_[stream_id].headers;
    if (!headers.contains("grpc-status"))
      return absl::UnknownError("no status");
    return {static_cast<absl::StatusCode>(std::stoi(headers["grpc-status"])),
            DecodeGrpcStatusMessage(headers["grpc-message"])};
  }

 private:
  void HandleHeader(Http2StreamId stream_id, std::string_view name,
                    std::string_view value) override {
    calls_[stream_id].headers.emplace(name, value);
  }
  void HandleHeadersEnd(Http2StreamId /*stream_id*/) override {}
  void HandleData(Http2StreamId stream_id, std::string_view bytes) override {
    calls_[stream_id].body += bytes;
  }
  void HandleInputEnd(Http2StreamId /*stream_id*/) override {}
  void HandleStreamClose(Http2StreamId stream_id) override {
    calls_[stream_id].is_closed = true;
  }

  std::map<Http2StreamId, RecordedCall> calls_;
  Http2Session session_{Http2Session::Role::kClient, *this};
};

// Returns the prefix of an uncompressed message of `size` bytes.
inline std::string MakeGrpcPrefix(uint32_t size) {
  std::string prefix(1, '\0');
  for (const int shift : {24, 16, 8, 0})
    prefix += static_cast<char>(size >> shift);
  return prefix;
}

inline std::string FrameBytes(const std::string& message) {
  return MakeGrpcPrefix(message.size()) + message;
}

}  // namespace sivf
