#include "worker/page_cache_warmer.h"

#include <algorithm>

#include "base/async.h"

namespace sivf {
namespace {

constexpr Duration kPollInterval = 50ms;
// Bounds how long other disk work waits for the slot.
constexpr size_t kStepByteCount = size_t{16} << 20;

}  // namespace

Task<> WarmPageCache(std::shared_ptr<CollectionContext> context,
                     std::shared_ptr<const Reconciler> reconciler) {
  Collection& collection = *context->collection;
  while (!collection.GetLog().GetStatus().is_caught_up ||
         !reconciler->CheckReadiness().ok()) {
    co_await SleepFor(context->node.loop, kPollInterval);
    if (collection.IsClosed()) co_return;
  }
  const auto manifest = context->GetLatestManifest();
  for (const proto::SegmentInfo& info : manifest->segments()) {
    const size_t step_row_count =
        kStepByteCount / (manifest->settings().dimension() * sizeof(float));
    for (size_t begin = 0; begin < info.row_count(); begin += step_row_count) {
      const auto live = context->cache.GetLoadedSegment(info);
      if (!live.ok() || collection.IsClosed()) break;
      const size_t end =
          std::min<size_t>(begin + step_row_count, info.row_count());
      co_await context->store.RunOnDisk(
          [&] { live->segment->PrefetchRows(begin, end); });
    }
  }
}

}  // namespace sivf
