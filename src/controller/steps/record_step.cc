#include "controller/steps/record_step.h"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <utility>
#include <vector>

#include "controller/steps/bitmap_step.h"
#include "controller/steps/transaction.h"
#include "controller/steps/worker_calls.h"
#include "metadata/import_edits.h"
#include "metadata/manifest.h"
#include "metadata/state_limits.h"
#include "metadata/task_methods.h"
#include "metadata/transaction_edits.h"

namespace sivf {
namespace {

// One task reads about this many IDs, so that most of its files are full.
constexpr uint64_t kIdsPerTask = 8 * kMaxIdsPerRecordFile;

using Extension = absl::StatusOr<proto::ExtendImportRecord>;

// Makes one attempt to write files for the record of the import `job_id`.
Task<Extension> WriteRecordFiles(const Scope& scope, LogIndex job_id,
                                 const Segments& segments,
                                 HistoryKind kind = HistoryKind::kChange) {
  SIVF_CO_ASSIGN_OR_RETURN(NodeIds workers, SelectWorkers(scope));
  if (scope.allows_fewer_holders) {
    workers = scope.term.GetNodes().SelectResponsive(std::move(workers),
                                                     kMinReplicationFactor);
  }
  // A random rotation spreads the files, and the attempts, over the workers.
  std::ranges::rotate(
      workers, workers.begin() + static_cast<ptrdiff_t>(
                                     scope.term.GetLoop().GenerateRandomBits() %
                                     workers.size()));
  workers =
      Placement({}, scope.term.GetNodes().GetWorkerZones())
          .ChooseHolders(
              {}, scope.term.GetManifest()->settings().replication_factor(),
              /*row_count=*/0, workers);

  proto::BuildRecordFilesRequest build;
  build.set_import_job_id(job_id);
  build.set_spills_edits(kind == HistoryKind::kEdit);
  build.mutable_segments()->Add(segments.begin(), segments.end());
  SIVF_CO_ASSIGN_OR_RETURN(
      const proto::BuildRecordFilesResponse built,
      co_await CallWorker(scope, workers.front(), kBuildRecordFiles,
                          std::move(build), EstimateTaskTimeout(scope, 0, 0)));
  std::vector<RecordFileCopy> copies;
  for (const proto::ImportRecordFile& file : built.files()) {
    copies.push_back({file, {std::next(workers.begin()), workers.end()}});
  }
  SIVF_CO_RETURN_IF_ERROR(
      co_await InstallRecordFiles(scope, std::move(copies)));

  proto::ExtendImportRecord extension;
  extension.set_job_id(job_id);
  extension.set_previous_index(built.previous_index());
  extension.set_last_index(built.last_index());
  for (const proto::ImportRecordFile& file : built.files()) {
    (*extension.add_files() = file)
        .mutable_node_ids()
        ->Assign(workers.begin(), workers.end());
  }
  co_return extension;
}

Task<Extension> WriteRecordFilesWithRetries(const Scope& scope, LogIndex job_id,
                                            Segments segments) {
  co_return co_await RetryStep(
      scope, [&] { return WriteRecordFiles(scope, job_id, segments); });
}

Task<Extension> RecordSegmentIds(const Scope& scope, LogIndex job_id,
                                 const Segments& segments) {
  std::vector<Task<Extension>> tasks;
  Segments group;
  uint64_t row_count = 0;
  for (const proto::SegmentInfo& segment : segments) {
    group.push_back(segment);
    row_count += CountUnmarkedRows(segment);
    if (row_count < kIdsPerTask && &segment != &segments.back()) continue;
    tasks.push_back(
        WriteRecordFilesWithRetries(scope, job_id, std::exchange(group, {})));
    row_count = 0;
  }
  SIVF_CO_ASSIGN_OR_RETURN(
      const auto results,
      co_await CollectResults(scope.term.GetLoop(), std::move(tasks)));
  proto::ExtendImportRecord extension;
  extension.set_job_id(job_id);
  for (const auto& result : results) extension.MergeFrom(result);
  co_return extension;
}

Task<absl::StatusOr<Segments>> ReplaceImportedBitmaps(const Scope& scope,
                                                      BitmapPlan plan) {
  SIVF_CO_ASSIGN_OR_RETURN(Segments segments,
                           co_await ReplaceBitmaps(scope, std::move(plan)));
  std::erase_if(segments, [](const proto::SegmentInfo& segment) {
    return CountUnmarkedRows(segment) == 0;
  });
  co_return segments;
}

void SetEditIndex(LogIndex index, Segments& segments) {
  for (proto::SegmentInfo& segment : segments) segment.set_edit_index(index);
}

}  // namespace

Task<absl::Status> SpillWrites(Term& term, LogIndex job_id, HistoryKind kind,
                               bool is_urgent) {
  // The transaction owns the files, so those of a failed attempt are removed.
  SIVF_CO_ASSIGN_OR_RETURN(const auto transaction,
                           co_await LockSegments(term, {}));
  Scope scope = transaction->GetScope();
  scope.allows_fewer_holders = is_urgent;
  scope.allows_fewer_workers = is_urgent;
  proto::Command command;
  SIVF_CO_ASSIGN_OR_RETURN(*command.mutable_extend_import_record(),
                           co_await WriteRecordFiles(scope, job_id, {}, kind));
  SIVF_CO_RETURN_IF_ERROR((co_await term.Propose(std::move(command))).status());
  co_return co_await AbortTransaction(term, transaction->GetId());
}

Task<absl::Status> RecordIdsForEarlierImports(const Scope& job,
                                              const Segments& segments,
                                              proto::CommitTransactions& edit) {
  const auto manifest = job.term.GetManifest();
  const uint64_t file_count =
      CountUnmarkedRows(segments) / kMaxIdsPerRecordFile;
  for (const LogIndex job_id : ListEarlierImports(*manifest, job.job_id)) {
    // The commit fails an import without an extension.
    if (FindJob(*manifest, job_id)->import_record().files_size() + file_count >
        GetStateLimits(*manifest).max_record_file_count()) {
      continue;
    }
    SIVF_CO_ASSIGN_OR_RETURN(*edit.add_earlier_imports(),
                             co_await RecordSegmentIds(job, job_id, segments));
  }
  co_return absl::OkStatus();
}

Task<absl::StatusOr<ImportedSegments>> ApplyImportRecord(
    const Scope& scope, ImportedSegments imported,
    const proto::ModelInfo& model, LogIndex last_edit_index) {
  SIVF_CO_RETURN_IF_ERROR(scope.CheckActive());
  const Snapshot snapshot = scope.term.GetCollection()->GetLatestSnapshot();
  const proto::Job& job = *FindJob(*snapshot.manifest, scope.job_id);
  if (!job.has_import_record()) co_return imported;
  const proto::ImportRecord& record = job.import_record();
  BitmapPlan plan{.model = &model,
                  .import_job_id = scope.job_id,
                  .skipped_record_file_count = std::exchange(
                      imported.applied_file_count, record.files_size())};
  if (!imported.edited_segments.has_value() &&
      (record.spilled_edit_index() != 0 ||
       snapshot.edits.GetLoadAfter(GetRankIndex(job))
           .Exceeds(GetEditSpillLoad(*snapshot.manifest)))) {
    SetEditIndex(GetRankIndex(job),
                 imported.edited_segments.emplace(imported.segments));
  }
  if (snapshot.changes.CountChanges(record.spilled_index()) > 0 ||
      std::ranges::count(
          record.files() | std::views::drop(plan.skipped_record_file_count), 0,
          &proto::ImportRecordFile::last_edit_index) > 0) {
    plan.targets = std::move(imported.segments);
    SIVF_CO_ASSIGN_OR_RETURN(imported.segments,
                             co_await ReplaceImportedBitmaps(scope, plan));
  }
  if (!imported.edited_segments.has_value()) co_return imported;
  plan.targets = *std::move(imported.edited_segments);
  plan.last_edit_index = last_edit_index;
  SIVF_CO_ASSIGN_OR_RETURN(Segments edited_segments,
                           co_await ReplaceImportedBitmaps(scope, plan));
  SetEditIndex(last_edit_index, edited_segments);
  imported.edited_segments = std::move(edited_segments);
  co_return imported;
}

}  // namespace sivf
