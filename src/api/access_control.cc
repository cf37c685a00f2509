#include "api/access_control.h"

#include <openssl/crypto.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <mutex>
#include <string>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/str_split.h"
#include "base/logging.h"
#include "base/quoted_text.h"
#include "base/types.h"

namespace sivf {

struct KeyGrant {
  std::string name;
  Permission permission = Permission::kRead;
  std::vector<std::string> scope;  // Empty for all collections.
  mutable std::atomic<MonotonicTime> next_call_log_time = MonotonicTime::min();
  mutable std::atomic<MonotonicTime> next_denial_log_time =
      MonotonicTime::min();
};

namespace {

constexpr size_t kMaxCollectionNameBytes = 64;
constexpr Duration kCallLogInterval = 1min;
constexpr Duration kDenialLogInterval = 1s;

// The key, zeros, and its length in the last byte.
using PaddedKey = std::array<char, ApiKeys::kMaxKeyBytes + 1>;

PaddedKey PadKey(std::string_view key) {
  PaddedKey padded{};
  key.copy(padded.data(), ApiKeys::kMaxKeyBytes);
  padded.back() =
      static_cast<char>(std::min(key.size(), ApiKeys::kMaxKeyBytes + 1));
  return padded;
}

absl::Status CheckKeySize(std::string_view key, std::string_view subject) {
  if (key.size() >= ApiKeys::kMinKeyBytes &&
      key.size() <= ApiKeys::kMaxKeyBytes) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(absl::StrFormat(
      "%s is invalid, expected %d to %d printable ASCII characters", subject,
      ApiKeys::kMinKeyBytes, ApiKeys::kMaxKeyBytes));
}

// Returns true for at most one call per `interval`.
bool AdvanceLogTime(std::atomic<MonotonicTime>& next_time, Duration interval) {
  const MonotonicTime now = std::chrono::steady_clock::now();
  MonotonicTime expected = next_time.load(std::memory_order_relaxed);
  return now >= expected &&
         next_time.compare_exchange_strong(expected, now + interval);
}

// Quotes no word, since a key may be in the wrong column.
absl::StatusOr<std::shared_ptr<const KeyGrant>> ParseGrant(
    const std::vector<std::string>& words) {
  if (words.size() != 4 || !ValidateCollectionName(words[0]).ok() ||
      (words[1] != "read-only" && words[1] != "read-write")) {
    return absl::InvalidArgumentError(
        "expected four words: a name of [A-Za-z0-9_-]{1,64}, 'read-only' or "
        "'read-write', the collections, and the key");
  }
  SIVF_RETURN_IF_ERROR(CheckKeySize(words[3], "the API key"));
  std::vector<std::string> scope;
  if (words[2] != "*") scope = absl::StrSplit(words[2], ',');
  for (const std::string& name : scope) {
    if (ValidateCollectionName(name).ok()) continue;
    return absl::InvalidArgumentError(
        "the third word is invalid, expected '*' or collection names that are "
        "separated by commas");
  }
  return std::make_shared<const KeyGrant>(
      words[0],
      words[1] == "read-only" ? Permission::kRead : Permission::kWrite,
      std::move(scope));
}

}  // namespace

bool Caller::HasPermission(Permission required) const {
  return grant_ == nullptr || grant_->permission >= required;
}

absl::Status Caller::CheckPermission(Permission required) const {
  if (HasPermission(required)) return absl::OkStatus();
  return MakeDenial("is read-only, and this call requires a read-write key");
}

std::span<const std::string> Caller::GetScope() const {
  if (grant_ == nullptr) return {};
  return grant_->scope;
}

bool Caller::IsInScope(std::string_view name) const {
  const std::span<const std::string> scope = GetScope();
  return scope.empty() || std::ranges::find(scope, name) != scope.end();
}

absl::Status Caller::CheckScope(std::string_view name) const {
  if (IsInScope(name)) return absl::OkStatus();
  return MakeDenial("has no access to " + QuoteText(name));
}

absl::Status Caller::CheckUnlimitedScope() const {
  if (GetScope().empty()) return absl::OkStatus();
  return MakeDenial(
      "is limited to some collections, and this call concerns others");
}

void Caller::LogCall(std::string_view method, std::string_view target,
                     bool is_administrative) const {
  if (grant_ != nullptr &&
      (is_administrative ||
       AdvanceLogTime(grant_->next_call_log_time, kCallLogInterval))) {
    LogInfo("API key '%s' calls %s %s", grant_->name, method, target);
  }
}

absl::Status Caller::MakeDenial(const std::string& reason) const {
  if (AdvanceLogTime(grant_->next_denial_log_time, kDenialLogInterval)) {
    LogWarning("refused a call: API key '%s' %s", grant_->name, reason);
  }
  return absl::PermissionDeniedError("the API key " + reason);
}

struct ApiKeys::Entry {
  PaddedKey key;
  std::shared_ptr<const KeyGrant> grant;
};

struct ApiKeys::Table {
  std::shared_ptr<const std::vector<Entry>> GetEntries() {
    const std::scoped_lock lock(mutex);
    return entries;
  }

  void SetEntries(std::vector<Entry> new_entries) {
    const std::scoped_lock lock(mutex);
    entries = std::make_shared<std::vector<Entry>>(std::move(new_entries));
  }

  std::mutex mutex;
  std::shared_ptr<const std::vector<Entry>> entries =
      std::make_shared<std::vector<Entry>>();
};

absl::Status ApiKeys::AddKeys(std::string_view text, Permission permission,
                              KeyLayout layout, std::string_view source_name) {
  if (std::ranges::all_of(text, absl::ascii_isspace)) {
    return absl::InvalidArgumentError("contains no API key");
  }
  SIVF_ASSIGN_OR_RETURN(const std::vector<std::string> keys,
                        ParseApiKeys(text, layout));
  std::vector<Entry> entries;
  for (const std::string& key : keys) {
    const size_t number = entries.size() + 1;
    SIVF_RETURN_IF_ERROR(
        CheckKeySize(key, absl::StrFormat("API key %d", number)));
    entries.push_back(
        {PadKey(key),
         std::make_shared<const KeyGrant>(
             absl::StrFormat("%s:%d", source_name, number), permission)});
  }
  return AddEntries(entries);
}

absl::Status ApiKeys::AddNamedKeys(std::string_view text) {
  SIVF_ASSIGN_OR_RETURN(const auto lines,
                        SplitKeyLines(text, KeyLayout::kSeveralPerLine));
  std::vector<Entry> entries;
  for (size_t i = 0; i < lines.size(); ++i) {
    if (lines[i].empty()) continue;
    const auto grant = ParseGrant(lines[i]);
    SIVF_RETURN_IF_ERROR(
        AddContext(grant.status(), absl::StrFormat("line %d", i + 1)));
    entries.push_back({PadKey(lines[i].back()), *grant});
  }
  return AddEntries(entries);
}

absl::Status ApiKeys::AddEntries(const std::vector<Entry>& entries) {
  if (entries.empty()) return absl::OkStatus();
  std::vector<Entry> all;
  if (table_ != nullptr) all = *table_->GetEntries();
  for (const Entry& entry : entries) {
    // The other entry would void the limit.
    for (const Entry& other : all) {
      if (other.key != entry.key || other.grant->scope == entry.grant->scope) {
        continue;
      }
      return absl::InvalidArgumentError(absl::StrFormat(
          "API keys '%s' and '%s' are equal, but their collections differ",
          other.grant->name, entry.grant->name));
    }
    all.push_back(entry);
  }
  if (table_ == nullptr) table_ = std::make_shared<Table>();
  table_->SetEntries(std::move(all));
  return absl::OkStatus();
}

void ApiKeys::ReplaceKeys(const ApiKeys& other) const {
  table_->SetEntries(other.IsEmpty() ? std::vector<Entry>()
                                     : *other.table_->GetEntries());
}

absl::StatusOr<Caller> ApiKeys::Authenticate(std::string_view token) const {
  if (IsEmpty()) return Caller();
  if (token.empty()) return absl::UnauthenticatedError(kMissingKeyMessage);
  const PaddedKey padded = PadKey(token);
  const auto entries = table_->GetEntries();
  const Entry* match = nullptr;
  for (const Entry& entry : *entries) {
    if (CRYPTO_memcmp(entry.key.data(), padded.data(), padded.size()) == 0 &&
        (match == nullptr ||
         entry.grant->permission > match->grant->permission)) {
      match = &entry;
    }
  }
  if (match != nullptr) return Caller(match->grant);
  return absl::UnauthenticatedError("the API key is invalid");
}

absl::Status ApiKeys::CheckAccess(std::string_view token,
                                  Permission required) const {
  if (required == Permission::kPublic) return absl::OkStatus();
  SIVF_ASSIGN_OR_RETURN(const Caller caller, Authenticate(token));
  return caller.CheckPermission(required);
}

absl::Status ValidateCollectionName(std::string_view name) {
  const auto is_valid = [](char character) {
    return absl::ascii_isalnum(character) || character == '_' ||
           character == '-';
  };
  if (!name.empty() && name.size() <= kMaxCollectionNameBytes &&
      std::ranges::all_of(name, is_valid)) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(absl::StrFormat(
      "the collection name %s does not match [A-Za-z0-9_-]{1,%d}",
      QuoteText(name), kMaxCollectionNameBytes));
}

std::string_view ParseBearerToken(std::string_view authorization) {
  constexpr absl::string_view kScheme = "Bearer ";
  absl::string_view text(authorization.data(), authorization.size());
  if (!absl::StartsWithIgnoreCase(text, kScheme)) return {};
  text = absl::StripAsciiWhitespace(text.substr(kScheme.size()));
  return {text.data(), text.size()};
}

}  // namespace sivf
