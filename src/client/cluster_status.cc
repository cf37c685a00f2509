#include "client/cluster_status.h"

#include <set>
#include <utility>

#include "base/async.h"
#include "client/cluster_client.h"
#include "client/json_fields.h"
#include "rpc/asio_event_loop.h"
#include "service/absent_alias_target.h"

namespace sivf {
namespace {

namespace json = boost::json;

constexpr Duration kRequestTimeout = 2s;

Task<absl::StatusOr<std::string>> FetchBody(
    AsioEventLoop& loop, const ClientCredentials& credentials,
    std::string endpoint, std::string target) {
  SIVF_CO_ASSIGN_OR_RETURN(const auto client,
                           HttpClient::Create(loop, endpoint, credentials));
  absl::StatusOr<HttpResponse> response =
      co_await client->Send({"GET", target}, loop.GetTime() + kRequestTimeout);
  SIVF_CO_RETURN_IF_ERROR(AddContext(response.status(), "unreachable"));
  co_return ExtractBody(std::move(response));
}

Task<absl::Status> AddReadiness(AsioEventLoop& loop,
                                const ClientCredentials& credentials,
                                json::value& node) {
  const absl::Status status =
      (co_await FetchBody(loop, credentials, GetStringField(node, "endpoint"),
                          "/readyz"))
          .status();
  node.get_object()["ready"] = status.ok();
  node.get_object()["waiting_reason"] = GetMessage(status);
  co_return status;
}

Task<absl::StatusOr<json::value>> FetchOwnView(
    AsioEventLoop& loop, const ClientCredentials& credentials,
    const json::value& node) {
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::string body,
      co_await FetchBody(loop, credentials, GetStringField(node, "endpoint"),
                         "/v1/cluster"));
  co_return ParseResponseBody(body);
}

Task<absl::StatusOr<json::value>> FetchAnyView(AsioEventLoop& loop,
                                               ClusterClient& client) {
  const MonotonicTime deadline =
      loop.GetTime() +
      (kRequestTimeout * static_cast<int>(client.GetEndpointCount()));
  return client.Call({"GET", "/v1/cluster"}, deadline,
                     {.attempt_timeout = kRequestTimeout});
}

Task<absl::Status> CheckNodeServesNone(AsioEventLoop& loop,
                                       const ClientCredentials& credentials,
                                       const json::value& node,
                                       const std::set<std::string>& names) {
  const auto view = co_await FetchOwnView(loop, credentials, node);
  const std::string node_id = GetStringField(node, "node_id");
  if (!view.ok() || GetStringField(*view, "node_id") != node_id) {
    co_return absl::OkStatus();
  }
  for (const json::value& collection : GetArrayField(*view, "collections")) {
    const std::string name = GetStringField(collection, "name");
    if (!GetBoolField(collection, "ready") || !names.contains(name)) continue;
    co_return absl::FailedPreconditionError(absl::StrFormat(
        "node %s at %s is cut off but still serves collection '%s', and would "
        "acknowledge writes that a recovery discards; reconnect or stop it",
        node_id, GetStringField(node, "endpoint"), name));
  }
  co_return absl::OkStatus();
}

Task<absl::Status> RunChecks(AsioEventLoop& loop,
                             std::vector<Task<absl::Status>> checks) {
  const auto statuses = co_await WaitForAll(loop, std::move(checks));
  for (const absl::Status& status : statuses) SIVF_CO_RETURN_IF_ERROR(status);
  co_return absl::OkStatus();
}

Task<absl::Status> CheckLostNodesOfView(AsioEventLoop& loop,
                                        const ClientCredentials& credentials,
                                        const std::string& endpoint) {
  const json::value viewer = json::object{{"endpoint", endpoint}};
  const auto cluster = co_await FetchOwnView(loop, credentials, viewer);
  if (!cluster.ok()) co_return absl::OkStatus();
  std::set<std::string> unready_names;
  for (const json::value& collection : GetArrayField(*cluster, "collections")) {
    if (GetBoolField(collection, "ready")) continue;
    unready_names.insert(GetStringField(collection, "name"));
  }
  std::vector<Task<absl::Status>> checks;
  for (const json::value& node : GetArrayField(*cluster, "nodes")) {
    if (GetBoolField(node, "live")) continue;
    checks.push_back(
        CheckNodeServesNone(loop, credentials, node, unready_names));
  }
  co_return co_await RunChecks(loop, std::move(checks));
}

Task<absl::Status> AddOwnView(AsioEventLoop& loop,
                              const ClientCredentials& credentials,
                              json::value& node) {
  SIVF_CO_ASSIGN_OR_RETURN(const json::value view,
                           co_await FetchOwnView(loop, credentials, node));
  json::array warnings;
  for (const json::value& collection : GetArrayField(view, "collections")) {
    if (GetBoolField(collection, "ready") ||
        GetStringField(collection, "waiting_reason") ==
            kAbsentAliasTargetReason)
      continue;
    warnings.emplace_back(absl::StrFormat(
        "collection '%s': %s", GetStringField(collection, "name"),
        GetStringField(collection, "waiting_reason")));
  }
  node.get_object()["warnings"] = std::move(warnings);
  node.get_object()["certificate_warnings"] =
      GetArrayField(view, "certificate_warnings");
  node.get_object()["quarantine"] = GetArrayField(view, "quarantine");
  node.get_object()["relay_node_ids"] = GetField(view, "relay_node_ids");
  node.get_object()["available_disk_bytes"] =
      GetField(view, "available_disk_bytes");
  co_return absl::OkStatus();
}

Task<absl::Status> AddDescription(AsioEventLoop& loop, ClusterClient& client,
                                  json::value& collection) {
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::string path,
      MakeCollectionPath(GetStringField(collection, "name")));
  absl::StatusOr<json::value> description =
      co_await client.Call({"GET", path}, loop.GetTime() + kRequestTimeout);
  if (description.ok()) {
    collection.get_object()["description"] = std::move(*description);
  } else {
    collection.get_object()["unavailable_reason"] =
        GetMessage(description.status());
  }
  co_return description.status();
}

// Returns the objects in the array field `name` of `cluster`.
std::vector<json::value*> SelectObjects(json::value& cluster,
                                        std::string_view name) {
  std::vector<json::value*> objects;
  if (json::array* array = cluster.get_object()[name].if_array()) {
    for (json::value& element : *array) {
      if (element.is_object()) objects.push_back(&element);
    }
  }
  return objects;
}

}  // namespace

Task<absl::StatusOr<json::value>> FetchClusterStatus(
    AsioEventLoop& loop, ClusterEndpoints endpoints) {
  SIVF_CO_ASSIGN_OR_RETURN(const auto client,
                           ClusterClient::Create(loop, endpoints));
  SIVF_CO_ASSIGN_OR_RETURN(json::value cluster,
                           co_await FetchAnyView(loop, *client));
  std::vector<Task<absl::Status>> tasks;
  for (json::value* node : SelectObjects(cluster, "nodes")) {
    tasks.push_back(AddReadiness(loop, endpoints.credentials, *node));
    tasks.push_back(AddOwnView(loop, endpoints.credentials, *node));
  }
  for (json::value* collection : SelectObjects(cluster, "collections")) {
    tasks.push_back(AddDescription(loop, *client, *collection));
  }
  // The tasks record their errors in `cluster`.
  co_await WaitForAll(loop, std::move(tasks));
  co_return cluster;
}

Task<absl::Status> CheckLostNodesAreStopped(AsioEventLoop& loop,
                                            ClusterEndpoints endpoints) {
  // The recovery may fail over to any endpoint, on either side of a partition.
  std::vector<Task<absl::Status>> checks;
  checks.reserve(endpoints.urls.size());
  for (const std::string& url : endpoints.urls) {
    checks.push_back(CheckLostNodesOfView(loop, endpoints.credentials, url));
  }
  co_return co_await RunChecks(loop, std::move(checks));
}

}  // namespace sivf
