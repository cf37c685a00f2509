#include "controller/procedures/record_move.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "controller/steps/transaction.h"
#include "controller/steps/worker_calls.h"
#include "metadata/task_methods.h"

namespace sivf {
namespace {

// Returns the new holders of `file`, or nothing if it needs no move, has no
// live holder or has too few destinations.
std::optional<NodeIds> PlanHolders(const Term& term,
                                   const proto::ImportRecordFile& file,
                                   const NodeIds& departing_ids) {
  const NodeTracker& nodes = term.GetNodes();
  NodeIds holders(file.node_ids().begin(), file.node_ids().end());
  const size_t holder_count = holders.size();
  const auto is_live = [&](const NodeId& id) { return nodes.IsLive(id); };
  const auto is_departing = [&](const NodeId& id) {
    return ContainsNode(departing_ids, id);
  };
  if (std::ranges::none_of(holders, is_live) ||
      std::erase_if(holders, is_departing) == 0) {
    return std::nullopt;
  }
  holders =
      Placement({}, nodes.GetWorkerZones())
          .ChooseHolders(std::move(holders), holder_count, 0,
                         nodes.SelectResponsive(nodes.GetLiveWorkers(), 0));
  if (holders.size() < holder_count) return std::nullopt;
  return holders;
}

// The open transaction keeps the new holders from collecting their copies.
Task<absl::Status> MoveFile(Term& term, LogIndex job_id,
                            const proto::ImportRecordFile& file,
                            const NodeIds& holders) {
  SIVF_CO_ASSIGN_OR_RETURN(const auto transaction,
                           co_await LockSegments(term, {}));
  const Scope& scope = transaction->GetScope();
  proto::InstallFilesRequest install;
  *install.add_record_files() = file;
  for (const NodeId& node_id : holders) {
    if (std::ranges::count(file.node_ids(), node_id) > 0) continue;
    SIVF_CO_RETURN_IF_ERROR(
        (co_await CallWorker(scope, node_id, kInstallFiles, install,
                             EstimateTaskTimeout(scope, 0, 0)))
            .status());
  }
  proto::Command command;
  proto::ExtendImportRecord& edit = *command.mutable_extend_import_record();
  edit.set_job_id(job_id);
  (*edit.add_files() = file)
      .mutable_node_ids()
      ->Assign(holders.begin(), holders.end());
  SIVF_CO_RETURN_IF_ERROR((co_await term.Propose(std::move(command))).status());
  co_return co_await AbortTransaction(term, transaction->GetId());
}

}  // namespace

Task<absl::Status> MoveRecordFiles(Term& term) {
  const auto manifest = term.GetManifest();
  absl::Status status;
  for (const proto::Job& job : manifest->jobs()) {
    if (job.import_record().files().empty()) continue;
    NodeIds departing_ids = term.GetNodes().GetLostNodes();
    for (const NodeId& node_id : term.GetNodes().GetDrainingNodes()) {
      departing_ids.push_back(node_id);
    }
    for (const proto::ImportRecordFile& file : job.import_record().files()) {
      const std::optional<NodeIds> holders =
          PlanHolders(term, file, departing_ids);
      if (!holders.has_value()) continue;
      status.Update(co_await MoveFile(term, job.job_id(), file, *holders));
    }
  }
  co_return status;
}

}  // namespace sivf
