// Output for people: tables and progress lines.

#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/types.h"

namespace sivf {

// Returns `rows` as lines with left-aligned columns. The first is the heading.
std::string FormatTable(const std::vector<std::vector<std::string>>& rows);

// Shows the current step of long work on standard error: as one line that is
// rewritten on a terminal, and as an occasional new line elsewhere.
class ProgressLine {
 public:
  ProgressLine();
  ~ProgressLine();  // Erases the line on a terminal.

  void ShowStep(std::string_view step);
  double GetElapsedSeconds() const;

 private:
  const bool is_terminal_;
  const MonotonicTime start_time_;
  MonotonicTime next_print_time_;
};

}  // namespace sivf
