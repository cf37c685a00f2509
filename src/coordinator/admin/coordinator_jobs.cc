// The Coordinator's methods for jobs. They only append to the log and read the
// manifest; the controller executes the jobs.

#include <algorithm>
#include <utility>

#include "absl/strings/ascii.h"
#include "base/async.h"
#include "base/bytes.h"
#include "coordinator/admin/node_assignments.h"
#include "coordinator/coordinator.h"
#include "coordinator/request_checks.h"
#include "metadata/import_edits.h"
#include "metadata/import_parts.h"
#include "metadata/import_replay.h"
#include "metadata/manifest.h"
#include "metadata/restore_edits.h"
#include "service/expired_job.h"

namespace sivf {
namespace {

absl::Status MakeUnknownJobError(const std::string& job_id) {
  return absl::NotFoundError(
      absl::StrFormat("job '%s' does not exist or has expired", job_id));
}

proto::Command MakeSubmitCommand(proto::Job::Kind kind) {
  proto::Command command;
  command.mutable_submit_job()->mutable_job()->set_kind(kind);
  return command;
}

// Returns the name of the alias through which `job` was submitted, or an empty
// string if there was none or it was deleted.
std::string FindAliasName(const CollectionRegistry& registry,
                          const proto::Job& job) {
  if (job.alias().empty()) return "";
  for (const auto& [id, collection] : registry.GetCollections()) {
    if (collection->IsAlias() &&
        !collection->GetLatestSnapshot().manifest->is_dropped() &&
        FormatCollectionId(id) == job.alias())
      return collection->GetName();
  }
  return "";
}

JobDescription MakeJobDescription(const CollectionRegistry& registry,
                                  const Collection& collection,
                                  const proto::Job& job) {
  return {.job_id = EntryHandle{collection.GetId(), job.job_id()}.Format(),
          .collection_name = collection.GetName(),
          .kind = absl::AsciiStrToLower(proto::Job::Kind_Name(job.kind())),
          .state = absl::AsciiStrToLower(proto::Job::State_Name(job.state())),
          .progress = job.progress(),
          .error = {static_cast<absl::StatusCode>(job.error_code()),
                    job.error_message()},
          .collection_id = collection.GetId(),
          .alias = FindAliasName(registry, job)};
}

// Names the job that a repeated request can replace. `sivf restore` reads the
// ID from the end of the message.
absl::Status MakeRunningRestoreError(const Collection& collection,
                                     const std::string& restore_token) {
  const proto::Job* job =
      FindRestore(*collection.GetLatestSnapshot().manifest, restore_token);
  if (job == nullptr) {
    return absl::UnavailableError(
        "another restore of the same backup ended during this request");
  }
  return absl::AlreadyExistsError(
      absl::StrFormat("a restore of the same backup is running; to replace it, "
                      "send rank_job_id %s",
                      EntryHandle{collection.GetId(), job->job_id()}.Format()));
}

// Returns whether a restore with `restore_token` has created `collection`.
bool IsCreatedByRestore(const ClusterView& view, const Collection& collection,
                        const std::string& restore_token) {
  const auto entry = view.collections.find(collection.GetId());
  return !restore_token.empty() && entry != view.collections.end() &&
         entry->second.restore_token() == restore_token;
}

absl::Status MakeEarlierWritesError(const std::string& name,
                                    bool follows_earlier_restore) {
  return absl::AlreadyExistsError(absl::StrFormat(
      "collection %s exists with upserts or deletes that followed the start of "
      "%s",
      name,
      follows_earlier_restore
          ? "an earlier restore, whose record has ended, so this one could "
            "undo them; restore under another name, or delete the collection"
          : "this import, which could undo them; create the collection first, "
            "or stop its writers until the import has started"));
}

// Yields InvalidArgument if an import has more centroids than a model may have.
Task<absl::Status> CheckCentroidCount(Collection& collection, LogIndex job_id,
                                      MonotonicTime deadline) {
  SIVF_CO_ASSIGN_OR_RETURN(const Snapshot snapshot,
                           co_await collection.GetFreshSnapshot(deadline));
  const proto::Job* job = FindJob(*snapshot.manifest, job_id);
  if (job == nullptr) co_return absl::OkStatus();
  uint64_t count = 0;
  for (const proto::ImportPartInfo& part : job->centroid_parts()) {
    count += part.row_count();
  }
  if (count <= kMaxListCount) co_return absl::OkStatus();
  co_return absl::InvalidArgumentError(
      absl::StrFormat("the centroid parts hold %d rows, expected at most %d",
                      count, kMaxListCount));
}

// Also describes the rows in `info`. If a row exceeds kMaxAttributeRecordBytes
// and the schema does not cover it, sets `raised_schema` to one that does.
absl::StatusOr<proto::Rows> EncodePart(
    const proto::CollectionSettings& settings, ImportPart part,
    proto::ImportPartInfo& info, AttributeSchema& raised_schema) {
  const size_t row_count = part.rows.GetVectors().GetRowCount();
  const RequestVectors vectors{
      std::move(part.rows.values),
      std::vector<uint32_t>(row_count, part.rows.dimension),
      absl::StrFormat("row # of %spart %d",
                      part.has_centroids ? "centroid " : "", part.part_index)};
  SIVF_RETURN_IF_ERROR(CheckVectors(settings, vectors));
  part.rows.ids.resize(row_count);
  proto::Rows rows;
  SIVF_RETURN_IF_ERROR(NormalizeAttributes(
      settings, part.rows.attribute_records,
      vectors.field_name + ": attributes", kMaxStoredRecordBytes,
      *rows.mutable_attribute_records()));
  AttributeSchema schema = settings.attributes();
  bool is_raised = false;
  for (const std::string& record : rows.attribute_records()) {
    if (record.size() <= kMaxAttributeRecordBytes) continue;
    is_raised |= RaiseMaxAddedBytes(record, schema);
  }
  if (is_raised) raised_schema = std::move(schema);
  rows.mutable_ids()->Add(part.rows.ids.begin(), part.rows.ids.end());
  *rows.mutable_vectors() = ViewAsBytes(vectors.values);
  DescribePartIds(std::move(part.rows.ids), info);
  return rows;
}

}  // namespace

Service::Result<std::string> Coordinator::StartCompaction(std::string name,
                                                          bool is_full) {
  proto::Command command = MakeSubmitCommand(proto::Job::COMPACT);
  command.mutable_submit_job()->mutable_job()->set_is_full(is_full);
  return CreateEntryHandle(std::move(name), std::move(command));
}

Service::Result<std::string> Coordinator::StartTraining(std::string name,
                                                        uint32_t list_count) {
  proto::Command command = MakeSubmitCommand(proto::Job::TRAIN);
  command.mutable_submit_job()->mutable_job()->set_list_count(list_count);
  return CreateEntryHandle(std::move(name), std::move(command));
}

Service::Result<std::string> Coordinator::StartSessionJob(
    std::string name, proto::Job job, WriteIdentity identity) {
  proto::Command command;
  *command.mutable_submit_job()->mutable_job() = std::move(job);
  return CreateEntryHandle(std::move(name), std::move(command),
                           std::move(identity));
}

Service::Result<std::string> Coordinator::StartImport(std::string name) {
  proto::Command command = MakeSubmitCommand(proto::Job::IMPORT);
  command.mutable_submit_job()->mutable_job()->mutable_import_record();
  co_return co_await CreateEntryHandle(std::move(name), std::move(command));
}

Service::Result<std::string> Coordinator::StartConditionalImport(
    std::string name, ImportConditions conditions) {
  const MonotonicTime deadline = GetRequestDeadline();
  const bool is_exclusive =
      conditions.requires_empty || !conditions.restore_token.empty();
  proto::Command command = MakeSubmitCommand(proto::Job::IMPORT);
  proto::SubmitJob& submit = *command.mutable_submit_job();
  submit.mutable_job()->mutable_import_record();
  submit.mutable_job()->set_is_exclusive(is_exclusive);
  submit.mutable_job()->set_upload_timeout_ms(conditions.idle_timeout_ms);
  submit.mutable_job()->set_restore_token(conditions.restore_token);
  submit.set_uses_restore_record(!conditions.restore_token.empty());
  submit.set_starts_restoring(!conditions.restore_token.empty() &&
                              conditions.may_start_restoring);
  submit.mutable_job()->set_replaces_no_rows(conditions.requires_unwritten);
  submit.mutable_job()->set_rows_precede_job(conditions.rows_precede_job);
  std::optional<CollectionId> rank_collection_id;
  if (!conditions.rank_job_id.empty()) {
    SIVF_CO_ASSIGN_OR_RETURN(
        const JobReference source,
        co_await ResolveJob(conditions.rank_job_id, deadline));
    SIVF_CO_ASSIGN_OR_RETURN(const CollectionPointer collection,
                             co_await FollowAlias(name, deadline));
    if (source.collection->GetName() != collection->GetName()) {
      co_return MakeUnknownJobError(conditions.rank_job_id);
    }
    rank_collection_id = source.collection->GetId();
    submit.set_rank_job_id(source.job_id);
  }
  absl::StatusOr<std::string> submitted =
      co_await CreateEntryHandle(name, command, conditions.identity);
  if (absl::IsAborted(submitted.status())) {
    SIVF_CO_ASSIGN_OR_RETURN(const CollectionPointer collection,
                             co_await FollowAlias(name, deadline));
    co_return MakeRunningRestoreError(*collection, conditions.restore_token);
  }
  SIVF_CO_ASSIGN_OR_RETURN(const std::string job_id, std::move(submitted));

  // These checks follow the job's creation, so every write that they miss ranks
  // above the job. Its ID is disclosed only once they have passed.
  SIVF_CO_ASSIGN_OR_RETURN(const JobReference job,
                           co_await ResolveJob(job_id, deadline));
  const auto manifest = job.collection->GetLatestSnapshot().manifest;
  const proto::Job* stored = FindJob(*manifest, job.job_id);
  const LogIndex rank_index =
      stored == nullptr ? job.job_id : GetRankIndex(*stored);
  const proto::Job* record = FindRestoreRecord(*manifest);
  const bool is_record_incomplete = !conditions.restore_token.empty() &&
                                    record != nullptr &&
                                    record->lacks_earlier_writes();
  absl::Status status;
  if (rank_collection_id.has_value() &&
      *rank_collection_id != job.collection->GetId()) {
    status = MakeUnknownJobError(conditions.rank_job_id);
  }
  const proto::Job* holder = stored == nullptr
                                 ? nullptr
                                 : FindJob(*manifest, stored->rank_holder_id());
  if (status.ok() && holder != nullptr &&
      holder->parts_size() + holder->centroid_parts_size() > 0) {
    status = absl::AlreadyExistsError(
        "rank_job_id has parts, expected none; give each input its own job");
  }
  const bool is_created_by_restore = IsCreatedByRestore(
      *directory_.GetView(), *job.collection, conditions.restore_token);
  if (status.ok() && (conditions.requires_unwritten || is_created_by_restore ||
                      is_record_incomplete)) {
    const absl::StatusOr<Snapshot> snapshot =
        co_await job.collection->GetFreshSnapshot(deadline);
    status = snapshot.status();
    if (snapshot.ok() && snapshot->first_write_index < rank_index) {
      status = MakeEarlierWritesError(
          name, is_created_by_restore || is_record_incomplete);
    }
  }
  if (status.ok() && conditions.requires_empty) {
    const absl::StatusOr<CollectionDescription> description =
        co_await DescribeCollection(job.collection->GetName());
    status = description.status();
    if (description.ok() && description->row_count > 0) {
      status = absl::AlreadyExistsError(
          absl::StrFormat("collection %s exists with %d rows, expected 0", name,
                          description->row_count));
    } else if (description.ok() && description->is_restoring &&
               conditions.restore_token.empty()) {
      status = absl::AlreadyExistsError(absl::StrFormat(
          "collection %s has an unfinished restore, expected an empty one",
          name));
    }
  }
  if (status.ok()) co_return job_id;
  // Unlike a cancellation, this code undoes the job's start of `is_restoring`.
  proto::Command refusal;
  proto::FinishJob& finish = *refusal.mutable_finish_job();
  finish.set_job_id(job.job_id);
  finish.set_error_code(static_cast<int>(absl::StatusCode::kAlreadyExists));
  finish.set_error_message("a condition of the import was not confirmed");
  // If this fails, the unused job expires.
  (co_await job.collection->Propose(refusal, GetRequestDeadline()))
      .IgnoreError();
  co_return status;
}

Task<absl::Status> Coordinator::AddImportPart(ImportPart part) {
  const MonotonicTime deadline = context_.loop.GetTime() + kMaxSearchTimeout;
  SIVF_CO_ASSIGN_OR_RETURN(const JobReference job,
                           co_await ResolveJob(part.job_id, deadline));
  const proto::Job* stored =
      FindJob(*job.collection->GetLatestSnapshot().manifest, job.job_id);
  // The part may have an attribute that was just declared on another node, or
  // the effect of an edit that this node has yet to apply.
  if (!part.rows.attribute_records.empty() ||
      (stored != nullptr && !stored->rows_precede_job())) {
    SIVF_CO_RETURN_IF_ERROR(
        (co_await job.collection->GetFreshSnapshot(deadline)).status());
  }
  proto::AddImportPart addition;
  addition.set_job_id(job.job_id);
  addition.set_has_centroids(part.has_centroids);
  proto::ImportPartInfo& info = *addition.mutable_part();
  info.set_part_index(part.part_index);

  proto::StageImportPartRequest request;
  request.set_collection_id(job.collection->GetId());
  request.set_job_id(job.job_id);
  const auto manifest = job.collection->GetLatestSnapshot().manifest;
  const LogIndex encoding_index = job.collection->GetLatestSnapshot().index;
  proto::Command extension;
  AttributeSchema& raised_schema =
      *extension.mutable_update_settings()->mutable_added_attributes();
  SIVF_CO_ASSIGN_OR_RETURN(
      *request.mutable_rows(),
      co_await RunOn(context_.loop, context_.disk_executor, [&] {
        return EncodePart(manifest->settings(), std::move(part), info,
                          raised_schema);
      }));
  if (const Snapshot snapshot = job.collection->GetLatestSnapshot();
      !addition.has_centroids()) {
    SIVF_CO_RETURN_IF_ERROR(
        co_await RunOn(context_.loop, context_.disk_executor, [&] {
          const proto::Job* import = FindJob(*snapshot.manifest, job.job_id);
          return import == nullptr
                     ? absl::OkStatus()
                     : CheckEditsAreReplayable(*import, snapshot.edits,
                                               request.rows());
        }));
  }
  // Every reader of the part then has a valid bound on the size of its rows.
  if (!raised_schema.empty()) {
    SIVF_CO_RETURN_IF_ERROR(job.collection->CheckHistory(encoding_index));
    SIVF_CO_RETURN_IF_ERROR(
        (co_await job.collection->Propose(extension, deadline)).status());
  }
  const absl::Status status =
      co_await StagePart(context_, directory_, registry_.GetLogService(),
                         *manifest, request, deadline, info);
  // The worker's directory has vanished, which must not read as a missing job.
  if (absl::IsNotFound(status)) {
    co_return absl::UnavailableError(status.message());
  }
  // If the job has ended, the log rejects the command and states why.
  if (!status.ok() && !absl::IsAborted(status)) co_return status;
  co_return co_await part_logger_.LogPart(job.collection, std::move(addition),
                                          encoding_index, deadline);
}

Task<absl::Status> Coordinator::CommitImport(std::string job_id,
                                             ImportOptions options) {
  const MonotonicTime deadline = GetRequestDeadline();
  SIVF_CO_ASSIGN_OR_RETURN(const JobReference job,
                           co_await ResolveJob(job_id, deadline));
  if (options.centroid_part_count > 0) {
    SIVF_CO_RETURN_IF_ERROR(
        co_await CheckCentroidCount(*job.collection, job.job_id, deadline));
  }
  proto::Command command;
  command.mutable_commit_import()->set_job_id(job.job_id);
  proto::ImportOptions& encoded =
      *command.mutable_commit_import()->mutable_options();
  encoded.set_part_count(options.part_count);
  encoded.set_centroid_part_count(options.centroid_part_count);
  encoded.set_list_count(options.list_count);
  encoded.set_segment_rows(options.segment_rows);
  encoded.set_trained_row_count(options.trained_row_count);
  SIVF_CO_RETURN_IF_ERROR(
      (co_await job.collection->Propose(command, deadline)).status());
  // The log ignores a repeated commit.
  const proto::Job* stored =
      FindJob(*job.collection->GetLatestSnapshot().manifest, job.job_id);
  if (stored == nullptr) co_return absl::OkStatus();
  const proto::ImportOptions& first = stored->import_options();
  if (first.part_count() == options.part_count &&
      first.centroid_part_count() == options.centroid_part_count) {
    co_return absl::OkStatus();
  }
  co_return absl::AlreadyExistsError(absl::StrFormat(
      "the job was committed with part_count %d and centroid_part_count %d; "
      "give each input its own job",
      first.part_count(), first.centroid_part_count()));
}

Task<absl::Status> Coordinator::RenewJob(std::string job_id) {
  const MonotonicTime deadline = GetRequestDeadline();
  SIVF_CO_ASSIGN_OR_RETURN(const JobReference job,
                           co_await ResolveJob(job_id, deadline));
  // Any update of a job restarts its timeout.
  proto::Command command;
  command.mutable_report_job_progress()->set_job_id(job.job_id);
  co_return (co_await job.collection->Propose(command, deadline)).status();
}

Task<absl::Status> Coordinator::CancelJob(std::string job_id) {
  const MonotonicTime deadline = GetRequestDeadline();
  SIVF_CO_ASSIGN_OR_RETURN(const JobReference job,
                           co_await ResolveJob(job_id, deadline));
  proto::Command command;
  proto::FinishJob& finish = *command.mutable_finish_job();
  finish.set_job_id(job.job_id);
  finish.set_error_code(static_cast<int>(absl::StatusCode::kCancelled));
  finish.set_error_message("the job was cancelled");
  co_return (co_await job.collection->Propose(command, deadline)).status();
}

Service::Result<JobDescription> Coordinator::DescribeJob(std::string job_id,
                                                         Duration max_wait) {
  const MonotonicTime wait_end = context_.loop.GetTime() + max_wait;
  const MonotonicTime deadline = GetRequestDeadline();
  SIVF_CO_ASSIGN_OR_RETURN(const JobReference reference,
                           co_await ResolveJob(job_id, deadline));
  Collection& collection = *reference.collection;
  SIVF_CO_RETURN_IF_ERROR(
      (co_await collection.GetFreshSnapshot(deadline)).status());
  while (true) {
    const proto::Job* job =
        FindJob(*collection.GetLatestSnapshot().manifest, reference.job_id);
    if (collection.IsClosed()) co_return MakeUnknownJobError(job_id);
    if (job == nullptr || job->is_restore_record()) {
      co_return MarkJobExpired(MakeUnknownJobError(job_id));
    }
    if (IsFinished(*job) || context_.loop.GetTime() >= wait_end) {
      co_return MakeJobDescription(registry_, collection, *job);
    }
    co_await collection.WaitForManifestChange(wait_end);
  }
}

Service::Result<std::vector<JobDescription>> Coordinator::ListJobs(
    std::string name) {
  const MonotonicTime deadline = GetRequestDeadline();
  SIVF_CO_RETURN_IF_ERROR(co_await registry_.RefreshCatalog(deadline));
  CollectionList collections;
  if (name.empty()) {
    collections = CopyCollections(registry_);
  } else {
    SIVF_CO_ASSIGN_OR_RETURN(collections.emplace_back(),
                             co_await FollowAlias(name, deadline));
  }
  SIVF_CO_RETURN_IF_ERROR(
      co_await RefreshSnapshots(context_.loop, collections, deadline));
  std::ranges::sort(collections, {}, &Collection::GetName);
  std::vector<JobDescription> jobs;
  for (const CollectionPointer& collection : collections) {
    const proto::Manifest& manifest = *collection->GetLatestSnapshot().manifest;
    if (collection->IsClosed() || manifest.is_dropped()) continue;
    for (const proto::Job& job : manifest.jobs()) {
      if (job.is_restore_record()) continue;
      jobs.push_back(MakeJobDescription(registry_, *collection, job));
    }
  }
  co_return jobs;
}

Service::Result<Coordinator::JobReference> Coordinator::ResolveJob(
    const std::string& job_id, MonotonicTime deadline) {
  const std::optional<EntryHandle> handle = EntryHandle::Parse(job_id);
  if (!handle.has_value()) co_return MakeUnknownJobError(job_id);
  const absl::StatusOr<CollectionPointer> collection =
      co_await registry_.ResolveId(handle->collection_id, deadline);
  if (absl::IsNotFound(collection.status())) {
    co_return MakeUnknownJobError(job_id);
  }
  SIVF_CO_RETURN_IF_ERROR(collection.status());
  // A worker would wait until the deadline for an index that does not exist.
  if ((*collection)->GetLatestSnapshot().index < handle->index) {
    SIVF_CO_ASSIGN_OR_RETURN(
        const Snapshot snapshot,
        co_await (*collection)->GetFreshSnapshot(deadline));
    if (snapshot.index < handle->index) co_return MakeUnknownJobError(job_id);
  }
  co_return JobReference{*collection, handle->index};
}

}  // namespace sivf
