#pragma once

#include <cstddef>

#include "base/types.h"

namespace sivf {

class ClusterDirectory;

// The limits of each log on a node. Tests lower them to reach the
// checkpoint and overload paths with little data.
struct LogOptions {
  // Applied entries kept in memory for nodes that return from a pause: some
  // seconds of 10,000 rows/s.
  size_t retained_bytes = size_t{32} << 20;
  // The limit instead while the disk or a responsive node needs them. Other
  // logs lower both; see EntryRetention.
  size_t max_retained_bytes = size_t{512} << 20;
  // Proposals that wait on one node, and uncommitted entries on the leader.
  size_t max_pending_bytes = size_t{256} << 20;
  // Entries per message. A larger payload is split into fragments.
  size_t batch_bytes = size_t{1} << 20;
  size_t checkpoint_chunk_bytes = size_t{4} << 20;
  // The size at which a log file ends, and the least growth of the log between
  // two checkpoints.
  size_t file_bytes = size_t{16} << 20;
  // The interval between two verifications of a replica's files.
  Duration scrub_period = 1h;
  // Unless null, its catalog must confirm that a log without a record in etcd
  // is new, and names the voters of the RecoveryLease.
  ClusterDirectory* directory = nullptr;
};

}  // namespace sivf
