#include "controller/fold_pacer.h"

#include <algorithm>
#include <map>

#include "controller/steps/step_runner.h"
#include "metadata/manifest.h"
#include "metadata/manifest_delta.h"

namespace sivf {
namespace {

// A worker keeps the bytes of a file's attributes, and their columns.
constexpr uint64_t kMemoryBytesPerFileByte = 2;

// Returns the most memory that one worker has in replaced bitmap files.
uint64_t EstimateReplacedBytes(const proto::Manifest& previous,
                               const proto::Manifest& current) {
  std::map<NodeId, uint64_t> byte_counts;
  uint64_t max_byte_count = 0;
  const ManifestDelta delta = ComputeManifestDelta(previous, current);
  for (const proto::SegmentInfo* segment : delta.removed) {
    const proto::FileReference& file = segment->delete_bitmap();
    const auto* updated = FindSegment(current, segment->segment_id());
    if (updated == nullptr ||
        updated->delete_bitmap().nonce() == file.nonce()) {
      continue;
    }
    for (const NodeId& node_id : segment->node_ids()) {
      max_byte_count =
          std::max(max_byte_count, byte_counts[node_id] += file.byte_count());
    }
  }
  return kMemoryBytesPerFileByte * max_byte_count;
}

}  // namespace

Task<absl::Status> FoldPacer::operator()(Term& term) {
  EventLoop& loop = term.GetLoop();
  std::erase_if(replaced_files_, [&](const ReplacedFiles& files) {
    return files.removal_time <= loop.GetTime();
  });
  uint64_t byte_count = 0;
  for (const ReplacedFiles& files : replaced_files_) {
    byte_count += files.byte_count;
  }
  if (byte_count > max_replaced_bytes_) co_return absl::OkStatus();
  const auto previous = term.GetManifest();
  const absl::Status status = co_await fold_(term);
  const auto current = term.GetManifest();
  if (current != previous && !current->settings().attributes().empty()) {
    replaced_files_.push_back({loop.GetTime() + kGarbageCollectionDelay,
                               EstimateReplacedBytes(*previous, *current)});
  }
  co_return status;
}

}  // namespace sivf
