#include "api/http/service_calls.h"

#include <utility>
#include <vector>

#include "absl/strings/match.h"
#include "absl/time/clock.h"
#include "api/http/attribute_decoding.h"
#include "api/http/call_builders.h"
#include "api/http/metrics_encoding.h"
#include "api/http/request_decoding.h"
#include "api/http/response_encoding.h"
#include "api/http/static_files.h"
#include "api/scoped_calls.h"
#include "api/search_deadline.h"
#include "service/expired_job.h"

namespace sivf {
namespace {

// Any duration is correct; it only sets how often a waiting call wakes.
constexpr Duration kJobPollInterval = 10s;

std::string EncodeJobId(std::string_view job_id) {
  return EncodeStringField("job_id", job_id);
}

std::string EncodeSessionId(std::string_view session_id) {
  return EncodeStringField("session_id", session_id);
}

proto::Job MakeJob(proto::Job::Kind kind, const JobRequest& request) {
  proto::Job job;
  job.set_kind(kind);
  job.set_is_full(request.is_full);
  job.set_list_count(request.list_count);
  return job;
}

// Yields the job that `start` submits once it has succeeded.
Service::Result<JobDescription> RunJob(Service& service,
                                       Service::Result<std::string> start) {
  SIVF_CO_ASSIGN_OR_RETURN(const std::string job_id, co_await start);
  while (true) {
    absl::StatusOr<JobDescription> job =
        co_await service.DescribeJob(job_id, kJobPollInterval);
    // A 4xx status would promise that the job was not applied.
    if (IsJobExpired(job.status())) {
      co_return absl::UnknownError(absl::StrFormat(
          "job %s has finished, but its outcome has expired", job_id));
    }
    if (!job.ok()) {
      co_return AddContext(job.status(), "waiting for job " + job_id);
    }
    SIVF_CO_RETURN_IF_ERROR(
        AddContext(job->error, "job " + job_id + " failed"));
    if (job->state == "succeeded") co_return job;
  }
}

// For a `start` that yields a job ID.
template <typename Start>
ServiceCall MakeJobCall(Start start, bool waits) {
  if (!waits) return MakeCall(std::move(start), EncodeJobId);
  return MakeCall(
      [start = std::move(start)](Service& service) {
        return RunJob(service, start(service));
      },
      EncodeJob);
}

template <typename Encode>
BoundCall BindQueries(CallArguments arguments, bool is_batch, Encode encode) {
  SIVF_ASSIGN_OR_RETURN(SearchRequest request,
                        DecodeSearchRequest(arguments.body, is_batch));
  request.arrival_time = arguments.arrival_time;
  const MonotonicTime deadline = request.GetDeadline();
  ServiceCall call = MakeCall(
      [name = std::move(arguments.name),
       request = std::move(request)](Service& service) mutable {
        return service.Search(std::move(name), std::move(request));
      },
      encode);
  return ServiceCall(AddSearchDeadline(std::move(call), deadline));
}

ServiceCall MakeEditCall(std::string name, EditRequest edit,
                         std::optional<WriteIdentity> identity) {
  return MakeCall(
      [name = std::move(name), edit = std::move(edit),
       identity = std::move(identity)](Service& service) mutable {
        return service.EditRows(std::move(name), std::move(edit),
                                std::move(identity));
      },
      EncodeSnapshotVersion);
}

BoundCall BindAddPart(CallArguments arguments, bool has_centroids) {
  ImportPart part{.job_id = std::move(arguments.name),
                  .part_index = arguments.part_index,
                  .has_centroids = has_centroids};
  SIVF_ASSIGN_OR_RETURN(
      part.rows,
      DecodePartWithAttributes(arguments.body, /*has_ids=*/!has_centroids));
  return MakeStatusCall([part = std::move(part)](Service& service) mutable {
    return service.AddImportPart(std::move(part));
  });
}

BoundCall BindReadPart(CallArguments arguments, bool has_centroids) {
  return MakeCall(
      [job_id = std::move(arguments.name), part_index = arguments.part_index,
       has_centroids](Service& service) {
        return service.ReadBackupPart(job_id, part_index, has_centroids);
      },
      [has_centroids](const RowBatch& rows) {
        return ApiResponse{
            .body = EncodePartWithAttributes(rows, /*has_ids=*/!has_centroids),
            .content_type = "application/octet-stream"};
      });
}

// Binds a call whose only argument is the job in its path.
BoundCall BindJobCall(const CallArguments& arguments,
                      Task<absl::Status> (Service::*method)(std::string)) {
  SIVF_RETURN_IF_ERROR(DecodeEmptyRequest(arguments.body));
  return MakeStatusCall([job_id = arguments.name, method](Service& service) {
    return (service.*method)(job_id);
  });
}

}  // namespace

ServiceCall MakeFixedCall(ApiResponse response) {
  return
      [response = std::move(response)](
          EventLoop& /*loop*/, Service& /*service*/, ReplyCallback callback) {
        callback({[response](Duration /*server_time*/) { return response; }});
      };
}

ServiceCall AddJobAccessCheck(ServiceCall call, Caller caller,
                              std::string job_id, bool changes_job) {
  const bool requires_backup =
      changes_job && !caller.HasPermission(Permission::kWrite);
  if (caller.GetScope().empty() && !requires_backup) return call;
  return [call = std::move(call), caller = std::move(caller),
          job_id = std::move(job_id),
          requires_backup](EventLoop& loop, Service& service,
                           ReplyCallback callback) mutable {
    Spawn(loop, CheckJobAccess(service, caller, job_id, requires_backup),
          [&loop, &service, call = std::move(call),
           callback = std::move(callback)](const absl::Status& status) mutable {
            if (!status.ok()) call = MakeFixedCall(MakeErrorResponse(status));
            call(loop, service, std::move(callback));
          });
  };
}

BoundCall BindLiveness(CallArguments /*arguments*/) {
  return MakeStatusCall(
      [](Service& /*service*/) { return MakeReadyTask(absl::OkStatus()); });
}

BoundCall BindReadiness(CallArguments arguments) {
  if (absl::StrContains("&" + std::string(arguments.query) + "&",
                        "&for=restart&")) {
    return MakeStatusCall(
        [](Service& service) { return service.CheckRestartSafety(); });
  }
  return MakeStatusCall(
      [](Service& service) { return MakeReadyTask(service.CheckReadiness()); });
}

BoundCall BindOpenApiDocument(CallArguments /*arguments*/) {
  return MakeFixedCall(MakeStaticFileResponse("openapi.json"));
}

BoundCall BindMetrics(CallArguments arguments) {
  return [certificates = arguments.certificates](
             EventLoop& /*loop*/, Service& service, ReplyCallback callback) {
    NodeMetrics metrics{service.GetMetrics(), service.CheckReadiness().ok(),
                        service.DescribeCluster(), certificates};
    callback({[metrics = std::move(metrics)](Duration /*server_time*/) {
                return ApiResponse{.body = EncodeMetrics(metrics),
                                   .content_type = kMetricsContentType};
              },
              /*is_large=*/true});
  };
}

BoundCall BindDashboardFile(CallArguments arguments) {
  return MakeFixedCall(MakeStaticFileResponse(
      "dashboard/" + (arguments.name.empty() ? "index.html" : arguments.name)));
}

BoundCall BindDescribeCluster(CallArguments arguments) {
  return MakeCall(
      [certificates = arguments.certificates,
       caller = arguments.caller](Service& service) {
        absl::StatusOr<ClusterDescription> cluster = service.DescribeCluster();
        if (cluster.ok()) {
          cluster->certificate_warnings =
              ListCertificateWarnings(certificates, absl::Now());
          RemoveOtherCollections(caller, *cluster);
        }
        return MakeReadyTask(std::move(cluster));
      },
      EncodeCluster);
}

BoundCall BindRecoverCluster(CallArguments arguments) {
  SIVF_ASSIGN_OR_RETURN(const bool are_nodes_stopped,
                        DecodeRecoverRequest(arguments.body));
  return MakeCall(
      [are_nodes_stopped](Service& service) {
        return service.RecoverCluster(are_nodes_stopped);
      },
      EncodeRecoveries);
}

BoundCall BindListCollections(CallArguments arguments) {
  return MakeCall(
      [caller = arguments.caller](Service& service) {
        return ListCollectionsInScope(service, caller);
      },
      EncodeCollectionNames);
}

BoundCall BindCreateCollection(CallArguments arguments) {
  std::optional<std::string> session_id;
  std::string restore_token;
  SIVF_ASSIGN_OR_RETURN(
      const proto::CollectionSettings settings,
      DecodeCreateRequest(arguments.body, &session_id, &restore_token));
  return MakeCall(
      [name = arguments.name, settings, session_id,
       restore_token](Service& service) {
        if (session_id.has_value() && !restore_token.empty()) {
          return service.CreateRestoreTarget(name, settings, *session_id,
                                             restore_token);
        }
        return session_id.has_value()
                   ? service.CreateSessionCollection(name, settings,
                                                     *session_id)
                   : service.CreateCollection(name, settings);
      },
      EncodeCollection);
}

BoundCall BindDescribeCollection(CallArguments arguments) {
  return MakeCall(
      [name = arguments.name](Service& service) {
        return service.DescribeCollection(name);
      },
      EncodeCollection);
}

BoundCall BindUpdateCollection(CallArguments arguments) {
  SIVF_ASSIGN_OR_RETURN(const SettingsUpdate update,
                        DecodeUpdateRequest(arguments.body));
  return MakeCall(
      [name = arguments.name, update](Service& service) {
        return service.UpdateCollection(name, update);
      },
      EncodeCollection);
}

BoundCall BindDropCollection(CallArguments arguments) {
  // A body that names rows was meant for POST /delete.
  SIVF_ASSIGN_OR_RETURN(const std::optional<std::string> session_id,
                        DecodeDropRequest(arguments.body));
  return MakeStatusCall([name = arguments.name, session_id](Service& service) {
    return session_id.has_value()
               ? service.DropSessionCollection(name, *session_id)
               : service.DropCollection(name);
  });
}

BoundCall BindCreateSession(CallArguments arguments) {
  SIVF_ASSIGN_OR_RETURN(const bool is_for_creation,
                        DecodeSessionRequest(arguments.body));
  return MakeCall(
      [name = arguments.name, is_for_creation](Service& service) {
        return is_for_creation ? service.OpenCreationSession(name)
                               : service.CreateSession(name);
      },
      EncodeSessionId);
}

BoundCall BindOpenNodeSession(CallArguments arguments) {
  SIVF_ASSIGN_OR_RETURN(const NodeId node_id,
                        DecodeNodeSessionRequest(arguments.body));
  return MakeCall(
      [node_id](Service& service) { return service.OpenNodeSession(node_id); },
      EncodeSessionId);
}

BoundCall BindGetCollectionId(CallArguments arguments) {
  return MakeCall(
      [name = arguments.name](Service& service) {
        return service.GetCollectionId(name);
      },
      EncodeCollectionIdentity);
}

BoundCall BindUpsert(CallArguments arguments) {
  SIVF_ASSIGN_OR_RETURN(WriteRequest write,
                        DecodeUpsertRequest(arguments.body));
  return MakeCall(
      [name = std::move(arguments.name),
       write = std::move(write)](Service& service) mutable {
        return service.UpsertRows(std::move(name), std::move(write.ids),
                                  std::move(write.vectors),
                                  std::move(write.identity));
      },
      EncodeSnapshotVersion);
}

BoundCall BindDelete(CallArguments arguments) {
  SIVF_ASSIGN_OR_RETURN(WriteRequest write,
                        DecodeDeleteRequest(arguments.body));
  if (write.edit.has_value()) {
    return MakeEditCall(std::move(arguments.name), *std::move(write.edit),
                        std::move(write.identity));
  }
  return MakeCall(
      [name = std::move(arguments.name),
       write = std::move(write)](Service& service) mutable {
        return service.DeleteRows(std::move(name), std::move(write.ids),
                                  std::move(write.identity));
      },
      EncodeSnapshotVersion);
}

BoundCall BindUpdateRows(CallArguments arguments) {
  SIVF_ASSIGN_OR_RETURN(WriteRequest write,
                        DecodeRowUpdateRequest(arguments.body));
  return MakeEditCall(std::move(arguments.name),
                      std::move(write.edit).value_or(EditRequest()),
                      std::move(write.identity));
}

BoundCall BindGet(CallArguments arguments) {
  SIVF_ASSIGN_OR_RETURN(GetRowsRequest request,
                        DecodeGetRequest(arguments.body));
  return MakeCall(
      [name = std::move(arguments.name),
       ids = std::move(request.ids)](Service& service) mutable {
        return service.GetRows(std::move(name), std::move(ids));
      },
      [is_base64 = request.is_base64](const StoredRows& rows) {
        return EncodeRows(rows, is_base64);
      });
}

BoundCall BindCount(CallArguments arguments) {
  SIVF_ASSIGN_OR_RETURN(std::optional<FilterExpression> filter,
                        DecodeCountRequest(arguments.body));
  return MakeCall(
      [name = std::move(arguments.name),
       filter = std::move(filter)](Service& service) mutable {
        return service.CountRows(std::move(name), std::move(filter));
      },
      EncodeRowCount);
}

BoundCall BindScan(CallArguments arguments) {
  bool is_base64 = false;
  SIVF_ASSIGN_OR_RETURN(ScanRequest request,
                        DecodeScanRequest(arguments.body, is_base64));
  return MakeCall(
      [name = std::move(arguments.name),
       request = std::move(request)](Service& service) mutable {
        return service.ScanRows(std::move(name), std::move(request));
      },
      [is_base64](const ScanPage& page) {
        return EncodeScanPage(page, is_base64);
      });
}

BoundCall BindSearch(CallArguments arguments) {
  return BindQueries(
      std::move(arguments), /*is_batch=*/false,
      [](const std::vector<SearchResult>& results, Duration server_time) {
        SIVF_CHECK(results.size() == 1);
        return EncodeSearchResult(results.front(), server_time);
      });
}

BoundCall BindSearchBatch(CallArguments arguments) {
  return BindQueries(std::move(arguments), /*is_batch=*/true,
                     EncodeSearchResults);
}

BoundCall BindMeasureRecall(CallArguments arguments) {
  SIVF_ASSIGN_OR_RETURN(RecallRequest request,
                        DecodeRecallRequest(arguments.body));
  return MakeCall(
      [name = std::move(arguments.name),
       request = std::move(request)](Service& service) mutable {
        return service.MeasureRecall(std::move(name), std::move(request));
      },
      EncodeRecall);
}

BoundCall BindCompact(CallArguments arguments) {
  SIVF_ASSIGN_OR_RETURN(const JobRequest request,
                        DecodeCompactRequest(arguments.body));
  return MakeJobCall(
      [name = arguments.name, request](Service& service) {
        return request.identity.has_value()
                   ? service.StartSessionJob(
                         name, MakeJob(proto::Job::COMPACT, request),
                         *request.identity)
                   : service.StartCompaction(name, request.is_full);
      },
      request.waits);
}

BoundCall BindTrain(CallArguments arguments) {
  SIVF_ASSIGN_OR_RETURN(const JobRequest request,
                        DecodeTrainRequest(arguments.body));
  return MakeJobCall(
      [name = arguments.name, request](Service& service) {
        return request.identity.has_value()
                   ? service.StartSessionJob(
                         name, MakeJob(proto::Job::TRAIN, request),
                         *request.identity)
                   : service.StartTraining(name, request.list_count);
      },
      request.waits);
}

BoundCall BindStartImport(CallArguments arguments) {
  SIVF_ASSIGN_OR_RETURN(const ImportConditions conditions,
                        DecodeImportRequest(arguments.body));
  return MakeCall(
      [name = arguments.name, conditions](Service& service) {
        return conditions == ImportConditions()
                   ? service.StartImport(name)
                   : service.StartConditionalImport(name, conditions);
      },
      EncodeJobId);
}

BoundCall BindAddRowPart(CallArguments arguments) {
  return BindAddPart(std::move(arguments), /*has_centroids=*/false);
}

BoundCall BindAddCentroidPart(CallArguments arguments) {
  return BindAddPart(std::move(arguments), /*has_centroids=*/true);
}

BoundCall BindCommitImport(CallArguments arguments) {
  SIVF_ASSIGN_OR_RETURN(const ImportOptions options,
                        DecodeCommitRequest(arguments.body));
  return MakeStatusCall(
      [job_id = arguments.name, options](Service& service) {
        return service.CommitImport(job_id, options);
      },
      EncodeJobId(arguments.name));
}

BoundCall BindStartBackup(CallArguments arguments) {
  SIVF_ASSIGN_OR_RETURN(const proto::BackupOptions options,
                        DecodeBackupRequest(arguments.body));
  return MakeCall(
      [name = arguments.name, options](Service& service) {
        return service.StartBackup(name, options);
      },
      EncodeBackup);
}

BoundCall BindReadRowPart(CallArguments arguments) {
  return BindReadPart(std::move(arguments), /*has_centroids=*/false);
}

BoundCall BindReadCentroidPart(CallArguments arguments) {
  return BindReadPart(std::move(arguments), /*has_centroids=*/true);
}

BoundCall BindListJobs(CallArguments arguments) {
  SIVF_RETURN_IF_ERROR(arguments.name.empty()
                           ? arguments.caller.CheckUnlimitedScope()
                           : arguments.caller.CheckScope(arguments.name));
  return MakeCall([name = arguments.name](
                      Service& service) { return service.ListJobs(name); },
                  EncodeJobs);
}

BoundCall BindDescribeJob(CallArguments arguments) {
  return MakeCall(
      [job_id = arguments.name, wait = arguments.max_wait](Service& service) {
        return service.DescribeJob(job_id, wait);
      },
      EncodeJob);
}

BoundCall BindSetNodeState(CallArguments arguments) {
  SIVF_ASSIGN_OR_RETURN(const proto::NodeIntent intent,
                        DecodeNodeStateRequest(arguments.body));
  return MakeCall(
      [intent](Service& service) { return service.SetNodeState(intent); },
      EncodeNodeAssignments);
}

BoundCall BindRenewJob(CallArguments arguments) {
  return BindJobCall(arguments, &Service::RenewJob);
}

BoundCall BindCompleteBackup(CallArguments arguments) {
  return BindJobCall(arguments, &Service::CompleteBackup);
}

BoundCall BindCancelJob(CallArguments arguments) {
  return BindJobCall(arguments, &Service::CancelJob);
}

}  // namespace sivf
