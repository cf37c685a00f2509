// The Coordinator's methods for backups. A backup is a job that only pins a
// snapshot; its parts are equal ranges of that snapshot's positions.

#include <algorithm>
#include <utility>

#include "attributes/schema.h"
#include "base/async.h"
#include "coordinator/coordinator.h"
#include "coordinator/fresh_read.h"
#include "coordinator/snapshot_reads.h"
#include "metadata/manifest.h"

namespace sivf {
namespace {

// Amortizes a request and a file's sync. jemalloc returns a buffer of 8 MiB or
// more to the kernel at once, so each copy of a larger part would fault its
// pages in again.
constexpr size_t kMaxBackupPartBytes = size_t{6} << 20;

// Bounds the number of parts that `part_rows` may ask for, since the response
// lists the holders of each.
constexpr uint64_t kMaxRequestedPartCount = 100'000;

Task<absl::StatusOr<uint64_t>> GetMinPartRows(const ReadScope& scope) {
  co_return (CountPositions(scope.snapshot) + kMaxRequestedPartCount - 1) /
      kMaxRequestedPartCount;
}

uint32_t GetMaxPartRows(const proto::CollectionSettings& settings) {
  return kMaxBackupPartBytes /
         (sizeof(RowId) + (settings.dimension() * sizeof(float)) +
          GetMaxAttributeRecordBytes(settings.attributes()));
}

// Takes the pinned snapshot of a backup, as the next two do.
const proto::BackupOptions& GetBackupOptions(const Snapshot& snapshot) {
  return FindJob(*snapshot.manifest, snapshot.index)->backup_options();
}

// Returns a model without lists if the collection is untrained.
const proto::ModelInfo& GetCurrentModel(const Snapshot& snapshot) {
  const proto::ModelInfo* model =
      FindModel(*snapshot.manifest, snapshot.manifest->current_fingerprint());
  return model != nullptr ? *model : proto::ModelInfo::default_instance();
}

// The division of a backup's positions or centroids into parts.
struct PartDivision {
  PartDivision(const Snapshot& snapshot, bool has_centroids)
      : position_count(has_centroids ? GetCurrentModel(snapshot).list_count()
                                     : CountPositions(snapshot)),
        part_rows(std::min(GetBackupOptions(snapshot).part_rows(),
                           GetMaxPartRows(snapshot.manifest->settings()))) {}

  uint64_t GetPartCount() const {
    return (position_count + part_rows - 1) / part_rows;
  }

  uint64_t GetPartBegin(uint64_t part_index) const {
    return std::min(part_index * part_rows, position_count);
  }

  uint64_t position_count;
  uint64_t part_rows;
};

std::vector<std::vector<NodeId>> FindPartHolders(const Snapshot& snapshot) {
  const PartDivision division(snapshot, /*has_centroids=*/false);
  std::vector<std::vector<NodeId>> holders;
  uint64_t end = 0;
  const auto add_parts = [&](uint64_t position_count,
                             const std::vector<NodeId>& node_ids) {
    end += position_count;
    while (division.GetPartBegin(holders.size()) < end)
      holders.push_back(node_ids);
  };
  add_parts(snapshot.tail.GetRowCount(), {});
  for (const proto::SegmentInfo& segment : snapshot.manifest->segments()) {
    add_parts(segment.row_count(),
              {segment.node_ids().begin(), segment.node_ids().end()});
  }
  return holders;
}

// The result is valid until the collection's next entry is applied.
absl::StatusOr<const proto::Job*> FindBackupJob(const Collection& collection,
                                                LogIndex job_id) {
  const proto::Job* job =
      FindJob(*collection.GetLatestSnapshot().manifest, job_id);
  if (job == nullptr) {
    return absl::NotFoundError("the job does not exist or has expired");
  }
  if (job->kind() != proto::Job::BACKUP) {
    return absl::InvalidArgumentError("the job is not a backup");
  }
  return job;
}

RowBatch CopyCentroids(const RoutingModel& model, size_t begin, size_t end) {
  const auto values = model.GetCentroids().GetRows(begin, end - begin).values;
  return {model.GetDimension(),
          std::vector<RowId>(end - begin),
          {values.begin(), values.end()}};
}

}  // namespace

Service::Result<BackupDescription> Coordinator::StartBackup(
    std::string name, proto::BackupOptions options) {
  const MonotonicTime deadline = GetRequestDeadline();
  const auto get_min_part_rows = [&](const CollectionPointer& collection) {
    return ReadFreshSnapshot(fanout_, *collection, deadline, GetMinPartRows);
  };
  SIVF_CO_ASSIGN_OR_RETURN(
      const uint64_t min_part_rows,
      co_await CallWithCollection(name, deadline, get_min_part_rows));
  if (options.part_rows() < min_part_rows) {
    co_return absl::InvalidArgumentError(absl::StrFormat(
        "part_rows is %d, expected at least %d for at most %d parts",
        options.part_rows(), min_part_rows, kMaxRequestedPartCount));
  }
  proto::Command command;
  proto::Job& job = *command.mutable_submit_job()->mutable_job();
  job.set_kind(proto::Job::BACKUP);
  *job.mutable_backup_options() = std::move(options);
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::string job_id,
      co_await CreateEntryHandle(std::move(name), std::move(command)));
  absl::StatusOr<BackupDescription> backup = co_await DescribeBackup(job_id);
  if (backup.ok()) co_return backup;
  (co_await CancelJob(job_id)).IgnoreError();  // The job also expires.
  co_return absl::UnavailableError(backup.status().message());
}

Service::Result<BackupDescription> Coordinator::DescribeBackup(
    const std::string& job_id) {
  const MonotonicTime deadline = GetRequestDeadline();
  SIVF_CO_ASSIGN_OR_RETURN(const JobReference job,
                           co_await ResolveJob(job_id, deadline));
  SIVF_CO_ASSIGN_OR_RETURN(const Snapshot snapshot, GetBackupSnapshot(job));
  const ReadScope scope = fanout_.CreateScope(snapshot, deadline);
  SIVF_CO_ASSIGN_OR_RETURN(const CollectionDescription collection,
                           co_await DescribeSnapshot(search_context_, scope));
  // 3 billion rows of dimension 768 make 1.5 million parts.
  auto part_node_ids =
      co_await RunOn(context_.loop, context_.disk_executor,
                     [&] { return FindPartHolders(snapshot); });
  co_return BackupDescription{
      .job_id = job_id,
      .snapshot_version = snapshot.index,
      .settings = collection.settings,
      .row_count = collection.row_count,
      .part_node_ids = std::move(part_node_ids),
      .centroid_part_count =
          PartDivision(snapshot, /*has_centroids=*/true).GetPartCount(),
      .trained_row_count = GetCurrentModel(snapshot).trained_row_count()};
}

Service::Result<RowBatch> Coordinator::ReadBackupPart(std::string job_id,
                                                      uint32_t part_index,
                                                      bool has_centroids) {
  const MonotonicTime deadline = context_.loop.GetTime() + kMaxSearchTimeout;
  SIVF_CO_ASSIGN_OR_RETURN(const JobReference job,
                           co_await ResolveJob(job_id, GetRequestDeadline()));
  SIVF_CO_ASSIGN_OR_RETURN(const Snapshot snapshot, GetBackupSnapshot(job));
  const PartDivision division(snapshot, has_centroids);
  if (part_index >= division.GetPartCount()) {
    co_return absl::InvalidArgumentError(
        absl::StrFormat("the part index is %d, expected less than %d",
                        part_index, division.GetPartCount()));
  }
  Spawn(context_.loop,
        RenewBackup(std::move(job_id), job,
                    GetBackupOptions(snapshot).idle_timeout_ms() * 1ms));
  const uint64_t begin = division.GetPartBegin(part_index);
  const uint64_t end = division.GetPartBegin(uint64_t{part_index} + 1);
  if (!has_centroids) {
    co_return co_await snapshot_rows_.ReadSnapshotRows(snapshot, begin, end,
                                                       deadline);
  }
  SIVF_CO_ASSIGN_OR_RETURN(
      const auto model,
      co_await search_context_.models.GetModel(
          snapshot.collection_id, GetCurrentModel(snapshot).fingerprint(),
          GetRequestDeadline()));
  co_return co_await RunOn(context_.loop, context_.background_executor,
                           [&] { return CopyCentroids(*model, begin, end); });
}

Task<absl::Status> Coordinator::CompleteBackup(std::string job_id) {
  const MonotonicTime deadline = GetRequestDeadline();
  SIVF_CO_ASSIGN_OR_RETURN(const JobReference reference,
                           co_await ResolveJob(job_id, deadline));
  SIVF_CO_RETURN_IF_ERROR(
      FindBackupJob(*reference.collection, reference.job_id).status());
  proto::Command command;
  command.mutable_finish_job()->set_job_id(reference.job_id);
  co_return (co_await reference.collection->Propose(command, deadline))
      .status();
}

absl::StatusOr<Snapshot> Coordinator::GetBackupSnapshot(
    const JobReference& reference) const {
  const Collection& collection = *reference.collection;
  const auto pin = collection.GetPins().find(reference.job_id);
  if (pin != collection.GetPins().end()) return pin->second;
  SIVF_ASSIGN_OR_RETURN(const proto::Job* job,
                        FindBackupJob(collection, reference.job_id));
  if (IsFinished(*job)) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "the backup has ended: %s",
        job->error_code() == 0 ? "it is complete" : job->error_message()));
  }
  return absl::UnavailableError(absl::StrFormat(
      "node %s lacks snapshot %d of the backup, because it started later or "
      "lagged; use another node",
      context_.node_id, reference.job_id));
}

Task<> Coordinator::RenewBackup(std::string job_id, JobReference job,
                                Duration idle_timeout) {
  if (!renewed_backup_ids_.insert(job_id).second) co_return;
  const MonotonicTime next_renewal_time =
      context_.loop.GetTime() + (idle_timeout / kBackupRenewalsPerTimeout);
  proto::Command command;
  command.mutable_report_job_progress()->set_job_id(job.job_id);
  const absl::StatusOr<LogIndex> index =
      co_await job.collection->Propose(command, GetRequestDeadline());
  job.collection = nullptr;  // The sleep must not retain a deleted collection.
  if (index.ok()) {
    co_await SleepFor(context_.loop,
                      next_renewal_time - context_.loop.GetTime());
  }
  renewed_backup_ids_.erase(job_id);
}

}  // namespace sivf
