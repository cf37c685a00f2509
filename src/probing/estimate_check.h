// Compares the lists in which a scan found its hits with the estimate that
// chose those lists. The estimate knows nothing of deleted or filtered-out
// rows, but the hits show them: they then lie in the lists that seemed least
// promising.

#pragma once

#include <cstddef>
#include <span>

namespace sivf {

struct CheckedList {
  double row_count = 0;
  double estimated_share = 0;  // Positive multiples are equivalent.
  size_t hit_count = 0;
};

struct CheckContext {
  // The hits of all models, of which `lists` have those of one.
  size_t hit_count = 0;
  double permitted_miss = 0;
  // Whether a filter or deletes may hide rows that the estimate counts.
  bool may_lack_rows = false;
};

// Returns whether the last of `lists`, which are ordered from the most
// promising one, hold so many hits that the following lists probably hold more
// than the permitted miss. A pure function, with equal results on every
// instruction set.
bool NeedsMoreLists(std::span<const CheckedList> lists,
                    const CheckContext& context);

// The same where no estimate holds. It assumes that each of the
// `unscanned_list_count` following lists holds at most the mean hits of the
// last half of `lists`, and all of them at most twice the hits of that half.
bool HasHitsInLastHalf(std::span<const CheckedList> lists,
                       size_t unscanned_list_count,
                       const CheckContext& context);

}  // namespace sivf
