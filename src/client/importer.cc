#include "client/importer.h"

#include <algorithm>
#include <boost/asio/signal_set.hpp>
#include <boost/json/serialize.hpp>
#include <csignal>
#include <utility>

#include "base/async.h"
#include "base/thread_pool.h"
#include "client/cluster_client.h"
#include "client/import_plan.h"
#include "client/json_fields.h"
#include "coordinator/service.h"
#include "formats/import_part.h"
#include "rpc/asio_event_loop.h"

namespace sivf {
namespace {

namespace json = boost::json;

// Amortizes the log entry and the file sync of a part.
constexpr size_t kMaxPartBytes = size_t{16} << 20;
// Each holds up to three copies of its part: about 800 MiB in all.
constexpr size_t kMaxConcurrentParts = 16;

// A wrong endpoint fails quickly; a running import outlasts a failover.
constexpr Duration kFirstCallTimeout = 15s;
constexpr Duration kCallTimeout = 100s;
constexpr Duration kCancelTimeout = 15s;
constexpr CallOptions kShortAttempts = {.attempt_timeout = 6s};
constexpr Duration kUploadAttemptTimeout = 45s;
constexpr Duration kJobPollInterval = 500ms;

// What an import needs to know of its collection.
struct TargetCollection {
  Metric metric = Metric::kL2;
  uint64_t segment_rows = 0;
};

absl::StatusOr<std::string> ReadPart(const RowReader& reader,
                                     const PlannedPart& part, Metric metric,
                                     bool has_ids) {
  SIVF_ASSIGN_OR_RETURN(const RowBatch rows,
                        reader.ReadRows(part.row_begin, part.row_count));
  for (size_t i = 0; i < part.row_count; ++i) {
    const absl::Status status =
        ValidateVector(metric, rows.GetVectors().GetRow(i));
    if (!status.ok()) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "%s %s", reader.DescribeRow(part.row_begin + i), GetMessage(status)));
    }
  }
  return EncodeImportPart(rows, has_ids);
}

// Runs one import up to its end, its first error or a signal.
class Importer {
 public:
  Importer(const RowReader& rows, const ImportSettings& settings)
      : rows_(rows),
        settings_(settings),
        read_pool_("import",
                   std::min(GetAvailableCoreCount(), kMaxConcurrentParts)) {}

  absl::Status Run(const std::vector<std::string>& endpoints) {
    SIVF_ASSIGN_OR_RETURN(collection_path_,
                          MakeCollectionPath(settings_.collection_name));
    SIVF_RETURN_IF_ERROR(CheckInput());
    SIVF_ASSIGN_OR_RETURN(client_, ClusterClient::Create(loop_, endpoints));
    boost::asio::signal_set signals(loop_.GetIoContext(), SIGINT, SIGTERM);
    signals.async_wait([this](boost::system::error_code, int) {
      Finish(absl::CancelledError("the import was interrupted"));
    });
    Spawn(loop_, Import(), [this](absl::Status status) { Finish(status); });
    loop_.Run();
    return *result_;
  }

  // Empty until the job exists.
  const std::string& GetJobPath() const { return job_path_; }

 private:
  // The parts of one reader, and the progress over them.
  struct Pass {
    const RowReader& reader;
    Metric metric;
    bool uploads = false;  // Otherwise the rows are only checked.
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
    if (rows_.GetRowCount() == 0) {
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
  std::string EncodeWithLayoutOptions(json::object fields) const {
    if (settings_.list_count != 0) fields["list_count"] = settings_.list_count;
    if (settings_.segment_rows != 0) {
      fields["segment_rows"] = settings_.segment_rows;
    }
    return json::serialize(fields);
  }

  Task<absl::StatusOr<json::value>> CreateCollection(Metric metric) {
    const std::string body = EncodeWithLayoutOptions(
        {{"dimension", rows_.GetDimension()},
         {"metric", std::string(GetMetricName(metric))},
         {"auto_compaction", settings_.auto_compaction}});
    auto collection = co_await Call({"PUT", collection_path_, body});
    if (!absl::IsAlreadyExists(collection.status())) co_return collection;
    // Another client created it meanwhile.
    co_return co_await Call({"GET", collection_path_});
  }

  // Changes nothing until all checks have passed.
  Task<absl::StatusOr<TargetCollection>> PrepareCollection() {
    const absl::StatusOr<json::value> existing =
        co_await Call({"GET", collection_path_}, kFirstCallTimeout);
    TargetCollection target{settings_.metric.value_or(Metric::kL2),
                            kMaxSegmentRows};
    if (!absl::IsNotFound(existing.status())) {
      SIVF_CO_RETURN_IF_ERROR(existing.status());
      SIVF_CO_ASSIGN_OR_RETURN(target, CheckCollection(*existing));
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
    co_return CheckCollection(created);
  }

  Task<absl::Status> ProcessPart(const Pass& pass, PlannedPart part) {
    const bool has_ids = &pass.reader == &rows_;
    SIVF_CO_ASSIGN_OR_RETURN(
        std::string body, co_await RunOn(loop_, read_pool_, [&] {
          return ReadPart(pass.reader, part, pass.metric, has_ids);
        }));
    if (!pass.uploads) co_return absl::OkStatus();
    const std::string path =
        absl::StrFormat("%s/%s/%d", job_path_,
                        has_ids ? "parts" : "centroid_parts", part.part_index);
    const absl::StatusOr<std::string> response = co_await client_->CallForText(
        {"PUT", path, std::move(body), "application/octet-stream"},
        loop_.GetTime() + kCallTimeout,
        {part.endpoint_index, kUploadAttemptTimeout});
    co_return AddContext(response.status(), "PUT " + path);
  }

  Task<absl::Status> ProcessRemainingParts(Pass& pass) {
    while (pass.next_position < pass.parts.size()) {
      const PlannedPart part = pass.parts[pass.next_position++];
      const absl::Status status = co_await ProcessPart(pass, part);
      if (!status.ok()) {
        Finish(status);
        co_return status;
      }
      pass.finished_row_count += part.row_count;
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
    const size_t row_bytes =
        (reader->GetDimension() * sizeof(float)) + sizeof(RowId);
    Pass pass{*reader, target.metric, uploads,
              PlanParts(reader->GetRowCount(),
                        {.max_part_rows = kMaxPartBytes / row_bytes,
                         .segment_rows = target.segment_rows,
                         .endpoint_count = client_->GetEndpointCount()})};
    std::vector<Task<absl::Status>> tasks;
    while (tasks.size() < kMaxConcurrentParts) {
      tasks.push_back(ProcessRemainingParts(pass));
    }
    for (const absl::Status& status :
         co_await WaitForAll(loop_, std::move(tasks))) {
      SIVF_CO_RETURN_IF_ERROR(status);
    }
    co_return pass.parts.size();
  }

  Task<absl::Status> WaitForJob() {
    const std::string target =
        absl::StrFormat("%s?wait_ms=%d", job_path_, kJobPollInterval / 1ms);
    while (true) {
      SIVF_CO_ASSIGN_OR_RETURN(const json::value job,
                               co_await Call({"GET", target}));
      SIVF_CO_RETURN_IF_ERROR(GetErrorField(job));
      if (GetStringField(job, "state") == "succeeded")
        co_return absl::OkStatus();
      const std::string step = GetStringField(job, "progress");
      ReportProgress(step.empty() ? "waiting for the controller" : step);
    }
  }

  Task<absl::Status> Import() {
    SIVF_CO_ASSIGN_OR_RETURN(const TargetCollection target,
                             co_await PrepareCollection());
    // A retry may leave an unused job, which expires.
    SIVF_CO_ASSIGN_OR_RETURN(
        const json::value job,
        co_await Call({"POST", collection_path_ + "/imports"}));
    job_path_ = "/v1/jobs/" + GetStringField(job, "job_id");
    json::object counts;
    SIVF_CO_ASSIGN_OR_RETURN(
        counts["centroid_part_count"],
        co_await ProcessRows(settings_.centroids, target, /*uploads=*/true));
    SIVF_CO_ASSIGN_OR_RETURN(
        counts["part_count"],
        co_await ProcessRows(&rows_, target, /*uploads=*/true));
    const absl::StatusOr<json::value> committed = co_await Call(
        {"POST", job_path_ + "/commit", EncodeWithLayoutOptions(counts)});
    SIVF_CO_RETURN_IF_ERROR(committed.status());
    co_return co_await WaitForJob();
  }

  const RowReader& rows_;
  const ImportSettings& settings_;
  std::string collection_path_;
  std::string job_path_;
  std::optional<absl::Status> result_;
  AsioEventLoop loop_;
  std::unique_ptr<ClusterClient> client_;
  ThreadPool
      read_pool_;  // Last, because its closures refer to the loop's tasks.
};

// Yields the final state of the job.
Task<absl::StatusOr<std::string>> CancelJob(
    AsioEventLoop& loop, const std::vector<std::string>& endpoints,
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

}  // namespace

absl::Status ImportRows(const std::vector<std::string>& endpoints,
                        const RowReader& rows, const ImportSettings& settings) {
  auto importer = std::make_unique<Importer>(rows, settings);
  absl::Status status = importer->Run(endpoints);
  const std::string job_path = importer->GetJobPath();
  importer.reset();
  if (status.ok() || job_path.empty()) return status;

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

}  // namespace sivf
