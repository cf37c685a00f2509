#include "node/api_key_sources.h"

#include <array>
#include <cstdlib>
#include <optional>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "absl/strings/ascii.h"
#include "base/logging.h"
#include "base/types.h"

namespace sivf {
namespace {

constexpr Duration kPollInterval = 500ms;

constexpr const char* kNamedKeysFileName = "named.keys";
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
    SIVF_RETURN_IF_ERROR(AddContext(
        permission.has_value() ? keys.AddKeys(text, *permission, layout,
                                              source.filename().string())
                               : keys.AddNamedKeys(text),
        source.string()));
  }
  return keys;
}

absl::Status ApplyKeyTexts(absl::StatusOr<KeyTexts> texts,
                           const ApiKeys& keys) {
  SIVF_RETURN_IF_ERROR(texts.status());
  // Emptying a file revokes its keys.
  std::erase_if(*texts, [](const KeyText& source) {
    return absl::StripAsciiWhitespace(source.text).empty();
  });
  SIVF_ASSIGN_OR_RETURN(const ApiKeys loaded, ParseKeyTexts(*texts));
  keys.ReplaceKeys(loaded);
  return absl::OkStatus();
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
  while (true) {
    std::this_thread::sleep_for(kPollInterval);
    const absl::StatusOr<KeyTexts> current = ReadKeyTexts(options);
    // Two equal reads exclude a file that is being written.
    if (std::exchange(previous, current) != current || handled == current) {
      continue;
    }
    const absl::Status status = ApplyKeyTexts(current, keys);
    if (!status.ok()) {
      LogError("the API keys remain unchanged: %s", GetMessage(status));
    } else if (handled.has_value()) {
      LogInfo("reloaded the API keys");
    }
    handled.emplace(current);
  }
}

}  // namespace sivf
