#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>

#include "base/status.h"
#include "base/types.h"
#include "rpc/asio_event_loop.h"
#include "rpc/mutual_tls.h"
#include "rpc/transport.h"

namespace sivf {

struct TcpTransportOptions {
  // Equal on all nodes, and at most a quarter of the timeouts below.
  Duration heartbeat_interval = 500ms;
  // A connection fails with its calls if the peer is silent for this long.
  // Failing a bulk call can waste minutes of work, so its timeout is longer.
  Duration interactive_silence_timeout = 3s;
  Duration bulk_silence_timeout = 10s;
  // A node with more peers than this closes a bulk connection that has no
  // pending call and has started none within the timeout. An import connects
  // all pairs of workers, whose heartbeats would then never end. See
  // journal/large-fan-out.md.
  size_t max_peer_count_without_idle_timeout = 64;
  Duration bulk_idle_timeout = 90s;
  // Applies that to interactive connections too. It suits a node whose calls
  // can afford a handshake, unlike the searches of a coordinator.
  bool closes_idle_interactive_connections = false;
  // Per connection and direction. One message may exceed it.
  size_t max_queued_bytes = size_t{128} << 20;
  // The total of the incomplete requests of all connections.
  size_t max_incomplete_request_bytes = 4 * kMaxMessageBytes;
  // Two for each node of a large cluster.
  size_t max_inbound_connection_count = 8192;
  // Enabled on all nodes or on none.
  MutualTls tls;
};

// Multiplexes calls over one TCP connection per peer and traffic class, opened
// on demand. Sends no request until the listener has stated the expected node
// ID. Local calls use no socket. A message above kMaxMessageBytes fails its
// call with InvalidArgument. See journal/transport.md.
class TcpTransport : public Transport {
 public:
  // Listens on `address`, "host:port", where port 0 selects a free port.
  // `loop` must outlive the transport.
  static absl::StatusOr<std::unique_ptr<TcpTransport>> Listen(
      AsioEventLoop& loop, NodeId node_id, const std::string& address,
      const TcpTransportOptions& options = {});

  virtual uint16_t GetPort() const = 0;
};

}  // namespace sivf
