#include "cluster/tombstone_cleaner.h"

#include <algorithm>
#include <iterator>
#include <string>
#include <utility>
#include <vector>

#include "absl/strings/numbers.h"
#include "base/async.h"
#include "cluster/cluster_keys.h"

namespace sivf {
namespace {

constexpr Duration kCleanupInterval = 1s;
// A paused leader may write the record of a dropped log at any later time.
constexpr Duration kLogRecordSweepInterval = 1min;
// Keeps a generation from being forgotten before its keys are deleted.
constexpr size_t kMaxFoldCount = DroppedIds::kMaxRangeCount / 4;

Task<absl::Status> DeleteInBatches(const NodeContext& context,
                                   std::vector<KeyValue> keys) {
  for (auto begin = keys.begin(); begin != keys.end();) {
    const auto end =
        std::ranges::next(begin, KeyValueStore::kMaxDeleteCount, keys.end());
    std::vector<KeyValue> batch(std::exchange(begin, end), end);
    SIVF_CO_RETURN_IF_ERROR(co_await context.store.DeleteKeys(
        std::move(batch), context.loop.GetTime() + kStoreTimeout));
  }
  co_return absl::OkStatus();
}

// Ends at the first failure.
Task<> RewriteKeys(const NodeContext& context, std::vector<KeyValue> keys) {
  for (const KeyValue& entry : keys) {
    const absl::StatusOr<int64_t> revision =
        co_await context.store.CompareAndSwap(
            entry.key, entry.revision, entry.value, /*lease_id=*/0,
            context.loop.GetTime() + kStoreTimeout);
    if (!revision.ok()) break;
  }
}

// A name comes before its tombstone, without which it could become live again.
std::vector<KeyValue> ListFoldedKeys(const StoredCluster& stored) {
  std::vector<KeyValue> folded_keys;
  for (const auto* keys : {&stored.name_keys, &stored.id_keys}) {
    for (const auto& [entry, key] : *keys) {
      if (stored.dropped_ids.Contains(entry.collection_id()))
        folded_keys.push_back(key);
    }
  }
  for (const auto& [entry, key] : stored.placeholder_keys) {
    // The placeholders of older releases have no ID.
    if (entry.creation_id() == 0 ||
        stored.dropped_ids.Contains(entry.creation_id())) {
      folded_keys.push_back(key);
    }
  }
  return folded_keys;
}

// Returns the IDs of the tombstones that are not folded yet.
std::vector<CollectionId> ListTombstoneIds(const StoredCluster& stored) {
  std::vector<CollectionId> ids;
  for (const auto& [entry, key] : stored.id_keys) {
    if (entry.is_dropped() &&
        !stored.dropped_ids.Contains(entry.collection_id())) {
      // The collection_id is last, since folding it deletes the tombstone.
      std::ranges::copy(ListDropIds(entry), std::back_inserter(ids));
    }
  }
  return ids;
}

Task<absl::Status> DeleteDroppedLogRecords(const NodeContext& context,
                                           const StoredCluster& stored) {
  DroppedIds dropped_ids = stored.dropped_ids;
  for (const CollectionId id : ListTombstoneIds(stored)) dropped_ids.Add(id);
  SIVF_CO_ASSIGN_OR_RETURN(KeyValueStore::Range records,
                           co_await context.store.ReadPrefix(
                               std::string(kLogRecordKeyPrefix),
                               context.loop.GetTime() + kStoreTimeout));
  std::erase_if(records.entries, [&](const KeyValue& record) {
    CollectionId id = 0;
    return !absl::SimpleAtoi(record.key.substr(kLogRecordKeyPrefix.size()),
                             &id) ||
           !dropped_ids.Contains(id);
  });
  co_return co_await DeleteInBatches(context, std::move(records.entries));
}

// Requires that `stored` corresponds to the present entries of `mirror`.
Task<bool> FoldIds(StoreMirror& mirror, const StoredCluster& stored,
                   std::vector<CollectionId> ids, bool has_placeholder) {
  std::erase_if(
      ids, [&](CollectionId id) { return stored.dropped_ids.Contains(id); });
  ids.resize(std::min(ids.size(), kMaxFoldCount));
  DroppedIds folded = stored.dropped_ids;
  for (const CollectionId id : ids) folded.Add(id);
  folded.AdvanceGeneration();
  StoreMirror::Write write{MakeClusterKey(KeyKind::kDroppedIds, ""),
                           folded.EncodeValue()};
  // A placeholder may have become an entry, whose creation ID must remain.
  if (has_placeholder)
    write.compared_prefix = MakeClusterKey(KeyKind::kName, "");
  return mirror.AttemptWrite(std::move(write), MonotonicTime::max());
}

}  // namespace

Task<> RunTombstoneCleaner(NodeContext context, StoreMirror& mirror) {
  const std::string controller_key = MakeClusterKey(KeyKind::kController, "");
  MonotonicTime sweep_time = context.loop.GetTime() + kLogRecordSweepInterval;
  int64_t clean_revision = 0;
  int64_t swept_revision = 0;
  while (true) {
    co_await SleepFor(context.loop, kCleanupInterval);
    const KeyValue* controller = mirror.FindKey(controller_key);
    const bool is_sweep_due = context.loop.GetTime() >= sweep_time;
    if (controller == nullptr ||
        ParseLeaseHolder(controller->value) != context.node_id ||
        (mirror.GetRevision() == clean_revision && !is_sweep_due)) {
      continue;
    }
    const int64_t revision = mirror.GetRevision();
    const StoredCluster stored = ParseStoredCluster(mirror.GetEntries());
    std::vector<KeyValue> folded_keys = ListFoldedKeys(stored);
    std::vector<CollectionId> unfolded_ids = ListTombstoneIds(stored);
    bool has_placeholder = false;
    for (const auto& [entry, key] : stored.placeholder_keys) {
      // Only a placeholder that outlasts a sweep interval is abandoned.
      if (is_sweep_due && key.revision <= swept_revision) {
        unfolded_ids.push_back(entry.creation_id());
        has_placeholder = true;
      }
    }
    if (folded_keys.empty() && !unfolded_ids.empty()) {
      co_await FoldIds(mirror, stored, std::move(unfolded_ids),
                       has_placeholder);
    } else if (folded_keys.empty() && !stored.unchecked_keys.empty()) {
      co_await RewriteKeys(context, stored.unchecked_keys);
    } else if (folded_keys.empty() && !is_sweep_due) {
      clean_revision = revision;
    } else if ((co_await DeleteDroppedLogRecords(context, stored)).ok()) {
      sweep_time = context.loop.GetTime() + kLogRecordSweepInterval;
      swept_revision = revision;
      // The next iteration repeats a deletion that failed.
      (co_await DeleteInBatches(context, std::move(folded_keys))).IgnoreError();
    }
  }
}

}  // namespace sivf
