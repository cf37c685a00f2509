#include "cluster/key_file.h"

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/str_replace.h"
#include "absl/strings/str_split.h"

namespace sivf {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

absl::StatusOr<std::vector<std::string>> ParseLine(std::string_view line,
                                                   KeyLayout layout) {
  // Concatenated files have a mark on several lines.
  if (line.starts_with(kByteOrderMark)) {
    line.remove_prefix(kByteOrderMark.size());
  }
  std::vector<std::string> keys = absl::StrSplit(
      std::string(line), absl::ByAnyChar(" \t"), absl::SkipEmpty());
  keys.erase(std::ranges::find(keys, '#', [](auto& key) { return key[0]; }),
             keys.end());
  for (const std::string& key : keys) {
    if (!std::ranges::all_of(key, absl::ascii_isgraph)) {
      return absl::InvalidArgumentError(
          "the API key is invalid, expected printable ASCII characters in "
          "UTF-8");
    }
    if (key.starts_with(';') || key.starts_with("//")) {
      return absl::InvalidArgumentError(
          "an API key cannot start with ';' or '//'; start a comment with '#'");
    }
  }
  if (layout == KeyLayout::kOnePerLine && keys.size() > 1) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "there are %d words, expected one API key; start a comment with '#'",
        keys.size()));
  }
  return keys;
}

}  // namespace

absl::StatusOr<std::vector<std::vector<std::string>>> SplitKeyLines(
    std::string_view text, KeyLayout layout) {
  const std::vector<std::string> lines =
      absl::StrSplit(absl::StrReplaceAll(std::string(text), {{"\r\n", "\n"}}),
                     absl::ByAnyChar("\r\n"));
  std::vector<std::vector<std::string>> words_by_line;
  for (size_t i = 0; i < lines.size(); ++i) {
    const auto line_keys = ParseLine(lines[i], layout);
    if (!line_keys.ok()) {
      return AddContext(line_keys.status(), absl::StrFormat("line %d", i + 1));
    }
    words_by_line.push_back(*line_keys);
  }
  return words_by_line;
}

absl::StatusOr<std::vector<std::string>> ParseApiKeys(std::string_view text,
                                                      KeyLayout layout) {
  SIVF_ASSIGN_OR_RETURN(const auto lines, SplitKeyLines(text, layout));
  std::vector<std::string> keys;
  for (const std::vector<std::string>& words : lines) {
    keys.insert(keys.end(), words.begin(), words.end());
  }
  return keys;
}

absl::StatusOr<std::vector<std::string>> ReadKeyFile(const Path& path) {
  SIVF_ASSIGN_OR_RETURN(const std::string text,
                        ReadWholeFile(GetPosixFileSystem(), path));
  auto keys = ParseApiKeys(text, KeyLayout::kOnePerLine);
  if (!keys.ok()) return AddContext(keys.status(), path.string());
  if (!keys->empty()) return keys;
  return absl::InvalidArgumentError(path.string() + " contains no API key");
}

}  // namespace sivf
