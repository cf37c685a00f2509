#pragma once

#include <cstdint>
#include <map>

#include "base/async.h"
#include "cluster/node_context.h"
#include "sivf/log.pb.h"

namespace sivf::replication {

// The forced recoveries that one node knows of, in memory and in a file of its
// data directory. A fence only rises, and outlives its collection, so copies
// merge in any order. Use it on the event loop.
class RecoveryFences {
 public:
  // Starts loading the file.
  explicit RecoveryFences(const NodeContext& node);

  // Until then, this object may lack fences that an earlier process has synced.
  Task<> WaitUntilLoaded();

  // Returns the lowest history number with which the log may serve.
  uint64_t GetMinHistoryNumber(CollectionId collection_id) const;

  // Returns whether merging `fences` would change nothing.
  bool HasFences(const proto::LogFences& fences) const;

  void RaiseFence(CollectionId collection_id, uint64_t history_number);
  void MergeFences(const proto::LogFences& fences);

  // Sorted by collection ID.
  proto::LogFences ToProto() const;

  // Returns ComputeFenceChecksum(ToProto()).
  uint32_t GetChecksum() const;

  // Yields OK once the file has the present fences.
  Task<absl::Status> WaitUntilSynced(MonotonicTime deadline);

 private:
  Task<> LoadFile();
  Task<> SaveFile();  // Ends once the file has every change.

  const NodeContext node_;
  const Path path_;
  std::map<CollectionId, uint64_t> history_numbers_;
  bool is_loaded_ = false;
  uint64_t change_count_ = 0;
  uint64_t synced_change_count_ = 0;
  Notifier changed_;
};

uint32_t ComputeFenceChecksum(const proto::LogFences& fences);

}  // namespace sivf::replication
