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

Result<StoredEpoch> ReadEpochRecord(const LogContext& context) {
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::optional<KeyValue> entry,
      co_await context.node.store.ReadKey(GetRecordKey(context),
                                          context.GetTime() + kCallTimeout));
  if (!entry) co_return StoredEpoch{};
  SIVF_CO_ASSIGN_OR_RETURN(const proto::LogEpochRecord record,
                           ParseMessage<proto::LogEpochRecord>(entry->value));
  co_return StoredEpoch{record, entry->revision};
}

Result<StoredEpoch> ReadStoredEpoch(LogContext& context) {
  SIVF_CO_ASSIGN_OR_RETURN(StoredEpoch stored,
                           co_await ReadEpochRecord(context));
  if (stored.revision == 0) co_return stored;
  context.replica.LearnCommittedConfiguration(
      stored.record.committed_configuration());
  context.changed.NotifyAll();
  co_return stored;
}

Task<absl::Status> WriteStoredEpoch(LogContext& context, StoredEpoch stored,
                                    Epoch epoch, Configuration committed) {
  proto::LogEpochRecord& record = stored.record;
  record.set_epoch(epoch);
  record.set_candidate_node_id(context.node.node_id);
  *record.mutable_committed_configuration() = std::move(committed);
  SIVF_CO_ASSIGN_OR_RETURN(std::string value, SerializeMessage(record));
  const absl::StatusOr<int64_t> new_revision =
      co_await context.node.store.CompareAndSwap(
          GetRecordKey(context), stored.revision, std::move(value),
          /*lease_id=*/0, context.GetTime() + kCallTimeout);
  co_return new_revision.status();
}

}  // namespace sivf::replication
