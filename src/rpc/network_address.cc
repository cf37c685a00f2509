#include "rpc/network_address.h"

#include <algorithm>
#include <charconv>

#include "absl/strings/ascii.h"

namespace sivf {

std::string NetworkAddress::ToString() const {
  return host.find(':') == std::string::npos
             ? absl::StrFormat("%s:%d", host, port)
             : absl::StrFormat("[%s]:%d", host, port);
}

absl::StatusOr<NetworkAddress> ParseNetworkAddress(std::string_view text) {
  const size_t colon_index = std::min(text.rfind(':'), text.size());
  std::string_view host = text.substr(0, colon_index);
  const std::string_view port =
      text.substr(std::min(colon_index + 1, text.size()));
  std::string_view punctuation = ".-_";
  if (host.starts_with('[') && host.ends_with(']') &&
      host.find(':') != std::string_view::npos) {
    host = host.substr(1, host.size() - 2);
    punctuation = ".:%";
  }
  const bool is_host_valid =
      !host.empty() && std::ranges::all_of(host, [&](char character) {
        return absl::ascii_isalnum(character) ||
               punctuation.find(character) != std::string_view::npos;
      });
  NetworkAddress address{.host = std::string(host)};
  const auto [end, error] =
      std::from_chars(port.begin(), port.end(), address.port);
  if (!is_host_valid || error != std::errc() || end != port.end()) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "address \"%s\" is invalid, expected host:port with a port up to 65535",
        text));
  }
  return address;
}

}  // namespace sivf
