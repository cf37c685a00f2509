#include "client/cluster_status.h"

#include <utility>

#include "base/async.h"
#include "client/cluster_client.h"
#include "client/json_fields.h"
#include "rpc/asio_event_loop.h"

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

Task<absl::Status> AddOwnView(AsioEventLoop& loop,
                              const ClientCredentials& credentials,
                              json::value& node) {
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::string body,
      co_await FetchBody(loop, credentials, GetStringField(node, "endpoint"),
                         "/v1/cluster"));
  SIVF_CO_ASSIGN_OR_RETURN(const json::value view, ParseResponseBody(body));
  json::array warnings;
  for (const json::value& collection : GetArrayField(view, "collections")) {
    if (GetBoolField(collection, "ready")) continue;
    warnings.emplace_back(absl::StrFormat(
        "collection '%s': %s", GetStringField(collection, "name"),
        GetStringField(collection, "waiting_reason")));
  }
  node.get_object()["warnings"] = std::move(warnings);
  node.get_object()["certificate_warnings"] =
      GetArrayField(view, "certificate_warnings");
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
  const MonotonicTime deadline =
      loop.GetTime() +
      (kRequestTimeout * static_cast<int>(endpoints.urls.size()));
  SIVF_CO_ASSIGN_OR_RETURN(
      json::value cluster,
      co_await client->Call({"GET", "/v1/cluster"}, deadline,
                            {.attempt_timeout = kRequestTimeout}));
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

}  // namespace sivf
