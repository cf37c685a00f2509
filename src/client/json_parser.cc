#include "client/json_parser.h"

#include <boost/json/basic_parser_impl.hpp>
#include <boost/json/value_stack.hpp>
#include <charconv>

namespace sivf {
namespace {

namespace json = boost::json;
using ErrorCode = json::error_code;
using JsonText = json::string_view;

// The event handler of json::basic_parser, which fixes the names of its public
// members. The parser must receive the document in one buffer, so that it
// splits no number.
class ValueHandler {
 public:
  static constexpr size_t max_array_size = json::array::max_size();
  static constexpr size_t max_object_size = json::object::max_size();
  static constexpr size_t max_string_size = json::string::max_size();
  static constexpr size_t max_key_size = max_string_size;

  json::value ReleaseValue() { return stack_.release(); }

  static bool on_document_end(ErrorCode& /*error*/) { return true; }
  static bool on_comment_part(JsonText, ErrorCode& /*error*/) { return true; }
  static bool on_comment(JsonText, ErrorCode& /*error*/) { return true; }
  static bool on_number_part(JsonText, ErrorCode& /*error*/) { return true; }
  static bool on_object_begin(ErrorCode& /*error*/) { return true; }
  static bool on_array_begin(ErrorCode& /*error*/) { return true; }

  bool on_document_begin(ErrorCode& /*error*/) {
    stack_.reset();
    return true;
  }
  bool on_object_end(size_t field_count, ErrorCode& /*error*/) {
    stack_.push_object(field_count);
    return true;
  }
  bool on_array_end(size_t element_count, ErrorCode& /*error*/) {
    stack_.push_array(element_count);
    return true;
  }
  bool on_key_part(JsonText part, size_t size, ErrorCode& error) {
    return on_string_part(part, size, error);
  }
  bool on_key(JsonText suffix, size_t /*size*/, ErrorCode& /*error*/) {
    stack_.push_key(suffix);
    return true;
  }
  bool on_string_part(JsonText part, size_t /*size*/, ErrorCode& /*error*/) {
    stack_.push_chars(part);
    return true;
  }
  bool on_string(JsonText suffix, size_t /*size*/, ErrorCode& /*error*/) {
    stack_.push_string(suffix);
    return true;
  }
  bool on_double(double value, JsonText text, ErrorCode& /*error*/) {
    // Keeps the parser's approximation if `text` is out of range.
    std::from_chars(text.begin(), text.end(), value);
    stack_.push_double(value);
    return true;
  }
  bool on_int64(int64_t value, JsonText, ErrorCode& /*error*/) {
    stack_.push_int64(value);
    return true;
  }
  bool on_uint64(uint64_t value, JsonText, ErrorCode& /*error*/) {
    stack_.push_uint64(value);
    return true;
  }
  bool on_bool(bool value, ErrorCode& /*error*/) {
    stack_.push_bool(value);
    return true;
  }
  bool on_null(ErrorCode& /*error*/) {
    stack_.push_null();
    return true;
  }

 private:
  json::value_stack stack_;
};

}  // namespace

std::optional<json::value> ParseJsonValue(std::string_view text) {
  json::basic_parser<ValueHandler> parser(json::parse_options{});
  ErrorCode error;
  const size_t parsed_size =
      parser.write_some(/*more=*/false, text.data(), text.size(), error);
  if (error || parsed_size != text.size()) return std::nullopt;
  return parser.handler().ReleaseValue();
}

}  // namespace sivf
