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

// A stream requests one part at a time, and has a thread to hash and sync it.
// Within these limits there is one per endpoint.
constexpr size_t kMinStreamCount = 8;
constexpr size_t kMaxStreamCount = 64;

// A paused node delays each request that it receives by this long.
constexpr Duration kMaxAttemptTimeout = 30s;
constexpr Duration kReleaseTimeout = 5s;

bool ContainsValue(const json::value& array, const json::value& value) {
  return array.is_array() && std::ranges::count(array.get_array(), value) > 0;
}

// Downloads the parts of one backup job, up to the first error or a signal.
class BackupDownloader {
 public:
  BackupDownloader(const ClusterEndpoints& endpoints,
                   const BackupSettings& settings, BackupWriter& writer)
      : endpoints_(endpoints),
        settings_(settings),
        writer_(writer),
        write_pool_("backup", std::clamp(endpoints.urls.size(), kMinStreamCount,
                                         kMaxStreamCount)) {}

  absl::Status Run() {
    SIVF_ASSIGN_OR_RETURN(client_, ClusterClient::Create(loop_, endpoints_));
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
    const size_t stream_count = write_pool_.GetConcurrency();
    SIVF_CO_RETURN_IF_ERROR(co_await RunConcurrently(
        loop_, GetCountField(job_, "centroid_part_count"), stream_count,
        [this](size_t index) {
          return DownloadPart(kBackupCentroids, index,
                              /*endpoint_index=*/index);
        }));
    is_part_requested_.resize(GetArrayField(job_, "part_node_ids").size());
    co_return co_await RunConcurrently(
        loop_, stream_count, stream_count,
        [this](size_t index) { return RunStream(index); });
  }

  // Requests parts from one endpoint, so that a slow node receives fewer
  // requests. Begins with those that the node holds.
  Task<absl::Status> RunStream(size_t endpoint_index) {
    const absl::StatusOr<json::value> cluster = co_await client_->Call(
        {"GET", "/v1/cluster"}, loop_.GetTime() + settings_.timeout,
        {endpoint_index, GetAttemptTimeout()});
    const json::value node_id = GetField(cluster.value_or(nullptr), "node_id");
    const json::array& parts = GetArrayField(job_, "part_node_ids");
    for (const bool requires_holder : {true, false}) {
      for (size_t index = 0; index < parts.size(); ++index) {
        if (is_part_requested_[index] ||
            (requires_holder && !ContainsValue(parts[index], node_id))) {
          continue;
        }
        is_part_requested_[index] = true;
        const absl::Status status =
            co_await DownloadPart(kBackupRows, index, endpoint_index);
        if (status.ok()) continue;
        Finish(status);
        co_return status;
      }
    }
    co_return absl::OkStatus();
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

  const ClusterEndpoints& endpoints_;
  const BackupSettings& settings_;
  BackupWriter& writer_;
  json::value job_;
  std::vector<bool> is_part_requested_;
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
  auto downloader =
      std::make_unique<BackupDownloader>(endpoints, settings, *writer);
  const absl::Status status = downloader->Run();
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
