#pragma once

#include <cstdint>
#include <map>

#include "base/types.h"
#include "sivf/worker_task.pb.h"

namespace sivf {

// Estimates the scan work that each shard of one collection causes on this
// worker. Performs no I/O and reads no clock. Not thread-safe.
class LoadCounter {
 public:
  explicit LoadCounter(MonotonicTime now) : start_time_(now) {}

  // Records a successful scan. Ignores one of a calibration, and one without
  // shared routing by the model of `shard_map`, since that visits all workers.
  void RecordScan(const proto::ShardMap& shard_map,
                  const proto::ScanQueries& request,
                  const proto::ScanResults& results);

  // Of all recorded scans, with any routing, apart from those of calibrations
  // and audits.
  uint64_t GetScanCount() const { return scan_count_; }

  // Returns the mean loads since the previous call.
  proto::ShardLoads TakeLoads(MonotonicTime now);

 private:
  MonotonicTime start_time_;
  uint64_t scan_count_ = 0;
  uint32_t query_count_ = 0;
  std::map<ListId, Duration> work_by_first_list_;
};

}  // namespace sivf
