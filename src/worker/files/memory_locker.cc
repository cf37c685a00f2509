#include "worker/files/memory_locker.h"

#include <map>
#include <optional>
#include <utility>

#include "base/logging.h"
#include "metadata/manifest_delta.h"

namespace sivf {
namespace {

constexpr Duration kPollInterval = 1s;

}  // namespace

Task<> RunMemoryLocker(std::shared_ptr<CollectionContext> context,
                       Semaphore locked_bytes) {
  const NodeContext& node = context->node;
  // A lock ends with the segment's mapping.
  std::map<std::weak_ptr<const Segment>, Semaphore::Permit, std::owner_less<>>
      permits;
  HeldSegments held_segments(node.node_id);
  bool has_warned = false;
  while (!context->collection->IsClosed()) {
    std::erase_if(permits,
                  [](const auto& entry) { return entry.first.expired(); });
    for (const auto* held :
         held_segments.ListSegments(context->GetLatestManifest())) {
      const proto::SegmentInfo& info = *held;
      if (!context->cache.IsIntact(info.file())) continue;
      const auto live = context->cache.GetLoadedSegment(info);
      if (!live.ok() || permits.contains(live->segment)) continue;
      std::optional<Semaphore::Permit> permit =
          locked_bytes.TryAcquire(info.file().byte_count());
      if (!permit.has_value()) continue;
      permits.emplace(live->segment, *std::move(permit));
      const absl::Status status = co_await context->store.RunOnDisk(
          [&] { return live->segment->LockRows(); });
      if (!status.ok() && !std::exchange(has_warned, true)) {
        LogWarning("segment %d stays evictable; check RLIMIT_MEMLOCK: %s",
                   info.segment_id(), GetMessage(status));
      }
    }
    co_await SleepFor(node.loop, kPollInterval);
  }
}

}  // namespace sivf
