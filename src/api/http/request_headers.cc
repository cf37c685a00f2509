#include "api/http/request_headers.h"

#include <algorithm>
#include <array>
#include <boost/asio/ip/address.hpp>
#include <boost/beast/core/string.hpp>
#include <utility>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "api/http/service_calls.h"
#include "base/quoted_text.h"
#include "rpc/endpoint.h"

namespace sivf {
namespace {

using boost::beast::iequals;
using FieldMember = std::string JsonRequestHeaders::*;

constexpr auto kFields =
    std::to_array<std::pair<std::string_view, FieldMember>>({
        {":method", &JsonRequestHeaders::method},
        {":path", &JsonRequestHeaders::target},
        {":authority", &JsonRequestHeaders::host},
        {"host", &JsonRequestHeaders::host},
        {"authorization", &JsonRequestHeaders::authorization},
        {"content-encoding", &JsonRequestHeaders::content_encoding},
        {"origin", &JsonRequestHeaders::origin},
        {"sec-fetch-site", &JsonRequestHeaders::fetch_site},
        {"sivf-directory-id", &JsonRequestHeaders::directory_id},
    });

// Returns false for a name that the owner of a public domain could point at
// this machine, which makes the owner's pages same-origin (DNS rebinding).
bool IsLocalHost(const std::string& authority,
                 const std::vector<std::string>& own_host_names) {
  const auto endpoint =
      ParseEndpoint(FormatEndpoint(authority, /*uses_tls=*/false), {});
  if (!endpoint.ok()) return false;
  std::string host = absl::AsciiStrToLower(endpoint->address.host);
  if (host.ends_with('.')) host.pop_back();
  boost::system::error_code address_error;
  boost::asio::ip::make_address(host, address_error);
  return !address_error || host.find('.') == std::string::npos ||
         host.ends_with(".localhost") ||
         std::ranges::any_of(own_host_names, [&](std::string_view name) {
           if (name.ends_with('.')) name.remove_suffix(1);
           return iequals(name, host);
         });
}

// Sec-Fetch-Site stays right behind a proxy that replaces Host. Browsers send
// it only to https:// and loopback URLs.
bool IsCrossOrigin(const JsonRequestHeaders& headers) {
  if (!headers.fetch_site.empty()) {
    return headers.fetch_site != "same-origin" && headers.fetch_site != "none";
  }
  return !headers.origin.empty() &&
         !iequals(headers.origin, FormatEndpoint(headers.host, false)) &&
         !iequals(headers.origin, FormatEndpoint(headers.host, true));
}

ServiceCall RestrictToCluster(uint64_t directory_id, ServiceCall call) {
  constexpr int kMisdirectedRequest = 421;
  return [directory_id, call = std::move(call)](
             EventLoop& loop, Service& service,
             ReplyCallback callback) mutable {
    if (!service.HasMemberDirectory(directory_id)) {
      ApiResponse response = MakeErrorResponse(absl::UnavailableError(
          absl::StrFormat("Sivf-Directory-Id is %d, expected the directory_id "
                          "of a node of this cluster",
                          directory_id)));
      response.status_code = kMisdirectedRequest;
      call = MakeFixedCall(std::move(response));
    }
    call(loop, service, std::move(callback));
  };
}

}  // namespace

void JsonRequestHeaders::AddField(std::string_view name,
                                  std::string_view value) {
  for (const auto& [field_name, member] : kFields) {
    if (iequals(name, field_name) && (this->*member).empty()) {
      this->*member = value;
    }
  }
}

size_t JsonRequestHeaders::GetByteCount() const {
  return method.size() + target.size() + host.size() + authorization.size() +
         content_encoding.size() + origin.size() + fetch_site.size() +
         directory_id.size();
}

absl::Status JsonRequestHeaders::CheckKey(const ApiKeys& keys) const {
  return keys.CheckAccess(ParseBearerToken(authorization), Permission::kRead);
}

absl::Status CheckRequestSite(const JsonRequestHeaders& headers,
                              const ApiSecurity& security) {
  if (!security.keys.IsEmpty()) return absl::OkStatus();
  if (security.own_host_names.has_value() && !headers.host.empty() &&
      !IsLocalHost(headers.host, *security.own_host_names)) {
    return absl::PermissionDeniedError(absl::StrFormat(
        "Host is %s, expected an IP address or a local name; a node without "
        "API keys serves other names only with --insecure",
        QuoteText(headers.host)));
  }
  // These methods change nothing, and a browser hides their responses.
  if (headers.method == "GET" || headers.method == "HEAD" ||
      !IsCrossOrigin(headers)) {
    return absl::OkStatus();
  }
  return absl::PermissionDeniedError(absl::StrFormat(
      "the request comes from a web page of the origin %s; a node without API "
      "keys serves only its own pages",
      QuoteText(headers.origin)));
}

ServiceCall DecodeJsonRequest(const JsonRequestHeaders& headers,
                              std::string_view body, MonotonicTime arrival_time,
                              const ApiSecurity& security) {
  if (const auto status = CheckRequestSite(headers, security); !status.ok()) {
    return MakeFixedCall(MakeErrorResponse(status));
  }
  ServiceCall call = RouteRequest(
      {.method =
           headers.method == "HEAD" ? "GET" : std::string_view(headers.method),
       .target = headers.target,
       .body = body,
       .arrival_time = arrival_time,
       .bearer_token = ParseBearerToken(headers.authorization),
       .content_encoding = headers.content_encoding,
       .certificates = security.certificates},
      security.keys);
  if (headers.directory_id.empty()) return call;
  uint64_t directory_id = 0;
  if (!absl::SimpleAtoi(headers.directory_id, &directory_id)) {
    return MakeFixedCall(MakeErrorResponse(absl::InvalidArgumentError(
        absl::StrFormat("Sivf-Directory-Id is %s, expected a decimal number",
                        QuoteText(headers.directory_id)))));
  }
  return RestrictToCluster(directory_id, std::move(call));
}

}  // namespace sivf
