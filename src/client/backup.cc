#include "client/backup.h"

#include <algorithm>
#include <atomic>
#include <boost/json/serialize.hpp>
#include <csignal>
#include <set>
#include <utility>
#include <vector>

#include "absl/time/clock.h"
#include "api/http/response_encoding.h"
#include "base/async.h"
#include "base/thread_pool.h"
#include "client/backup_stream.h"
#include "client/backup_writer.h"
#include "client/blocked_stream.h"
#include "client/cluster_client.h"
#include "client/import_renewer.h"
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

// When no part has been saved for this long, an idle stream also requests the
// outstanding ones, each from at most this many endpoints.
constexpr Duration kHedgeDelay = 1s;
constexpr size_t kMaxEndpointsPerPart = 3;

// The snapshot counts as lost once a part has been refused this many times in a
// row, each after the latest snapshot was readable.
constexpr int kLostSnapshotRefusalCount = 3;
constexpr Duration kRetryDelay = 1s;
// A rolling restart can lose a snapshot at several of its nodes.
constexpr int kMaxSnapshotCount = 10;

constexpr Duration kReleaseTimeout = 5s;

constexpr Duration kInterruptPollInterval = 10ms;

// Records SIGINT and SIGTERM during its lifetime, instead of letting them end
// the process. At most one instance may exist.
class InterruptHandler {
 public:
  InterruptHandler() {
    GetInterruptFlag() = false;
    struct sigaction action{};
    action.sa_handler = [](int) { GetInterruptFlag() = true; };
    action.sa_flags = SA_RESTART;
    sigaction(SIGINT, &action, &previous_sigint_action_);
    sigaction(SIGTERM, &action, &previous_sigterm_action_);
  }
  InterruptHandler(const InterruptHandler&) = delete;
  InterruptHandler& operator=(const InterruptHandler&) = delete;
  ~InterruptHandler() {
    sigaction(SIGINT, &previous_sigint_action_, nullptr);
    sigaction(SIGTERM, &previous_sigterm_action_, nullptr);
  }

  // Returns Cancelled if the latest instance has recorded a signal.
  static absl::Status CheckNotInterrupted() {
    return GetInterruptFlag()
               ? absl::CancelledError("the backup was interrupted")
               : absl::OkStatus();
  }

 private:
  static std::atomic<bool>& GetInterruptFlag() {
    static constinit std::atomic<bool> is_interrupted = false;
    return is_interrupted;
  }

  struct sigaction previous_sigint_action_{};
  struct sigaction previous_sigterm_action_{};
};

bool ContainsValue(const json::value& array, const json::value& value) {
  return array.is_array() && std::ranges::count(array.get_array(), value) > 0;
}

// Downloads the parts of one backup job, up to the first error or a signal.
class BackupDownloader {
 public:
  BackupDownloader(const ClusterEndpoints& endpoints,
                   const BackupSettings& settings, BackupSink& writer)
      : endpoints_(endpoints),
        settings_(settings),
        writer_(writer),
        write_pool_("backup", std::clamp(endpoints.urls.size(), kMinStreamCount,
                                         kMaxStreamCount)) {}

  // Returns Aborted if the cluster has lost the snapshot.
  absl::Status Run() {
    SIVF_ASSIGN_OR_RETURN(client_, ClusterClient::Create(loop_, endpoints_));
    Spawn(loop_, WaitForInterrupt(),
          [this](const absl::Status& status) { Finish(status); });
    Spawn(loop_, StartStreams(), [this](const absl::Status& status) {
      if (!status.ok()) Finish(status);
    });
    loop_.Run();
    return *result_;
  }

  // Requires that Run has succeeded.
  absl::Status CompleteOutput() { return writer_.Complete(GetManifest()); }

  // Returns the response that started the job, or null.
  const json::value& GetJob() const { return job_; }

 private:
  json::object GetManifest() const {
    return MakeBackupManifest(settings_.collection_name, start_time_, job_);
  }

  struct Part {
    json::value holder_node_ids;
    std::set<size_t> endpoint_indexes;  // Of the streams that requested it.
    bool is_received = false;
  };

  struct PartSequence {
    const BackupSequence& files;
    std::vector<Part> parts;
    size_t saved_count = 0;
  };

  // Abandons all tasks, so that no retry delays the result.
  void Finish(const absl::Status& status) {
    if (!result_.has_value()) result_ = status;
    loop_.Stop();
  }

  Task<absl::Status> WaitForInterrupt() {
    while (true) {
      co_await SleepFor(loop_, kInterruptPollInterval);
      SIVF_CO_RETURN_IF_ERROR(InterruptHandler::CheckNotInterrupted());
    }
  }

  // Leaves time for other endpoints.
  Duration GetAttemptTimeout() const { return settings_.timeout / 4; }

  Task<absl::Status> StartStreams() {
    // The next call reports a failure, after the whole timeout.
    (co_await client_->SelectEndpoint()).IgnoreError();
    SIVF_CO_ASSIGN_OR_RETURN(collection_path_,
                             MakeCollectionPath(settings_.collection_name));
    json::object options = {{"idle_timeout_ms", settings_.timeout / 1ms}};
    if (settings_.file_rows) options["part_rows"] = *settings_.file_rows;
    SIVF_CO_ASSIGN_OR_RETURN(
        job_, co_await client_->Call({"POST", collection_path_ + "/backups",
                                      json::serialize(options)},
                                     loop_.GetTime() + settings_.timeout,
                                     {.attempt_timeout = GetAttemptTimeout()}));
    // No part is requested while the writer is blocked.
    renewer_.emplace(
        endpoints_, GetStringField(job_, "job_id"),
        std::min(GetAttemptTimeout(), ImportRenewer::kDefaultInterval));
    centroids_.parts.resize(GetCountField(job_, "centroid_part_count"));
    SIVF_CO_RETURN_IF_ERROR(
        writer_.Begin(GetManifest(), centroids_.parts.size()));
    for (const json::value& node_ids : GetArrayField(job_, "part_node_ids")) {
      rows_.parts.emplace_back().holder_node_ids = node_ids;
    }
    for (size_t index = 0; std::cmp_less(index, write_pool_.GetConcurrency());
         ++index) {
      Spawn(loop_, RunStream(index % client_->GetEndpointCount()),
            [this](const absl::Status& status) { Finish(status); });
    }
    co_return absl::OkStatus();
  }

  // Requests parts from one endpoint, so that a slow node receives fewer
  // requests. Succeeds once all parts are saved, by any streams.
  Task<absl::Status> RunStream(size_t endpoint_index) {
    const absl::StatusOr<json::value> cluster = co_await client_->Call(
        {"GET", "/v1/cluster"}, loop_.GetTime() + settings_.timeout,
        {endpoint_index, GetAttemptTimeout()});
    const json::value node_id = GetField(cluster.value_or(nullptr), "node_id");
    const auto is_unrequested = [](const Part& part) {
      return part.endpoint_indexes.empty();
    };
    const auto is_local = [&](const Part& part) {
      return is_unrequested(part) &&
             ContainsValue(part.holder_node_ids, node_id);
    };
    const auto may_hedge = [&](const Part& part) {
      return !part.is_received &&
             part.endpoint_indexes.size() < kMaxEndpointsPerPart &&
             !part.endpoint_indexes.contains(endpoint_index);
    };
    for (PartSequence* sequence : {&centroids_, &rows_}) {
      SIVF_CO_RETURN_IF_ERROR(
          co_await DownloadParts(*sequence, endpoint_index, is_local));
      SIVF_CO_RETURN_IF_ERROR(
          co_await DownloadParts(*sequence, endpoint_index, is_unrequested));
      while (sequence->saved_count < sequence->parts.size()) {
        if (co_await part_saved_.WaitUntil(loop_.GetTime() + kHedgeDelay)) {
          continue;
        }
        SIVF_CO_RETURN_IF_ERROR(
            co_await DownloadParts(*sequence, endpoint_index, may_hedge));
      }
    }
    co_return absl::OkStatus();
  }

  Task<absl::Status> DownloadParts(
      PartSequence& sequence, size_t endpoint_index,
      std::function<bool(const Part&)> is_selected) {
    for (size_t index = 0; index < sequence.parts.size(); ++index) {
      Part& part = sequence.parts[index];
      if (!is_selected(part)) continue;
      part.endpoint_indexes.insert(endpoint_index);
      const std::string path = absl::StrFormat(
          "/v1/jobs/%s/%s/%d", GetStringField(job_, "job_id"),
          sequence.files.has_ids ? "parts" : "centroid_parts", index);
      const absl::StatusOr<std::string> body =
          co_await RequestPart(path, endpoint_index);
      if (std::exchange(part.is_received, true)) continue;
      SIVF_CO_RETURN_IF_ERROR(AddContext(body.status(), "GET " + path));
      SIVF_CO_RETURN_IF_ERROR(co_await SavePart(sequence, index, *body));
    }
    co_return absl::OkStatus();
  }

  // Retries until the timeout, unless the snapshot is lost.
  Task<absl::StatusOr<std::string>> RequestPart(const std::string& path,
                                                size_t endpoint_index) {
    const MonotonicTime deadline = loop_.GetTime() + settings_.timeout;
    const CallOptions options = {endpoint_index, GetAttemptTimeout(),
                                 /*tries_each_endpoint_once=*/true};
    absl::Status error;
    for (int refusal_count = 0; loop_.GetTime() < deadline;) {
      absl::StatusOr<std::string> body =
          co_await client_->CallForText({"GET", path}, deadline, options);
      if (!IsRetryable(body.status().code())) co_return body;
      const bool is_refused = absl::IsUnavailable(body.status());
      if (is_refused || error.ok()) error = body.status();
      if (is_refused && refusal_count == kLostSnapshotRefusalCount) {
        co_return absl::AbortedError(error.message());
      }
      const bool is_latest_readable =
          is_refused && (co_await client_->CallForText(
                             {"GET", collection_path_}, deadline, options))
                            .ok();
      refusal_count = is_latest_readable ? refusal_count + 1 : 0;
      co_await SleepFor(loop_, kRetryDelay);
    }
    co_return error;
  }

  Task<absl::Status> SavePart(PartSequence& sequence, size_t index,
                              const std::string& body) {
    SIVF_CO_RETURN_IF_ERROR(co_await RunOn(loop_, write_pool_, [&] {
      return writer_.WritePart(sequence.files, index, body);
    }));
    ++sequence.saved_count;
    part_saved_.NotifyAll();
    if (sequence.files.has_ids) saved_row_count_ += GetImportPartRowCount(body);
    settings_.report_progress(
        absl::StrFormat("saved %d of %d rows", saved_row_count_,
                        GetCountField(job_, "row_count")));
    co_return absl::OkStatus();
  }

  const ClusterEndpoints& endpoints_;
  const BackupSettings& settings_;
  BackupSink& writer_;
  const absl::Time start_time_ = absl::Now();
  json::value job_;
  std::string collection_path_;
  PartSequence centroids_{kBackupCentroids};
  PartSequence rows_{kBackupRows};
  uint64_t saved_row_count_ = 0;
  std::optional<absl::Status> result_;
  std::optional<ImportRenewer> renewer_;
  AsioEventLoop loop_;
  Notifier part_saved_{loop_};
  std::unique_ptr<ClusterClient> client_;
  // Last, because its closures refer to the loop's tasks.
  ThreadPool write_pool_;
};

// Ends `job`, unless it is null, with the outcome `status`. A failure is
// harmless, since the job also expires.
void ReleaseSnapshot(const ClusterEndpoints& endpoints, const json::value& job,
                     const absl::Status& status) {
  if (job.is_null()) return;
  const std::string path = "/v1/jobs/" + GetStringField(job, "job_id");
  CallCluster(endpoints,
              status.ok() ? HttpRequest{"POST", path + "/complete"}
                          : HttpRequest{"DELETE", path},
              kReleaseTimeout)
      .IgnoreError();
}

absl::StatusOr<BackupSummary> BackUpSnapshot(const ClusterEndpoints& endpoints,
                                             const BackupSettings& settings) {
  // Outlives `writer`, whose destructor removes an incomplete backup's files.
  std::optional<InterruptHandler> interrupt_handler(std::in_place);
  const bool is_stream = settings.directory == kBackupStreamPath;
  std::unique_ptr<BackupSink> writer;
  if (is_stream) {
    writer = CreateBackupStreamSink(stdout);
  } else {
    SIVF_ASSIGN_OR_RETURN(
        writer, BackupWriter::Create(GetPosixFileSystem(), settings.directory));
  }
  auto downloader =
      std::make_unique<BackupDownloader>(endpoints, settings, *writer);
  absl::Status status = downloader->Run();
  const json::value job = downloader->GetJob();
  // A stream has no files to remove, and its last write may block.
  if (is_stream) interrupt_handler.reset();
  if (status.ok()) status = InterruptHandler::CheckNotInterrupted();
  if (status.ok()) status = downloader->CompleteOutput();
  if (!is_stream) {
    downloader.reset();
    writer.reset();
    // A signal may end the process during the release.
    interrupt_handler.reset();
  }
  ReleaseSnapshot(endpoints, job, status);
  if (!status.ok()) {
    // A signal during the cleanup must also prevent another attempt.
    if (absl::Status signal = InterruptHandler::CheckNotInterrupted();
        !signal.ok()) {
      status = std::move(signal);
    }
    if (is_stream) {
      // The flush at the exit could block too.
      JoinThreadsOrExit(
          [&] {
            downloader.reset();
            std::fflush(stdout);
          },
          status);
    }
    return status;
  }
  return BackupSummary{settings.collection_name,
                       GetStringField(job, "snapshot_version"),
                       GetCountField(job, "row_count")};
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
  for (int snapshot_count = 1;; ++snapshot_count) {
    absl::StatusOr<BackupSummary> summary = BackUpSnapshot(endpoints, settings);
    if (!absl::IsAborted(summary.status()) ||
        snapshot_count == kMaxSnapshotCount ||
        settings.directory == kBackupStreamPath) {
      return summary;
    }
    settings.report_progress("the cluster lost the snapshot; starting again");
  }
}

}  // namespace sivf
