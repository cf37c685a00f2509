#include "grpc/http2_session.h"

#include <nghttp2/nghttp2.h>

#include <array>

namespace sivf {
namespace {

constexpr size_t kMaxOutputBytes = size_t{256} << 10;

std::string_view ViewAsText(const uint8_t* bytes, size_t size) {
  return {reinterpret_cast<const char*>(bytes), size};
}

// The result refers to `headers`. nghttp2 copies it and does not modify it.
std::vector<nghttp2_nv> ConvertHeaders(const Http2Headers& headers) {
  const auto get_bytes = [](std::string_view text) {
    return reinterpret_cast<uint8_t*>(const_cast<char*>(text.data()));
  };
  std::vector<nghttp2_nv> fields;
  fields.reserve(headers.size());
  for (const auto& [name, value] : headers) {
    fields.push_back({get_bytes(name), get_bytes(value), name.size(),
                      value.size(), NGHTTP2_NV_FLAG_NONE});
  }
  return fields;
}

}  // namespace

// The last parameter of each callback is the Http2Session.
struct Http2Session::Callbacks {
  static Http2Session& GetOwner(void* owner) {
    return *static_cast<Http2Session*>(owner);
  }

  static int HandleHeader(nghttp2_session* /*session*/,
                          const nghttp2_frame* frame, const uint8_t* name,
                          size_t name_size, const uint8_t* value,
                          size_t value_size, uint8_t /*flags*/, void* owner) {
    GetOwner(owner).listener_.HandleHeader(frame->hd.stream_id,
                                           ViewAsText(name, name_size),
                                           ViewAsText(value, value_size));
    return 0;
  }

  static int HandleData(nghttp2_session* /*session*/, uint8_t /*flags*/,
                        int32_t stream_id, const uint8_t* bytes, size_t size,
                        void* owner) {
    GetOwner(owner).listener_.HandleData(stream_id, ViewAsText(bytes, size));
    return 0;
  }

  static bool EndsStream(const nghttp2_frame_hd& frame) {
    return (frame.type == NGHTTP2_HEADERS || frame.type == NGHTTP2_DATA) &&
           (frame.flags & NGHTTP2_FLAG_END_STREAM) != 0;
  }

  static int HandleReceivedFrame(nghttp2_session* /*session*/,
                                 const nghttp2_frame* frame, void* owner) {
    Http2Listener& listener = GetOwner(owner).listener_;
    if (frame->hd.type == NGHTTP2_HEADERS) {
      listener.HandleHeadersEnd(frame->hd.stream_id);
    }
    if (EndsStream(frame->hd)) listener.HandleInputEnd(frame->hd.stream_id);
    return 0;
  }

  // A response that ends before its request closes the stream (RFC 9113, 8.1).
  // One that ends with DATA, unlike gRPC's, leaves that to the client, because
  // curl 7.88 discards a response that a reset follows.
  static int HandleSentFrame(nghttp2_session* session,
                             const nghttp2_frame* frame, void* /*owner*/) {
    const int32_t stream_id = frame->hd.stream_id;
    if (frame->hd.type == NGHTTP2_HEADERS && EndsStream(frame->hd) &&
        nghttp2_session_check_server_session(session) != 0 &&
        nghttp2_session_get_stream_remote_close(session, stream_id) == 0) {
      nghttp2_submit_rst_stream(session, NGHTTP2_FLAG_NONE, stream_id,
                                NGHTTP2_NO_ERROR);
    }
    return 0;
  }

  static int HandleStreamClose(nghttp2_session* /*session*/, int32_t stream_id,
                               uint32_t /*error_code*/, void* owner) {
    Http2Session& self = GetOwner(owner);
    if (const auto body = self.bodies_.extract(stream_id)) {
      self.unsent_bytes_ += body.mapped().sent_bytes;
      for (const std::string& chunk : body.mapped().chunks) {
        self.unsent_bytes_ -= chunk.size();
      }
    }
    self.listener_.HandleStreamClose(stream_id);
    return 0;
  }

  // Fills the payload of one DATA frame.
  static ssize_t ReadBody(nghttp2_session* session, int32_t stream_id,
                          uint8_t* payload, size_t capacity, uint32_t* flags,
                          nghttp2_data_source* source, void* owner) {
    Body& body = *static_cast<Body*>(source->ptr);
    size_t size = 0;
    while (size < capacity && !body.chunks.empty()) {
      const size_t copied_bytes =
          body.chunks.front().copy(reinterpret_cast<char*>(payload) + size,
                                   capacity - size, body.sent_bytes);
      size += copied_bytes;
      body.sent_bytes += copied_bytes;
      if (body.sent_bytes == body.chunks.front().size()) {
        body.chunks.pop_front();
        body.sent_bytes = 0;
      }
    }
    GetOwner(owner).unsent_bytes_ -= size;
    if (!body.chunks.empty() || !body.trailers.has_value()) {
      return size > 0 ? static_cast<ssize_t>(size) : NGHTTP2_ERR_DEFERRED;
    }
    *flags |= NGHTTP2_DATA_FLAG_EOF;
    if (!body.trailers->empty()) {
      *flags |= NGHTTP2_DATA_FLAG_NO_END_STREAM;
      const std::vector<nghttp2_nv> fields = ConvertHeaders(*body.trailers);
      nghttp2_submit_trailer(session, stream_id, fields.data(), fields.size());
    }
    return static_cast<ssize_t>(size);
  }

  static nghttp2_data_provider MakeProvider(Body& body) {
    return {.source = {.ptr = &body}, .read_callback = ReadBody};
  }
};

Http2Session::Http2Session(Role role, Http2Listener& listener)
    : listener_(listener) {
  nghttp2_session_callbacks* callbacks = nullptr;
  SIVF_CHECK(nghttp2_session_callbacks_new(&callbacks) == 0);
  nghttp2_session_callbacks_set_on_header_callback(callbacks,
                                                   Callbacks::HandleHeader);
  nghttp2_session_callbacks_set_on_data_chunk_recv_callback(
      callbacks, Callbacks::HandleData);
  nghttp2_session_callbacks_set_on_frame_recv_callback(
      callbacks, Callbacks::HandleReceivedFrame);
  nghttp2_session_callbacks_set_on_frame_send_callback(
      callbacks, Callbacks::HandleSentFrame);
  nghttp2_session_callbacks_set_on_stream_close_callback(
      callbacks, Callbacks::HandleStreamClose);
  nghttp2_option* options = nullptr;
  SIVF_CHECK(nghttp2_option_new(&options) == 0);
  nghttp2_option_set_no_auto_window_update(options, 1);
  nghttp2_option_set_no_closed_streams(options, 1);
  // "Bearer $KEY" with an empty variable must get 401, not a protocol error.
  nghttp2_option_set_no_rfc9113_leading_and_trailing_ws_validation(options, 1);
  const auto create_session = role == Role::kServer
                                  ? nghttp2_session_server_new2
                                  : nghttp2_session_client_new2;
  SIVF_CHECK(create_session(&session_, callbacks, this, options) == 0);
  nghttp2_option_del(options);
  nghttp2_session_callbacks_del(callbacks);

  constexpr auto kSettings = std::to_array<nghttp2_settings_entry>(
      {{NGHTTP2_SETTINGS_ENABLE_PUSH, 0},
       {NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS, kMaxConcurrentStreamCount},
       {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kWindowBytes},
       {NGHTTP2_SETTINGS_MAX_HEADER_LIST_SIZE, kMaxHeaderListBytes}});
  SIVF_CHECK(nghttp2_submit_settings(session_, NGHTTP2_FLAG_NONE,
                                     kSettings.data(), kSettings.size()) == 0);
  SIVF_CHECK(nghttp2_session_set_local_window_size(session_, NGHTTP2_FLAG_NONE,
                                                   0, kWindowBytes) == 0);
}

Http2Session::~Http2Session() { nghttp2_session_del(session_); }

void Http2Session::Receive(std::string_view bytes) {
  has_failed_ = has_failed_ ||
                nghttp2_session_mem_recv(
                    session_, reinterpret_cast<const uint8_t*>(bytes.data()),
                    bytes.size()) < 0;
}

bool Http2Session::HasOutput() const {
  return nghttp2_session_want_write(session_) != 0;
}

void Http2Session::TakeOutput(std::string& output) {
  output.clear();
  while (!has_failed_ && output.size() < kMaxOutputBytes) {
    const uint8_t* bytes = nullptr;
    const ssize_t size = nghttp2_session_mem_send(session_, &bytes);
    has_failed_ = size < 0;
    if (size <= 0) return;
    output += ViewAsText(bytes, size);
  }
}

bool Http2Session::IsFinished() const {
  return has_failed_ ||
         (nghttp2_session_want_read(session_) == 0 && !HasOutput());
}

Http2StreamId Http2Session::StartRequest(const Http2Headers& headers) {
  const auto stream_id =
      static_cast<Http2StreamId>(nghttp2_session_get_next_stream_id(session_));
  const std::vector<nghttp2_nv> fields = ConvertHeaders(headers);
  const auto provider = Callbacks::MakeProvider(bodies_[stream_id]);
  SIVF_CHECK(nghttp2_submit_request(session_, nullptr, fields.data(),
                                    fields.size(), &provider,
                                    nullptr) == stream_id);
  return stream_id;
}

void Http2Session::StartResponse(Http2StreamId stream_id,
                                 const Http2Headers& headers) {
  const std::vector<nghttp2_nv> fields = ConvertHeaders(headers);
  const auto provider = Callbacks::MakeProvider(bodies_[stream_id]);
  nghttp2_submit_response(session_, stream_id, fields.data(), fields.size(),
                          &provider);
}

void Http2Session::SendEmptyResponse(Http2StreamId stream_id,
                                     const Http2Headers& headers) {
  const std::vector<nghttp2_nv> fields = ConvertHeaders(headers);
  nghttp2_submit_response(session_, stream_id, fields.data(), fields.size(),
                          nullptr);
}

void Http2Session::SendData(Http2StreamId stream_id, std::string bytes) {
  unsent_bytes_ += bytes.size();
  std::deque<std::string>& chunks = bodies_.at(stream_id).chunks;
  chunks.push_back(std::move(bytes));
  if (chunks.size() == 1) nghttp2_session_resume_data(session_, stream_id);
}

void Http2Session::SendTrailers(Http2StreamId stream_id,
                                Http2Headers trailers) {
  bodies_.at(stream_id).trailers = std::move(trailers);
  nghttp2_session_resume_data(session_, stream_id);
}

void Http2Session::CancelStream(Http2StreamId stream_id) {
  nghttp2_submit_rst_stream(session_, NGHTTP2_FLAG_NONE, stream_id,
                            NGHTTP2_CANCEL);
}

void Http2Session::RefuseStream(Http2StreamId stream_id) {
  nghttp2_submit_rst_stream(session_, NGHTTP2_FLAG_NONE, stream_id,
                            NGHTTP2_REFUSED_STREAM);
}

void Http2Session::ReleaseWindow(Http2StreamId stream_id, size_t byte_count) {
  if (byte_count > 0) nghttp2_session_consume(session_, stream_id, byte_count);
}

void Http2Session::Terminate() {
  nghttp2_session_terminate_session(session_, NGHTTP2_NO_ERROR);
}

}  // namespace sivf
