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

// The most memory that one worker has in the bitmap files of some segments.
class BitmapMemory {
 public:
  void AddSegment(const proto::SegmentInfo& segment) {
    for (const NodeId& node_id : segment.node_ids()) {
      byte_counts_[node_id] +=
          kMemoryBytesPerFileByte * segment.delete_bitmap().byte_count();
      max_byte_count_ = std::max(max_byte_count_, byte_counts_[node_id]);
    }
  }

  uint64_t GetMaxByteCount() const { return max_byte_count_; }

 private:
  std::map<NodeId, uint64_t> byte_counts_;
  uint64_t max_byte_count_ = 0;
};

uint64_t EstimateReplacedBytes(const proto::Manifest& previous,
                               const proto::Manifest& current) {
  BitmapMemory memory;
  const ManifestDelta delta = ComputeManifestDelta(previous, current);
  for (const proto::SegmentInfo* segment : delta.removed) {
    const proto::FileReference& file = segment->delete_bitmap();
    const auto* updated = FindSegment(current, segment->segment_id());
    if (updated == nullptr ||
        updated->delete_bitmap().nonce() == file.nonce()) {
      continue;
    }
    memory.AddSegment(*segment);
  }
  return memory.GetMaxByteCount();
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

Segments LimitFoldInputs(Segments inputs, uint64_t max_replaced_bytes) {
  BitmapMemory memory;
  for (size_t i = 0; i < inputs.size(); ++i) {
    memory.AddSegment(inputs[i]);
    if (memory.GetMaxByteCount() > max_replaced_bytes) {
      inputs.resize(std::max<size_t>(i, 1));
    }
  }
  return inputs;
}

}  // namespace sivf
