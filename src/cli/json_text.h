// Handles JSON whose numbers must pass unchanged. Boost.JSON would misround
// them, and print 19.46 as 1.946E1.

#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"

namespace sivf {

// Adds the member `name` to the serialized `object`, unless `value` is absent.
// Returns InvalidArgument, naming `option`, unless that is JSON.
absl::Status AddJsonMember(std::string_view option, std::string_view name,
                           const std::optional<std::string>& value,
                           std::string& object);

// Removes and returns the next row's attributes from `body`, a response's text.
std::string_view ConsumeAttributes(std::string_view& body);

// The same for the next hit's distance, which --search-after needs exactly.
// Requires that the attributes of the earlier hits are consumed.
std::string_view ConsumeDistance(std::string_view& body);

}  // namespace sivf
