#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>
#include <utility>
#include <vector>

#include "base/status.h"

struct nghttp2_session;  // NOLINT(readability-identifier-naming)

namespace sivf {

using Http2StreamId = int32_t;
// The names are lowercase constants.
using Http2Headers = std::vector<std::pair<std::string_view, std::string>>;

// Receives the events of an Http2Session, during Receive and TakeOutput. It may
// call the session's other methods.
class Http2Listener {
 public:
  virtual ~Http2Listener() = default;

  virtual void HandleHeader(Http2StreamId stream_id, std::string_view name,
                            std::string_view value) = 0;
  virtual void HandleHeadersEnd(Http2StreamId stream_id) = 0;
  // The bytes occupy the receive window until ReleaseWindow.
  virtual void HandleData(Http2StreamId stream_id, std::string_view bytes) = 0;
  // The peer sends nothing more on the stream.
  virtual void HandleInputEnd(Http2StreamId stream_id) = 0;
  // Both sides have ended the stream, or one has reset it.
  virtual void HandleStreamClose(Http2StreamId stream_id) = 0;
};

// One side of an HTTP/2 connection, implemented by nghttp2. Performs no I/O.
// Not thread-safe.
class Http2Session {
 public:
  enum class Role : bool { kClient, kServer };

  // The receive window of the connection, and of each stream.
  static constexpr int32_t kWindowBytes = 4 << 20;
  static constexpr uint32_t kMaxConcurrentStreamCount = 1024;
  // Announced to the peer. The listener enforces it.
  static constexpr uint32_t kMaxHeaderListBytes = 16 << 10;

  Http2Session(Role role, Http2Listener& listener);
  Http2Session(const Http2Session&) = delete;
  Http2Session& operator=(const Http2Session&) = delete;
  ~Http2Session();

  // Processes bytes from the peer. After a protocol violation, the session
  // emits GOAWAY and becomes finished.
  void Receive(std::string_view bytes);

  bool HasOutput() const;

  // Replaces `output` with the next bytes for the peer, at most about 256 KiB.
  void TakeOutput(std::string& output);

  // Returns whether the connection has nothing left to receive or send.
  bool IsFinished() const;

  // Opens a client's stream. Its body follows through SendData.
  Http2StreamId StartRequest(const Http2Headers& headers);

  // Starts a response that continues with SendData and ends with SendTrailers.
  void StartResponse(Http2StreamId stream_id, const Http2Headers& headers);

  // Sends a complete response without a body.
  void SendEmptyResponse(Http2StreamId stream_id, const Http2Headers& headers);

  // These two require a started stream that has not closed. Empty `trailers`
  // only end the stream.
  void SendData(Http2StreamId stream_id, std::string bytes);
  void SendTrailers(Http2StreamId stream_id, Http2Headers trailers);

  // Resets the stream with the error code CANCEL.
  void CancelStream(Http2StreamId stream_id);

  // Resets the stream with REFUSED_STREAM, so the peer may repeat its request.
  void RefuseStream(Http2StreamId stream_id);

  // Lets the peer send `byte_count` more bytes. The stream may have closed.
  void ReleaseWindow(Http2StreamId stream_id, size_t byte_count);

  // Emits GOAWAY, after which the session is finished.
  void Terminate();

  // Returns how many bytes from SendData await TakeOutput or the peer's window.
  size_t GetUnsentBytes() const { return unsent_bytes_; }

 private:
  struct Callbacks;

  // The unsent part of a stream.
  struct Body {
    std::deque<std::string> chunks;
    size_t sent_bytes = 0;  // Of the first chunk.
    std::optional<Http2Headers> trailers;
  };

  Http2Listener& listener_;
  nghttp2_session* session_ = nullptr;
  std::unordered_map<Http2StreamId, Body> bodies_;
  size_t unsent_bytes_ = 0;
  bool has_failed_ = false;
};

}  // namespace sivf
