#include "client/session_calls.h"

#include <boost/json/serialize.hpp>
#include <utility>

#include "absl/strings/match.h"
#include "client/json_fields.h"

namespace sivf {
namespace {

namespace json = boost::json;

// Returns whether `status` is an older release's refusal of a session.
bool IsSessionUnsupported(const absl::Status& status) {
  return absl::StrContains(status.message(), "the API has no path") ||
         absl::StrContains(status.message(), "unknown field 'for_creation'") ||
         absl::StrContains(status.message(), "unknown field 'session_id'");
}

}  // namespace

Task<absl::StatusOr<json::object>> OpenSessionFields(ClusterClient& client,
                                                     std::string path,
                                                     json::object body,
                                                     MonotonicTime deadline,
                                                     CallOptions options) {
  const HttpRequest request{"POST", std::move(path), json::serialize(body)};
  const absl::StatusOr<json::value> session =
      co_await client.Call(request, deadline, options);
  json::object fields;
  if (IsSessionUnsupported(session.status())) co_return fields;
  SIVF_CO_RETURN_IF_ERROR(session.status());
  fields["session_id"] = GetStringField(*session, "session_id");
  co_return fields;
}

Task<absl::StatusOr<json::value>> CallInSession(
    ClusterClient& client, HttpRequest request, json::object body,
    json::object& session_fields, MonotonicTime deadline, CallOptions options) {
  json::object session_body = body;
  session_body.insert(session_fields.begin(), session_fields.end());
  request.body = json::serialize(session_body);
  absl::StatusOr<json::value> response =
      co_await client.Call(request, deadline, options);
  if (!IsSessionUnsupported(response.status())) co_return response;
  session_fields.clear();
  request.body = json::serialize(body);
  co_return co_await client.Call(request, deadline, options);
}

Task<absl::StatusOr<json::value>> CreateCollectionOnce(
    ClusterClient& client, std::string collection_path, json::object settings,
    MonotonicTime deadline, CallOptions options) {
  const json::object session_body = {{"for_creation", true}};
  SIVF_CO_ASSIGN_OR_RETURN(
      json::object session_fields,
      co_await OpenSessionFields(client, collection_path + "/sessions",
                                 session_body, deadline, options));
  const HttpRequest request{"PUT", std::move(collection_path)};
  co_return co_await CallInSession(client, request, std::move(settings),
                                   session_fields, deadline, options);
}

Task<absl::Status> DropCollectionOnce(ClusterClient& client,
                                      std::string collection_path,
                                      MonotonicTime deadline) {
  const HttpRequest session_request{"POST", collection_path + "/sessions",
                                    "{}"};
  SIVF_CO_ASSIGN_OR_RETURN(const json::value session,
                           co_await client.Call(session_request, deadline));
  const json::object body = {
      {"session_id", GetStringField(session, "session_id")}};
  const HttpRequest request{"DELETE", std::move(collection_path),
                            json::serialize(body)};
  const CallOptions options{.is_unsupported = IsSessionUnsupported};
  const absl::Status status =
      (co_await client.Call(request, deadline, options)).status();
  if (IsSessionUnsupported(status)) {
    co_return AddContext(status,
                         "a drop needs an endpoint with a release after 0.1.0");
  }
  // An attempt whose response was lost may have dropped the collection.
  co_return absl::IsNotFound(status) ? absl::OkStatus() : status;
}

}  // namespace sivf
