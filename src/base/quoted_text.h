#pragma once

#include <string>
#include <string_view>

#include "absl/strings/escaping.h"
#include "absl/strings/str_format.h"

namespace sivf {

// Returns the start of the untrusted `text` in quotes, as printable ASCII, for
// use in an error message.
inline std::string QuoteText(std::string_view text) {
  constexpr size_t kMaxQuotedBytes = 100;
  const std::string prefix(text.substr(0, kMaxQuotedBytes));
  return absl::StrFormat("'%s%s'", absl::CHexEscape(prefix),
                         prefix.size() < text.size() ? "..." : "");
}

}  // namespace sivf
