#pragma once

#include <array>
#include <deque>
#include <memory>
#include <string>

#include "rpc/byte_stream.h"
#include "rpc/frame.h"

namespace sivf {

// One end of a TCP connection that carries frames. The frames queued in one
// turn of the loop leave in one write. Both ends send heartbeats, so a peer
// that is paused, partitioned or powered off is detected by its silence.
// Create it with std::make_shared; it stays alive until it is closed.
class FrameConnection : public std::enable_shared_from_this<FrameConnection> {
 public:
  struct Limits {
    Duration heartbeat_interval;
    // The connection closes after receiving no byte for this long.
    Duration silence_timeout;
    // A larger send queue accepts only small frames.
    size_t max_queued_bytes;
  };

  FrameConnection(AsioEventLoop& loop, Limits limits)
      : loop_(loop), limits_(limits), stream_(TcpSocket(loop.GetIoContext())) {}
  virtual ~FrameConnection() = default;

  // Starts reading from the connected `stream`, unless Close came first.
  void StartReading(ByteStream stream);

  // Performs the handshake of the accepted `stream`, which must finish within
  // the silence timeout, then starts reading and writing.
  void StartServing(ByteStream stream);

  // Starts writing the queued frames. Requires StartReading.
  void StartWriting();

  // Returns false if the queue is full or the connection is closed. Discards
  // `frame` if `deadline` passes first; otherwise sets its timeout when sent.
  bool QueueFrame(Frame frame, MonotonicTime deadline = MonotonicTime::max());

  // Closes the socket and posts HandleClose. Idempotent.
  void Close(absl::Status reason);
  bool IsClosed() const { return is_closed_; }

 protected:
  // Receives every frame but heartbeats. An error closes the connection.
  virtual absl::Status HandleFrame(Frame frame) = 0;

  // Receives the size of the incomplete frame after each read.
  virtual absl::Status HandleIncompleteFrame(size_t /*byte_count*/) {
    return absl::OkStatus();
  }

  virtual void HandleClose(const absl::Status& reason) = 0;

  // Called once per heartbeat interval. True closes the connection.
  virtual bool HasExceededIdleTimeout() const { return false; }

  AsioEventLoop& GetLoop() const { return loop_; }
  bool HasStartedWriting() const { return has_started_writing_; }

 private:
  static constexpr size_t kReadBufferBytes = size_t{64} << 10;

  struct QueuedFrame {
    Frame frame;
    MonotonicTime deadline;
  };

  void ReadBytes();
  absl::Status DecodeFrames(std::string_view bytes);
  void ScheduleWrite();
  void FillWriteBuffers();
  void WriteFrames();
  Frame PopQueuedFrame();
  void ScheduleHeartbeat();
  void HandleHeartbeatTimer();

  AsioEventLoop& loop_;
  const Limits limits_;
  ByteStream stream_;
  bool is_closed_ = false;

  FrameDecoder decoder_;
  std::unique_ptr<std::array<char, kReadBufferBytes>> read_buffer_;

  std::deque<QueuedFrame> queue_;
  size_t queued_bytes_ = 0;
  // A write sends `write_buffer_`, then `large_payload_`, which is not copied.
  std::string write_buffer_;
  std::string large_payload_;
  bool has_started_writing_ = false;
  bool is_write_pending_ = false;
  MonotonicTime last_write_time_;

  EventLoop::TimerId heartbeat_timer_id_ = 0;
  bool has_written_since_heartbeat_ = false;
  // Counted in intervals, so that a pause of this process does not count.
  int silent_interval_count_ = 0;
};

}  // namespace sivf
