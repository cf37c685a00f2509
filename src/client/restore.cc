#include "client/restore.h"

#include <algorithm>
#include <array>
#include <boost/json/serialize.hpp>
#include <utility>
#include <vector>

#include "absl/strings/str_join.h"
#include "client/backup_reader.h"
#include "client/backup_stream.h"
#include "client/cluster_client.h"
#include "client/importer.h"
#include "client/json_fields.h"
#include "client/session_calls.h"
#include "metadata/manifest.h"
#include "rpc/asio_event_loop.h"
#include "service/service.h"

namespace sivf {
namespace {

namespace json = boost::json;

constexpr Duration kCollectionCallTimeout = 60s;

// PATCH can change these, and add attributes.
constexpr std::array<std::string_view, 4> kMutableSettings = {
    "auto_compaction", "layout", "replication_factor", "target_recall"};

// Returns the collection's description, or null if it is absent.
absl::StatusOr<json::value> FindCollection(const ClusterEndpoints& endpoints,
                                           const std::string& collection_path) {
  absl::StatusOr<json::value> collection =
      CallCluster(endpoints, {"GET", collection_path}, kCollectionCallTimeout);
  if (absl::IsNotFound(collection.status())) return json::value();
  return collection;
}

// Returns AlreadyExists if a result of FindCollection has rows or a model.
absl::Status CheckUnused(const json::value& collection) {
  const uint64_t row_count = GetCountField(collection, "row_count");
  if (row_count == 0 && GetCountField(collection, "model_list_count") == 0) {
    return absl::OkStatus();
  }
  return absl::AlreadyExistsError(absl::StrFormat(
      "collection %s exists with %d rows%s; delete it with `sivf collection "
      "delete`, or give another name with --collection",
      GetStringField(collection, "name"), row_count,
      row_count == 0 ? " and a model" : ""));
}

json::object GetSettings(const BackupSource& backup,
                         std::optional<uint64_t> replication_factor) {
  const json::value& stored = GetField(backup.GetManifest(), "settings");
  json::object settings =
      stored.is_object() ? stored.get_object() : json::object();
  if (replication_factor.has_value()) {
    settings["replication_factor"] = *replication_factor;
  }
  return settings;
}

absl::StatusOr<json::value> CreateCollection(const ClusterEndpoints& endpoints,
                                             const std::string& collection_path,
                                             const json::object& settings) {
  AsioEventLoop loop;
  SIVF_ASSIGN_OR_RETURN(const auto client,
                        ClusterClient::Create(loop, endpoints));
  SIVF_RETURN_IF_ERROR(loop.RunTask(client->SelectEndpoint()));
  return loop.RunTask(
      CreateCollectionOnce(*client, collection_path, settings,
                           loop.GetTime() + kCollectionCallTimeout));
}

json::object GetAttributes(const json::value& settings) {
  const json::value& attributes = GetField(settings, "attributes");
  return attributes.is_object() ? attributes.get_object() : json::object();
}

// A PUT also accepts the settings that a collection was created with, so this
// compares its current ones with the backup's. A restoring collection may have
// other attributes. If this backup has started that state, it had the backup's
// settings then, and a PATCH since wins like any other write.
absl::Status CheckCurrentSettings(const json::value& collection,
                                  const BackupSource& backup,
                                  const RestoreSettings& settings) {
  json::object expected = GetSettings(backup, std::nullopt);
  // The backups of release 0.1.0 lack this setting.
  expected.emplace("target_recall", kDefaultTargetRecall);
  if (GetStringField(collection, "restore_token") == backup.GetRestoreToken()) {
    for (const std::string_view name : kMutableSettings) expected.erase(name);
  }
  const auto has_other_type = [&](const json::key_value_pair& attribute) {
    const json::value& type =
        GetField(GetField(collection, "attributes"), attribute.key());
    return !type.is_null() && type != attribute.value();
  };
  if (GetBoolField(collection, "restoring") &&
      std::ranges::none_of(GetAttributes(expected), has_other_type)) {
    expected.erase("attributes");
  }
  if (settings.replication_factor.has_value()) {
    expected["replication_factor"] = *settings.replication_factor;
  }
  std::vector<std::string> names;
  for (const auto& [name, value] : expected) {
    if (GetField(collection, name) != value) names.emplace_back(name);
  }
  if (names.empty()) return absl::OkStatus();
  // The server's refusal of a PUT lists the attributes last too.
  if (std::erase(names, "attributes") > 0) names.emplace_back("attributes");
  return absl::AlreadyExistsError(absl::StrFormat(
      "collection '%s' exists with other settings: %s; GET shows their values",
      GetStringField(collection, "name"), absl::StrJoin(names, ", ")));
}

// Checks an existing collection before a job makes it refuse reads. This
// command must not undo that, since another restore may have begun meanwhile.
absl::Status CheckTarget(const json::value& collection,
                         const BackupSource& backup,
                         const RestoreSettings& settings) {
  absl::Status status = CheckCurrentSettings(collection, backup, settings);
  // The server decides whether the collection's rows permit a restore.
  if (status.ok() && !backup.IsEmpty()) return absl::OkStatus();
  if (!GetBoolField(collection, "restoring")) {
    SIVF_RETURN_IF_ERROR(CheckUnused(collection));
    return status;
  }
  SIVF_RETURN_IF_ERROR(status);
  return absl::AlreadyExistsError(absl::StrFormat(
      "collection '%s' has an unpublished restore, and this backup is empty; "
      "abandon that restore with PATCH {\"restoring\": false}, or give "
      "another name with --collection",
      GetStringField(collection, "name")));
}

// Declares the backup's attributes that a restoring collection lacks.
absl::Status AddMissingAttributes(const ClusterEndpoints& endpoints,
                                  const std::string& collection_path,
                                  const json::value& collection,
                                  const BackupSource& backup) {
  json::object missing =
      GetAttributes(GetField(backup.GetManifest(), "settings"));
  for (const auto& [name, type] : GetAttributes(collection))
    missing.erase(name);
  if (missing.empty()) return absl::OkStatus();
  return CallCluster(endpoints,
                     {"PATCH", collection_path,
                      json::serialize(json::object{{"attributes", missing}})},
                     kCollectionCallTimeout)
      .status();
}

// Verifies the files, then creates the collection if `target` is null.
// `job_id` is empty unless the restore has a job already.
absl::StatusOr<BackupSource::Readers> PrepareImport(
    const ClusterEndpoints& endpoints, const RestoreSettings& settings,
    BackupSource& backup, const std::string& collection_path,
    const json::value& target, const std::string& job_id) {
  std::optional<ImportRenewer> renewer;
  if (!job_id.empty()) renewer.emplace(endpoints, job_id);
  SIVF_ASSIGN_OR_RETURN(BackupSource::Readers readers,
                        backup.OpenReaders(settings.report_progress));
  if (!target.is_null()) {
    SIVF_RETURN_IF_ERROR(
        AddMissingAttributes(endpoints, collection_path, target, backup));
    return readers;
  }
  // Without a job, the import would replace the rows of a collection that
  // another client has created meanwhile.
  SIVF_ASSIGN_OR_RETURN(const json::value created,
                        FindCollection(endpoints, collection_path));
  if (!GetBoolField(created, "restoring")) {
    SIVF_RETURN_IF_ERROR(CheckUnused(created));
  }
  json::object request = GetSettings(backup, settings.replication_factor);
  // With the token, the collection refuses reads from its creation, and all its
  // writes rank above this restore and its repetitions.
  if (!backup.IsEmpty()) request["restore_token"] = backup.GetRestoreToken();
  const absl::StatusOr<json::value> collection =
      CreateCollection(endpoints, collection_path, request);
  SIVF_RETURN_IF_ERROR(collection.status());
  SIVF_RETURN_IF_ERROR(CheckTarget(*collection, backup, settings));
  return readers;
}

}  // namespace

absl::StatusOr<BackupSummary> RestoreCollection(
    const ClusterEndpoints& endpoints, const RestoreSettings& settings) {
  SIVF_ASSIGN_OR_RETURN(
      const std::unique_ptr<BackupSource> source,
      settings.directory == kBackupStreamPath
          ? OpenBackupStream(stdin)
          : OpenBackupDirectory(GetPosixFileSystem(), settings.directory));
  BackupSource& backup = *source;
  const std::string name = settings.collection_name.value_or(
      GetStringField(backup.GetManifest(), "collection"));
  SIVF_ASSIGN_OR_RETURN(const std::string collection_path,
                        MakeCollectionPath(name));
  SIVF_ASSIGN_OR_RETURN(const json::value target,
                        FindCollection(endpoints, collection_path));
  const bool exists = !target.is_null();
  if (exists) SIVF_RETURN_IF_ERROR(CheckTarget(target, backup, settings));
  const std::string restore_token = backup.GetRestoreToken();
  // Verification may take minutes, and the writes during it rank above the job.
  // A running attempt has an earlier rank, so it is replaced only afterwards.
  std::string job_id;
  std::string replaced_job_id;
  if (exists && !backup.IsEmpty()) {
    const absl::StatusOr<json::value> job =
        CallCluster(endpoints,
                    {"POST", collection_path + "/imports",
                     EncodeImportRequest({.restore_token = restore_token})},
                    kCollectionCallTimeout);
    replaced_job_id = FindRunningRestoreId(job.status());
    if (replaced_job_id.empty()) {
      if (absl::IsAlreadyExists(job.status()) &&
          !GetBoolField(target, "restoring")) {
        SIVF_RETURN_IF_ERROR(CheckUnused(target));
      }
      SIVF_RETURN_IF_ERROR(job.status());
      job_id = GetStringField(*job, "job_id");
    }
  }
  const absl::StatusOr<BackupSource::Readers> readers = PrepareImport(
      endpoints, settings, backup, collection_path, target, job_id);
  // Release 0.4.0 accepted more centroids than a model may have.
  const bool has_model = readers.ok() &&
                         readers->centroids->GetRowCount() > 0 &&
                         readers->centroids->GetRowCount() <= kMaxListCount;
  if (readers.ok() && !backup.IsEmpty()) {
    // Every search scans all rows of a collection without a model, as it does
    // with one list. A model of one row is outgrown at the size at which the
    // first training is due.
    SIVF_RETURN_IF_ERROR(ImportRows(
        endpoints, *readers->rows,
        {.collection_name = name,
         .list_count = has_model ? 0U : 1U,
         .centroids = has_model ? readers->centroids.get() : nullptr,
         .trained_row_count = has_model ? GetCountField(backup.GetManifest(),
                                                        "trained_row_count")
                                        : 1,
         .requires_unwritten_collection = !exists,
         .restore_token = restore_token,
         .replaced_job_id = replaced_job_id,
         .check_collection =
             [&](const json::value& collection) {
               return CheckCurrentSettings(collection, backup, settings);
             },
         .job_id = job_id,
         .report_progress = settings.report_progress}));
  } else if (!job_id.empty()) {
    // If this fails, the unused job expires.
    CallCluster(endpoints, {"DELETE", "/v1/jobs/" + job_id},
                kCollectionCallTimeout)
        .IgnoreError();
  }
  SIVF_RETURN_IF_ERROR(readers.status());
  return BackupSummary{name,
                       GetStringField(backup.GetManifest(), "snapshot_version"),
                       readers->rows->GetRowCount()};
}

}  // namespace sivf
