#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <utility>

#include "log/log_options.h"

namespace sivf::replication {

// Divides a node's memory for log entries among its logs. A log's limit is that
// of a lone log less half of what the others hold, so logs that keep trimming
// converge to equal parts of under twice that limit. Use it on the event loop.
class EntryRetention {
 public:
  struct ByteCounts {
    size_t total = 0;
    size_t spare = 0;  // The part of `total` within GetSpareLimit.
  };

  // All logs of a node share `node_bytes`.
  EntryRetention(const LogOptions& options,
                 std::shared_ptr<ByteCounts> node_bytes)
      : max_spare_bytes_(options.retained_bytes),
        max_total_bytes_(options.max_retained_bytes),
        node_bytes_(std::move(node_bytes)) {}
  EntryRetention(const EntryRetention&) = delete;
  EntryRetention& operator=(const EntryRetention&) = delete;
  ~EntryRetention() { SetByteCount(0); }

  // Returns the limit for entries that neither the disk nor a responsive node
  // needs. Those of all logs stay below half of `max_retained_bytes`.
  size_t GetSpareLimit() const {
    return std::min(max_spare_bytes_,
                    ReduceLimit(max_total_bytes_ / 4,
                                node_bytes_->spare - own_bytes_.spare));
  }

  size_t GetTotalLimit() const {
    return ReduceLimit(max_total_bytes_, node_bytes_->total - own_bytes_.total);
  }

  // Records the size of this log's entries.
  void SetByteCount(size_t byte_count) {
    const ByteCounts previous = std::exchange(
        own_bytes_, {byte_count, std::min(byte_count, GetSpareLimit())});
    node_bytes_->total += own_bytes_.total - previous.total;
    node_bytes_->spare += own_bytes_.spare - previous.spare;
  }

 private:
  static size_t ReduceLimit(size_t lone_limit, size_t other_bytes) {
    return lone_limit - std::min(lone_limit, other_bytes / 2);
  }

  const size_t max_spare_bytes_;
  const size_t max_total_bytes_;
  const std::shared_ptr<ByteCounts> node_bytes_;
  ByteCounts own_bytes_;
};

}  // namespace sivf::replication
