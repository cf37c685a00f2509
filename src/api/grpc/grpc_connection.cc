#include "api/grpc/grpc_connection.h"

#include <algorithm>
#include <array>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <chrono>
#include <memory>
#include <utility>
#include <vector>

#include "api/grpc/grpc_session.h"
#include "api/http/api_dispatch.h"

namespace sivf {
namespace {

namespace asio = boost::asio;
using ErrorCode = boost::system::error_code;
using Clock = std::chrono::steady_clock;

constexpr size_t kReadBytes = size_t{64} << 10;

// A request between two of its steps.
template <typename Step>
struct ActiveRequest {
  GrpcRequestHandle handle;
  MonotonicTime arrival_time;
  Step next_step;
};

using DecodedRequest = ActiveRequest<GrpcServiceCall>;
using ExecutedRequest = ActiveRequest<GrpcReply>;

DecodedRequest DecodeRequest(const GrpcRequest& request) {
  return {request.handle, request.context.arrival_time, request.Bind()};
}

GrpcResponse EncodeResponse(ExecutedRequest& request) {
  return request.next_step.encode(Clock::now() - request.arrival_time);
}

// Connects a GrpcSession to a socket and to the event loop. The requests of one
// read reach the loop in one closure. The replies of one turn of the loop
// return in one closure, and leave in one write.
//
// The pending timer owns the connection. It is restarted while a request is
// pending, so other threads may refer to the connection until they reply.
class GrpcConnection : public std::enable_shared_from_this<GrpcConnection> {
 public:
  GrpcConnection(ByteStream stream, ConnectionAccount account,
                 HttpServerContext& context)
      : context_(context),
        account_(std::move(account)),
        executor_(stream.get_executor()),
        stream_(std::move(stream)),
        timer_(executor_),
        deadline_(context.limits),
        session_(context.security.keys, [this] { return account_.Admit(); }) {}

  void Start(std::string_view received_bytes) {
    account_.EnableEviction(weak_from_this(), executor_);
    StartTimer();
    session_.Receive(received_bytes, Clock::now());
    AdvanceSession();
  }

  // GOAWAY tells the client that it may repeat its later calls.
  void Evict() {
    if (is_writing_) return Close();  // The client may never read.
    session_.Terminate();
    AdvanceSession();
  }

 private:
  // Does all that the last event has made possible.
  void AdvanceSession() {
    if (!stream_.IsOpen()) return;
    DispatchRequests();
    if (!is_writing_) {
      session_.TakeOutput(output_);
      if (!output_.empty()) {
        WriteOutput();
      } else if (session_.IsFinished()) {
        return Close();
      } else if (!is_reading_) {
        // Reading only without output bounds the replies to control frames.
        ReadInput();
      }
    }
    account_.SetInFlightBytes(session_.GetInFlightBytes()).IgnoreError();
    account_.SetUnsentBytes(session_.GetUnsentBytes());
    if (!account_.SetKeylessStreamCount(session_.GetKeylessStreamCount())) {
      return Close();
    }
    UpdateDeadline();
  }

  void ReadInput() {
    is_reading_ = true;
    stream_.async_read_some(
        asio::buffer(input_),
        [this, self = shared_from_this()](ErrorCode error, size_t byte_count) {
          is_reading_ = false;
          if (error) return Close();
          if (!account_.MarkBusy()) return Evict();
          deadline_.RecordProgress(byte_count);
          session_.Receive({input_.data(), byte_count}, Clock::now());
          AdvanceSession();
        });
  }

  void WriteOutput() {
    is_writing_ = true;
    asio::async_write(
        stream_, asio::buffer(output_), GetMaxWriteBytes,
        [this, self = shared_from_this()](ErrorCode error, size_t byte_count) {
          is_writing_ = false;
          if (error) return Close();
          deadline_.RecordProgress(byte_count);
          AdvanceSession();
        });
  }

  void DispatchRequests() {
    std::vector<GrpcRequest> requests = session_.TakeRequests(
        Clock::now(), account_.SetInFlightBytes(session_.GetInFlightBytes()));
    if (requests.empty()) return;
    std::vector<DecodedRequest> small_requests;
    small_requests.reserve(requests.size());
    for (GrpcRequest& request : requests) {
      if (request.json_headers != nullptr) {
        DispatchJsonRequest(std::move(request));
        continue;
      }
      ++context_.call_count;
      if (request.message.size() <= kMaxSmallBodyBytes) {
        small_requests.push_back(DecodeRequest(request));
        continue;
      }
      Executor& decoding_executor = GetLargeBodyExecutor(
          context_, IsSearchMessage(*request.method, request.message));
      decoding_executor.Submit([this, request = std::move(request)] {
        context_.loop.Post([this, decoded = DecodeRequest(request)]() mutable {
          ExecuteRequest(decoded);
        });
      });
    }
    if (small_requests.empty()) return;
    context_.loop.Post([this, batch = std::move(small_requests)]() mutable {
      for (DecodedRequest& request : batch) ExecuteRequest(request);
    });
  }

  void DispatchJsonRequest(GrpcRequest request) {
    const GrpcRequestHandle handle = request.handle;
    const MonotonicTime arrival_time = request.context.arrival_time;
    const bool is_search = IsSearchTarget(request.json_headers->target);
    DispatchApiRequest(
        context_, executor_, arrival_time,
        handle.message_bytes > kMaxSmallBodyBytes, is_search,
        [this, request = std::move(request)] {
          return DecodeJsonRequest(*request.json_headers, request.message,
                                   request.context.arrival_time,
                                   context_.security);
        },
        [this, handle](ApiResponse response) {
          session_.CompleteJsonRequest(handle, std::move(response));
          AdvanceSession();
        });
  }

  // Runs on the event loop.
  void ExecuteRequest(DecodedRequest& request) {
    request.next_step(context_.loop, context_.service,
                      [this, handle = request.handle,
                       arrival_time = request.arrival_time](GrpcReply reply) {
                        QueueReply({handle, arrival_time, std::move(reply)});
                      });
  }

  // Runs on the event loop.
  void QueueReply(ExecutedRequest request) {
    --context_.call_count;
    if (request.next_step.is_large) return EncodeLargeReply(std::move(request));
    queued_replies_.push_back(std::move(request));
    if (queued_replies_.size() > 1) return;
    // The other searches of a finished batch are ahead in the loop's queue.
    context_.loop.Post([this] {
      asio::post(executor_, [this, batch = std::exchange(queued_replies_,
                                                         {})]() mutable {
        for (ExecutedRequest& executed : batch) {
          session_.CompleteRequest(executed.handle, EncodeResponse(executed));
        }
        AdvanceSession();
      });
    });
  }

  void EncodeLargeReply(ExecutedRequest request) {
    const size_t refusable_bytes = request.next_step.refusable_bytes;
    const auto search_deadline = request.next_step.search_deadline;
    auto refuse = [this, handle = request.handle,
                   encode_refusal = std::exchange(
                       request.next_step.encode_refusal, nullptr)](
                      const absl::Status& error) mutable {
      PostResponse(handle, encode_refusal(error), {});
    };
    ScheduleLargeEncoding(
        context_, refusable_bytes, search_deadline,
        [this, request = std::move(request)](
            MemoryBudget::Reservation reservation) mutable {
          PostResponse(request.handle, EncodeResponse(request),
                       std::move(reservation));
        },
        std::move(refuse));
  }

  // Holds `reservation` until this connection counts the response.
  void PostResponse(GrpcRequestHandle handle, GrpcResponse response,
                    MemoryBudget::Reservation reservation) {
    asio::post(executor_, [this, handle, response = std::move(response),
                           reservation = std::move(reservation)]() mutable {
      session_.CompleteRequest(handle, std::move(response));
      AdvanceSession();
    });
  }

  void UpdateDeadline() {
    // A connection beyond the limit only has the time to learn of its refusal.
    const bool was_waiting = std::exchange(
        is_waiting_for_client_,
        is_writing_ || session_.IsWaitingForClient() || account_.IsRefused());
    if (is_waiting_for_client_) {
      if (!was_waiting) deadline_.StartTransferTimeout();
    } else if (session_.GetPendingRequestCount() > 0) {
      deadline_.Disable();
    } else {
      deadline_.StartIdleTimeout();
      account_.MarkIdle();
    }
    if (session_.GetNextDeadline() < timer_.expiry()) StartTimer();
  }

  // Replaces the pending timer.
  void StartTimer() {
    timer_.expires_at(std::min(session_.GetNextDeadline(),
                               Clock::now() + deadline_.GetCheckInterval()));
    timer_.async_wait([this, self = shared_from_this()](ErrorCode error) {
      if (!error) HandleTimer();
    });
  }

  void HandleTimer() {
    session_.FinishExpiredCalls(Clock::now());
    if (!stream_.IsOpen() && session_.GetPendingRequestCount() == 0) return;
    StartTimer();
    deadline_.RecordSendQueueSize(stream_.GetUnacknowledgedByteCount());
    if (deadline_.HasExpired()) {
      if (is_waiting_for_client_) return Close();
      session_.Terminate();
    } else if (!session_.HasOutput()) {
      return;  // A mere check must not restart the idle timeout.
    }
    AdvanceSession();
  }

  void Close() {
    stream_.Close();
    if (session_.GetPendingRequestCount() == 0) timer_.cancel();
  }

  HttpServerContext& context_;
  ConnectionAccount account_;
  const ByteStream::executor_type executor_;
  ByteStream stream_;
  asio::steady_timer timer_;
  ConnectionDeadline deadline_;
  GrpcSession session_;
  bool is_reading_ = false;
  bool is_writing_ = false;
  bool is_waiting_for_client_ = false;
  std::string output_;
  std::vector<ExecutedRequest> queued_replies_;  // Used on the event loop only.
  // Uninitialized, so that a quiet connection touches only the first page.
  std::array<char, kReadBytes> input_;
};

}  // namespace

void ServeGrpcConnection(ByteStream stream, std::string_view received_bytes,
                         ConnectionAccount account,
                         HttpServerContext& context) {
  std::make_shared<GrpcConnection>(std::move(stream), std::move(account),
                                   context)
      ->Start(received_bytes);
}

}  // namespace sivf
