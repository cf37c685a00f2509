#include "api/connection_limits.h"

#include <algorithm>
#include <chrono>
#include <string_view>
#include <utility>

namespace sivf {
namespace {

using Clock = std::chrono::steady_clock;

// The progress that renews the transfer timeout.
constexpr size_t kProgressBytes = size_t{64} << 10;

absl::Status MakeOverloadError(std::string_view resource, size_t limit) {
  return absl::ResourceExhaustedError(absl::StrFormat(
      "the node is at its limit of %d %s; retry later", limit, resource));
}

}  // namespace

ConnectionAccount::ConnectionAccount(HttpServerContext& context)
    : context_(&context),
      entry_(context.connections.AddEntry()),
      unsent_bytes_(context.responses) {
  if (context.security.keys.IsEmpty() && Admit().ok()) MarkIdle();
}

ConnectionAccount::ConnectionAccount(ConnectionAccount&& other) noexcept
    : context_(std::exchange(other.context_, nullptr)),
      entry_(other.entry_),
      is_refused_(other.is_refused_),
      in_flight_bytes_(other.in_flight_bytes_),
      keyless_stream_count_(other.keyless_stream_count_),
      unsent_bytes_(std::move(other.unsent_bytes_)) {}

ConnectionAccount::~ConnectionAccount() {
  if (context_ == nullptr) return;
  context_->in_flight_bytes -= in_flight_bytes_;
  context_->keyless_stream_count -= keyless_stream_count_;
  context_->connections.RemoveEntry(entry_);
}

absl::Status ConnectionAccount::Admit() {
  is_refused_ = !context_->connections.AdmitEntry(entry_);
  if (!is_refused_) return absl::OkStatus();
  return MakeOverloadError("connections",
                           context_->limits.max_connection_count);
}

absl::Status ConnectionAccount::SetInFlightBytes(size_t byte_count) {
  if (byte_count <= kMaxSmallBodyBytes) byte_count = 0;
  const size_t previous = std::exchange(in_flight_bytes_, byte_count);
  if (byte_count == previous) return absl::OkStatus();
  // Unsigned wraparound makes the addition a subtraction if the value shrinks.
  const size_t total = context_->in_flight_bytes += byte_count - previous;
  size_t limit = context_->limits.max_in_flight_bytes;
  if (byte_count <= limit / MemoryBudget::kSmallBufferDivisor) {
    limit += limit / MemoryBudget::kSmallShareDivisor;
  }
  if (byte_count < previous || total <= limit) return absl::OkStatus();
  return MakeOverloadError("body bytes in flight", limit);
}

bool ConnectionAccount::SetKeylessStreamCount(size_t stream_count) {
  stream_count = IsAdmitted() || stream_count == 0 ? 0 : stream_count - 1;
  const size_t previous = std::exchange(keyless_stream_count_, stream_count);
  if (stream_count == previous) return true;
  const size_t total = context_->keyless_stream_count +=
      stream_count - previous;
  return stream_count < previous ||
         total <= context_->limits.max_keyless_stream_count;
}

absl::StatusOr<MemoryBudget::Reservation> ReserveResponse(
    const HttpServerContext& context, size_t refusable_bytes) {
  if (refusable_bytes == 0) return MemoryBudget::Reservation();
  return context.responses.Reserve(refusable_bytes);
}

bool ConnectionDeadline::HasExpired() const {
  return Clock::now() >= deadline_;
}

void ConnectionDeadline::StartHandshakeTimeout() {
  deadline_ = Clock::now() + limits_.handshake_timeout;
}

void ConnectionDeadline::StartIdleTimeout() {
  deadline_ = Clock::now() + limits_.idle_timeout;
  is_transferring_ = false;
}

void ConnectionDeadline::StartTransferTimeout() {
  deadline_ = Clock::now() + limits_.transfer_timeout;
  is_transferring_ = true;
  progress_bytes_ = 0;
}

void ConnectionDeadline::RecordProgress(size_t byte_count) {
  progress_bytes_ += byte_count;
  if (progress_bytes_ >= kProgressBytes) StartTransferTimeout();
}

void ConnectionDeadline::RecordSendQueueSize(size_t byte_count) {
  const size_t previous = std::exchange(send_queue_bytes_, byte_count);
  if (!is_transferring_) return;
  RecordProgress(std::max(previous, byte_count) -
                 std::min(previous, byte_count));
}

}  // namespace sivf
