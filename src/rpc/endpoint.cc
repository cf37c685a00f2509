#include "rpc/endpoint.h"

namespace sivf {
namespace {

constexpr std::string_view GetScheme(bool uses_tls) {
  return uses_tls ? "https://" : "http://";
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
  const bool uses_tls = url.starts_with(GetScheme(true));
  if (url.starts_with(GetScheme(uses_tls))) {
    std::string_view authority = url.substr(GetScheme(uses_tls).size());
    if (authority.ends_with('/')) authority.remove_suffix(1);
    if (const auto address = ParseNetworkAddress(authority); address.ok()) {
      if (!uses_tls) return ParsedEndpoint{*address};
      return ParsedEndpoint{*address, credentials.tls.IsEnabled()
                                          ? credentials.tls
                                          : GetDefaultClientContext()};
    }
  }
  return absl::InvalidArgumentError(
      absl::StrFormat("endpoint \"%s\" is invalid, expected http://host:port "
                      "or https://host:port",
                      url));
}

std::string FormatEndpoint(const std::string& address, bool uses_tls) {
  return std::string(GetScheme(uses_tls)) + address;
}

}  // namespace sivf
