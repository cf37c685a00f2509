#include "cli/terminal.h"

#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdio>

#include "absl/strings/str_format.h"

namespace sivf {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kColumnGap = 2;
constexpr std::string_view kEraseLine = "\r\033[K";
constexpr Duration kTerminalInterval = 100ms;
constexpr Duration kLogInterval = 5s;

}  // namespace

std::string FormatTable(const std::vector<std::vector<std::string>>& rows) {
  std::vector<size_t> widths;
  for (const std::vector<std::string>& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t i = 0; i < row.size(); ++i) {
      widths[i] = std::max(widths[i], row[i].size());
    }
  }
  std::string text;
  for (const std::vector<std::string>& row : rows) {
    for (size_t i = 0; i < row.size(); ++i) {
      text.append(row[i]).append(widths[i] + kColumnGap - row[i].size(), ' ');
    }
    text.erase(text.find_last_not_of(' ') + 1) += '\n';
  }
  return text;
}

ProgressLine::ProgressLine()
    : is_terminal_(isatty(STDERR_FILENO) == 1), start_time_(Clock::now()) {}

ProgressLine::~ProgressLine() {
  if (is_terminal_) absl::FPrintF(stderr, "%s", kEraseLine);
}

void ProgressLine::ShowStep(std::string_view step) {
  const MonotonicTime now = Clock::now();
  if (now < next_print_time_) return;
  next_print_time_ = now + (is_terminal_ ? kTerminalInterval : kLogInterval);
  absl::FPrintF(stderr, "%s[%.0f s] %s%s", is_terminal_ ? kEraseLine : "",
                GetElapsedSeconds(), step, is_terminal_ ? "" : "\n");
}

double ProgressLine::GetElapsedSeconds() const {
  return std::chrono::duration<double>(Clock::now() - start_time_).count();
}

}  // namespace sivf
