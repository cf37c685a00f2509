#include "client/coordinator_discovery.h"

#include <algorithm>

#include "client/cluster_client.h"
#include "client/json_fields.h"

namespace sivf {

absl::StatusOr<ClusterEndpoints> DiscoverCoordinators(ClusterEndpoints seeds) {
  constexpr Duration kTimeout = 10s;
  SIVF_ASSIGN_OR_RETURN(const boost::json::value cluster,
                        CallCluster(seeds, {"GET", "/v1/cluster"}, kTimeout));
  ClusterEndpoints coordinators{.credentials = std::move(seeds.credentials)};
  for (const boost::json::value& node : GetArrayField(cluster, "nodes")) {
    if (GetBoolField(node, "live") &&
        GetStringField(node, "state") == "active" &&
        std::ranges::count(GetArrayField(node, "roles"),
                           boost::json::value("coordinator")) > 0) {
      coordinators.urls.push_back(GetStringField(node, "endpoint"));
    }
  }
  if (!coordinators.urls.empty()) return coordinators;
  return absl::FailedPreconditionError(
      "no live node has the coordinator role; add it to --roles of a node");
}

}  // namespace sivf
