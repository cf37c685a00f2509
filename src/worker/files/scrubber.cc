#include "worker/files/scrubber.h"

#include <algorithm>
#include <vector>

namespace sivf {
namespace {

// A pass over no files does not suspend, so the wait between passes must.
constexpr Duration kMinScrubPeriod = 100ms;

std::vector<proto::FileReference> ListIntactFiles(
    const CollectionContext& context) {
  std::vector<proto::FileReference> files;
  const auto add_if_intact = [&](const proto::FileReference& file) {
    if (context.cache.IsIntact(file)) files.push_back(file);
  };
  const auto manifest = context.GetLatestManifest();
  for (const proto::ModelInfo& model : manifest->models()) {
    add_if_intact(model.file());
  }
  for (const proto::SegmentInfo& segment : manifest->segments()) {
    add_if_intact(segment.file());
    add_if_intact(segment.delete_bitmap());
  }
  return files;
}

}  // namespace

Task<> RunScrubber(std::shared_ptr<CollectionContext> context,
                   WorkerOptions options) {
  EventLoop& loop = context->node.loop;
  // A random phase, so that nodes started together do not scrub together.
  MonotonicTime next_scrub_time =
      loop.GetTime() +
      Duration(loop.GenerateRandomBits() % (options.scrub_period.count() + 1));
  while (!context->collection->IsClosed()) {
    // Unlike a sleep, this wait ends when the collection is closed.
    if (loop.GetTime() < next_scrub_time) {
      co_await context->collection->WaitForManifestChange(next_scrub_time);
      continue;
    }
    Throttle throttle = context->MakeThrottle(options.scrub_bytes_per_second);
    for (const proto::FileReference& file : ListIntactFiles(*context)) {
      const absl::Status status =
          co_await context->store.ScrubFile(file, throttle);
      if (context->collection->IsClosed()) co_return;
      if (!status.ok()) context->cache.ReportCorruption(file, status);
    }
    next_scrub_time =
        loop.GetTime() + std::max(options.scrub_period, kMinScrubPeriod);
  }
}

}  // namespace sivf
