// The part of HttpServer that serves one HTTP/2 client, with gRPC and JSON.

#pragma once

#include <string_view>

#include "api/connection_limits.h"
#include "rpc/byte_stream.h"

namespace sivf {

// The first bytes from an HTTP/2 client (RFC 9113, section 3.4). No HTTP/1.1
// request starts with them, so both versions share a port.
inline constexpr std::string_view kHttp2Preface = "PRI * HTTP/2.0\r\n";

// Answers the calls on `stream`, from which `received_bytes` were already read,
// until the connection ends. Call it on the thread of the stream's io_context.
void ServeGrpcConnection(ByteStream stream, std::string_view received_bytes,
                         ConnectionAccount account, HttpServerContext& context);

}  // namespace sivf
