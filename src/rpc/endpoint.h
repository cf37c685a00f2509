// How a client reaches a server and identifies itself.

#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "rpc/network_address.h"
#include "rpc/tls_context.h"

namespace sivf {

struct ClientCredentials {
  // For https:// URLs. The default trusts the operating system's authorities.
  TlsContext tls;
  std::string api_key;  // Sent as a bearer token unless it is empty.
  // Permits sending `api_key` without TLS to a host other than loopback.
  bool is_insecure = false;
};

// Interchangeable servers.
struct ClusterEndpoints {
  std::vector<std::string> urls;
  ClientCredentials credentials;
};

struct ParsedEndpoint {
  NetworkAddress address;
  TlsContext tls;           // Enabled iff the scheme is https.
  std::string authority;    // As in the URL, which may omit the port.
  std::string path_prefix;  // Empty, or with a leading and no trailing slash.
};

// Returns InvalidArgument unless `url` has the form
// "http[s]://host[:port][/prefix]", and FailedPrecondition if the key of
// `credentials` would leave this machine in cleartext.
absl::StatusOr<ParsedEndpoint> ParseEndpoint(
    std::string_view url, const ClientCredentials& credentials);

// Returns the URL of the server at `address`, "host:port".
std::string FormatEndpoint(const std::string& address, bool uses_tls);

}  // namespace sivf
