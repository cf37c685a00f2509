// The activities that let the nodes trim the change history before it reaches
// `max_change_count`. Each call does one unit of work, or yields OK at once.

#pragma once

#include <optional>

#include "controller/term.h"

namespace sivf {

// Folds changes into delete bitmaps. When the history is nearly full, it also
// ends the transactions that prevent that, and fails their jobs.
class ChangeFolder {
 public:
  Task<absl::Status> operator()(Term& term);

 private:
  // Since when some transaction has kept a nearly full history from shrinking.
  std::optional<MonotonicTime> blocked_time_;
};

// Moves the writes that unpublished imports depend on to replicated files.
Task<absl::Status> SpillNextImportRecord(Term& term);

}  // namespace sivf
