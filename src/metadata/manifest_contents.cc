#include "metadata/manifest_contents.h"

#include <algorithm>
#include <utility>

#include "base/status.h"
#include "metadata/edit_history.h"
#include "metadata/manifest.h"

namespace sivf {
namespace {

template <typename Message, typename Table>
void MoveMessages(google::protobuf::RepeatedPtrField<Message>& field,
                  Table& table) {
  for (Message& message : field) table.PutMessage(std::move(message));
  field.DeleteSubrange(0, field.size());
}

template <typename Message>
void RemoveLentMessages(google::protobuf::RepeatedPtrField<Message>& field) {
  field.UnsafeArenaExtractSubrange(0, field.size(), nullptr);
}

// The deleter of an assembled manifest. It owns the messages that the manifest
// borrows.
struct ManifestOwner {
  void operator()(proto::Manifest* manifest) const {
    RemoveLentMessages(*manifest->mutable_segments());
    for (proto::Job& job : *manifest->mutable_jobs()) {
      RemoveLentMessages(*job.mutable_parts());
      RemoveLentMessages(*job.mutable_centroid_parts());
    }
    static_cast<void>(manifest->unsafe_arena_release_calibration());
    delete manifest;
  }

  ManifestContents contents;
  SegmentTotals segment_totals;
};

void MoveSharedFields(ManifestContents& contents) {
  proto::Manifest& header = contents.header;
  MoveMessages(*header.mutable_segments(), contents.segments);
  if (header.has_calibration()) {
    contents.calibration.reset(header.release_calibration());
  }
  for (proto::Job& job : *header.mutable_jobs()) {
    if (job.parts().empty() && job.centroid_parts().empty()) continue;
    ImportPartTables& tables = contents.import_parts[job.job_id()];
    MoveMessages(*job.mutable_parts(), tables.parts);
    MoveMessages(*job.mutable_centroid_parts(), tables.centroid_parts);
  }
  std::erase_if(contents.import_parts, [&](const auto& entry) {
    const proto::Job* job = FindJob(header, entry.first);
    return job == nullptr || IsFinished(*job);
  });
}

void AddFingerprint(std::string_view fingerprint,
                    std::vector<std::string_view>& fingerprints) {
  if (std::ranges::find(fingerprints, fingerprint) == fingerprints.end()) {
    fingerprints.push_back(fingerprint);
  }
}

}  // namespace

void SegmentTotals::Add(const proto::SegmentInfo& segment) {
  row_count += segment.row_count();
  deleted_row_count += segment.deleted_row_count();
  min_base_index = std::min(min_base_index, segment.base_index());
  min_edit_index = std::min(min_edit_index, GetEditIndex(segment));
  AddFingerprint(segment.fingerprint(), fingerprints);
}

void SegmentTotals::Add(const SegmentTotals& other) {
  row_count += other.row_count;
  deleted_row_count += other.deleted_row_count;
  min_base_index = std::min(min_base_index, other.min_base_index);
  min_edit_index = std::min(min_edit_index, other.min_edit_index);
  for (const std::string_view fingerprint : other.fingerprints) {
    AddFingerprint(fingerprint, fingerprints);
  }
}

uint64_t ManifestContents::GetByteCount() const {
  uint64_t byte_count = header.ByteSizeLong() + segments.GetByteCount();
  if (calibration != nullptr) {
    byte_count += GetFieldByteCount(calibration->ByteSizeLong());
  }
  for (const auto& [job_id, tables] : import_parts) {
    const uint64_t job_bytes = FindJob(header, job_id)->ByteSizeLong();
    byte_count += GetFieldByteCount(job_bytes + tables.parts.GetByteCount() +
                                    tables.centroid_parts.GetByteCount()) -
                  GetFieldByteCount(job_bytes);
  }
  return byte_count;
}

std::shared_ptr<const proto::Manifest> AssembleManifest(
    ManifestContents contents) {
  MoveSharedFields(contents);
  auto manifest = std::make_unique<proto::Manifest>(contents.header);
  contents.segments.LendMessages(*manifest->mutable_segments());
  for (proto::Job& job : *manifest->mutable_jobs()) {
    const auto tables = contents.import_parts.find(job.job_id());
    if (tables == contents.import_parts.end()) continue;
    tables->second.parts.LendMessages(*job.mutable_parts());
    tables->second.centroid_parts.LendMessages(*job.mutable_centroid_parts());
  }
  manifest->unsafe_arena_set_allocated_calibration(
      const_cast<proto::Calibration*>(contents.calibration.get()));
  SegmentTotals totals = contents.segments.GetTotals();
  return {manifest.release(),
          ManifestOwner{std::move(contents), std::move(totals)}};
}

const ManifestContents& GetManifestContents(
    const std::shared_ptr<const proto::Manifest>& manifest) {
  const auto* owner = std::get_deleter<ManifestOwner>(manifest);
  SIVF_CHECK(owner != nullptr);
  return owner->contents;
}

SegmentTotals GetSegmentTotals(
    const std::shared_ptr<const proto::Manifest>& manifest) {
  if (const auto* owner = std::get_deleter<ManifestOwner>(manifest)) {
    return owner->segment_totals;
  }
  SegmentTotals totals;
  for (const proto::SegmentInfo& segment : manifest->segments()) {
    totals.Add(segment);
  }
  return totals;
}

}  // namespace sivf
