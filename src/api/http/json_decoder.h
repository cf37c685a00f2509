// Decodes JSON straight into its destination, without building a document.

#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace sivf {

struct JsonField;

// States which JSON types are valid at one position of a document, and what to
// do with a value. A type is valid iff its member is set.
//
// The message of a callback's error continues a sentence whose subject is the
// value's path, as in "is 0, expected at least 1".
struct JsonDecoder {
  std::string_view expected_type;  // For messages, as in "a string".

  // Receives the number as written, so that the callback chooses the rounding.
  std::function<absl::Status(std::string_view)> decode_number;
  std::function<absl::Status(std::string_view)> decode_string;
  std::function<absl::Status(bool)> decode_bool;
  std::function<absl::Status(std::nullptr_t)> decode_null;

  bool accepts_object = false;
  std::vector<JsonField> fields;  // At most 64.
  // If set, replaces `fields`: receives each key, and returns the decoder of
  // its value.
  std::function<absl::StatusOr<const JsonDecoder*>(std::string_view)>
      decode_key;
  // If set, called before and after the members of the object.
  std::function<absl::Status()> begin_object;
  std::function<absl::Status()> finish_object;

  std::shared_ptr<const JsonDecoder> element;
  size_t max_element_count = 0;
  // If set, receives the element count at the end of the array.
  std::function<absl::Status(size_t)> finish_array;
};

struct JsonField {
  std::string_view name;
  JsonDecoder decoder;
  bool is_required = false;
};

// Decodes the document `text`; an empty one counts as "{}". Returns
// InvalidArgument, naming the value's path, for malformed JSON, a type that the
// decoder does not accept, and an unknown, repeated or missing field. Stops at
// the first error. A recursive `decoder` must bound the nesting.
absl::Status DecodeJson(std::string_view text, const JsonDecoder& decoder);

// Returns the value of the decimal `text` if it is in [`min`, `max`].
absl::StatusOr<uint64_t> ParseInteger(std::string_view text, uint64_t min,
                                      uint64_t max);

// The decoders below retain references to their destinations.

JsonDecoder MakeObjectDecoder(std::vector<JsonField> fields);
JsonDecoder MakeArrayDecoder(JsonDecoder element, size_t max_element_count);

// `Destination` is assignable from a uint64_t in [`min`, `max`].
template <typename Destination>
JsonDecoder MakeIntegerDecoder(Destination& destination, uint64_t min,
                               uint64_t max) {
  return {.expected_type = "an integer",
          .decode_number = [&destination, min, max](std::string_view text) {
            SIVF_ASSIGN_OR_RETURN(destination, ParseInteger(text, min, max));
            return absl::OkStatus();
          }};
}

// `Destination` is assignable from a bool.
template <typename Destination>
JsonDecoder MakeBoolDecoder(Destination& destination) {
  return {.expected_type = "true or false",
          .decode_bool = [&destination](bool value) {
            destination = value;
            return absl::OkStatus();
          }};
}

}  // namespace sivf
