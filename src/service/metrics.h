// What a coordinator has counted since its process started. Only the event
// loop updates it, so an update is a plain addition, and no decision reads it.
// docs/monitoring.md defines each value.

#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "base/event_loop.h"
#include "base/histogram.h"
#include "base/status.h"
#include "base/types.h"

namespace sivf {

// The outcomes of one kind of request.
struct RequestMetrics {
  struct ErrorCounts {
    uint64_t invalid = 0;
    uint64_t overloaded = 0;
    uint64_t segment_timeout = 0;
    uint64_t segment_unavailable = 0;
    uint64_t timeout = 0;
    uint64_t unavailable = 0;
    uint64_t internal = 0;
  };

  // Records a finished request for `item_count` queries or rows.
  void Record(const absl::Status& status, size_t item_count, Duration elapsed);

  // Excludes the invalid and overloaded requests, whose immediate refusal would
  // lower the quantiles.
  DurationHistogram duration;
  uint64_t succeeded_item_count = 0;
  ErrorCounts error_counts;
};

// The durations of RequestMetrics per collection, for a bounded number of
// names.
class CollectionLatencies {
 public:
  static constexpr size_t kMaxCollectionCount = 100;
  // Stands for all further collections. It is not a valid collection name.
  static constexpr const char* kOverflowName = "(other)";

  // By collection name and operation.
  using Histograms =
      std::map<std::string, std::map<std::string_view, DurationHistogram>>;

  // Only a successful request adds `name`, which may otherwise not exist.
  // `operation` must be a constant.
  void Record(const std::string& name, std::string_view operation,
              const absl::Status& status, Duration elapsed);

  // Removes the collections for which `exists` returns false.
  void RemoveDropped(const std::function<bool(const std::string&)>& exists);

  const Histograms& GetHistograms() const { return histograms_; }

 private:
  Histograms histograms_;
};

struct SearchStageMetrics {
  DurationHistogram batch_wait;  // Per request; the others are per batch.
  DurationHistogram read_index;
  DurationHistogram routing;
  DurationHistogram seed_round;
  DurationHistogram main_round;
  DurationHistogram tail_merge;
};

// Records its own lifetime.
class StageTimer {
 public:
  StageTimer(const EventLoop& loop, DurationHistogram& histogram)
      : loop_(loop), histogram_(histogram), start_time_(loop.GetTime()) {}
  StageTimer(const StageTimer&) = delete;
  StageTimer& operator=(const StageTimer&) = delete;
  ~StageTimer() { histogram_.Record(loop_.GetTime() - start_time_); }

 private:
  const EventLoop& loop_;
  DurationHistogram& histogram_;
  const MonotonicTime start_time_;
};

struct FanoutMetrics {
  uint64_t first_request_count = 0;
  uint64_t hedge_count = 0;
  uint64_t failover_count = 0;
  uint64_t expired_snapshot_count = 0;
  uint64_t read_row_count = 0;  // Of segments, without background scans.
  uint64_t local_tail_part_count = 0;
  uint64_t remote_tail_part_count = 0;
};

struct CoordinatorMetrics {
  static constexpr auto kBatchSizeBounds =
      std::to_array<double>({1, 2, 4, 8, 16, 32, 64, 128, 256, 1024});

  RequestMetrics searches;
  RequestMetrics upserts;
  RequestMetrics deletes;
  RequestMetrics updates;
  RequestMetrics gets;
  CollectionLatencies collection_latencies;
  SearchStageMetrics stages;
  FanoutMetrics fanout;
  Histogram batch_sizes{kBatchSizeBounds};

  // Of queries.
  uint64_t shared_routing_count = 0;
  uint64_t fallback_routing_count = 0;  // Because fingerprints differ.
  uint64_t requested_per_segment_routing_count = 0;
  uint64_t widening_count = 0;
  uint64_t sufficient_prediction_count = 0;
  uint64_t repeated_prediction_count = 0;
  uint64_t timeout_partial_count = 0;
  uint64_t unavailable_partial_count = 0;
};

}  // namespace sivf
