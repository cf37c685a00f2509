// The input is an address or an endpoint URL, as on the command line.

#include "base/fuzz_support.h"
#include "rpc/endpoint.h"
#include "rpc/tls_session.h"

namespace sivf {

std::vector<std::string> GenerateFuzzSeeds() {
  return {"host-1.example:7400",     "[fe80::1%eth0]:0",
          "http://192.0.2.1:65535/", "https://[::1]:7400",
          "https://host_1:443",      "[host%zone]:1"};
}

void RunFuzzInput(std::string_view input) {
  if (const auto address = ParseNetworkAddress(input); address.ok()) {
    SIVF_CHECK(ParseNetworkAddress(address->ToString()).value() == *address);
  }
  const auto endpoint = ParseEndpoint(input, {});
  if (!endpoint.ok()) return;
  const std::string url =
      FormatEndpoint(endpoint->address.ToString(), endpoint->tls.IsEnabled());
  SIVF_CHECK(ParseEndpoint(url, {}).value().address == endpoint->address);
  if (endpoint->tls.IsEnabled()) {
    // OpenSSL parses the host again. A session performs no I/O.
    const TlsSession session(endpoint->tls, "h2", endpoint->address.host);
  }
}

}  // namespace sivf
