#include "metadata/state_limits.h"

#include "metadata/import_edits.h"
#include "metadata/job_edits.h"
#include "metadata/session_table.h"

namespace sivf {
namespace {

constexpr uint64_t kMebibyte = uint64_t{1} << 20;
constexpr uint64_t kUnlimited = UINT64_MAX;

// The edit history may have this many bytes per unit of `max_change_count`.
constexpr uint64_t kEditBytesPerChange = 4;

proto::StateLimits MakeInitialLimits() {
  proto::StateLimits limits;
  limits.set_max_change_count(kUnlimited);
  limits.set_max_changes_per_write(kUnlimited);
  limits.set_max_tail_bytes(1536 * kMebibyte);
  limits.set_max_manifest_bytes(kUnlimited);
  limits.set_max_job_text_bytes(kUnlimited);
  limits.set_max_record_file_count(1024);
  limits.set_max_session_count(10'000);
  limits.set_max_ranges_per_session(1024);
  limits.set_max_sequence_range_count(kUnlimited);
  return limits;
}

// See journal/bounded-state.md.
proto::StateLimits MakeDefaultLimits() {
  proto::StateLimits limits = MakeInitialLimits();
  limits.set_max_change_count(16'000'000);
  limits.set_max_changes_per_write(500'000);
  limits.set_max_manifest_bytes(128 * kMebibyte);
  limits.set_max_job_text_bytes(1024);
  limits.set_max_ranges_per_session(uint64_t{1} << 16);
  limits.set_max_sequence_range_count(uint64_t{1} << 20);
  limits.set_max_filter_weight(64 * kMaxImportFilterWeight);
  return limits;
}

// Returns the size up to which `command` may enlarge the manifest.
uint64_t GetMaxManifestBytes(const proto::Command& command,
                             const ManifestContents& original,
                             const ManifestContents& edited) {
  const uint64_t max_bytes = GetStateLimits(edited.header).max_manifest_bytes();
  switch (command.action_case()) {
    case proto::Command::kSubmitJob:
      // A compaction is how a user shrinks the manifest.
      return command.submit_job().job().kind() == proto::Job::IMPORT
                 ? max_bytes / 2
                 : max_bytes;
    case proto::Command::kAddImportPart:
    case proto::Command::kCommitImport:
    case proto::Command::kExtendImportRecord:
      return max_bytes / 2;
    case proto::Command::kCommitTransactions:
      return edited.segments.GetMessageCount() >
                     original.segments.GetMessageCount()
                 ? max_bytes - (max_bytes / 4)
                 : max_bytes;
    case proto::Command::kBeginTransaction:
    case proto::Command::kReportJobProgress:
      return max_bytes;
    default:
      // The others set only scalar fields and the error message of a job.
      return kUnlimited;
  }
}

}  // namespace

const proto::StateLimits& GetDefaultStateLimits() {
  static const auto* const limits = new proto::StateLimits(MakeDefaultLimits());
  return *limits;
}

const proto::StateLimits& GetStateLimits(const proto::Manifest& manifest) {
  static const auto* const limits = new proto::StateLimits(MakeInitialLimits());
  return manifest.has_limits() ? manifest.limits() : *limits;
}

uint64_t GetMaxChangeCount(const proto::Manifest& manifest) {
  return (manifest.has_limits() ? manifest.limits() : GetDefaultStateLimits())
      .max_change_count();
}

uint64_t GetMaxEditBytes(const proto::Manifest& manifest) {
  return GetMaxChangeCount(manifest) * kEditBytesPerChange;
}

EditLoad GetMaxUnspilledLoad(const proto::Manifest& manifest) {
  return {GetMaxEditBytes(manifest),
          std::max(GetStateLimits(manifest).max_filter_weight(),
                   kMaxImportFilterWeight)};
}

EditLoad GetEditSpillLoad(const proto::Manifest& manifest) {
  return {GetMaxEditBytes(manifest) / 2, kMaxImportFilterWeight};
}

uint64_t GetFoldEditBytes(
    const std::shared_ptr<const proto::Manifest>& manifest) {
  // A fold rewrites the attributes of each segment with an update, so it waits
  // until about a quarter of the rows may have one of 32 bytes.
  constexpr uint64_t kFoldBytesPerRow = 8;
  constexpr uint64_t kMinFoldBytes = uint64_t{32} << 10;
  return std::min(
      std::max(GetSegmentTotals(manifest).row_count * kFoldBytesPerRow,
               kMinFoldBytes),
      GetMaxEditBytes(*manifest) / 4);
}

absl::Status CheckUnfoldedChangeCount(uint64_t unfolded_count,
                                      uint64_t max_count) {
  if (unfolded_count < max_count) return absl::OkStatus();
  return absl::ResourceExhaustedError(absl::StrFormat(
      "the change history has %d changes and its limit is %d; retry after "
      "they are folded into delete bitmaps, which needs replication_factor "
      "live workers and a live holder of each segment",
      unfolded_count, max_count));
}

uint64_t ComputeMaxCheckpointBytes(const proto::StateLimits& limits) {
  constexpr uint64_t kMaxVarintBytes = 10;
  // Covers the scalar fields, tags and lengths of a checkpoint and its
  // manifest, of a job, or of a session.
  constexpr uint64_t kScalarBytes = 512;
  const uint64_t job_count = kMaxUnfinishedJobCount +
                             (kReservingKindCount * kReservedJobCount) +
                             kMaxFinishedJobCount;
  const uint64_t manifest_bytes =
      limits.max_manifest_bytes() +
      (job_count * (limits.max_job_text_bytes() + kScalarBytes));
  const uint64_t history_bytes =
      ((limits.max_change_count() + limits.max_changes_per_write()) *
       (sizeof(RowId) + kMaxVarintBytes)) +
      (limits.max_change_count() * kEditBytesPerChange);
  const uint64_t session_bytes =
      (limits.max_session_count() * kScalarBytes) +
      (SessionTable::kMaxWriteDigestCount * sizeof(uint64_t)) +
      (limits.max_sequence_range_count() * 2 * kMaxVarintBytes) +
      (limits.max_session_count() * SessionTable::kExpiredPerOpenSession * 3 *
       kMaxVarintBytes);
  // The estimate of a tail row's size exceeds its serialized size.
  return kScalarBytes + manifest_bytes + history_bytes + session_bytes +
         limits.max_tail_bytes();
}

absl::Status CheckManifestSize(const proto::Command& command,
                               const ManifestContents& original,
                               const ManifestContents& edited) {
  const uint64_t max_bytes = GetMaxManifestBytes(command, original, edited);
  if (max_bytes == kUnlimited) return absl::OkStatus();
  const uint64_t byte_count = edited.GetByteCount();
  if (byte_count <= max_bytes || byte_count <= original.GetByteCount()) {
    return absl::OkStatus();
  }
  return absl::ResourceExhaustedError(absl::StrFormat(
      "the manifest would have %d bytes, expected at most %d; cancel unused "
      "imports, upload larger parts, or compact the collection",
      byte_count, max_bytes));
}

LogIndex GetMinPublishingIndex(const proto::Manifest& manifest) {
  LogIndex index = HistoryRetention::kUnneeded;
  for (const proto::Transaction& transaction : manifest.transactions()) {
    if (transaction.publishes_no_rows()) continue;
    index = std::min(index, transaction.transaction_id());
  }
  return index;
}

HistoryRetention::HistoryRetention(
    const std::shared_ptr<const proto::Manifest>& manifest) {
  const SegmentTotals totals = GetSegmentTotals(manifest);
  const LogIndex transaction_id = GetMinPublishingIndex(*manifest);
  segment_index = std::min(totals.min_base_index, transaction_id);
  segment_edit_index = std::min(totals.min_edit_index, transaction_id);
  for (const proto::Job& job : manifest->jobs()) {
    if (!job.has_import_record()) continue;
    import_index = std::min(import_index, job.import_record().spilled_index());
    import_edit_index = std::min(import_edit_index, GetSpilledEditIndex(job));
  }
}

uint64_t CountRetainedChanges(const Snapshot& snapshot) {
  return snapshot.changes.CountChanges(
      HistoryRetention(snapshot.manifest).GetMinIndex());
}

}  // namespace sivf
