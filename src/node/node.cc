#include "node/node.h"

#include <functional>

#include "base/logging.h"
#include "cluster/catalog.h"

namespace sivf {
namespace {

LogOptions MakeLogOptions(const NodeOptions& options) {
  LogOptions log_options = options.log;
  log_options.scrub_period = options.worker.scrub_period;
  return log_options;
}

}  // namespace

Node::Node(const NodeContext& context, const NodeOptions& options)
    : directory_(ClusterDirectory::Start(context, options.registration)),
      registry_(context, *directory_, MakeLogOptions(options)),
      worker_(Worker::Start(context, *directory_, registry_, options.worker)),
      coordinator_(context, *directory_, registry_, *worker_, *worker_,
                   std::bind_front(&Worker::CheckReadiness, worker_.get()),
                   std::bind_front(&Worker::CheckImportParts, worker_.get()),
                   options.coordinator),
      controller_(Controller::Start(
          context, *directory_, registry_,
          std::bind_front(&Coordinator::MeasureCalibrationTrials,
                          &coordinator_),
          options.controller)) {
  directory_->GetCatalog().SetRepairDelay(options.controller.repair_delay);
}

Task<> Node::HandOver(MonotonicTime deadline) {
  directory_->SetControllerCandidacy(false);
  const absl::Status status =
      co_await registry_.GetLogService().HandOverLogs(deadline);
  if (!status.ok()) {
    LogWarning("exiting without a handover: %s", GetMessage(status));
  }
}

}  // namespace sivf
