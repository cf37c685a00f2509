#include "rpc/tcp_transport.h"

#include <array>
#include <optional>
#include <set>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "base/logging.h"
#include "rpc/frame_connection.h"
#include "rpc/pending_calls.h"

namespace sivf {
namespace {

using Response = absl::StatusOr<std::string>;

// Short, because a new attempt recovers from a partition sooner than the
// kernel's exponential retransmission does.
constexpr Duration kConnectTimeout = 2s;
// After a failed connect, calls fail at once for this long.
constexpr Duration kReconnectDelay = 10ms;
// A refused certificate persists, and each handshake occupies both loops.
constexpr Duration kUnauthenticatedReconnectDelay = 1s;
// Avoids a busy loop while the process is out of file descriptors.
constexpr Duration kAcceptRetryDelay = 100ms;

absl::Status CheckMessageSize(const std::string& message) {
  if (message.size() <= kMaxMessageBytes) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("message has %d bytes, expected at most %d",
                      message.size(), kMaxMessageBytes));
}

absl::Status MakeFrameKindError(const Frame& frame) {
  return absl::DataLossError(absl::StrFormat("unexpected frame of kind %d",
                                             static_cast<int>(frame.kind)));
}

// Sends requests to one node and receives their responses.
class OutboundConnection final : public FrameConnection {
 public:
  OutboundConnection(AsioEventLoop& loop, Limits limits, const NodeId& node_id,
                     Duration idle_timeout)
      : FrameConnection(loop, limits),
        node_id_(node_id),
        idle_timeout_(idle_timeout),
        calls_(loop, node_id) {}

  void Connect(const NetworkAddress& address, const TlsContext& tls) {
    Spawn(GetLoop(),
          ConnectStream(GetLoop(), address, tls, /*protocols=*/"",
                        GetLoop().GetTime() + kConnectTimeout),
          [this, self = shared_from_this()](absl::StatusOr<ByteStream> stream) {
            if (stream.ok()) return StartReading(*std::move(stream));
            Close(stream.status());
          });
  }

  void Call(uint16_t method_id, std::string request, MonotonicTime deadline,
            Transport::ResponseCallback callback) {
    last_call_time_ = GetLoop().GetTime();
    const PendingCalls::CallId call_id =
        calls_.AddCall(deadline, std::move(callback));
    if (QueueFrame({.kind = FrameKind::kRequest,
                    .code = method_id,
                    .call_id = call_id,
                    .payload = std::move(request)},
                   deadline)) {
      return;
    }
    GetLoop().Post([this, self = shared_from_this(), call_id] {
      calls_.CompleteCall(call_id, IsClosed()
                                       ? close_error_
                                       : MakeError("the send queue is full"));
    });
  }

  bool ShouldBeReplaced() const {
    return IsClosed() &&
           (HasStartedWriting() || GetLoop().GetTime() >= reconnect_time_);
  }

 private:
  absl::Status HandleFrame(Frame frame) override {
    if (frame.kind == FrameKind::kHello) return HandleHello(frame.payload);
    if (frame.kind != FrameKind::kResponse) return MakeFrameKindError(frame);
    const auto code = static_cast<absl::StatusCode>(frame.code);
    calls_.CompleteCall(frame.call_id,
                        code == absl::StatusCode::kOk
                            ? Response(std::move(frame.payload))
                            : Response(absl::Status(code, frame.payload)));
    return absl::OkStatus();
  }

  absl::Status HandleHello(const NodeId& listener_node_id) {
    if (listener_node_id != node_id_) {
      return absl::UnavailableError(absl::StrFormat(
          "its address belongs to node %.64s", listener_node_id));
    }
    StartWriting();
    return absl::OkStatus();
  }

  void HandleClose(const absl::Status& reason) override {
    reconnect_time_ = GetLoop().GetTime() + kReconnectDelay;
    close_error_ = MakeError(GetMessage(reason));
    if (absl::IsUnauthenticated(reason)) {
      reconnect_time_ = GetLoop().GetTime() + kUnauthenticatedReconnectDelay;
      LogWarning("%s", close_error_.message());
    }
    calls_.FailAllCalls(close_error_);
  }

  bool HasExceededIdleTimeout() const override {
    return calls_.IsEmpty() &&
           GetLoop().GetTime() - last_call_time_ >= idle_timeout_;
  }

  absl::Status MakeError(std::string_view cause) const {
    return absl::UnavailableError(
        absl::StrFormat("node %s is unavailable: %s", node_id_, cause));
  }

  const NodeId node_id_;
  const Duration idle_timeout_;
  PendingCalls calls_;
  MonotonicTime last_call_time_;
  // Both are set by HandleClose.
  absl::Status close_error_ = absl::UnavailableError("connection closed");
  MonotonicTime reconnect_time_ = MonotonicTime::max();
};

// The receiving side of a transport. Completion handlers keep it alive.
struct Listener : std::enable_shared_from_this<Listener> {
  Listener(AsioEventLoop& loop, NodeId node_id, TcpAcceptor acceptor,
           const TcpTransportOptions& options)
      : loop(loop),
        node_id(std::move(node_id)),
        options(options),
        acceptor(std::move(acceptor)) {}

  void AcceptConnections();
  void AddConnection(TcpSocket socket);

  AsioEventLoop& loop;
  const NodeId node_id;
  const TcpTransportOptions options;
  std::optional<TcpAcceptor> acceptor;  // nullopt after the transport's end.
  HandlerTable handlers;
  std::set<std::shared_ptr<FrameConnection>> connections;
  size_t incomplete_request_bytes = 0;
};

// Receives requests and sends their responses.
class InboundConnection final : public FrameConnection {
 public:
  explicit InboundConnection(std::shared_ptr<Listener> listener)
      : FrameConnection(listener->loop, {listener->options.heartbeat_interval,
                                         listener->options.bulk_silence_timeout,
                                         listener->options.max_queued_bytes}),
        listener_(std::move(listener)) {}

 private:
  absl::Status HandleFrame(Frame frame) override {
    if (frame.kind != FrameKind::kRequest) return MakeFrameKindError(frame);
    const MonotonicTime deadline =
        GetLoop().GetTime() +
        ComputeCallTimeout(MonotonicTime(), MonotonicTime(frame.timeout));
    listener_->handlers.DispatchCall(
        frame.code, {.request = std::move(frame.payload),
                     .deadline = deadline,
                     .respond = [this, self = shared_from_this(), deadline,
                                 call_id = frame.call_id](Response response) {
                       SendResponse(call_id, std::move(response), deadline);
                     }});
    return absl::OkStatus();
  }

  void SendResponse(uint64_t call_id, Response response,
                    MonotonicTime deadline) {
    Frame frame{.kind = FrameKind::kResponse, .call_id = call_id};
    absl::Status status =
        response.ok() ? CheckMessageSize(*response) : response.status();
    if (status.ok()) {
      Frame success = frame;
      success.payload = *std::move(response);
      if (QueueFrame(std::move(success), deadline)) return;
      status = absl::UnavailableError(absl::StrFormat(
          "the response queue of node %s is full", listener_->node_id));
    }
    frame.code = static_cast<uint16_t>(status.code());
    frame.payload = GetMessage(status);
    if (!QueueFrame(std::move(frame), deadline)) {
      Close(absl::UnavailableError("the peer does not read its responses"));
    }
  }

  absl::Status HandleIncompleteFrame(size_t byte_count) override {
    size_t& total_bytes = listener_->incomplete_request_bytes;
    total_bytes += byte_count - std::exchange(incomplete_bytes_, byte_count);
    const size_t max_bytes = listener_->options.max_incomplete_request_bytes;
    if (total_bytes <= max_bytes || byte_count == 0) return absl::OkStatus();
    return absl::ResourceExhaustedError(absl::StrFormat(
        "incomplete requests hold %d bytes, expected at most %d", total_bytes,
        max_bytes));
  }

  void HandleClose(const absl::Status& reason) override {
    if (!absl::IsUnavailable(reason)) {
      LogWarning("closed an RPC connection: %s", reason.message());
    }
    listener_->incomplete_request_bytes -= incomplete_bytes_;
    listener_->connections.erase(shared_from_this());
  }

  const std::shared_ptr<Listener> listener_;
  size_t incomplete_bytes_ = 0;
};

void Listener::AcceptConnections() {
  if (!acceptor.has_value()) return;
  acceptor->async_accept(
      [this, self = shared_from_this()](boost::system::error_code error,
                                        TcpSocket socket) {
        if (!acceptor.has_value()) return;
        if (error) {
          LogWarning("cannot accept an RPC connection: %s", error.message());
          loop.StartTimer(loop.GetTime() + kAcceptRetryDelay,
                          [self] { self->AcceptConnections(); });
          return;
        }
        AddConnection(std::move(socket));
        AcceptConnections();
      });
}

void Listener::AddConnection(TcpSocket socket) {
  boost::system::error_code error;
  error = socket.set_option(boost::asio::ip::tcp::no_delay(true), error);
  if (error || connections.size() >= options.max_inbound_connection_count) {
    return;
  }
  const auto connection =
      std::make_shared<InboundConnection>(shared_from_this());
  connections.insert(connection);
  connection->QueueFrame({.kind = FrameKind::kHello, .payload = node_id});
  connection->StartServing(ByteStream(std::move(socket), options.tls.server));
}

class TcpTransportImpl final : public TcpTransport {
 public:
  explicit TcpTransportImpl(std::shared_ptr<Listener> listener)
      : loop_(listener->loop),
        listener_(std::move(listener)),
        local_calls_(
            std::make_shared<PendingCalls>(loop_, listener_->node_id)) {
    listener_->AcceptConnections();
  }

  ~TcpTransportImpl() override {
    const absl::Status reason = absl::UnavailableError("the transport stopped");
    listener_->acceptor.reset();
    listener_->handlers = {};
    for (const auto& connection : std::exchange(listener_->connections, {})) {
      connection->Close(reason);
    }
    for (auto& [node_id, peer] : peers_) peer.CloseConnections(reason);
  }

  void Call(const NodeId& node_id, MethodInfo method, std::string request,
            MonotonicTime deadline, ResponseCallback callback) override {
    if (absl::Status status = CheckMessageSize(request); !status.ok()) {
      return FailCall(std::move(callback), std::move(status));
    }
    if (node_id == listener_->node_id) {
      return CallLocally(method.id, std::move(request), deadline,
                         std::move(callback));
    }
    const auto peer = peers_.find(node_id);
    if (peer == peers_.end()) {
      return FailCall(std::move(callback),
                      absl::UnavailableError(absl::StrFormat(
                          "the address of node %s is unknown", node_id)));
    }
    GetConnection(node_id, peer->second, method.traffic_class)
        .Call(method.id, std::move(request), deadline, std::move(callback));
  }

  void RegisterHandler(MethodInfo method, Handler handler) override {
    listener_->handlers.RegisterHandler(method.id, std::move(handler));
  }

  void SetAddress(const NodeId& node_id, const std::string& address) override {
    absl::StatusOr<NetworkAddress> parsed = ParseNetworkAddress(address);
    if (!parsed.ok()) {
      return LogWarning("node %s: %s", node_id, parsed.status().message());
    }
    Peer& peer = peers_[node_id];
    if (peer.address == *parsed) return;
    peer.address = *std::move(parsed);
    peer.CloseConnections(absl::UnavailableError("its address changed"));
  }

  uint16_t GetPort() const override {
    return listener_->acceptor->local_endpoint().port();
  }

 private:
  struct Peer {
    void CloseConnections(const absl::Status& reason) {
      for (const auto& connection : std::exchange(connections, {})) {
        if (connection != nullptr) connection->Close(reason);
      }
    }

    NetworkAddress address;
    // Indexed by TrafficClass.
    std::array<std::shared_ptr<OutboundConnection>, 2> connections;
  };

  void FailCall(ResponseCallback callback, absl::Status error) {
    loop_.Post([callback = std::move(callback),
                error = std::move(error)]() mutable { callback(error); });
  }

  void CallLocally(uint16_t method_id, std::string request,
                   MonotonicTime deadline, ResponseCallback callback) {
    const PendingCalls::CallId call_id =
        local_calls_->AddCall(deadline, std::move(callback));
    auto respond = [&loop = loop_, calls = local_calls_,
                    call_id](Response response) {
      loop.Post([calls, call_id, response = std::move(response)]() mutable {
        calls->CompleteCall(call_id, RemoveErrorPayloads(std::move(response)));
      });
    };
    loop_.Post([listener = listener_, method_id,
                call = IncomingCall{std::move(request), deadline,
                                    std::move(respond)}]() mutable {
      listener->handlers.DispatchCall(method_id, std::move(call));
    });
  }

  OutboundConnection& GetConnection(const NodeId& node_id, Peer& peer,
                                    TrafficClass traffic_class) {
    auto& connection = peer.connections[static_cast<size_t>(traffic_class)];
    if (connection == nullptr || connection->ShouldBeReplaced()) {
      const TcpTransportOptions& options = listener_->options;
      const FrameConnection::Limits limits{
          .heartbeat_interval = options.heartbeat_interval,
          .silence_timeout = traffic_class == TrafficClass::kBulk
                                 ? options.bulk_silence_timeout
                                 : options.interactive_silence_timeout,
          .max_queued_bytes = options.max_queued_bytes};
      const bool has_idle_timeout =
          (traffic_class == TrafficClass::kBulk ||
           options.closes_idle_interactive_connections) &&
          peers_.size() > options.max_peer_count_without_idle_timeout;
      connection = std::make_shared<OutboundConnection>(
          loop_, limits, node_id,
          has_idle_timeout ? options.bulk_idle_timeout : Duration::max());
      connection->Connect(peer.address, options.tls.client);
    }
    return *connection;
  }

  AsioEventLoop& loop_;
  const std::shared_ptr<Listener> listener_;
  const std::shared_ptr<PendingCalls> local_calls_;
  absl::flat_hash_map<NodeId, Peer> peers_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<TcpTransport>> TcpTransport::Listen(
    AsioEventLoop& loop, NodeId node_id, const std::string& address,
    const TcpTransportOptions& options) {
  SIVF_ASSIGN_OR_RETURN(const NetworkAddress parsed,
                        ParseNetworkAddress(address));
  SIVF_ASSIGN_OR_RETURN(TcpAcceptor acceptor,
                        ListenTcp(loop.GetIoContext(), parsed));
  return std::make_unique<TcpTransportImpl>(std::make_shared<Listener>(
      loop, std::move(node_id), std::move(acceptor), options));
}

}  // namespace sivf
