// One function per API call, which decodes the request and binds it to Service.

#pragma once

#include <string>
#include <string_view>

#include "api/http/routes.h"

namespace sivf {

struct CallArguments {
  std::string name;  // The collection name, job ID or file name in the target.
  uint32_t part_index = 0;
  Duration max_wait{};
  std::string_view body;
  std::string_view query;  // The target's text after the question mark.
  MonotonicTime arrival_time;
  std::span<const CertificateExpiry> certificates;
  Caller caller;
};

using BoundCall = absl::StatusOr<ServiceCall>;

// Returns a call that replies with `response` and does not use the service.
ServiceCall MakeFixedCall(ApiResponse response);

// Returns a call that replies with PermissionDenied unless the job is in the
// scope of `caller`. A read-only key that `changes_job` also requires a backup.
ServiceCall AddJobAccessCheck(ServiceCall call, Caller caller,
                              std::string job_id, bool changes_job);

BoundCall BindSetNodeState(CallArguments arguments);
BoundCall BindOpenNodeSession(CallArguments arguments);
BoundCall BindLiveness(CallArguments arguments);
BoundCall BindReadiness(CallArguments arguments);
BoundCall BindOpenApiDocument(CallArguments arguments);
BoundCall BindMetrics(CallArguments arguments);
BoundCall BindDashboardFile(CallArguments arguments);
BoundCall BindDescribeCluster(CallArguments arguments);
BoundCall BindRecoverCluster(CallArguments arguments);

BoundCall BindListCollections(CallArguments arguments);
BoundCall BindCreateCollection(CallArguments arguments);
BoundCall BindGetCollectionId(CallArguments arguments);
BoundCall BindDescribeCollection(CallArguments arguments);
BoundCall BindUpdateCollection(CallArguments arguments);
BoundCall BindDropCollection(CallArguments arguments);

BoundCall BindListAliases(CallArguments arguments);
BoundCall BindOpenAliasSession(CallArguments arguments);
BoundCall BindSetAlias(CallArguments arguments);
BoundCall BindGetAlias(CallArguments arguments);
BoundCall BindDeleteAlias(CallArguments arguments);

BoundCall BindCreateSession(CallArguments arguments);
BoundCall BindUpsert(CallArguments arguments);
BoundCall BindDelete(CallArguments arguments);
BoundCall BindUpdateRows(CallArguments arguments);
BoundCall BindGet(CallArguments arguments);
BoundCall BindCount(CallArguments arguments);
BoundCall BindScan(CallArguments arguments);
BoundCall BindSearch(CallArguments arguments);
BoundCall BindSearchBatch(CallArguments arguments);
BoundCall BindMeasureRecall(CallArguments arguments);

BoundCall BindCompact(CallArguments arguments);
BoundCall BindTrain(CallArguments arguments);
BoundCall BindStartImport(CallArguments arguments);
BoundCall BindAddRowPart(CallArguments arguments);
BoundCall BindAddCentroidPart(CallArguments arguments);
BoundCall BindCommitImport(CallArguments arguments);
BoundCall BindStartBackup(CallArguments arguments);
BoundCall BindReadRowPart(CallArguments arguments);
BoundCall BindReadCentroidPart(CallArguments arguments);
BoundCall BindListJobs(CallArguments arguments);
BoundCall BindDescribeJob(CallArguments arguments);
BoundCall BindRenewJob(CallArguments arguments);
BoundCall BindCompleteBackup(CallArguments arguments);
BoundCall BindCancelJob(CallArguments arguments);

}  // namespace sivf
