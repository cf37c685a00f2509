#include "controller/procedures/import.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "controller/policy/training_policy.h"
#include "controller/steps/bitmap_step.h"
#include "controller/steps/build_step.h"
#include "controller/steps/record_step.h"
#include "controller/steps/transaction.h"
#include "controller/steps/worker_calls.h"
#include "metadata/manifest.h"
#include "metadata/task_methods.h"

namespace sivf {
namespace {

// Repeating the publication is far cheaper than building the segments again.
constexpr int kMaxPublicationAttempts = 3;

// Returns DataLoss if the holder of a part is lost, or else Unavailable if one
// is down.
absl::Status CheckPartHolders(const NodeTracker& nodes, const proto::Job& job) {
  absl::Status status;
  for (const ImportParts* parts : {&job.parts(), &job.centroid_parts()}) {
    for (const proto::ImportPartInfo& part : *parts) {
      if (nodes.IsLive(part.node_id())) continue;
      const bool is_lost = ContainsNode(nodes.GetLostNodes(), part.node_id());
      status = {is_lost ? absl::StatusCode::kDataLoss
                        : absl::StatusCode::kUnavailable,
                absl::StrFormat("part %d of the import is only on node %s, "
                                "which is down; repeat the import",
                                part.part_index(), part.node_id())};
      if (is_lost) return status;
    }
  }
  return status;
}

// Returns `scope` for the steps that read the parts. They outlast a holder's
// short absence, but stop retrying once it is lost, since later jobs wait.
Scope MakePartScope(Scope scope, const proto::Job& job) {
  scope.check_inputs = [&nodes = scope.term.GetNodes(), &job] {
    if (nodes.GetLostNodes().empty()) return absl::OkStatus();
    absl::Status status = CheckPartHolders(nodes, job);
    return absl::IsDataLoss(status) ? status : absl::OkStatus();
  };
  return scope;
}

// Yields nullopt if the import has no centroids, no rows and no model to use.
Task<absl::StatusOr<std::optional<proto::ModelInfo>>> ChooseModel(
    const Scope& scope, const proto::Job& job) {
  const auto manifest = scope.term.GetManifest();
  const bool has_centroids = !job.centroid_parts().empty();
  if (!has_centroids && !manifest->current_fingerprint().empty()) {
    co_return *FindModel(*manifest, manifest->current_fingerprint());
  }
  const std::vector<TaskInput> inputs = SplitImportParts(
      has_centroids ? job.centroid_parts() : job.parts(), UINT64_MAX);
  if (inputs.empty()) {
    if (!has_centroids) co_return std::nullopt;
    co_return absl::InvalidArgumentError(
        "the centroid parts hold 0 rows, expected at least 1");
  }
  const uint32_t list_count =
      has_centroids ? 0
                    : ChooseListCount(manifest->settings(),
                                      job.import_options().list_count(),
                                      inputs.front().row_count);
  std::vector<TaskInput> indexed_rows;
  if (has_centroids) indexed_rows = SplitImportParts(job.parts(), UINT64_MAX);
  indexed_rows.resize(1);
  SIVF_CO_ASSIGN_OR_RETURN(
      auto model, co_await BuildModel(scope, inputs.front(), list_count,
                                      indexed_rows.front()));
  const uint64_t trained_row_count = job.import_options().trained_row_count();
  if (model.has_value() && (has_centroids || trained_row_count != 0)) {
    model->set_trained_row_count(trained_row_count);
    model->set_has_imported_centroids(has_centroids);
  }
  co_return model;
}

bool OverlapsAnySegment(const proto::SegmentInfo& segment,
                        std::span<const proto::SegmentInfo> others) {
  return std::ranges::any_of(others, [&](const proto::SegmentInfo& other) {
    return segment.min_row_id() <= other.max_row_id() &&
           other.min_row_id() <= segment.max_row_id();
  });
}

bool IsFullyDeleted(const proto::SegmentInfo& segment) {
  return CountUnmarkedRows(segment) == 0;
}

// Marks each row whose ID repeats in a later segment.
Task<absl::StatusOr<Segments>> HideRepeatedIds(const Scope& scope,
                                               Segments segments,
                                               const proto::ModelInfo& model) {
  bool has_overlap = false;
  for (size_t i = 0; i < segments.size() && !has_overlap; ++i) {
    has_overlap =
        OverlapsAnySegment(segments[i], std::span(segments).subspan(i + 1));
  }
  if (!has_overlap) co_return segments;
  scope.ReportProgress("removing repeated IDs");
  SIVF_CO_ASSIGN_OR_RETURN(
      segments, co_await ReplaceBitmaps(scope, {.targets = segments,
                                                .overriding_segments = segments,
                                                .is_self_overriding = true,
                                                .model = &model}));
  std::erase_if(segments, IsFullyDeleted);
  co_return segments;
}

Task<absl::StatusOr<proto::BuildBitmapsResponse>> FindHiddenTailIds(
    const Scope& scope, const Segments& overriding) {
  SIVF_CO_ASSIGN_OR_RETURN(const NodeIds workers, SelectWorkers(scope.term));
  proto::BuildBitmapsRequest request;
  request.mutable_overriding_segments()->Add(overriding.begin(),
                                             overriding.end());
  request.set_find_hidden_tail_ids(true);
  co_return co_await CallWorker(
      scope, workers.front(), kBuildBitmaps, std::move(request),
      EstimateTaskTimeout(scope, CountUnmarkedRows(overriding), 0));
}

Task<absl::Status> HideTailRows(const Scope& scope, const Segments& imported,
                                proto::CommitTransactions& edit) {
  if (scope.term.GetCollection()->GetLatestSnapshot().tail.GetRowCount() == 0) {
    co_return absl::OkStatus();
  }
  SIVF_CO_ASSIGN_OR_RETURN(auto response, co_await RetryStep(scope, [&] {
                             return FindHiddenTailIds(scope, imported);
                           }));
  edit.mutable_hidden_tail_ids()->Swap(response.mutable_hidden_tail_ids());
  co_return absl::OkStatus();
}

Task<absl::Status> HideSegmentRows(const Transaction& transaction,
                                   const Segments& imported,
                                   bool replaces_no_rows,
                                   proto::CommitTransactions& edit) {
  Segments targets = transaction.GetSegments();
  std::erase_if(targets, [&](const proto::SegmentInfo& segment) {
    return !OverlapsAnySegment(segment, imported);
  });
  SIVF_CO_ASSIGN_OR_RETURN(
      targets, co_await ReplaceBitmaps(transaction.GetScope(),
                                       {.targets = std::move(targets),
                                        .overriding_segments = imported,
                                        .replaces_no_rows = replaces_no_rows}));
  for (const proto::SegmentInfo& segment : targets) {
    if (IsFullyDeleted(segment)) {
      edit.add_removed_segment_ids(segment.segment_id());
    }
  }
  std::erase_if(targets, IsFullyDeleted);
  transaction.UpdateSegments(std::move(targets), edit);
  co_return absl::OkStatus();
}

// The transaction's ID becomes the base index of the segments, so later writes
// supersede their rows as usual. The record has the earlier ones. The remaining
// rows rank above every published row with their ID.
Task<absl::Status> PublishSegments(const Scope& job, ImportedSegments built,
                                   const proto::ModelInfo& model,
                                   proto::CommitTransactions edit) {
  job.ReportProgress("publishing the segments");
  SIVF_CO_ASSIGN_OR_RETURN(
      const auto transaction,
      co_await LockForJob(job, {.tail = true, .segments = true}));
  SIVF_CO_ASSIGN_OR_RETURN(built,
                           co_await ApplyImportRecord(transaction->GetScope(),
                                                      std::move(built), model));
  const Segments& imported = built.segments;
  SIVF_CO_RETURN_IF_ERROR(job.CheckActive());
  const bool replaces_no_rows =
      FindJob(*job.term.GetManifest(), job.job_id)->replaces_no_rows();
  SIVF_CO_RETURN_IF_ERROR(
      co_await HideSegmentRows(*transaction, imported, replaces_no_rows, edit));
  SIVF_CO_RETURN_IF_ERROR(
      co_await HideTailRows(transaction->GetScope(), imported, edit));
  const auto manifest = job.term.GetManifest();
  if (manifest->current_fingerprint().empty()) {
    edit.set_current_fingerprint(model.fingerprint());
  }
  if (!imported.empty() || manifest->current_fingerprint().empty()) {
    AddModelToEdit(*manifest, model, edit);
  }
  edit.set_new_row_count(CountUnmarkedRows(imported));
  transaction->AddSegments(imported, edit);
  edit.set_job_id(job.job_id);
  co_return co_await transaction->Commit(std::move(edit));
}

// Yields the scope that owns this attempt's files. A new owner releases those
// of the earlier attempts, which have left a progress report.
Task<absl::StatusOr<Scope>> BeginAttempt(Scope scope, const proto::Job& job) {
  Term& term = scope.term;
  const bool is_repeated =
      !job.progress().empty() || !term.GetJobProgress().empty();
  if (job.attempt_index() == 0 && !is_repeated) co_return scope;
  proto::Command command;
  proto::ReportJobProgress& report = *command.mutable_report_job_progress();
  report.set_job_id(job.job_id());
  report.set_progress(job.progress());
  report.set_begins_attempt(true);
  SIVF_CO_ASSIGN_OR_RETURN(scope.owner_id,
                           co_await term.Propose(std::move(command)));
  co_return scope;
}

}  // namespace

Task<absl::Status> ImportRows(const Scope& job_scope, const proto::Job& job) {
  Term& term = job_scope.term;
  SIVF_CO_RETURN_IF_ERROR(CheckPartHolders(term.GetNodes(), job));
  SIVF_CO_ASSIGN_OR_RETURN(const Scope scope,
                           co_await BeginAttempt(job_scope, job));
  const Scope part_scope = MakePartScope(scope, job);
  SIVF_CO_ASSIGN_OR_RETURN(const auto model,
                           co_await ChooseModel(part_scope, job));
  if (!model.has_value()) co_return absl::OkStatus();

  uint32_t segment_rows = term.GetManifest()->settings().segment_rows();
  if (job.import_options().segment_rows() != 0) {
    segment_rows = std::min(segment_rows, job.import_options().segment_rows());
  }
  Placement placement(*term.GetManifest(), term.GetNodes().GetWorkerZones());
  SIVF_CO_ASSIGN_OR_RETURN(
      Segments segments,
      co_await BuildSegments(
          part_scope,
          {SplitImportParts(job.parts(), segment_rows), *model, segment_rows},
          placement));
  SIVF_CO_ASSIGN_OR_RETURN(
      segments, co_await HideRepeatedIds(scope, std::move(segments), *model));
  proto::CommitTransactions edit;
  SIVF_CO_RETURN_IF_ERROR(
      co_await RecordIdsForEarlierImports(scope, segments, edit));
  // Reading the record's files may take long, so it precedes the locks.
  ImportedSegments built{std::move(segments)};
  SIVF_CO_RETURN_IF_ERROR(scope.CheckActive());
  if (!FindJob(*term.GetManifest(), job.job_id())
           ->import_record()
           .files()
           .empty()) {
    scope.ReportProgress(
        "applying the writes that followed the job's creation");
    SIVF_CO_ASSIGN_OR_RETURN(
        built, co_await ApplyImportRecord(scope, std::move(built), *model));
  }

  for (int attempt = 1;; ++attempt) {
    const absl::Status status =
        co_await PublishSegments(scope, built, *model, edit);
    SIVF_CO_RETURN_IF_ERROR(scope.CheckActive());
    if (FindJob(*term.GetManifest(), job.job_id())->is_published()) {
      co_return absl::OkStatus();
    }
    if (attempt == kMaxPublicationAttempts) co_return status;
  }
}

}  // namespace sivf
