#include "controller/procedures/import.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "absl/strings/str_join.h"
#include "controller/policy/training_policy.h"
#include "controller/procedures/train.h"
#include "controller/steps/bitmap_step.h"
#include "controller/steps/build_step.h"
#include "controller/steps/planning.h"
#include "controller/steps/record_step.h"
#include "controller/steps/shard_step.h"
#include "controller/steps/transaction.h"
#include "controller/steps/worker_calls.h"
#include "metadata/import_edits.h"
#include "metadata/manifest.h"
#include "metadata/segment_limits.h"
#include "metadata/task_methods.h"

namespace sivf {
namespace {

// Repeating the publication is far cheaper than building the segments again.
constexpr int kMaxPublicationAttempts = 3;

// Returns an error with `code` if `absent_ids` has every holder of some part.
absl::Status CheckPartHolders(const proto::Job& job, const NodeIds& absent_ids,
                              absl::StatusCode code) {
  if (absent_ids.empty()) return absl::OkStatus();
  const std::set<NodeId> absent(absent_ids.begin(), absent_ids.end());
  for (const ImportParts* parts : {&job.parts(), &job.centroid_parts()}) {
    for (const proto::ImportPartInfo& part : *parts) {
      if (!absent.contains(part.node_id()) ||
          !(part.copy_node_id().empty() ||
            absent.contains(part.copy_node_id()))) {
        continue;
      }
      return {code, absl::StrFormat(
                        "part %d of the import is only on nodes that are down: "
                        "%s; repeat the import",
                        part.part_index(),
                        absl::StrJoin(GetPartHolders(part), ", "))};
    }
  }
  return absl::OkStatus();
}

// Returns `scope` for the steps that read the parts. They outlast a short
// absence of a part's holders, but stop retrying once those are lost, since
// later jobs wait.
Scope MakePartScope(Scope scope, const proto::Job& job) {
  struct Check {
    NodeIds lost_ids;
    absl::Status status;
  };
  scope.check_inputs = [&nodes = scope.term.GetNodes(), &job,
                        last = std::make_shared<Check>()] {
    if (NodeIds lost_ids = nodes.GetLostNodes(); lost_ids != last->lost_ids) {
      last->status =
          CheckPartHolders(job, lost_ids, absl::StatusCode::kDataLoss);
      last->lost_ids = std::move(lost_ids);
    }
    return last->status;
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
  std::vector<TaskInput> rows = co_await RunPlanning(
      scope.term, job.parts_size(),
      [&] { return SplitImportParts(job.parts(), UINT64_MAX); });
  std::vector<TaskInput> inputs =
      has_centroids ? SplitImportParts(job.centroid_parts(), UINT64_MAX)
                    : std::exchange(rows, {});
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
  rows.resize(1);
  SIVF_CO_ASSIGN_OR_RETURN(
      auto model, co_await BuildModel(scope, std::move(inputs.front()),
                                      list_count, std::move(rows.front())));
  const uint64_t trained_row_count = job.import_options().trained_row_count();
  if (model.has_value() && (has_centroids || trained_row_count != 0)) {
    model->set_trained_row_count(trained_row_count);
    model->set_has_imported_centroids(has_centroids);
  }
  co_return model;
}

// The writes during a restore may have trained a model, which must not displace
// the backup's.
bool IsRestoreBesideOtherModel(const proto::Job& job,
                               const proto::ModelInfo& model,
                               const proto::Manifest& manifest) {
  return !job.restore_token().empty() && !job.centroid_parts().empty() &&
         std::ranges::any_of(manifest.models(), [&](const auto& other) {
           return other.fingerprint() != model.fingerprint();
         });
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

Task<absl::StatusOr<Segments>> BuildRowRanges(const Scope& scope,
                                              const proto::Job& job,
                                              const PartSummary& parts,
                                              const proto::ModelInfo& model,
                                              uint64_t segment_rows) {
  const auto manifest = scope.term.GetManifest();
  const ZoneMap zones = scope.term.GetNodes().GetWorkerZones();
  BuildPlan plan{.model = model, .max_segment_rows = segment_rows};
  Placement placement = co_await RunPlanning(
      scope.term, job.parts_size() + manifest->segments_size(), [&] {
        plan.inputs = SplitImportParts(job.parts(), segment_rows);
        return Placement(*manifest, zones);
      });
  const Scope part_scope = MakePartScope(scope, job);
  SIVF_CO_ASSIGN_OR_RETURN(
      Segments segments,
      co_await BuildSegments(part_scope, std::move(plan), placement));
  if (!parts.may_repeat_ids) co_return segments;
  co_return co_await HideRepeatedIds(scope, std::move(segments), model);
}

// Yields the collection's present shards, with room for `imported`.
Task<absl::StatusOr<ShardPlan>> PlanPresentShards(const Term& term,
                                                  const ShardLayout& layout,
                                                  const ListSizes& imported) {
  std::vector<uint64_t> row_counts = imported.CountRows(layout.GetBoundaries());
  for (size_t i = 0; i < row_counts.size(); ++i) {
    row_counts[i] += layout.GetShards()[i].CountUnmarkedRows();
  }
  return PlaceCurrentShards(term, layout.GetBoundaries(),
                            std::move(row_counts));
}

// Builds the segments in the serving layout if the collection has one for
// `model`, or if the import determines it. In the latter case, adds it to
// `edit`.
Task<absl::StatusOr<Segments>> BuildImportedSegments(
    const Scope& scope, const proto::Job& job, const PartSummary& parts,
    const proto::ModelInfo& model, proto::CommitTransactions& edit) {
  Term& term = scope.term;
  const auto manifest = term.GetManifest();
  uint64_t segment_rows = manifest->settings().segment_rows();
  if (job.import_options().segment_rows() != 0) {
    segment_rows =
        std::min<uint64_t>(segment_rows, job.import_options().segment_rows());
  }
  const ShardLayout layout(*manifest);
  const uint64_t stored_row_count = CountUnmarkedRows(*manifest);
  const size_t shard_count =
      ChooseShardCount(manifest->settings(), model.list_count(),
                       stored_row_count + parts.row_count,
                       term.GetNodes().CountExpectedWorkers());
  // The fewer stored rows then move in the background.
  const bool divides_lists = parts.row_count > 2 * stored_row_count &&
                             shard_count > 1 && IsShardingAutomatic(*manifest);
  const bool has_current_model =
      manifest->current_fingerprint().empty() ||
      manifest->current_fingerprint() == model.fingerprint();
  if (!has_current_model || (!divides_lists && layout.GetShards().empty())) {
    co_return co_await BuildRowRanges(scope, job, parts, model, segment_rows);
  }

  const Scope part_scope = MakePartScope(scope, job);
  RowPartition partition(
      part_scope,
      co_await RunPlanning(term, job.parts_size(),
                           [&] { return MakeInputPerPart(job.parts()); }),
      model, parts.may_repeat_ids);
  SIVF_CO_RETURN_IF_ERROR(co_await partition.PrepareRuns());
  const ListSizes sizes(partition.GetListRowCounts());
  ShardPlan plan;
  if (divides_lists) {
    SIVF_CO_ASSIGN_OR_RETURN(
        plan,
        PlaceNewShards(term, model, DivideIntoShards(sizes, {}, shard_count)));
    *edit.mutable_shard_map() = plan.MakeShardMap();
  } else {
    SIVF_CO_ASSIGN_OR_RETURN(plan,
                             co_await PlanPresentShards(term, layout, sizes));
  }
  // One list has all rows.
  if (!plan.HasShards()) {
    co_return co_await BuildRowRanges(scope, job, parts, model, segment_rows);
  }
  co_return co_await BuildShardSegments(
      part_scope, plan, partition,
      std::min(segment_rows, GetMaxSegmentRowCount(manifest->settings())));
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

// The record has superseded the imported rows whose IDs were written after
// `rank_index`.
Task<absl::Status> HideTailRows(const Scope& scope, const Segments& imported,
                                const IdRanges& ids, LogIndex rank_index,
                                proto::CommitTransactions& edit) {
  const TailSnapshot tail =
      scope.term.GetCollection()->GetLatestSnapshot().tail;
  const bool has_candidate =
      co_await RunPlanning(scope.term, tail.GetRowCount(), [&] {
        bool is_found = false;
        tail.VisitRows([&](RowId id, LogIndex index, std::span<const float>) {
          is_found = is_found || (index <= rank_index && ids.Overlaps(id, id));
        });
        return is_found;
      });
  if (!has_candidate) co_return absl::OkStatus();
  SIVF_CO_ASSIGN_OR_RETURN(auto response, co_await RetryStep(scope, [&] {
                             return FindHiddenTailIds(scope, imported);
                           }));
  edit.mutable_hidden_tail_ids()->Swap(response.mutable_hidden_tail_ids());
  co_return absl::OkStatus();
}

Task<absl::Status> HideSegmentRows(const Transaction& transaction,
                                   const Segments& imported,
                                   const IdRanges& ids, bool replaces_no_rows,
                                   proto::CommitTransactions& edit) {
  SIVF_CO_ASSIGN_OR_RETURN(
      Segments targets,
      co_await SelectSegmentsWithIds(transaction.GetScope(),
                                     transaction.GetSegments(), ids));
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
                                   const IdRanges& ids,
                                   const proto::ModelInfo& model,
                                   proto::CommitTransactions edit) {
  job.ReportProgress("publishing the segments");
  SIVF_CO_ASSIGN_OR_RETURN(
      const auto transaction,
      co_await LockForJob(job, {.tail = true, .segments = true}));
  SIVF_CO_ASSIGN_OR_RETURN(built, co_await ApplyImportRecord(
                                      transaction->GetScope(), std::move(built),
                                      model, transaction->GetId()));
  const Segments& imported = built.segments;
  SIVF_CO_RETURN_IF_ERROR(job.CheckActive());
  const proto::Job& stored = *FindJob(*job.term.GetManifest(), job.job_id);
  const bool replaces_no_rows = stored.replaces_no_rows();
  const LogIndex rank_index =
      stored.has_import_record() ? GetRankIndex(stored) : transaction->GetId();
  // An incomplete record may lack the ID of any tail row.
  const LogIndex unrecorded_index = stored.import_record().lost_file_count() > 0
                                        ? transaction->GetId()
                                        : rank_index;
  SIVF_CO_RETURN_IF_ERROR(co_await HideSegmentRows(*transaction, imported, ids,
                                                   replaces_no_rows, edit));
  SIVF_CO_RETURN_IF_ERROR(co_await HideTailRows(
      transaction->GetScope(), imported, ids, unrecorded_index, edit));
  const auto manifest = job.term.GetManifest();
  if (manifest->current_fingerprint().empty()) {
    edit.set_current_fingerprint(model.fingerprint());
  }
  const Segments published = built.edited_segments.value_or(imported);
  if (!published.empty() || manifest->current_fingerprint().empty()) {
    AddModelToEdit(*manifest, model, edit);
  }
  edit.set_new_row_count(CountUnmarkedRows(published));
  transaction->AddSegments(published, edit);
  for (proto::SegmentInfo& segment : *edit.mutable_added_segments()) {
    segment.set_edit_index(built.edited_segments.has_value() ? 0 : rank_index);
  }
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
  SIVF_CO_RETURN_IF_ERROR(CheckPartHolders(job, term.GetNodes().GetLostNodes(),
                                           absl::StatusCode::kDataLoss));
  SIVF_CO_RETURN_IF_ERROR(CheckPartHolders(
      job, term.GetNodes().GetAbsentNodes(0s), absl::StatusCode::kUnavailable));
  SIVF_CO_ASSIGN_OR_RETURN(const Scope scope,
                           co_await BeginAttempt(job_scope, job));
  const Scope part_scope = MakePartScope(scope, job);
  SIVF_CO_ASSIGN_OR_RETURN(const auto model,
                           co_await ChooseModel(part_scope, job));
  if (!model.has_value()) co_return absl::OkStatus();
  if (IsRestoreBesideOtherModel(job, *model, *term.GetManifest())) {
    SIVF_CO_RETURN_IF_ERROR(co_await ReplaceModels(scope, *model));
  }

  const PartSummary parts = co_await RunPlanning(
      term, job.parts_size(), [&] { return SummarizeParts(job.parts()); });
  proto::CommitTransactions edit;
  SIVF_CO_ASSIGN_OR_RETURN(
      Segments segments,
      co_await BuildImportedSegments(scope, job, parts, *model, edit));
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
        built, co_await ApplyImportRecord(
                   scope, std::move(built), *model,
                   term.GetCollection()->GetLatestSnapshot().index));
  }

  for (int attempt = 1;; ++attempt) {
    const absl::Status status =
        co_await PublishSegments(scope, built, parts.ids, *model, edit);
    SIVF_CO_RETURN_IF_ERROR(scope.CheckActive());
    if (FindJob(*term.GetManifest(), job.job_id())->is_published()) {
      co_return absl::OkStatus();
    }
    if (attempt == kMaxPublicationAttempts) co_return status;
  }
}

}  // namespace sivf
