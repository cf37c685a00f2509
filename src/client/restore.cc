#include "client/restore.h"

#include <algorithm>
#include <boost/json/serialize.hpp>

#include "base/thread_pool.h"
#include "client/backup_reader.h"
#include "client/cluster_client.h"
#include "client/importer.h"
#include "client/json_fields.h"

namespace sivf {
namespace {

namespace json = boost::json;

constexpr size_t kMaxVerificationThreadCount = 16;
constexpr Duration kCollectionCallTimeout = 60s;

absl::Status CheckUnused(const ClusterEndpoints& endpoints,
                         const std::string& collection_path) {
  const absl::StatusOr<json::value> collection =
      CallCluster(endpoints, {"GET", collection_path}, kCollectionCallTimeout);
  if (absl::IsNotFound(collection.status())) return absl::OkStatus();
  SIVF_RETURN_IF_ERROR(collection.status());
  const uint64_t row_count = GetCountField(*collection, "row_count");
  if (row_count == 0 && GetCountField(*collection, "model_list_count") == 0) {
    return absl::OkStatus();
  }
  return absl::AlreadyExistsError(absl::StrFormat(
      "collection %s exists with %d rows%s; delete it with `sivf collection "
      "delete`, or give another name with --collection",
      GetStringField(*collection, "name"), row_count,
      row_count == 0 ? " and a model" : ""));
}

std::string EncodeSettings(const OpenedBackup& backup,
                           std::optional<uint64_t> replication_factor) {
  json::value settings = GetField(backup.manifest, "settings");
  if (settings.is_object() && replication_factor.has_value()) {
    settings.get_object()["replication_factor"] = *replication_factor;
  }
  return json::serialize(settings);
}

}  // namespace

absl::StatusOr<BackupSummary> RestoreCollection(
    const ClusterEndpoints& endpoints, const RestoreSettings& settings) {
  SIVF_ASSIGN_OR_RETURN(const OpenedBackup backup,
                        OpenBackup(GetPosixFileSystem(), settings.directory));
  const std::string name = settings.collection_name.value_or(
      GetStringField(backup.manifest, "collection"));
  SIVF_ASSIGN_OR_RETURN(const std::string collection_path,
                        MakeCollectionPath(name));
  // Verification may take minutes, so the check precedes and follows it.
  SIVF_RETURN_IF_ERROR(CheckUnused(endpoints, collection_path));
  ThreadPool pool(
      "verify", std::min(GetAvailableCoreCount(), kMaxVerificationThreadCount));
  SIVF_ASSIGN_OR_RETURN(const BackupRowReader centroids,
                        BackupRowReader::Open(backup, kBackupCentroids, pool,
                                              settings.report_progress));
  SIVF_ASSIGN_OR_RETURN(const BackupRowReader rows,
                        BackupRowReader::Open(backup, kBackupRows, pool,
                                              settings.report_progress));
  SIVF_RETURN_IF_ERROR(CheckUnused(endpoints, collection_path));
  SIVF_RETURN_IF_ERROR(
      CallCluster(endpoints,
                  {"PUT", collection_path,
                   EncodeSettings(backup, settings.replication_factor)},
                  kCollectionCallTimeout)
          .status());

  const bool has_model = centroids.GetRowCount() > 0;
  if (has_model || rows.GetRowCount() > 0) {
    SIVF_RETURN_IF_ERROR(
        ImportRows(endpoints, rows,
                   {.collection_name = name,
                    .centroids = has_model ? &centroids : nullptr,
                    .trained_row_count =
                        GetCountField(backup.manifest, "trained_row_count"),
                    .report_progress = settings.report_progress}));
  }
  return BackupSummary{name,
                       GetStringField(backup.manifest, "snapshot_version"),
                       rows.GetRowCount()};
}

}  // namespace sivf
