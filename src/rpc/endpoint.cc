#include "rpc/endpoint.h"

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "rpc/tcp_socket.h"

namespace sivf {
namespace {

constexpr std::string_view GetScheme(bool uses_tls) {
  return uses_tls ? "https://" : "http://";
}

bool HasScheme(std::string_view url, bool uses_tls) {
  return absl::StartsWithIgnoreCase(std::string(url),
                                    std::string(GetScheme(uses_tls)));
}

bool IsPathCharacter(char character) {
  return absl::ascii_isgraph(character) && character != '?' && character != '#';
}

// Shared, because loading the authorities takes tens of milliseconds.
const TlsContext& GetDefaultClientContext() {
  static const auto* const context =
      new TlsContext(*TlsContext::CreateForClient({}));
  return *context;
}

}  // namespace

absl::StatusOr<ParsedEndpoint> ParseEndpoint(
    std::string_view url, const ClientCredentials& credentials) {
  const bool uses_tls = HasScheme(url, /*uses_tls=*/true);
  if (HasScheme(url, uses_tls)) {
    std::string_view path = url.substr(GetScheme(uses_tls).size());
    const std::string authority(path.substr(0, path.find('/')));
    path.remove_prefix(authority.size());
    while (path.ends_with('/')) path.remove_suffix(1);
    auto address = ParseNetworkAddress(authority);
    if (!address.ok()) {
      address = ParseNetworkAddress(authority + (uses_tls ? ":443" : ":80"));
    }
    if (address.ok() && std::ranges::all_of(path, IsPathCharacter)) {
      ParsedEndpoint endpoint{*address, {}, authority, std::string(path)};
      if (uses_tls) {
        endpoint.tls = credentials.tls.IsEnabled() ? credentials.tls
                                                   : GetDefaultClientContext();
      } else if (!credentials.api_key.empty() && !credentials.is_insecure &&
                 !IsLoopbackHost(address->host)) {
        return absl::FailedPreconditionError(absl::StrFormat(
            "endpoint \"%s\" would receive the API key in cleartext, expected "
            "https:// or a loopback host; pass --insecure to permit that",
            url));
      }
      return endpoint;
    }
  }
  return absl::InvalidArgumentError(
      absl::StrFormat("endpoint \"%s\" is invalid, expected http://host:port "
                      "or https://host:port, optionally with a path prefix",
                      url));
}

std::string FormatEndpoint(const std::string& address, bool uses_tls) {
  return std::string(GetScheme(uses_tls)) + address;
}

}  // namespace sivf
