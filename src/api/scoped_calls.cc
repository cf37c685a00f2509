#include "api/scoped_calls.h"

namespace sivf {

Service::Result<std::vector<std::string>> ListCollectionsInScope(
    Service& service, Caller caller) {
  SIVF_CO_ASSIGN_OR_RETURN(std::vector<std::string> names,
                           co_await service.ListCollections());
  std::erase_if(
      names, [&](const std::string& name) { return !caller.IsInScope(name); });
  co_return names;
}

Service::Result<std::vector<AliasDescription>> ListAliasesInScope(
    Service& service, Caller caller) {
  SIVF_CO_ASSIGN_OR_RETURN(std::vector<AliasDescription> aliases,
                           co_await service.ListAliases());
  std::erase_if(aliases, [&](const AliasDescription& alias) {
    return !caller.IsInScope(alias.alias);
  });
  co_return aliases;
}

void RemoveOtherCollections(const Caller& caller, ClusterDescription& cluster) {
  if (caller.GetScope().empty()) return;
  std::erase_if(cluster.collections, [&](const CollectionHealth& health) {
    return !caller.IsInScope(health.name);
  });
  cluster.zone_warnings.clear();
  cluster.quarantine.clear();
}

Task<absl::Status> CheckJobAccess(Service& service, Caller caller,
                                  std::string job_id, bool requires_backup) {
  SIVF_CO_ASSIGN_OR_RETURN(
      const JobDescription job,
      co_await service.DescribeJob(job_id, Duration::zero()));
  if (requires_backup && job.kind != "backup") {
    co_return caller.CheckPermission(Permission::kWrite);
  }
  if (caller.IsInScope(job.collection_name) || caller.IsInScope(job.alias)) {
    co_return absl::OkStatus();
  }
  for (const std::string& name : caller.GetScope()) {
    const absl::StatusOr<CollectionIdentity> identity =
        co_await service.GetCollectionId(name);
    if (absl::IsNotFound(identity.status())) continue;
    SIVF_CO_RETURN_IF_ERROR(identity.status());
    if (identity->collection_id == FormatCollectionId(job.collection_id)) {
      co_return absl::OkStatus();
    }
  }
  co_return caller.CheckUnlimitedScope();
}

}  // namespace sivf
