// The decoders of the fields that several kinds of JSON request have. They
// retain references to their destinations.

#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "api/http/json_decoder.h"
#include "service/service.h"

namespace sivf {

inline constexpr bool kRequired = true;
inline constexpr uint64_t kMaxUint64 = std::numeric_limits<uint64_t>::max();

absl::Status DecodeObject(std::string_view body, std::vector<JsonField> fields);

// Decodes a body that consists of `fields` and an optional write identity.
absl::Status DecodeWithIdentity(std::string_view body,
                                std::vector<JsonField> fields,
                                std::optional<WriteIdentity>& identity);

// Appends one vector, which is an array of numbers or a base64 string.
JsonDecoder MakeVectorDecoder(RequestVectors& vectors);

// Accepts two names, and stores whether the value is the second.
JsonDecoder MakeChoiceDecoder(bool& is_alternative,
                              std::string_view default_name,
                              std::string_view alternative_name);

JsonField MakeSessionIdField(std::optional<std::string>& session_id);

// Moves its arguments, which an initializer list would copy.
template <typename... Fields>
std::vector<JsonField> MakeFields(Fields... fields) {
  std::vector<JsonField> result;
  result.reserve(sizeof...(fields));
  (result.push_back(std::move(fields)), ...);
  return result;
}

// Calls `store` with a uint64 that is written as a number or as a string.
template <typename Store>
JsonDecoder MakeUint64Decoder(Store store) {
  const auto decode = [store](std::string_view text) {
    SIVF_ASSIGN_OR_RETURN(const uint64_t value,
                          ParseInteger(text, 0, kMaxUint64));
    store(value);
    return absl::OkStatus();
  };
  return {.expected_type = "an integer or a decimal string",
          .decode_number = decode,
          .decode_string = decode};
}

// `Destination` is assignable from a std::string.
template <typename Destination>
JsonDecoder MakeStringDecoder(Destination& destination) {
  return {.expected_type = "a string",
          .decode_string = [&destination](std::string_view text) {
            destination = std::string(text);
            return absl::OkStatus();
          }};
}

}  // namespace sivf
