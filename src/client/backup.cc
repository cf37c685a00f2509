#include "client/backup.h"

#include <algorithm>
#include <boost/asio/signal_set.hpp>
#include <boost/json/serialize.hpp>
#include <csignal>
#include <utility>

#include "absl/time/clock.h"
#include "base/async.h"
#include "base/thread_pool.h"
#include "client/backup_writer.h"
#include "client/cluster_client.h"
#include "client/json_fields.h"
#include "formats/import_part.h"
#include "rpc/asio_event_loop.h"

namespace sivf {
namespace {

namespace json = boost::json;

// Each holds a part of up to 16 MiB, and has a thread to hash and sync it.
constexpr size_t kMaxConcurrentParts = 8;

// A paused node delays each request that it receives by this long.
constexpr Duration kMaxAttemptTimeout = 30s;
constexpr Duration kReleaseTimeout = 5s;

// Downloads the parts of one backup job, up to the first error or a signal.
class BackupDownloader {
 public:
  BackupDownloader(const BackupSettings& settings, BackupWriter& writer)
      : settings_(settings),
        writer_(writer),
        write_pool_("backup", kMaxConcurrentParts) {}

  absl::Status Run(const ClusterEndpoints& endpoints) {
    SIVF_ASSIGN_OR_RETURN(client_, ClusterClient::Create(loop_, endpoints));
    boost::asio::signal_set signals(loop_.GetIoContext(), SIGINT, SIGTERM);
    signals.async_wait([this](boost::system::error_code, int) {
      Finish(absl::CancelledError("the backup was interrupted"));
    });
    Spawn(loop_, Download(), [this](absl::Status status) { Finish(status); });
    loop_.Run();
    return *result_;
  }

  // Returns the response that started the job, or null.
  const json::value& GetJob() const { return job_; }

 private:
  // Abandons all tasks, so that no retry delays the result.
  void Finish(const absl::Status& status) {
    if (!result_.has_value()) result_ = status;
    loop_.Stop();
  }

  // Leaves time for other endpoints.
  Duration GetAttemptTimeout() const {
    return std::min(kMaxAttemptTimeout, settings_.timeout / 4);
  }

  Task<absl::Status> Download() {
    SIVF_CO_ASSIGN_OR_RETURN(const std::string collection_path,
                             MakeCollectionPath(settings_.collection_name));
    json::object options = {{"idle_timeout_ms", settings_.timeout / 1ms}};
    if (settings_.file_rows) options["part_rows"] = *settings_.file_rows;
    SIVF_CO_ASSIGN_OR_RETURN(
        job_, co_await client_->Call({"POST", collection_path + "/backups",
                                      json::serialize(options)},
                                     loop_.GetTime() + settings_.timeout,
                                     {.attempt_timeout = GetAttemptTimeout()}));
    SIVF_CO_RETURN_IF_ERROR(co_await DownloadParts(
        kBackupCentroids, GetCountField(job_, "centroid_part_count")));
    co_return co_await DownloadParts(kBackupRows,
                                     GetCountField(job_, "part_count"));
  }

  // Each stream prefers one endpoint, so a slow node receives fewer requests.
  Task<absl::Status> DownloadParts(const BackupSequence& sequence,
                                   size_t part_count) {
    size_t next_index = 0;
    const auto run_stream = [&](size_t endpoint_index) {
      return DownloadRemainingParts(sequence, part_count, next_index,
                                    endpoint_index);
    };
    co_return co_await RunConcurrently(loop_, kMaxConcurrentParts,
                                       kMaxConcurrentParts, run_stream);
  }

  Task<absl::Status> DownloadRemainingParts(const BackupSequence& sequence,
                                            size_t part_count,
                                            size_t& next_index,
                                            size_t endpoint_index) {
    absl::Status status;
    while (status.ok() && next_index < part_count) {
      status = co_await DownloadPart(sequence, next_index++, endpoint_index);
    }
    if (!status.ok()) Finish(status);
    co_return status;
  }

  Task<absl::Status> DownloadPart(const BackupSequence& sequence, size_t index,
                                  size_t endpoint_index) {
    const std::string path =
        absl::StrFormat("/v1/jobs/%s/%s/%d", GetStringField(job_, "job_id"),
                        sequence.has_ids ? "parts" : "centroid_parts", index);
    const absl::StatusOr<std::string> part = co_await client_->CallForText(
        {"GET", path}, loop_.GetTime() + settings_.timeout,
        {endpoint_index, GetAttemptTimeout()});
    SIVF_CO_RETURN_IF_ERROR(AddContext(part.status(), "GET " + path));
    SIVF_CO_RETURN_IF_ERROR(co_await RunOn(loop_, write_pool_, [&] {
      return writer_.WritePart(sequence, index, *part);
    }));
    if (sequence.has_ids) saved_row_count_ += GetImportPartRowCount(*part);
    settings_.report_progress(
        absl::StrFormat("saved %d of %d rows", saved_row_count_,
                        GetCountField(job_, "row_count")));
    co_return absl::OkStatus();
  }

  const BackupSettings& settings_;
  BackupWriter& writer_;
  json::value job_;
  uint64_t saved_row_count_ = 0;
  std::optional<absl::Status> result_;
  AsioEventLoop loop_;
  std::unique_ptr<ClusterClient> client_;
  // Last, because its closures refer to the loop's tasks.
  ThreadPool write_pool_;
};

// A failure is harmless, since the job also expires.
void ReleaseSnapshot(const ClusterEndpoints& endpoints,
                     const std::string& job_id) {
  CallCluster(endpoints, {"DELETE", "/v1/jobs/" + job_id}, kReleaseTimeout)
      .IgnoreError();
}

}  // namespace

absl::StatusOr<BackupSummary> BackUpCollection(
    const ClusterEndpoints& endpoints, const BackupSettings& settings) {
  // A wrong endpoint or name fails quickly, and creates no directory.
  SIVF_ASSIGN_OR_RETURN(const std::string collection_path,
                        MakeCollectionPath(settings.collection_name));
  SIVF_RETURN_IF_ERROR(
      CallCluster(endpoints, {"GET", collection_path}, settings.timeout)
          .status());
  SIVF_ASSIGN_OR_RETURN(
      const std::unique_ptr<BackupWriter> writer,
      BackupWriter::Create(GetPosixFileSystem(), settings.directory));
  const absl::Time start_time = absl::Now();
  auto downloader = std::make_unique<BackupDownloader>(settings, *writer);
  const absl::Status status = downloader->Run(endpoints);
  const json::value job = downloader->GetJob();
  downloader.reset();
  if (!job.is_null()) ReleaseSnapshot(endpoints, GetStringField(job, "job_id"));
  SIVF_RETURN_IF_ERROR(status);

  json::object manifest = {
      {"collection", settings.collection_name},
      {"start_time",
       absl::FormatTime("%FT%TZ", start_time, absl::UTCTimeZone())}};
  for (const std::string_view name :
       {"snapshot_version", "row_count", "settings", "trained_row_count"}) {
    manifest[name] = GetField(job, name);
  }
  SIVF_RETURN_IF_ERROR(writer->Complete(std::move(manifest)));
  return BackupSummary{settings.collection_name,
                       GetStringField(job, "snapshot_version"),
                       GetCountField(job, "row_count")};
}

}  // namespace sivf
