#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <utility>

#include "controller/policy/compaction_policy.h"
#include "controller/term.h"

namespace sivf {

// Bounds the memory of replaced bitmap files. Each can have all attributes of
// its segment, and stays loaded while a retained snapshot names it.
class FoldPacer {
 public:
  using Activity = std::function<Task<absl::Status>(Term&)>;

  FoldPacer(Activity fold, uint64_t max_replaced_bytes)
      : fold_(std::move(fold)), max_replaced_bytes_(max_replaced_bytes) {}

  // Calls `fold`, unless the files that its recent calls have replaced may take
  // more than `max_replaced_bytes` of one worker's memory.
  Task<absl::Status> operator()(Term& term);

 private:
  struct ReplacedFiles {
    MonotonicTime removal_time;
    uint64_t byte_count = 0;
  };

  Activity fold_;
  uint64_t max_replaced_bytes_;
  std::deque<ReplacedFiles> replaced_files_;
};

// Returns a prefix of `inputs`, not empty unless they are, whose bitmap files
// take at most `max_replaced_bytes` of each holder's memory. A fold holds them
// beside their successors.
Segments LimitFoldInputs(Segments inputs, uint64_t max_replaced_bytes);

}  // namespace sivf
