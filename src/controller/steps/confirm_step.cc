#include "controller/steps/confirm_step.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "absl/strings/str_join.h"
#include "controller/steps/install_step.h"
#include "controller/steps/worker_calls.h"
#include "metadata/manifest.h"

namespace sivf {
namespace {

using Holders = google::protobuf::RepeatedPtrField<NodeId>;

bool IsActiveWorker(const Term& term, const NodeId& node_id) {
  const auto view = term.GetContext().directory.GetView();
  const auto member = view->members.find(node_id);
  return member != view->members.end() && member->second.AcceptsSegments();
}

// `published` is the segment's entry in the manifest, or null. A drain counts
// that entry, so its holders may stay until repair moves their copies.
bool IsEligible(const Term& term, const NodeId& node_id,
                const proto::SegmentInfo* published) {
  return term.GetNodes().IsLive(node_id) &&
         (IsActiveWorker(term, node_id) ||
          (published != nullptr && IsHolder(*published, node_id)));
}

NodeIds SelectLiveNodes(const Term& term, const Holders& holders) {
  NodeIds node_ids(holders.begin(), holders.end());
  std::erase_if(node_ids,
                [&](const NodeId& id) { return !term.GetNodes().IsLive(id); });
  return node_ids;
}

// Requires that the segment of `update` is locked.
const proto::SegmentInfo& GetPublishedSegment(
    const Term& term, const proto::SegmentInfo& update) {
  return *FindSegment(*term.GetManifest(), update.segment_id());
}

bool HasNewBitmap(const proto::SegmentInfo& update,
                  const proto::SegmentInfo& published) {
  return update.delete_bitmap().nonce() != published.delete_bitmap().nonce();
}

bool IsMove(const proto::SegmentInfo& update,
            const proto::SegmentInfo& published) {
  return !HasNewBitmap(update, published) &&
         !std::ranges::is_permutation(update.node_ids(), published.node_ids());
}

// The copies that one attempt of ConfirmFiles installs.
class ConfirmationPlan {
 public:
  explicit ConfirmationPlan(const Term& term)
      : term_(term),
        replication_factor_(
            term.GetManifest()->settings().replication_factor()),
        workers_(term.GetNodes().SelectResponsive(
            term.GetNodes().GetLiveWorkers(), replication_factor_)),
        placement_(*term.GetManifest(), term.GetNodes().GetWorkerZones()) {}

  // Replaces the holders of `edit` that are not eligible.
  absl::Status AddEdit(proto::CommitTransactions& edit) {
    for (const proto::SegmentInfo& segment : edit.added_segments()) {
      placement_.AddSegment(GetHolders(segment), segment.row_count());
    }
    for (proto::SegmentInfo& segment : *edit.mutable_added_segments()) {
      SIVF_RETURN_IF_ERROR(AddSegment(segment, nullptr));
    }
    for (proto::SegmentInfo& update : *edit.mutable_updated_segments()) {
      const proto::SegmentInfo& published = GetPublishedSegment(term_, update);
      if (HasNewBitmap(update, published)) {
        SIVF_RETURN_IF_ERROR(AddSegment(update, &published));
      } else if (IsMove(update, published)) {
        segments_.push_back(
            {published, SelectLiveNodes(term_, update.node_ids())});
      }
    }
    for (auto& extension : *edit.mutable_earlier_imports()) {
      for (proto::ImportRecordFile& file : *extension.mutable_files()) {
        SIVF_ASSIGN_OR_RETURN(const NodeIds holders,
                              ReplaceHolders(file.node_ids(), 0, nullptr));
        record_files_.push_back({file, holders});
        file.mutable_node_ids()->Assign(holders.begin(), holders.end());
      }
    }
    return absl::OkStatus();
  }

  Task<absl::Status> InstallCopies(const Scope& scope,
                                   InstallOptions options) const {
    SIVF_CO_RETURN_IF_ERROR(
        (co_await InstallSegments(scope, segments_, options)).status());
    co_return co_await InstallRecordFiles(scope, record_files_);
  }

 private:
  absl::Status AddSegment(proto::SegmentInfo& segment,
                          const proto::SegmentInfo* published) {
    SIVF_ASSIGN_OR_RETURN(
        const NodeIds holders,
        ReplaceHolders(segment.node_ids(), segment.row_count(), published));
    placement_.RemoveSegment(GetHolders(segment), segment.row_count());
    placement_.AddSegment(holders, segment.row_count());
    segments_.push_back({segment, holders});
    segment.mutable_node_ids()->Assign(holders.begin(), holders.end());
    return absl::OkStatus();
  }

  absl::StatusOr<NodeIds> ReplaceHolders(
      const Holders& previous, uint64_t row_count,
      const proto::SegmentInfo* published) const {
    NodeIds holders = SelectLiveNodes(term_, previous);
    if (holders.empty()) {
      return absl::UnavailableError(absl::StrFormat(
          "no holder of an unpublished file is live; its holders are %s",
          absl::StrJoin(previous, ", ")));
    }
    std::erase_if(holders, [&](const NodeId& node_id) {
      return !IsEligible(term_, node_id, published);
    });
    const size_t holder_count =
        std::min<size_t>(previous.size(), replication_factor_);
    holders = placement_.ChooseHolders(std::move(holders), holder_count,
                                       row_count, workers_);
    if (holders.size() >= holder_count) return holders;
    return absl::UnavailableError(absl::StrFormat(
        "%d workers can hold an unpublished file, expected at least %d",
        holders.size(), holder_count));
  }

  const Term& term_;
  const size_t replication_factor_;
  const NodeIds workers_;
  Placement placement_;
  std::vector<SegmentCopy> segments_;
  std::vector<RecordFileCopy> record_files_;
};

Task<absl::StatusOr<proto::CommitTransactions>> TryConfirmFiles(
    const Scope& scope, proto::CommitTransactions edit) {
  ConfirmationPlan plan(scope.term);
  SIVF_CO_RETURN_IF_ERROR(plan.AddEdit(edit));
  InstallOptions options;
  for (const proto::ModelInfo& model : edit.added_models()) {
    SIVF_CO_RETURN_IF_ERROR(co_await InstallModel(scope, model));
    options.model = &model;
  }
  SIVF_CO_RETURN_IF_ERROR(co_await plan.InstallCopies(scope, options));
  co_return edit;
}

}  // namespace

bool HasEligibleHolders(const Term& term,
                        const proto::CommitTransactions& edit) {
  const auto are_eligible = [&](const Holders& holders,
                                const proto::SegmentInfo* published) {
    return std::ranges::all_of(holders, [&](const NodeId& node_id) {
      return IsEligible(term, node_id, published);
    });
  };
  for (const proto::SegmentInfo& segment : edit.added_segments()) {
    if (!are_eligible(segment.node_ids(), nullptr)) return false;
  }
  for (const proto::SegmentInfo& update : edit.updated_segments()) {
    const proto::SegmentInfo& published = GetPublishedSegment(term, update);
    if (HasNewBitmap(update, published) &&
        !are_eligible(update.node_ids(), &published)) {
      return false;
    }
  }
  for (const proto::ExtendImportRecord& extension : edit.earlier_imports()) {
    for (const proto::ImportRecordFile& file : extension.files()) {
      if (!are_eligible(file.node_ids(), nullptr)) return false;
    }
  }
  return true;
}

absl::Status CheckMoves(const Term& term,
                        const proto::CommitTransactions& edit) {
  const size_t replication_factor =
      term.GetManifest()->settings().replication_factor();
  for (const proto::SegmentInfo& update : edit.updated_segments()) {
    const proto::SegmentInfo& published = GetPublishedSegment(term, update);
    if (!IsMove(update, published)) continue;
    for (const NodeId& node_id : update.node_ids()) {
      if (!IsHolder(published, node_id) &&
          !IsEligible(term, node_id, nullptr)) {
        return absl::AbortedError(absl::StrFormat(
            "node %s, the destination of segment %d, is absent or draining",
            node_id, update.segment_id()));
      }
    }
    const size_t live_count = SelectLiveNodes(term, update.node_ids()).size();
    const size_t min_live_count = std::min(
        SelectLiveNodes(term, published.node_ids()).size(), replication_factor);
    if (live_count < min_live_count) {
      return absl::AbortedError(absl::StrFormat(
          "a move leaves segment %d with %d live holders, expected at least %d",
          update.segment_id(), live_count, min_live_count));
    }
  }
  return absl::OkStatus();
}

Task<absl::StatusOr<proto::CommitTransactions>> ConfirmFiles(
    const Scope& scope, const proto::CommitTransactions& edit) {
  co_return co_await RetryStep(scope,
                               [&] { return TryConfirmFiles(scope, edit); });
}

}  // namespace sivf
