// The text format of API keys. docs/security.md describes it.

#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/file_system.h"
#include "base/status.h"

namespace sivf {

enum class KeyLayout : bool {
  kOnePerLine,      // A file, in which a label must not become a key.
  kSeveralPerLine,  // An environment variable.
};

// Returns the keys in `text`, which may be none. Omits a UTF-8 byte order mark
// and comments, which extend from a word that starts with '#' to the line's
// end. Returns InvalidArgument, which names the line and quotes no key, for any
// other text that is not a key.
absl::StatusOr<std::vector<std::string>> ParseApiKeys(std::string_view text,
                                                      KeyLayout layout);

// The same, with the words of each line.
absl::StatusOr<std::vector<std::vector<std::string>>> SplitKeyLines(
    std::string_view text, KeyLayout layout);

// Returns the keys in the file at `path`, or InvalidArgument if it has none.
absl::StatusOr<std::vector<std::string>> ReadKeyFile(const Path& path);

}  // namespace sivf
