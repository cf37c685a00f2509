#include "metadata/snapshot_pins.h"

#include "metadata/manifest.h"

namespace sivf {

void UpdateSnapshotPins(const Snapshot& latest, SnapshotPins& pins) {
  const auto is_downloading = [&](LogIndex job_id) {
    const proto::Job* job = FindJob(*latest.manifest, job_id);
    return job != nullptr && job->state() == proto::Job::DOWNLOADING;
  };
  std::erase_if(pins,
                [&](const auto& pin) { return !is_downloading(pin.first); });
  if (is_downloading(latest.index)) pins.emplace(latest.index, latest);
}

}  // namespace sivf
