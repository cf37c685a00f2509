#include "client/session_calls.h"

#include <boost/json/serialize.hpp>
#include <utility>

#include "client/json_fields.h"
#include "client/write_nonce.h"

namespace sivf {
namespace json = boost::json;

Task<absl::StatusOr<std::string>> OpenSession(ClusterClient& client,
                                              std::string path,
                                              json::object body,
                                              MonotonicTime deadline,
                                              CallOptions options) {
  const HttpRequest request{"POST", std::move(path), json::serialize(body)};
  SIVF_CO_ASSIGN_OR_RETURN(const json::value session,
                           co_await client.Call(request, deadline, options));
  co_return GetStringField(session, "session_id");
}

Task<absl::StatusOr<json::value>> CreateCollectionOnce(
    ClusterClient& client, std::string collection_path, json::object settings,
    MonotonicTime deadline, CallOptions options) {
  const json::object session_body = {{"for_creation", true}};
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::string session_id,
      co_await OpenSession(client, collection_path + "/sessions", session_body,
                           deadline, options));
  settings["session_id"] = session_id;
  const HttpRequest request{"PUT", std::move(collection_path),
                            json::serialize(settings)};
  co_return co_await client.Call(request, deadline, options);
}

Task<absl::StatusOr<json::value>> StartJobOnce(ClusterClient& client,
                                               std::string collection_path,
                                               std::string action,
                                               json::object body,
                                               MonotonicTime deadline) {
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::string session_id,
      co_await OpenSession(client, collection_path + "/sessions",
                           json::object(), deadline));
  body["session_id"] = session_id;
  body["sequence_number"] = 1;
  body["nonce"] = GenerateWriteNonce();
  const HttpRequest request{"POST", collection_path + "/" + action,
                            json::serialize(body)};
  co_return co_await client.Call(request, deadline);
}

Task<absl::Status> DropCollectionOnce(ClusterClient& client,
                                      std::string collection_path,
                                      MonotonicTime deadline) {
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::string session_id,
      co_await OpenSession(client, collection_path + "/sessions",
                           json::object(), deadline));
  const json::object body = {{"session_id", session_id}};
  const HttpRequest request{"DELETE", std::move(collection_path),
                            json::serialize(body)};
  const absl::Status status =
      (co_await client.Call(request, deadline)).status();
  // An attempt whose response was lost may have dropped the collection.
  co_return absl::IsNotFound(status) ? absl::OkStatus() : status;
}

}  // namespace sivf
