#pragma once

#include <type_traits>

#include "base/status.h"
#include "base/task.h"
#include "coordinator/fanout/fanout_driver.h"
#include "metadata/collection.h"

namespace sivf {

// While a collection is being restored, only a description or a calibration may
// read it. A client would take its rows for all that there are.
enum class ReadKind : uint8_t { kClientRows, kMetadata };

// Yields a snapshot that includes every write acknowledged before this call,
// NotFound if the collection is deleted in it, or else Unavailable.
inline Task<absl::StatusOr<Snapshot>> PinFreshSnapshot(
    FanoutDriver& fanout, Collection& collection, MonotonicTime deadline,
    ReadKind kind = ReadKind::kClientRows) {
  const StageTimer timer = fanout.TimeReadIndex();
  absl::StatusOr<Snapshot> snapshot =
      co_await collection.GetFreshSnapshot(deadline);
  if (!snapshot.ok()) {
    co_return absl::UnavailableError(
        absl::StrFormat("cannot confirm that this node has all writes: %s",
                        snapshot.status().message()));
  }
  if (snapshot->manifest->is_dropped()) {
    co_return absl::NotFoundError("the collection was deleted");
  }
  if (kind == ReadKind::kClientRows && snapshot->manifest->is_restoring()) {
    co_return absl::UnavailableError(absl::StrFormat(
        "collection '%s' is being restored. If that has failed, repeat it, or "
        "send PATCH with {\"restoring\": false} to serve the collection "
        "without "
        "the backup's rows",
        collection.GetName()));
  }
  co_return snapshot;
}

// Yields `read(scope)`, a Task<absl::StatusOr<T>>, for a result of
// PinFreshSnapshot. Repeats it on a newer snapshot if a worker no longer
// retains that one.
template <typename Read>
std::invoke_result_t<Read, const ReadScope&> ReadFreshSnapshot(
    FanoutDriver& fanout, Collection& collection, MonotonicTime deadline,
    Read read, ReadKind kind = ReadKind::kClientRows) {
  while (true) {
    SIVF_CO_ASSIGN_OR_RETURN(
        const Snapshot snapshot,
        co_await PinFreshSnapshot(fanout, collection, deadline, kind));
    const ReadScope scope = fanout.CreateScope(snapshot, deadline);
    auto result = co_await read(scope);
    if (!absl::IsOutOfRange(result.status())) co_return result;
  }
}

}  // namespace sivf
