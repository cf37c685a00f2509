#include "controller/term.h"

#include <algorithm>
#include <utility>

#include "controller/policy/training_policy.h"
#include "metadata/manifest.h"

namespace sivf {

bool ControllerContext::IsElected() const {
  const std::shared_ptr<const ClusterView> view = directory.GetView();
  return view != nullptr && view->controller_node_id == node_id;
}

Term::Term(ControllerContext& context, std::shared_ptr<Collection> collection,
           LogIndex token)
    : context_(context),
      collection_(std::move(collection)),
      token_(token),
      nodes_(context.nodes, collection_->GetId()) {}

bool Term::IsActive() {
  is_active_ = is_active_ && context_.IsElected() && !collection_->IsClosed() &&
               !GetManifest()->is_dropped() &&
               GetManifest()->controller_token() == token_ &&
               collection_->CheckHistory(token_).ok();
  return is_active_;
}

std::shared_ptr<const proto::Manifest> Term::GetManifest() const {
  return collection_->GetLatestSnapshot().manifest;
}

Task<absl::StatusOr<LogIndex>> Term::Propose(proto::Command command) {
  // A forced recovery keeps the token and the open transactions, whose outputs
  // may reflect discarded entries.
  if (!collection_->CheckHistory(token_).ok()) {
    co_return absl::PermissionDeniedError(
        "a forced recovery has ended the controller's term");
  }
  command.set_controller_token(token_);
  co_return co_await collection_->Propose(
      command, GetLoop().GetTime() + kProposalTimeout);
}

Task<absl::Status> Term::RefreshAddresses() {
  while (refreshed_restart_index_ < GetManifest()->restart_index()) {
    const LogIndex restart_index = GetManifest()->restart_index();
    SIVF_CO_RETURN_IF_ERROR(co_await context_.directory.RefreshView(
        GetLoop().GetTime() + kProposalTimeout));
    refreshed_restart_index_ =
        std::max(refreshed_restart_index_, restart_index);
    address_index_ = collection_->GetLatestSnapshot().index;
  }
  co_return absl::OkStatus();
}

absl::Status Scope::CheckActive() const {
  if (!term.IsActive()) {
    return absl::AbortedError("this node no longer controls the collection");
  }
  for (const LogIndex id : {owner_id, job_id}) {
    if (id != 0 && !IsOwnerActive(*term.GetManifest(), id)) {
      return absl::AbortedError(
          absl::StrFormat("transaction or job %d has ended", id));
    }
  }
  if (yields_to_jobs && FindNextJob(*term.GetManifest()) != nullptr) {
    return absl::AbortedError("a job is waiting");
  }
  return check_inputs ? check_inputs() : absl::OkStatus();
}

void Scope::ReportProgress(std::string progress) const {
  if (job_id != 0) {
    term.GetJobProgress() =
        std::move(progress.insert(0, term.GetRewriteState().step_label));
  }
}

}  // namespace sivf
