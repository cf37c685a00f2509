#include "quarantine/quarantine_monitor.h"

#include <utility>

#include "base/async.h"
#include "base/logging.h"

namespace sivf {
namespace {

constexpr Duration kPollInterval = 2s;

// A restart loses up to this much of each entry's age.
constexpr Duration kAgingInterval = 10min;

}  // namespace

Task<absl::Status> SetFilesAside(const NodeContext& node,
                                 SetAsideRequest request) {
  request.nonce = node.loop.GenerateRandomBits();
  co_return co_await RunOn(node.loop, node.disk_executor, [&] {
    return Quarantine(node.file_system, node.data_directory).SetAside(request);
  });
}

QuarantineMonitor::QuarantineMonitor(NodeContext node)
    : node_(std::move(node)) {
  Spawn(node_.loop, Run());
}

Task<> QuarantineMonitor::Run() {
  const Quarantine quarantine(node_.file_system, node_.data_directory);
  // Of the last poll. An error may leave an incomplete entry, as a crash does.
  std::optional<absl::Status> previous_status;
  MonotonicTime aging_time = node_.loop.GetTime();
  while (true) {
    const Duration elapsed = node_.loop.GetTime() - aging_time;
    const bool is_aging_due = elapsed >= kAgingInterval;
    if (is_aging_due) aging_time += elapsed;
    absl::Status status;
    auto entries = co_await RunOn(node_.loop, node_.disk_executor, [&] {
      if (previous_status != absl::OkStatus()) {
        status = quarantine.RemoveIncompleteEntries();
      }
      if (is_aging_due) {
        status.Update(quarantine.AdvanceAges(absl::FromChrono(elapsed)));
      }
      status.Update(quarantine.RemoveExpiringEntries(/*is_disk_full=*/false));
      return quarantine.ListEntries();
    });
    status.Update(entries.status());
    if (entries.ok()) entries_ = *std::move(entries);
    if (!status.ok() && status != previous_status) {
      LogWarning("maintaining the quarantine: %s", GetMessage(status));
    }
    previous_status = std::move(status);
    co_await SleepFor(node_.loop, kPollInterval);
  }
}

}  // namespace sivf
