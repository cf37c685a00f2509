// Enforces HttpLimits on one connection of either HTTP version.

#pragma once

#include <boost/asio/post.hpp>
#include <cstddef>
#include <memory>

#include "api/http/http_connection.h"

namespace sivf {

// A search with the greatest dimension is small, and decodes in about 0.3 ms.
inline constexpr size_t kMaxSmallBodyBytes = size_t{128} << 10;

// One connection's share of the server's totals. Not thread-safe.
class ConnectionAccount {
 public:
  // On a server without keys, admits the connection at once if possible.
  explicit ConnectionAccount(HttpServerContext& context);
  ConnectionAccount(ConnectionAccount&& other) noexcept;
  ~ConnectionAccount();

  // Call it for each request with a valid key, so that other clients take no
  // slot. Returns ResourceExhausted if the connection is one too many.
  absl::Status Admit();

  bool IsAdmitted() const { return entry_->IsAdmitted(); }

  // Returns whether the latest attempt to admit the connection has failed.
  bool IsRefused() const { return is_refused_; }

  // Makes an eviction post `Evict` of `connection` to `executor`.
  template <typename Connection>
  void EnableEviction(std::weak_ptr<Connection> connection,
                      TcpSocket::executor_type executor) {
    context_->connections.SetEvictionHandler(entry_, [connection, executor] {
      boost::asio::post(executor, [connection] {
        if (const auto live_connection = connection.lock()) {
          live_connection->Evict();
        }
      });
    });
  }

  // See ConnectionTable::Entry.
  void MarkIdle() { entry_->MarkIdle(); }
  [[nodiscard]] bool MarkBusy() { return entry_->MarkBusy(); }

  // Accounts for `byte_count` bytes of requests in place of the previous value,
  // unless they are small. Returns ResourceExhausted if the value has grown and
  // the server's total exceeds the limit.
  absl::Status SetInFlightBytes(size_t byte_count);

  // The same for the encoded responses of an admitted connection, which are
  // counted but never refused.
  void SetUnsentBytes(size_t byte_count) {
    const bool is_counted = byte_count > kMaxSmallBodyBytes && IsAdmitted();
    unsent_bytes_.Resize(is_counted ? byte_count : 0);
  }

  // The same for the HTTP/2 streams of a connection that is not admitted, of
  // which the first is free. Returns false if their number has grown and the
  // server's total exceeds the limit.
  [[nodiscard]] bool SetKeylessStreamCount(size_t stream_count);

  bool HasLargeBody() const { return in_flight_bytes_ > 0; }

 private:
  HttpServerContext* context_;  // Null after a move.
  const ConnectionTable::Handle entry_;
  bool is_refused_ = false;
  size_t in_flight_bytes_ = 0;
  size_t keyless_stream_count_ = 0;
  MemoryBudget::Reservation unsent_bytes_;
};

// Reserves `refusable_bytes` of a Reply or GrpcReply until it is encoded and
// its connection counts it.
absl::StatusOr<MemoryBudget::Reservation> ReserveResponse(
    const HttpServerContext& context, size_t refusable_bytes);

// The time at which a connection closes unless its client makes progress.
class ConnectionDeadline {
 public:
  explicit ConnectionDeadline(const HttpLimits& limits) : limits_(limits) {}

  // Checking periodically keeps timer operations off the path of a request.
  Duration GetCheckInterval() const { return limits_.transfer_timeout / 8; }
  bool HasExpired() const;

  void Disable() {
    deadline_ = MonotonicTime::max();
    is_transferring_ = false;
  }
  void StartHandshakeTimeout();
  void StartIdleTimeout();
  void StartTransferTimeout();

  // Renews the transfer timeout after every 64 KiB.
  void RecordProgress(size_t byte_count);

  // Counts a change of the socket's unacknowledged bytes as progress, because a
  // write may return only after the client has read megabytes. Call it before
  // each check. It has no effect outside of the transfer timeout.
  void RecordSendQueueSize(size_t byte_count);

 private:
  const HttpLimits& limits_;
  MonotonicTime deadline_ = MonotonicTime::max();
  size_t progress_bytes_ = 0;
  size_t send_queue_bytes_ = 0;
  bool is_transferring_ = false;
};

}  // namespace sivf
