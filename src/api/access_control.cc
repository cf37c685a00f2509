#include "api/access_control.h"

#include <openssl/crypto.h>

#include <algorithm>
#include <string>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"

namespace sivf {

absl::Status ApiKeys::AddKeys(std::string_view text, Permission permission,
                              KeyLayout layout) {
  if (std::ranges::all_of(text, absl::ascii_isspace)) {
    return absl::InvalidArgumentError("contains no API key");
  }
  SIVF_ASSIGN_OR_RETURN(const std::vector<std::string> keys,
                        ParseApiKeys(text, layout));
  for (size_t i = 0; i < keys.size(); ++i) {
    if (keys[i].size() < kMinKeyBytes || keys[i].size() > kMaxKeyBytes) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "API key %d is invalid, expected %d to %d printable ASCII characters",
          i + 1, kMinKeyBytes, kMaxKeyBytes));
    }
  }
  for (const std::string& key : keys) {
    entries_.push_back({PadKey(key), permission});
  }
  return absl::OkStatus();
}

absl::Status ApiKeys::CheckAccess(std::string_view token,
                                  Permission required) const {
  if (IsEmpty() || required == Permission::kPublic) return absl::OkStatus();
  if (token.empty()) {
    return absl::UnauthenticatedError(kMissingKeyMessage);
  }
  const PaddedKey padded = PadKey(token);
  Permission granted = Permission::kPublic;
  for (const Entry& entry : entries_) {
    if (CRYPTO_memcmp(entry.key.data(), padded.data(), padded.size()) == 0) {
      granted = std::max(granted, entry.permission);
    }
  }
  if (granted == Permission::kPublic) {
    return absl::UnauthenticatedError("the API key is invalid");
  }
  if (granted >= required) return absl::OkStatus();
  return absl::PermissionDeniedError(
      "the API key is read-only, and this call requires a read-write key");
}

ApiKeys::PaddedKey ApiKeys::PadKey(std::string_view key) {
  PaddedKey padded{};
  key.copy(padded.data(), kMaxKeyBytes);
  padded.back() = static_cast<char>(std::min(key.size(), kMaxKeyBytes + 1));
  return padded;
}

std::string_view ParseBearerToken(std::string_view authorization) {
  constexpr absl::string_view kScheme = "Bearer ";
  absl::string_view text(authorization.data(), authorization.size());
  if (!absl::StartsWithIgnoreCase(text, kScheme)) return {};
  text = absl::StripAsciiWhitespace(text.substr(kScheme.size()));
  return {text.data(), text.size()};
}

}  // namespace sivf
