#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"

namespace sivf {

struct NetworkAddress {
  // Returns the form that ParseNetworkAddress accepts.
  std::string ToString() const;
  bool operator==(const NetworkAddress&) const = default;

  std::string host;  // A host name, or an IP address without brackets.
  uint16_t port = 0;
};

// Returns InvalidArgument unless `text` is "host:port" or "[IPv6]:port".
absl::StatusOr<NetworkAddress> ParseNetworkAddress(std::string_view text);

}  // namespace sivf
