// The calls of Service whose result decides what a limited API key may see.

#pragma once

#include <string>
#include <vector>

#include "api/access_control.h"
#include "service/service.h"

namespace sivf {

Service::Result<std::vector<std::string>> ListCollectionsInScope(
    Service& service, Caller caller);
Service::Result<std::vector<AliasDescription>> ListAliasesInScope(
    Service& service, Caller caller);

// Leaves the nodes, which clients need for failover.
void RemoveOtherCollections(const Caller& caller, ClusterDescription& cluster);

// Yields PermissionDenied unless the scope of `caller` has the job's
// collection, an alias of it, or the alias through which the job was submitted.
// With `requires_backup`, also for another kind of job.
Task<absl::Status> CheckJobAccess(Service& service, Caller caller,
                                  std::string job_id, bool requires_backup);

}  // namespace sivf
