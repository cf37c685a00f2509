#include "metadata/transaction_edits.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <utility>

#include "log/replicated_log.h"
#include "metadata/manifest.h"
#include "metadata/repeated_field.h"

namespace sivf {
namespace {

// What the transactions of one commit have locked.
struct Locks {
  std::set<LogIndex> base_indexes;
  std::set<SegmentId> segment_ids;
  LogIndex tail_transaction_id = 0;
};

absl::StatusOr<Locks> ReleaseLocks(const proto::CommitTransactions& command,
                                   proto::Manifest& manifest) {
  Locks locks;
  for (const LogIndex id : command.transaction_ids()) {
    const proto::Transaction* transaction = FindTransaction(manifest, id);
    if (transaction == nullptr) {
      return absl::AbortedError(
          absl::StrFormat("transaction %d is not open", id));
    }
    if (!transaction->publishes_no_rows()) locks.base_indexes.insert(id);
    locks.segment_ids.insert(transaction->segment_ids().begin(),
                             transaction->segment_ids().end());
    if (transaction->locks_tail()) locks.tail_transaction_id = id;
    EndTransaction(id, manifest);
  }
  if (command.transaction_ids().empty()) {
    return absl::InvalidArgumentError("transaction_ids is empty");
  }
  if ((command.flush_tail() || !command.hidden_tail_ids().empty()) &&
      locks.tail_transaction_id == 0) {
    return absl::InvalidArgumentError("no transaction locks the tail");
  }
  return locks;
}

absl::Status CheckLocked(const Locks& locks, SegmentId segment_id) {
  if (locks.segment_ids.contains(segment_id)) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("no transaction locks segment %d", segment_id));
}

absl::Status CheckBaseIndex(const Locks& locks, LogIndex base_index) {
  if (locks.base_indexes.contains(base_index)) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "base_index is %d, expected one of transaction_ids that publishes rows",
      base_index));
}

absl::Status CheckHolders(const proto::SegmentInfo& segment,
                          uint32_t min_count) {
  const std::set<NodeId> holders(segment.node_ids().begin(),
                                 segment.node_ids().end());
  if (holders.size() >= min_count &&
      std::cmp_equal(holders.size(), segment.node_ids_size())) {
    return absl::OkStatus();
  }
  return absl::AbortedError(absl::StrFormat(
      "a segment has %d distinct holders among %d, expected at least %d",
      holders.size(), segment.node_ids_size(), min_count));
}

void MarkExtraCopies(const proto::CollectionSettings& settings,
                     proto::SegmentInfo& segment) {
  segment.set_has_extra_copies(
      std::cmp_greater(segment.node_ids_size(), settings.replication_factor()));
}

absl::Status UpdateSegments(const proto::CommitTransactions& command,
                            const Locks& locks, ManifestContents& contents) {
  std::map<SegmentId, const proto::SegmentInfo*> updates;
  for (const proto::SegmentInfo& update : command.updated_segments()) {
    SIVF_RETURN_IF_ERROR(CheckLocked(locks, update.segment_id()));
    SIVF_RETURN_IF_ERROR(CheckHolders(update, kMinReplicationFactor));
    updates[update.segment_id()] = &update;
  }
  for (const auto& [segment_id, latest_update] : updates) {
    const proto::SegmentInfo* original =
        contents.segments.FindMessage(segment_id);
    if (original == nullptr) continue;
    proto::SegmentInfo segment = *original;
    const proto::SegmentInfo& update = *latest_update;
    if (update.base_index() != segment.base_index()) {
      SIVF_RETURN_IF_ERROR(CheckBaseIndex(locks, update.base_index()));
      segment.clear_edit_index();
    }
    segment.set_base_index(update.base_index());
    *segment.mutable_node_ids() = update.node_ids();
    MarkExtraCopies(contents.header.settings(), segment);
    segment.set_deleted_row_count(update.deleted_row_count());
    segment.clear_delete_bitmap();
    if (update.has_delete_bitmap()) {
      *segment.mutable_delete_bitmap() = update.delete_bitmap();
    }
    contents.segments.PutMessage(std::move(segment));
  }
  return absl::OkStatus();
}

absl::Status RemoveSegments(const proto::CommitTransactions& command,
                            const Locks& locks, SegmentTable& segments) {
  for (const SegmentId id : command.removed_segment_ids()) {
    SIVF_RETURN_IF_ERROR(CheckLocked(locks, id));
    segments.EraseMessage(id);
  }
  return absl::OkStatus();
}

absl::Status AddSegments(const proto::CommitTransactions& command,
                         const Locks& locks, ManifestContents& contents) {
  proto::Manifest& manifest = contents.header;
  for (const proto::SegmentInfo& segment : command.added_segments()) {
    SIVF_RETURN_IF_ERROR(CheckBaseIndex(locks, segment.base_index()));
    SIVF_RETURN_IF_ERROR(
        CheckHolders(segment, command.allows_fewer_holders()
                                  ? kMinReplicationFactor
                                  : manifest.settings().replication_factor()));
    manifest.set_last_segment_id(manifest.last_segment_id() + 1);
    proto::SegmentInfo added = segment;
    added.set_segment_id(manifest.last_segment_id());
    MarkExtraCopies(manifest.settings(), added);
    contents.segments.PutMessage(std::move(added));
  }
  return absl::OkStatus();
}

// Leaves exactly the current model and those that segments use.
absl::Status UpdateModels(const proto::CommitTransactions& command,
                          ManifestContents& contents) {
  proto::Manifest& manifest = contents.header;
  for (const proto::ModelInfo& model : command.added_models()) {
    if (FindModel(manifest, model.fingerprint()) == nullptr) {
      *manifest.add_models() = model;
    }
  }
  std::set<std::string> used;
  if (!command.current_fingerprint().empty()) {
    manifest.set_current_fingerprint(command.current_fingerprint());
  }
  if (!manifest.current_fingerprint().empty()) {
    used.insert(manifest.current_fingerprint());
  }
  const SegmentTotals totals = contents.segments.GetTotals();
  for (const std::string_view fingerprint : totals.fingerprints) {
    used.emplace(fingerprint);
  }
  for (const std::string& fingerprint : used) {
    if (FindModel(manifest, fingerprint) == nullptr) {
      return absl::AbortedError(absl::StrFormat(
          "the manifest has no model with fingerprint %s", fingerprint));
    }
  }
  EraseIf(*manifest.mutable_models(), [&](const proto::ModelInfo& model) {
    return !used.contains(model.fingerprint());
  });
  return absl::OkStatus();
}

absl::Status CheckSegmentIsUnchanged(const SegmentTable& segments,
                                     const proto::SegmentInfo& expected) {
  const proto::SegmentInfo* segment =
      segments.FindMessage(expected.segment_id());
  if (segment != nullptr &&
      google::protobuf::util::MessageDifferencer::Equals(*segment, expected)) {
    return absl::OkStatus();
  }
  return absl::AbortedError(
      absl::StrFormat("segment %d has changed since its holders were examined",
                      expected.segment_id()));
}

void AddDiscardRecord(const proto::DiscardSegments& command, LogIndex index,
                      proto::Manifest& manifest) {
  auto& records = *manifest.mutable_discard_records();
  if (records.size() >= kMaxRecordedRecoveryCount)
    records.erase(records.begin());
  proto::DiscardRecord& record = *records.Add();
  record.set_index(index);
  for (const proto::SegmentInfo& segment : command.segments()) {
    proto::SegmentInfo& summary = *record.add_segments();
    summary.set_segment_id(segment.segment_id());
    summary.set_row_count(segment.row_count());
    summary.set_deleted_row_count(segment.deleted_row_count());
    summary.set_min_row_id(segment.min_row_id());
    summary.set_max_row_id(segment.max_row_id());
    *summary.mutable_node_ids() = segment.node_ids();
  }
}

}  // namespace

absl::Status BeginTransaction(const proto::BeginTransaction& command,
                              LogIndex index, ManifestContents& contents) {
  proto::Manifest& manifest = contents.header;
  std::set<SegmentId> segment_ids(command.segment_ids().begin(),
                                  command.segment_ids().end());
  if (command.lock_all_segments()) {
    contents.segments.VisitMessages([&](const proto::SegmentInfo& segment) {
      segment_ids.insert(segment.segment_id());
    });
  }
  for (const SegmentId id : segment_ids) {
    if (contents.segments.FindMessage(id) == nullptr ||
        IsSegmentLocked(manifest, id)) {
      return absl::AbortedError(
          absl::StrFormat("segment %d is absent or locked", id));
    }
  }
  if (command.lock_tail() &&
      std::ranges::any_of(manifest.transactions(),
                          &proto::Transaction::locks_tail)) {
    return absl::AbortedError("the tail is locked");
  }
  proto::Transaction& transaction = *manifest.add_transactions();
  transaction.set_transaction_id(index);
  transaction.mutable_segment_ids()->Add(segment_ids.begin(),
                                         segment_ids.end());
  transaction.set_locks_tail(command.lock_tail());
  transaction.set_publishes_no_rows(command.publishes_no_rows() &&
                                    segment_ids.empty() &&
                                    !command.lock_tail());
  return absl::OkStatus();
}

void EndTransaction(LogIndex transaction_id, proto::Manifest& manifest) {
  EraseIf(*manifest.mutable_transactions(),
          [&](const proto::Transaction& transaction) {
            return transaction.transaction_id() == transaction_id;
          });
}

absl::StatusOr<LogIndex> CommitTransactions(
    const proto::CommitTransactions& command, ManifestContents& contents) {
  proto::Manifest& manifest = contents.header;
  if (manifest.restart_index() > command.confirmation_index()) {
    return absl::AbortedError(
        "a node has restarted since confirming the files");
  }
  SIVF_ASSIGN_OR_RETURN(const Locks locks, ReleaseLocks(command, manifest));
  const uint64_t old_row_count = contents.segments.GetTotals().row_count;
  SIVF_RETURN_IF_ERROR(UpdateSegments(command, locks, contents));
  SIVF_RETURN_IF_ERROR(RemoveSegments(command, locks, contents.segments));
  SIVF_RETURN_IF_ERROR(AddSegments(command, locks, contents));
  SIVF_RETURN_IF_ERROR(UpdateModels(command, contents));
  const uint64_t net_gain =
      std::max(contents.segments.GetTotals().row_count, old_row_count) -
      old_row_count;
  manifest.set_added_row_count(manifest.added_row_count() +
                               std::max(net_gain, command.new_row_count()));
  if (command.flush_tail()) {
    manifest.set_flushed_index(locks.tail_transaction_id);
  }
  if (command.has_shard_map()) {
    *manifest.mutable_shard_map() = command.shard_map();
  }
  if (command.has_calibration()) {
    *manifest.mutable_calibration() = command.calibration();
  }
  return locks.tail_transaction_id;
}

absl::Status DiscardSegments(const proto::DiscardSegments& command,
                             LogIndex index, ManifestContents& contents) {
  proto::Manifest& manifest = contents.header;
  std::set<SegmentId> discarded_ids;
  for (const proto::SegmentInfo& segment : command.segments()) {
    SIVF_RETURN_IF_ERROR(CheckSegmentIsUnchanged(contents.segments, segment));
    discarded_ids.insert(segment.segment_id());
  }
  std::map<SegmentId, const proto::DiscardSegments::Adoption*> adoptions;
  for (const auto& adoption : command.adoptions()) {
    SIVF_RETURN_IF_ERROR(
        CheckSegmentIsUnchanged(contents.segments, adoption.segment()));
    if (adoption.node_ids().empty()) {
      return absl::InvalidArgumentError("an adoption has no node_ids");
    }
    adoptions[adoption.segment().segment_id()] = &adoption;
  }
  if (command.is_recorded()) AddDiscardRecord(command, index, manifest);
  const auto is_changed = [&](SegmentId id) {
    return discarded_ids.contains(id) || adoptions.contains(id);
  };
  EraseIf(*manifest.mutable_transactions(),
          [&](const proto::Transaction& transaction) {
            return std::ranges::any_of(transaction.segment_ids(), is_changed);
          });
  for (const auto& [segment_id, adoption] : adoptions) {
    proto::SegmentInfo segment = adoption->segment();
    *segment.mutable_node_ids() = adoption->node_ids();
    contents.segments.PutMessage(std::move(segment));
  }
  for (const SegmentId id : discarded_ids) contents.segments.EraseMessage(id);
  return UpdateModels({}, contents);
}

}  // namespace sivf
