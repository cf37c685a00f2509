#pragma once

#include <cstdint>
#include <deque>
#include <mutex>
#include <optional>

#include "base/types.h"
#include "bench/write_plan.h"

namespace sivf {

// From the first transmission of a request to its response.
struct RequestInterval {
  MonotonicTime start;
  MonotonicTime end = MonotonicTime::max();
};

// The blocks of a WritePlan that one of several load processes sends: from
// `first_block` on, those congruent to `process_index`.
struct WriteShare {
  uint64_t first_block = 0;
  uint64_t process_index = 0;
  uint64_t process_count = 1;
};

// Whether a correct search sees a row version.
enum class Visibility : uint8_t { kNever, kPossible, kAlways };

// Records when this process sent each write and when it was acknowledged, and
// derives what a concurrent search must see. Thread-safe.
class WriteHistory {
 public:
  // What the most recent acknowledgments established.
  struct Progress {
    LogIndex snapshot_version = 0;
    std::optional<RowVersion> last_added;
    std::optional<RowVersion> last_removed;
  };

  WriteHistory(WritePlan plan, WriteShare share);

  const WritePlan& GetPlan() const { return plan_; }

  // Returns the number of this process's next write, which is sent no earlier
  // than `now`. Unless it is acknowledged, its outcome stays unknown.
  uint64_t StartWrite(MonotonicTime now);
  void AcknowledgeWrite(uint64_t number, LogIndex snapshot_version,
                        MonotonicTime now);

  Progress GetProgress() const;

  // Returns a bound on the numbers sent so far, assuming that all processes
  // write at the same pace.
  uint64_t EstimateEndNumber() const;

  // Returns what is certain about `version` for a search during `search`. The
  // outcome of a write by another process or an earlier run is never certain.
  Visibility GetVisibility(RowVersion version, RequestInterval search) const;

  // The same, but assuming that earlier runs completed their writes and that
  // all processes write at the same pace.
  Visibility EstimateVisibility(RowVersion version,
                                RequestInterval search) const;

 private:
  // Returns the position of `number` among the writes of its process. Requires
  // that `number` does not precede the first block.
  uint64_t GetPosition(uint64_t number) const;

  // Returns whether a search sees the effect of write `number`.
  Visibility GetEffect(uint64_t number, RequestInterval search,
                       bool estimates) const;
  Visibility DeriveVisibility(RowVersion version, RequestInterval search,
                              bool estimates) const;

  const WritePlan plan_;
  const WriteShare share_;  // first_block is a multiple of process_count.
  mutable std::mutex mutex_;
  std::deque<RequestInterval> writes_;  // By position.
  Progress progress_;
};

}  // namespace sivf
