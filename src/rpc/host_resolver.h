#pragma once

#include <boost/asio/ip/address.hpp>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "rpc/asio_event_loop.h"

namespace sivf {

using IpAddresses = std::vector<boost::asio::ip::address>;

// Yields the addresses of `host`, which is a name or an IP address, or else
// Unavailable or DeadlineExceeded. Concurrent calls for one name share a
// lookup. Each lookup has its own thread, so a name that times out delays
// neither another name nor the destruction of `loop`.
Task<absl::StatusOr<IpAddresses>> ResolveHost(AsioEventLoop& loop,
                                              std::string host,
                                              MonotonicTime deadline);

}  // namespace sivf
