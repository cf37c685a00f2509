#pragma once

#include <boost/json/value.hpp>
#include <optional>
#include <string_view>

namespace sivf {

// Returns nothing if `text` is not one JSON value. Unlike boost::json::parse,
// converts each fraction to the nearest double.
std::optional<boost::json::value> ParseJsonValue(std::string_view text);

}  // namespace sivf
