#pragma once

#include "base/status.h"
#include "rpc/endpoint.h"

namespace sivf {

// Asks one of `seeds` for the live, active nodes with the coordinator role, and
// returns their advertised endpoints with the same credentials. Omits those
// that do not answer. Returns FailedPrecondition if there is none, or if
// another cluster answers at one. Blocks.
absl::StatusOr<ClusterEndpoints> DiscoverCoordinators(ClusterEndpoints seeds);

}  // namespace sivf
