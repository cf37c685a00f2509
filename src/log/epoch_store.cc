#include "log/epoch_store.h"

#include <optional>
#include <string>
#include <utility>

#include "cluster/cluster_keys.h"

namespace sivf::replication {
namespace {

std::string GetRecordKey(const LogContext& context) {
  return MakeLogRecordKey(context.collection_id);
}

}  // namespace

Result<StoredEpoch> ReadEpochRecord(LogContext& context, ReadMode mode) {
  const auto read_key = [&](MonotonicTime deadline) {
    return context.node.store.ReadKey(GetRecordKey(context), deadline, mode);
  };
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::optional<KeyValue> entry,
      co_await CallStore(context.node.loop, context.store_timeout, read_key));
  if (!entry) co_return StoredEpoch{};
  SIVF_CO_ASSIGN_OR_RETURN(const proto::LogEpochRecord record,
                           ParseMessage<proto::LogEpochRecord>(entry->value));
  co_return StoredEpoch{record, entry->revision};
}

Result<StoredEpoch> ReadStoredEpoch(LogContext& context, ReadMode mode) {
  SIVF_CO_ASSIGN_OR_RETURN(StoredEpoch stored,
                           co_await ReadEpochRecord(context, mode));
  if (stored.revision == 0) co_return stored;
  if (context.replica.HasDivergedFrom(GetStoredHistory(stored.record))) {
    stored.record.clear_witness();
  }
  context.replica.LearnCommittedConfiguration(
      stored.record.committed_configuration());
  context.changed.NotifyAll();
  co_return stored;
}

Result<StoredEpoch> WriteStoredEpoch(LogContext& context, StoredEpoch stored,
                                     Epoch epoch, Configuration committed) {
  proto::LogEpochRecord& record = stored.record;
  record.set_epoch(epoch);
  record.set_candidate_node_id(context.node.node_id);
  *record.mutable_committed_configuration() = std::move(committed);
  SIVF_CO_ASSIGN_OR_RETURN(std::string value, SerializeMessage(record));
  const auto write_key = [&](MonotonicTime deadline) {
    return context.node.store.CompareAndSwap(GetRecordKey(context),
                                             stored.revision, value,
                                             /*lease_id=*/0, deadline);
  };
  SIVF_CO_ASSIGN_OR_RETURN(
      stored.revision,
      co_await CallStore(context.node.loop, context.store_timeout, write_key));
  co_return stored;
}

}  // namespace sivf::replication
