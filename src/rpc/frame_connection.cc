#include "rpc/frame_connection.h"

#include <boost/asio/ssl/error.hpp>
#include <boost/asio/write.hpp>
#include <utility>

#include "base/bytes.h"
#include "rpc/pending_calls.h"

namespace sivf {
namespace {

using boost::system::error_code;

// Payloads up to this size, such as errors, pass a queue that is full by bytes.
constexpr size_t kSmallPayloadBytes = 256;
constexpr size_t kMaxQueuedFrameCount = size_t{1} << 17;
// Above this size, copying a payload costs more than another system call.
constexpr size_t kLargePayloadBytes = size_t{64} << 10;
// Frames beyond this size stay in the queue, where they can still expire.
constexpr size_t kMaxWriteBufferBytes = size_t{256} << 10;
// TCP_DELACK_MIN of Linux: this soon after a write, no delayed acknowledgment
// has timed out.
constexpr Duration kMinAcknowledgmentDelay = 40ms;
// The heartbeat timers of all connections expire at this many times per
// interval, which bounds the wake-ups. One would send all heartbeats in a
// burst.
constexpr int kHeartbeatPhaseCount = 8;

absl::Status ConvertError(error_code error) {
  // In TLS 1.3, a client learns from a read that its certificate was refused.
  return error.category() == boost::asio::error::get_ssl_category()
             ? absl::UnauthenticatedError(error.message())
             : absl::UnavailableError(error.message());
}

}  // namespace

void FrameConnection::StartReading(ByteStream stream) {
  if (is_closed_) return;
  stream_ = std::move(stream);
  ScheduleHeartbeat();
  ReadBytes();
}

void FrameConnection::StartServing(ByteStream stream) {
  stream_ = std::move(stream);
  ScheduleHeartbeat();
  stream_.StartHandshake(
      [this, self = shared_from_this()](const absl::Status& status) {
        if (!status.ok()) Close(status);
        if (is_closed_) return;
        ReadBytes();
        StartWriting();
      });
}

void FrameConnection::StartWriting() {
  has_started_writing_ = true;
  ScheduleWrite();
}

bool FrameConnection::QueueFrame(Frame frame, MonotonicTime deadline) {
  const auto is_full = [&] {
    return queue_.size() >= kMaxQueuedFrameCount ||
           (queued_bytes_ >= limits_.max_queued_bytes &&
            frame.payload.size() > kSmallPayloadBytes);
  };
  while (is_full() && queue_.front().deadline <= loop_.GetTime()) {
    PopQueuedFrame();
  }
  if (is_closed_ || is_full()) return false;
  queued_bytes_ += frame.payload.size();
  queue_.push_back({std::move(frame), deadline});
  ScheduleWrite();
  return true;
}

void FrameConnection::Close(absl::Status reason) {
  if (std::exchange(is_closed_, true)) return;
  loop_.Post([self = shared_from_this(), reason = std::move(reason)] {
    self->HandleClose(reason);
  });
  stream_.Close();
  queue_.clear();
  queued_bytes_ = 0;
  loop_.CancelTimer(heartbeat_timer_id_);
}

void FrameConnection::ReadBytes() {
  if (read_buffer_ == nullptr) {
    // Uninitialized, so that a quiet connection touches only the first page.
    read_buffer_ =
        std::make_unique_for_overwrite<std::array<char, kReadBufferBytes>>();
  }
  stream_.async_read_some(
      boost::asio::buffer(*read_buffer_),
      [this, self = shared_from_this()](error_code error, size_t byte_count) {
        silent_interval_count_ = 0;
        const absl::Status status =
            error ? ConvertError(error)
                  : DecodeFrames({read_buffer_->data(), byte_count});
        if (!status.ok()) Close(status);
        if (!is_closed_) return ReadBytes();
        // Pending handlers may keep this object for long.
        std::exchange(decoder_, {});
        read_buffer_.reset();
      });
}

absl::Status FrameConnection::DecodeFrames(std::string_view bytes) {
  while (!bytes.empty() && !is_closed_) {
    SIVF_ASSIGN_OR_RETURN(std::optional<Frame> frame,
                          decoder_.DecodeFrame(bytes));
    if (frame.has_value() && frame->kind != FrameKind::kHeartbeat) {
      SIVF_RETURN_IF_ERROR(HandleFrame(*std::move(frame)));
    }
  }
  if (is_closed_) return absl::OkStatus();
  return HandleIncompleteFrame(decoder_.GetBufferedByteCount());
}

void FrameConnection::ScheduleWrite() {
  if (!has_started_writing_ || std::exchange(is_write_pending_, true)) return;
  loop_.Post([self = shared_from_this()] { self->WriteFrames(); });
}

void FrameConnection::FillWriteBuffers() {
  write_buffer_.clear();
  std::string().swap(large_payload_);
  if (queue_.empty()) return;
  const MonotonicTime now = loop_.GetTime();
  while (!queue_.empty() && large_payload_.empty() &&
         write_buffer_.size() < kMaxWriteBufferBytes) {
    const Duration timeout = ComputeCallTimeout(now, queue_.front().deadline);
    Frame frame = PopQueuedFrame();
    if (timeout == Duration::zero()) continue;
    frame.timeout = timeout;
    write_buffer_.append(ViewAsBytes(EncodeFrameHeader(frame)));
    if (frame.payload.size() > kLargePayloadBytes) {
      large_payload_ = std::move(frame.payload);
    } else {
      write_buffer_.append(frame.payload);
    }
  }
}

void FrameConnection::WriteFrames() {
  FillWriteBuffers();
  is_write_pending_ = !write_buffer_.empty();
  if (!is_write_pending_) return;
  has_written_since_heartbeat_ = true;
  // After a pause, the kernel would acknowledge the response in a packet of its
  // own. See journal/loop-executor.md.
  const MonotonicTime now = loop_.GetTime();
  if (now >= std::exchange(last_write_time_, now) + kMinAcknowledgmentDelay) {
    stream_.DelayAcknowledgments();
  }
  boost::asio::async_write(
      stream_,
      std::array{boost::asio::buffer(write_buffer_),
                 boost::asio::buffer(large_payload_)},
      GetMaxWriteBytes, [self = shared_from_this()](error_code error, size_t) {
        if (error) self->Close(ConvertError(error));
        self->WriteFrames();
      });
}

Frame FrameConnection::PopQueuedFrame() {
  Frame frame = std::move(queue_.front().frame);
  queue_.pop_front();
  queued_bytes_ -= frame.payload.size();
  return frame;
}

void FrameConnection::ScheduleHeartbeat() {
  const MonotonicTime time = loop_.GetTime() + limits_.heartbeat_interval;
  const Duration phase_duration =
      limits_.heartbeat_interval / kHeartbeatPhaseCount;
  heartbeat_timer_id_ = loop_.StartTimer(
      time - (time.time_since_epoch() % phase_duration),
      [self = shared_from_this()] { self->HandleHeartbeatTimer(); });
}

void FrameConnection::HandleHeartbeatTimer() {
  if (limits_.heartbeat_interval * silent_interval_count_++ >=
      limits_.silence_timeout) {
    return Close(absl::UnavailableError(absl::StrFormat(
        "received nothing for %d ms", limits_.silence_timeout / 1ms)));
  }
  if (HasExceededIdleTimeout()) {
    return Close(absl::UnavailableError("the connection was idle"));
  }
  if (!std::exchange(has_written_since_heartbeat_, false) && queue_.empty()) {
    QueueFrame({.kind = FrameKind::kHeartbeat});
  }
  ScheduleHeartbeat();
}

}  // namespace sivf
