// The Coordinator's methods for operators.

#include <algorithm>
#include <utility>

#include "base/async.h"
#include "cluster/catalog.h"
#include "coordinator/admin/collection_recovery.h"
#include "coordinator/coordinator.h"
#include "coordinator/fresh_read.h"
#include "coordinator/recall/level_searches.h"
#include "coordinator/recall/recall_measurement.h"

namespace sivf {
namespace {

constexpr Duration kDiskPollInterval = 1s;

// Gives up the catalog's absent voters after `recoveries`.
Task<absl::Status> RecoverCatalog(
    Catalog& catalog, const std::vector<CollectionRecovery>& recoveries,
    bool are_nodes_stopped, MonotonicTime deadline) {
  bool has_report = false;
  for (const CollectionRecovery& recovery : recoveries) {
    // A former replica still serves, or may.
    if (absl::IsFailedPrecondition(recovery.error)) co_return absl::OkStatus();
    has_report |= !recovery.error.ok() ||
                  recovery.last_kept_version.has_value() ||
                  !recovery.discarded_segments.empty() ||
                  recovery.lost_record_file_count > 0;
  }
  const absl::Status status = co_await catalog.WaitForLiveNodes(deadline);
  if (status.ok() || are_nodes_stopped) {
    co_return co_await catalog.ReplaceAbsentVoters(deadline);
  }
  // The absent majority may be serving. A refusal would hide a loss's report.
  co_return has_report ? absl::OkStatus()
                       : absl::InvalidArgumentError(status.message());
}

}  // namespace

Service::Result<std::vector<CollectionRecovery>> Coordinator::RecoverCluster(
    bool are_nodes_stopped) {
  SIVF_CO_RETURN_IF_ERROR(
      co_await registry_.RefreshCatalog(GetRequestDeadline()));
  std::vector<Task<CollectionRecovery>> tasks;
  for (const auto& [id, collection] : registry_.GetCollections()) {
    tasks.push_back(
        RecoverCollection(context_, directory_, collection, are_nodes_stopped));
  }
  std::vector<CollectionRecovery> recoveries =
      co_await WaitForAll(context_.loop, std::move(tasks));
  SIVF_CO_RETURN_IF_ERROR(co_await RecoverCatalog(directory_.GetCatalog(),
                                                  recoveries, are_nodes_stopped,
                                                  GetRequestDeadline()));
  std::ranges::sort(recoveries, {}, &CollectionRecovery::name);
  co_return recoveries;
}

Service::Result<RecallResult> Coordinator::MeasureRecall(
    std::string name, RecallRequest request) {
  if (is_measuring_recall_) {
    co_return absl::ResourceExhaustedError(
        "this node is already measuring recall");
  }
  const MonotonicTime deadline = context_.loop.GetTime() + kMaxSearchTimeout;
  std::shared_ptr<const ClusterView> view;
  is_measuring_recall_ = true;
  auto result = co_await CallWithCollection(
      name, deadline, [&](const CollectionPointer& collection) {
        return ReadFreshSnapshot(
            fanout_, *collection, deadline, [&](const ReadScope& scope) {
              view = directory_.GetView();
              return MeasureSnapshotRecall(context_, *view, search_context_,
                                           scope, request);
            });
      });
  is_measuring_recall_ = false;
  co_return result;
}

Service::Result<CalibrationTrials> Coordinator::MeasureCalibrationTrials(
    std::shared_ptr<Collection> collection, CalibrationBatch batch) {
  co_return co_await ReadFreshSnapshot(
      fanout_, *collection, context_.loop.GetTime() + kMaxSearchTimeout,
      [&](const ReadScope& scope) {
        return RunCalibrationTrials(search_context_, scope, batch);
      },
      ReadKind::kMetadata);
}

Task<> Coordinator::MonitorDiskSpace() {
  while (true) {
    const absl::StatusOr<DiskSpace> space =
        co_await RunOn(context_.loop, context_.disk_executor, [this] {
          return context_.file_system.GetDiskSpace(context_.data_directory);
        });
    available_disk_bytes_ =
        space.ok() ? std::optional(space->available_bytes) : std::nullopt;
    co_await SleepFor(context_.loop, kDiskPollInterval);
  }
}

}  // namespace sivf
