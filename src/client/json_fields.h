// Reads responses without exceptions. A field that is absent or has another
// type reads as empty, 0 or false.

#pragma once

#include <boost/json/value.hpp>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"

namespace sivf {

// Returns Internal unless `text` is a JSON object.
absl::StatusOr<boost::json::value> ParseResponseBody(std::string_view text);

const boost::json::value& GetField(const boost::json::value& object,
                                   std::string_view name);
const boost::json::array& GetArrayField(const boost::json::value& object,
                                        std::string_view name);
std::string GetStringField(const boost::json::value& object,
                           std::string_view name);
uint64_t GetCountField(const boost::json::value& object, std::string_view name);
double GetNumberField(const boost::json::value& object, std::string_view name);
bool GetBoolField(const boost::json::value& object, std::string_view name);

// Returns the strings of an array field, separated by commas.
std::string JoinStringsField(const boost::json::value& object,
                             std::string_view name);

// Returns the status in the field "error", or OK if there is none.
absl::Status GetErrorField(const boost::json::value& object);

}  // namespace sivf
