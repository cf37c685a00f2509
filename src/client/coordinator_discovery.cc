#include "client/coordinator_discovery.h"

#include <algorithm>

#include "client/cluster_client.h"
#include "client/json_fields.h"

namespace sivf {
namespace {

constexpr Duration kTimeout = 10s;

bool HasNodeDirectory(const boost::json::value& cluster,
                      const boost::json::value& node) {
  return std::ranges::any_of(GetArrayField(cluster, "nodes"),
                             [&](const boost::json::value& other) {
                               return GetStringField(other, "directory_id") ==
                                      GetStringField(node, "directory_id");
                             });
}

}  // namespace

absl::StatusOr<ClusterEndpoints> DiscoverCoordinators(ClusterEndpoints seeds) {
  SIVF_ASSIGN_OR_RETURN(const boost::json::value cluster,
                        CallCluster(seeds, {"GET", "/v1/cluster"}, kTimeout));
  ClusterEndpoints coordinators{.credentials = std::move(seeds.credentials)};
  for (const boost::json::value& node : GetArrayField(cluster, "nodes")) {
    if (GetBoolField(node, "live") &&
        GetStringField(node, "state") == "active" &&
        std::ranges::count(GetArrayField(node, "roles"),
                           boost::json::value("coordinator")) > 0) {
      const std::string url = GetStringField(node, "endpoint");
      const absl::StatusOr<boost::json::value> answer = CallCluster(
          {{url}, coordinators.credentials}, {"GET", "/v1/cluster"}, kTimeout);
      if (!answer.ok()) continue;
      if (!HasNodeDirectory(*answer, node)) {
        return absl::FailedPreconditionError(absl::StrFormat(
            "node %s advertises %s, which here belongs to another cluster",
            GetStringField(node, "node_id"), url));
      }
      coordinators.urls.push_back(url);
    }
  }
  if (!coordinators.urls.empty()) return coordinators;
  return absl::FailedPreconditionError(
      "no reachable node has the coordinator role; add it to --roles of a "
      "node");
}

}  // namespace sivf
