#include "client/importer.h"

#include <algorithm>
#include <boost/asio/signal_set.hpp>
#include <boost/json/serialize.hpp>
#include <csignal>
#include <utility>

#include "absl/strings/match.h"
#include "api/http/response_encoding.h"
#include "base/async.h"
#include "base/resource_limits.h"
#include "base/semaphore.h"
#include "base/thread_pool.h"
#include "client/blocked_stream.h"
#include "client/cluster_client.h"
#include "client/import_plan.h"
#include "client/json_fields.h"
#include "client/session_calls.h"
#include "rpc/asio_event_loop.h"
#include "service/service.h"

namespace sivf {
namespace {

namespace json = boost::json;

// Each upload holds up to three copies of its part: about 800 MiB in all.
constexpr size_t kMaxConcurrentParts = 16;
constexpr size_t kMaxConcurrentBytes = size_t{256} << 20;

// A wrong endpoint fails quickly; a running import outlasts a failover.
constexpr Duration kFirstCallTimeout = 15s;
constexpr Duration kCallTimeout = 100s;
constexpr Duration kCancelTimeout = 15s;
constexpr CallOptions kShortAttempts = {.attempt_timeout = 6s};
constexpr Duration kUploadAttemptTimeout = 45s;

// Each lost response and each concurrent restore costs one request.
constexpr int kMaxJobRequestCount = 16;

// What an import needs to know of its collection.
struct TargetCollection {
  Metric metric = Metric::kL2;
  uint64_t segment_rows = 0;
};

absl::StatusOr<RowBatch> ReadValidRows(const RowReader& reader,
                                       const PlannedPart& part, Metric metric) {
  SIVF_ASSIGN_OR_RETURN(RowBatch rows,
                        reader.ReadRows(part.row_begin, part.row_count));
  for (size_t i = 0; i < part.row_count; ++i) {
    const absl::Status status =
        ValidateVector(metric, rows.GetVectors().GetRow(i));
    if (!status.ok()) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "%s %s", reader.DescribeRow(part.row_begin + i), GetMessage(status)));
    }
  }
  return rows;
}

std::string MakeJobPath(const std::string& job_id) {
  return "/v1/jobs/" + job_id;
}

// Runs one import up to its end, its first error or a signal.
class Importer {
 public:
  Importer(const RowReader& rows, const ImportSettings& settings)
      : rows_(rows),
        settings_(settings),
        job_id_(settings.share ? settings.share->job_id : settings.job_id),
        read_pool_("import",
                   std::min(GetAvailableCoreCount(), kMaxConcurrentParts)) {}

  absl::Status Run(const ClusterEndpoints& endpoints,
                   Task<absl::Status> (Importer::*procedure)()) {
    SIVF_ASSIGN_OR_RETURN(collection_path_,
                          MakeCollectionPath(settings_.collection_name));
    SIVF_RETURN_IF_ERROR(CheckInput());
    endpoints_ = endpoints;
    SIVF_ASSIGN_OR_RETURN(client_, ClusterClient::Create(loop_, endpoints));
    boost::asio::signal_set signals(loop_.GetIoContext(), SIGINT, SIGTERM);
    signals.async_wait([this](boost::system::error_code, int) {
      Finish(absl::CancelledError("the import was interrupted"));
    });
    Spawn(loop_, (this->*procedure)(),
          [this](absl::Status status) { Finish(status); });
    loop_.Run();
    return *result_;
  }

  // Empty until the job exists.
  const std::string& GetJobId() const { return job_id_; }

 private:
  // The parts of one reader, and the progress over them.
  struct Pass {
    const RowReader& reader;
    Metric metric;
    bool uploads = false;   // Otherwise the rows are only checked.
    size_t part_bytes = 0;  // Of the latest planned part.
    // Those of a chunked reader are planned during the pass.
    std::vector<PlannedPart> parts;
    size_t next_position = 0;
    uint64_t finished_row_count = 0;
  };

  // Abandons all tasks, so that neither a retry nor a read delays the result.
  void Finish(const absl::Status& status) {
    if (!result_.has_value()) result_ = status;
    loop_.Stop();
  }

  void ReportProgress(std::string_view step) const {
    if (settings_.report_progress) settings_.report_progress(step);
  }

  Task<absl::StatusOr<json::value>> Call(HttpRequest request,
                                         Duration timeout = kCallTimeout) {
    return client_->Call(std::move(request), loop_.GetTime() + timeout,
                         kShortAttempts);
  }

  absl::Status CheckInput() const {
    if (rows_.GetRowCount() == 0 && settings_.centroids == nullptr) {
      return absl::InvalidArgumentError("the import has no rows");
    }
    const RowReader* centroids = settings_.centroids;
    if (centroids == nullptr) return absl::OkStatus();
    if (centroids->GetDimension() != rows_.GetDimension()) {
      return absl::InvalidArgumentError(
          absl::StrFormat("the centroids have dimension %d, expected %d",
                          centroids->GetDimension(), rows_.GetDimension()));
    }
    const uint64_t count = centroids->GetRowCount();
    if (count > kMaxListCount) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "there are %d centroids, expected at most %d", count, kMaxListCount));
    }
    if (settings_.list_count != 0 && settings_.list_count != count) {
      return absl::InvalidArgumentError(
          absl::StrFormat("there are %d centroids, but the list count is %d",
                          count, settings_.list_count));
    }
    return absl::OkStatus();
  }

  absl::StatusOr<TargetCollection> CheckCollection(
      const json::value& collection) const {
    const std::string& name = settings_.collection_name;
    const uint64_t dimension = GetCountField(collection, "dimension");
    if (dimension != rows_.GetDimension()) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "%s has dimension %d, expected %d as in collection %s",
          rows_.DescribeRow(0), rows_.GetDimension(), dimension, name));
    }
    SIVF_ASSIGN_OR_RETURN(const Metric metric,
                          ParseMetric(GetStringField(collection, "metric")));
    if (settings_.metric.value_or(metric) != metric) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "the import has the metric %s, expected %s as in collection %s",
          GetMetricName(*settings_.metric), GetMetricName(metric), name));
    }
    const uint64_t row_count = GetCountField(collection, "row_count");
    if (settings_.requires_empty_collection && row_count > 0) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "collection %s has %d rows, which IDs from 0 could overwrite; give "
          "--ids or --first-id",
          name, row_count));
    }
    return TargetCollection{
        metric, settings_.segment_rows != 0
                    ? settings_.segment_rows
                    : std::max(GetCountField(collection, "segment_rows"),
                               kMinSegmentRows)};
  }

  // Returns `fields` and the layout options that are set.
  json::object AddLayoutOptions(json::object fields) const {
    if (settings_.list_count != 0) fields["list_count"] = settings_.list_count;
    if (settings_.segment_rows != 0) {
      fields["segment_rows"] = settings_.segment_rows;
    }
    return fields;
  }

  Task<absl::StatusOr<json::value>> CreateCollection(Metric metric) {
    const json::object settings =
        AddLayoutOptions({{"dimension", rows_.GetDimension()},
                          {"metric", std::string(GetMetricName(metric))},
                          {"auto_compaction", settings_.auto_compaction}});
    auto collection = co_await CreateCollectionOnce(
        *client_, collection_path_, settings, loop_.GetTime() + kCallTimeout,
        kShortAttempts);
    if (!absl::IsAlreadyExists(collection.status())) co_return collection;
    // Another client created it meanwhile.
    co_return co_await Call({"GET", collection_path_});
  }

  // A retry may leave an unused job, which expires.
  Task<absl::Status> CreateJob(bool was_collection_absent) {
    ImportSettings settings = settings_;
    if (was_collection_absent) settings.requires_unwritten_collection = true;
    // A request names the job that it replaces, so a delayed copy has no
    // effect.
    absl::Status status;
    for (int i = 0; i < kMaxJobRequestCount; ++i) {
      status = co_await SubmitJob("/imports", EncodeImportRequest(settings));
      settings.replaced_job_id = FindRunningRestoreId(status);
      if (settings.replaced_job_id.empty()) break;
    }
    co_return status;
  }

  // Creates the job unless it exists, and renews it until its commit.
  Task<absl::Status> OpenJob(bool was_collection_absent) {
    if (job_id_.empty()) {
      SIVF_CO_RETURN_IF_ERROR(co_await CreateJob(was_collection_absent));
    }
    renewer_.emplace(endpoints_, job_id_, settings_.renewal_interval);
    co_return absl::OkStatus();
  }

  // Creates no collection until all checks have passed. The job of an existing
  // collection precedes them, so that the writes during them rank above it.
  Task<absl::StatusOr<TargetCollection>> PrepareJob() {
    const absl::StatusOr<json::value> existing =
        co_await Call({"GET", collection_path_}, kFirstCallTimeout);
    TargetCollection target{settings_.metric.value_or(Metric::kL2),
                            kMaxSegmentRows};
    if (!absl::IsNotFound(existing.status()) || settings_.check_collection) {
      SIVF_CO_RETURN_IF_ERROR(existing.status());
      SIVF_CO_ASSIGN_OR_RETURN(target, CheckCollection(*existing));
      // A restore's job would make another collection of the name refuse reads.
      if (settings_.check_collection) {
        SIVF_CO_RETURN_IF_ERROR(settings_.check_collection(*existing));
      }
      SIVF_CO_RETURN_IF_ERROR(
          co_await OpenJob(/*was_collection_absent=*/false));
      if (settings_.check_collection) {
        // If this describes a later collection of the name, the job has ended.
        SIVF_CO_ASSIGN_OR_RETURN(const json::value current,
                                 co_await Call({"GET", collection_path_}));
        SIVF_CO_RETURN_IF_ERROR(settings_.check_collection(current));
      }
    }
    if (settings_.validates_rows_first) {
      for (const RowReader* reader : {settings_.centroids, &rows_}) {
        const auto checked =
            co_await ProcessRows(reader, target, /*uploads=*/false);
        SIVF_CO_RETURN_IF_ERROR(checked.status());
      }
    }
    if (existing.ok()) co_return target;
    SIVF_CO_ASSIGN_OR_RETURN(const json::value created,
                             co_await CreateCollection(target.metric));
    SIVF_CO_ASSIGN_OR_RETURN(target, CheckCollection(created));
    SIVF_CO_RETURN_IF_ERROR(co_await OpenJob(/*was_collection_absent=*/true));
    co_return target;
  }

  Task<absl::Status> ProcessPart(const Pass& pass, PlannedPart part) {
    const bool has_ids = &pass.reader == &rows_;
    SIVF_CO_ASSIGN_OR_RETURN(
        std::string body,
        co_await RunOn(loop_, read_pool_, [&]() -> absl::StatusOr<std::string> {
          SIVF_ASSIGN_OR_RETURN(const RowBatch rows,
                                ReadValidRows(pass.reader, part, pass.metric));
          return pass.uploads ? EncodePartWithAttributes(rows, has_ids) : "";
        }));
    if (!pass.uploads) co_return absl::OkStatus();
    const std::string path =
        absl::StrFormat("%s/%s/%d", MakeJobPath(job_id_),
                        has_ids ? "parts" : "centroid_parts", part.part_index);
    const absl::StatusOr<std::string> response = co_await client_->CallForText(
        {"PUT", path, std::move(body), "application/octet-stream"},
        loop_.GetTime() + kCallTimeout,
        {.endpoint_index = part.endpoint_index,
         .attempt_timeout = kUploadAttemptTimeout,
         .excludes_upload_time = true});
    co_return AddContext(response.status(), "PUT " + path);
  }

  // Yields nothing once all parts are taken.
  Task<absl::StatusOr<std::optional<PlannedPart>>> TakeNextPart(Pass& pass) {
    const Semaphore::Permit permit = co_await planning_slot_.Acquire();
    const RowReader& reader = pass.reader;
    const uint64_t begin = pass.parts.empty() ? 0
                                              : pass.parts.back().row_begin +
                                                    pass.parts.back().row_count;
    if (reader.IsChunked() && begin < reader.GetRowCount()) {
      const auto index = static_cast<uint32_t>(pass.parts.size());
      pass.part_bytes =
          ChoosePartBytes(reader.GetRowCount() * reader.GetRowBytes(), index);
      SIVF_CO_ASSIGN_OR_RETURN(
          const size_t row_count, co_await RunOn(loop_, read_pool_, [&] {
            return reader.CountPartRows(begin, pass.part_bytes);
          }));
      pass.parts.push_back(
          {index, begin, row_count, index % client_->GetEndpointCount()});
    }
    if (pass.next_position == pass.parts.size()) co_return std::nullopt;
    co_return pass.parts[pass.next_position++];
  }

  // The tasks with a high `task_index` end when the parts grow.
  Task<absl::Status> ProcessRemainingParts(Pass& pass, size_t task_index) {
    while (task_index < kMaxConcurrentBytes / pass.part_bytes) {
      const auto next = co_await TakeNextPart(pass);
      if (next.ok() && !next->has_value()) break;
      absl::Status status = next.status();
      if (next.ok()) status = co_await ProcessPart(pass, **next);
      if (!status.ok()) {
        Finish(status);
        co_return status;
      }
      pass.finished_row_count += (*next)->row_count;
      ReportProgress(absl::StrFormat(
          "%s %d of %d %s", pass.uploads ? "uploaded" : "checked",
          pass.finished_row_count, pass.reader.GetRowCount(),
          &pass.reader == &rows_ ? "rows" : "centroids"));
    }
    co_return absl::OkStatus();
  }

  // Yields the number of parts, which is 0 if `reader` is null.
  Task<absl::StatusOr<size_t>> ProcessRows(const RowReader* reader,
                                           TargetCollection target,
                                           bool uploads) {
    if (reader == nullptr) co_return 0;
    const size_t row_bytes = reader->GetRowBytes();
    const std::optional<ImportShare>& share = settings_.share;
    Pass pass{*reader, target.metric, uploads,
              ChoosePartBytes(reader->GetRowCount() * row_bytes, 0)};
    if (!reader->IsChunked()) {
      pass.parts =
          PlanParts(reader->GetRowCount(),
                    {.max_part_rows = pass.part_bytes / row_bytes,
                     .segment_rows = target.segment_rows,
                     .endpoint_count = share ? share->process_count
                                             : client_->GetEndpointCount()});
    }
    const size_t planned_count = pass.parts.size();
    if (share.has_value()) {
      std::erase_if(pass.parts, [&](const PlannedPart& part) {
        return part.endpoint_index != share->process_index;
      });
      for (PlannedPart& part : pass.parts) part.endpoint_index = 0;
    }
    std::vector<Task<absl::Status>> tasks;
    while (tasks.size() < kMaxConcurrentParts) {
      tasks.push_back(ProcessRemainingParts(pass, tasks.size()));
    }
    for (const absl::Status& status :
         co_await WaitForAll(loop_, std::move(tasks))) {
      SIVF_CO_RETURN_IF_ERROR(status);
    }
    co_return std::max(planned_count, pass.parts.size());
  }

  Task<absl::Status> WaitForJob() {
    return client_->WaitForJob(
        MakeJobPath(job_id_),
        [this](std::string_view step) { ReportProgress(step); });
  }

  Task<absl::Status> SubmitJob(std::string_view call, std::string body) {
    SIVF_CO_ASSIGN_OR_RETURN(
        const json::value job,
        co_await Call(
            {"POST", collection_path_ + std::string(call), std::move(body)}));
    job_id_ = GetStringField(job, "job_id");
    co_return absl::OkStatus();
  }

 public:
  // The procedures that Run accepts.

  Task<absl::Status> StartJob() { co_return (co_await PrepareJob()).status(); }

  Task<absl::Status> Compact() {
    SIVF_CO_RETURN_IF_ERROR(
        co_await SubmitJob("/compact", R"({"full": true, "wait": false})"));
    co_return co_await WaitForJob();
  }

  Task<absl::Status> Import() {
    SIVF_CO_ASSIGN_OR_RETURN(const TargetCollection target,
                             co_await PrepareJob());
    json::object counts = {{"trained_row_count", settings_.trained_row_count}};
    SIVF_CO_ASSIGN_OR_RETURN(
        counts["centroid_part_count"],
        co_await ProcessRows(settings_.centroids, target, /*uploads=*/true));
    SIVF_CO_ASSIGN_OR_RETURN(
        counts["part_count"],
        co_await ProcessRows(&rows_, target, /*uploads=*/true));
    renewer_.reset();
    const absl::StatusOr<json::value> committed =
        co_await Call({"POST", MakeJobPath(job_id_) + "/commit",
                       json::serialize(AddLayoutOptions(counts))});
    // While parts are missing the commit is refused, so the last process's
    // counts.
    if (!settings_.share || !absl::IsInvalidArgument(committed.status())) {
      SIVF_CO_RETURN_IF_ERROR(committed.status());
    }
    co_return co_await WaitForJob();
  }

 private:
  const RowReader& rows_;
  const ImportSettings& settings_;
  std::string job_id_;
  ClusterEndpoints endpoints_;
  std::string collection_path_;
  std::optional<ImportRenewer> renewer_;
  std::optional<absl::Status> result_;
  AsioEventLoop loop_;
  Semaphore planning_slot_{loop_, 1};
  std::unique_ptr<ClusterClient> client_;
  ThreadPool
      read_pool_;  // Last, because its closures refer to the loop's tasks.
};

// Yields the final state of the job.
Task<absl::StatusOr<std::string>> CancelJob(AsioEventLoop& loop,
                                            const ClusterEndpoints& endpoints,
                                            const std::string& job_path) {
  SIVF_CO_ASSIGN_OR_RETURN(const auto client,
                           ClusterClient::Create(loop, endpoints));
  const MonotonicTime deadline = loop.GetTime() + kCancelTimeout;
  const auto cancelled =
      co_await client->Call({"DELETE", job_path}, deadline, kShortAttempts);
  SIVF_CO_RETURN_IF_ERROR(cancelled.status());
  SIVF_CO_ASSIGN_OR_RETURN(
      const json::value job,
      co_await client->Call({"GET", job_path}, deadline, kShortAttempts));
  co_return GetStringField(job, "state");
}

// Returns the outcome of an import that has stopped with `status`.
absl::Status CancelFailedImport(const ClusterEndpoints& endpoints,
                                const std::string& job_id,
                                const absl::Status& status) {
  const std::string job_path = MakeJobPath(job_id);
  AsioEventLoop loop;
  const absl::StatusOr<std::string> state =
      loop.RunTask(CancelJob(loop, endpoints, job_path));
  // The job can publish its rows just before the cancellation arrives.
  if (state.ok() && *state == "succeeded") return absl::OkStatus();
  return {status.code(),
          state.ok()
              ? absl::StrFormat("%s; no row was imported", GetMessage(status))
              : absl::StrFormat("%s; the job could not be cancelled (%s), so "
                                "check its outcome with GET %s",
                                GetMessage(status), GetMessage(state.status()),
                                job_path)};
}

}  // namespace

std::string EncodeImportRequest(const ImportSettings& settings) {
  json::object request = {
      {"rows_precede_job", true},
      {"require_unwritten", settings.requires_unwritten_collection},
      {"require_empty", settings.requires_empty_collection}};
  if (settings.idle_timeout != kMaxUploadTimeout) {
    request["idle_timeout_ms"] = settings.idle_timeout / 1ms;
  }
  if (!settings.restore_token.empty()) {
    request["restore_token"] = settings.restore_token;
  }
  if (!settings.replaced_job_id.empty()) {
    request["rank_job_id"] = settings.replaced_job_id;
  }
  return json::serialize(request);
}

std::string FindRunningRestoreId(const absl::Status& status) {
  constexpr std::string_view kPrefix = "send rank_job_id ";
  const std::string_view message = GetMessage(status);
  const size_t offset = message.find(kPrefix);
  if (!absl::IsAlreadyExists(status) || offset == std::string_view::npos)
    return "";
  return std::string(message.substr(offset + kPrefix.size()));
}

absl::StatusOr<std::string> StartSharedImport(const ClusterEndpoints& endpoints,
                                              const RowReader& rows,
                                              const ImportSettings& settings) {
  ImportSettings shared_settings = settings;
  // Nothing renews the job until the other processes start.
  shared_settings.idle_timeout = kMaxUploadTimeout;
  Importer importer(rows, shared_settings);
  SIVF_RETURN_IF_ERROR(importer.Run(endpoints, &Importer::StartJob));
  return importer.GetJobId();
}

absl::Status CompactImportedRows(const ClusterEndpoints& endpoints,
                                 const RowReader& rows,
                                 const ImportSettings& settings) {
  return Importer(rows, settings).Run(endpoints, &Importer::Compact);
}

absl::Status ImportRows(const ClusterEndpoints& endpoints,
                        const RowReader& rows, const ImportSettings& settings) {
  auto importer = std::make_unique<Importer>(rows, settings);
  absl::Status status = importer->Run(endpoints, &Importer::Import);
  const std::string job_id = importer->GetJobId();
  if (!status.ok() && !job_id.empty()) {
    status = CancelFailedImport(endpoints, job_id, status);
  }
  if (!status.ok() && rows.IsSequential()) {
    JoinThreadsOrExit([&] { importer.reset(); }, status);
  }
  return status;
}

}  // namespace sivf
