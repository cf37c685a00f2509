// The part of a request to the JSON API that precedes its body, for either HTTP
// version.

#pragma once

#include <string>
#include <string_view>

#include "api/access_control.h"
#include "api/http/routes.h"

namespace sivf {

struct JsonRequestHeaders {
  // Stores the field `name`, in any letter case, if the API reads it. The first
  // nonempty value of a repeated field counts.
  void AddField(std::string_view name, std::string_view value);

  // Returns the size of all stored values.
  size_t GetByteCount() const;

  // Returns Unauthenticated unless `keys` accept the request's key.
  absl::Status CheckKey(const ApiKeys& keys) const;

  std::string method;
  std::string target;
  std::string host;
  std::string authorization;
  std::string content_encoding;
  std::string origin;
  std::string fetch_site;    // Sec-Fetch-Site.
  std::string directory_id;  // Sivf-Directory-Id.
};

// Returns PermissionDenied if a web page of another site may have sent the
// request. With API keys it permits all, since a browser adds no key by itself.
absl::Status CheckRequestSite(const JsonRequestHeaders& headers,
                              const ApiSecurity& security);

// Returns the call for the request, like RouteRequest. It replies with 421 if
// `directory_id` is that of another cluster. `security` must outlive the call.
ServiceCall DecodeJsonRequest(const JsonRequestHeaders& headers,
                              std::string_view body, MonotonicTime arrival_time,
                              const ApiSecurity& security);

}  // namespace sivf
