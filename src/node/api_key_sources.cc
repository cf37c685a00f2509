#include "node/api_key_sources.h"

#include <algorithm>
#include <array>
#include <cstdlib>
#include <optional>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_split.h"
#include "base/logging.h"
#include "base/types.h"

namespace sivf {
namespace {

constexpr Duration kPollInterval = 500ms;

constexpr const char* kNamedKeysFileVariable = "SIVF_NAMED_KEYS_FILE";

struct UnnamedKeySource {
  const char* file_name;
  const char* variable_name;
  Permission permission;
};

constexpr auto kUnnamedKeySources = std::to_array<UnnamedKeySource>({
    {kReadWriteKeyFileName, "SIVF_READ_WRITE_KEYS", Permission::kWrite},
    {kReadOnlyKeyFileName, "SIVF_READ_ONLY_KEYS", Permission::kRead},
});

// The contents of a source that exists.
struct KeyText {
  friend bool operator==(const KeyText&, const KeyText&) = default;

  Path source;                           // A file's path or a variable's name.
  std::optional<Permission> permission;  // Absent for named keys.
  KeyLayout layout = KeyLayout::kOnePerLine;
  std::string text;
};

using KeyTexts = std::vector<KeyText>;

absl::Status AppendFileIfPresent(const Path& path,
                                 std::optional<Permission> permission,
                                 KeyTexts& texts) {
  const auto text = ReadWholeFile(GetPosixFileSystem(), path);
  if (absl::IsNotFound(text.status())) return absl::OkStatus();
  SIVF_RETURN_IF_ERROR(text.status());
  texts.push_back({path, permission, KeyLayout::kOnePerLine, *text});
  return absl::OkStatus();
}

absl::StatusOr<KeyTexts> ReadKeyTexts(const SecurityOptions& options) {
  const Path& directory = options.credentials_directory;
  KeyTexts texts;
  for (const auto& [file_name, variable_name, permission] :
       kUnnamedKeySources) {
    if (const char* text = std::getenv(variable_name)) {
      texts.push_back(
          {variable_name, permission, KeyLayout::kSeveralPerLine, text});
    }
    if (!options.HasCredentials()) continue;
    SIVF_RETURN_IF_ERROR(
        AppendFileIfPresent(directory / file_name, permission, texts));
  }
  if (const char* path = std::getenv(kNamedKeysFileVariable)) {
    SIVF_RETURN_IF_ERROR(AppendFileIfPresent(path, std::nullopt, texts));
  }
  if (options.HasCredentials()) {
    SIVF_RETURN_IF_ERROR(AppendFileIfPresent(directory / kNamedKeysFileName,
                                             std::nullopt, texts));
  }
  return texts;
}

absl::StatusOr<ApiKeys> ParseKeyTexts(const KeyTexts& texts) {
  ApiKeys keys;
  for (const auto& [source, permission, layout, text] : texts) {
    // Emptying a file revokes its keys.
    if (layout == KeyLayout::kOnePerLine &&
        absl::StripAsciiWhitespace(text).empty())
      continue;
    SIVF_RETURN_IF_ERROR(AddContext(
        permission.has_value() ? keys.AddKeys(text, *permission, layout,
                                              source.filename().string())
                               : keys.AddNamedKeys(text),
        source.string()));
  }
  return keys;
}

// Returns whether `text`, which need not be valid, has `key` outside a comment.
bool IsKeyListed(const std::string& key, const std::string& text) {
  const std::vector<std::string> lines =
      absl::StrSplit(text, absl::ByAnyChar("\r\n"));
  return std::ranges::any_of(lines, [&](const std::string& line) {
    const size_t offset = line.find(key);
    // The other two markers are errors, but are meant as comments.
    return offset != std::string::npos &&
           offset <= std::min(line.find_first_of("#;"), line.find("//"));
  });
}

// Returns the valid `text` without the keys that its `invalid_edit` has
// removed. An edit without any of the keys may be a damaged file, and removes
// none.
std::string RemoveUnlistedKeys(const std::string& text,
                               const std::string& invalid_edit) {
  const auto lines = SplitKeyLines(text, KeyLayout::kSeveralPerLine);
  if (!lines.ok()) return text;
  std::string retained;
  bool has_any_key = false;
  for (const std::vector<std::string>& words : *lines) {
    if (words.empty()) continue;
    has_any_key |= absl::StrContains(invalid_edit, words.back());
    if (IsKeyListed(words.back(), invalid_edit)) {
      retained += absl::StrJoin(words, " ") + "\n";
    }
  }
  return has_any_key ? retained : text;
}

// Replaces `keys` and their sources `applied`. An invalid source in `texts`
// yields an error and adds no key, but does not prevent a revocation.
absl::Status ApplyKeyTexts(absl::StatusOr<KeyTexts> texts, const ApiKeys& keys,
                           KeyTexts& applied) {
  SIVF_RETURN_IF_ERROR(texts.status());
  absl::Status status;
  for (KeyText& current : *texts) {
    const absl::Status validity = ParseKeyTexts({current}).status();
    if (validity.ok()) continue;
    status.Update(validity);
    const auto former =
        std::ranges::find(applied, current.source, &KeyText::source);
    current.text = former == applied.end()
                       ? ""
                       : RemoveUnlistedKeys(former->text, current.text);
  }
  SIVF_ASSIGN_OR_RETURN(const ApiKeys loaded, ParseKeyTexts(*texts));
  keys.ReplaceKeys(loaded);
  applied = *std::move(texts);
  return status;
}

}  // namespace

absl::StatusOr<ApiKeys> LoadApiKeys(const SecurityOptions& options) {
  SIVF_ASSIGN_OR_RETURN(const KeyTexts texts, ReadKeyTexts(options));
  SIVF_ASSIGN_OR_RETURN(ApiKeys keys, ParseKeyTexts(texts));
  // Without any key the API is open, so a source of only comments must not
  // permit that.
  if (keys.IsEmpty() &&
      (!texts.empty() || std::getenv(kNamedKeysFileVariable) != nullptr ||
       (options.HasCredentials() && !options.is_insecure))) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "there is no API key, expected %s in --credentials-dir '%s', $%s or "
        "the file $%s, or none of them with --insecure",
        kReadWriteKeyFileName, options.credentials_directory.string(),
        kUnnamedKeySources[0].variable_name, kNamedKeysFileVariable));
  }
  return keys;
}

void ReloadApiKeysForever(const SecurityOptions& options, const ApiKeys& keys) {
  std::optional<absl::StatusOr<KeyTexts>> handled;
  absl::StatusOr<KeyTexts> previous = ReadKeyTexts(options);
  KeyTexts applied = previous.value_or(KeyTexts());
  while (true) {
    std::this_thread::sleep_for(kPollInterval);
    const absl::StatusOr<KeyTexts> current = ReadKeyTexts(options);
    // Two equal reads exclude a file that is being written.
    if (std::exchange(previous, current) != current || handled == current) {
      continue;
    }
    const absl::Status status = ApplyKeyTexts(current, keys, applied);
    if (!status.ok()) {
      LogError(
          "a source of API keys is invalid, so its listed keys remain "
          "unchanged: %s",
          GetMessage(status));
    } else if (handled.has_value()) {
      LogInfo("reloaded the API keys");
    }
    handled.emplace(current);
  }
}

}  // namespace sivf
