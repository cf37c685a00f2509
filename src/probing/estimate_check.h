// Compares the lists in which a scan found its hits with the estimate that
// chose those lists. The estimate knows nothing of deleted or filtered-out
// rows, but the hits show them: they then lie in the lists that seemed least
// promising.

#pragma once

#include <cstddef>
#include <span>

namespace sivf {

struct ScannedList {
  double row_count = 0;
  double estimated_share = 0;  // Positive multiples are equivalent.
  size_t hit_count = 0;
};

struct CheckContext {
  // The hits of all models, of which `lists` have those of one.
  size_t hit_count = 0;
  double allowed_miss_share = 0;
  // Whether a filter or deletes may hide rows that the estimate counts.
  bool may_lack_rows = false;
  // Whether a list near the query has lost its rows. The network was not fitted
  // on such lists, so its estimate is then no reason to stop.
  bool has_emptied_list = false;
  // Under a filter or after deletes, a list's row count may say nothing about
  // its matches.
  bool has_unreliable_row_counts = false;
  // Whether the query has a far lower norm than the rows near it. Neither the
  // estimate nor a list's row count then says where the hits are.
  bool is_short_query = false;
};

// Returns whether the last of `lists`, which are ordered from the most
// promising one, hold so many hits that the following lists probably hold more
// than the allowed share. A pure function, with equal results on every
// instruction set.
bool NeedsMoreLists(std::span<const ScannedList> lists,
                    const CheckContext& context);

}  // namespace sivf
