#include "api/http/json_decoder.h"

#include <algorithm>
#include <bitset>
#include <boost/json/basic_parser_impl.hpp>
#include <charconv>
#include <limits>
#include <string>
#include <utility>

#include "base/quoted_text.h"

namespace sivf {
namespace {

using ErrorCode = boost::json::error_code;
using JsonText = boost::json::string_view;

// The event handler of boost::json::basic_parser, which fixes the names of its
// public members.
class DecodingHandler {
 public:
  static constexpr size_t max_array_size = std::numeric_limits<size_t>::max();
  static constexpr size_t max_object_size = max_array_size;
  static constexpr size_t max_string_size = max_array_size;
  static constexpr size_t max_key_size = max_array_size;

  explicit DecodingHandler(const JsonDecoder& root) : root_(root) {}

  // Returns the error that stopped the parser, unless the syntax did.
  const absl::Status& GetStatus() const { return status_; }

  static bool on_document_begin(ErrorCode& /*error*/) { return true; }
  static bool on_document_end(ErrorCode& /*error*/) { return true; }
  static bool on_comment_part(JsonText, ErrorCode& /*error*/) { return true; }
  static bool on_comment(JsonText, ErrorCode& /*error*/) { return true; }

  bool on_object_begin(ErrorCode& error) {
    const JsonDecoder* decoder = BeginValue(error);
    if (decoder == nullptr) return false;
    if (!decoder->accepts_object) return FailType("an object", *decoder, error);
    if (!Notify(decoder->begin_object, error)) return false;
    containers_.push_back({.decoder = decoder, .is_object = true});
    return true;
  }

  bool on_object_end(size_t /*field_count*/, ErrorCode& error) {
    const Container object = std::move(containers_.back());
    containers_.pop_back();
    const std::vector<JsonField>& fields = object.decoder->fields;
    for (size_t i = 0; i < fields.size(); ++i) {
      if (fields[i].is_required && !object.decoded_fields[i]) {
        return Fail(
            absl::StrFormat("lacks the required field '%s'", fields[i].name),
            error);
      }
    }
    return Notify(object.decoder->finish_object, error);
  }

  bool on_array_begin(ErrorCode& error) {
    const JsonDecoder* decoder = BeginValue(error);
    if (decoder == nullptr) return false;
    if (!decoder->element) return FailType("an array", *decoder, error);
    containers_.push_back({.decoder = decoder});
    return true;
  }

  bool on_array_end(size_t element_count, ErrorCode& error) {
    const JsonDecoder& decoder = *containers_.back().decoder;
    containers_.pop_back();
    if (!decoder.finish_array) return true;
    const absl::Status status = decoder.finish_array(element_count);
    return status.ok() || Fail(GetMessage(status), error);
  }

  bool on_key(JsonText suffix, size_t /*size*/, ErrorCode& error) {
    const std::string_view name = JoinParts(suffix);
    Container& object = containers_.back();
    if (object.decoder->decode_key) return DecodeKey(name, object, error);
    const std::vector<JsonField>& fields = object.decoder->fields;
    const auto field = std::ranges::find(fields, name, &JsonField::name);
    if (field == fields.end()) {
      return FailContainer(DescribeUnknownField(name, *object.decoder), error);
    }
    object.position = field - fields.begin();
    if (object.decoded_fields[object.position]) {
      return FailContainer("repeats the field " + QuoteText(name), error);
    }
    object.decoded_fields.set(object.position);
    parts_.clear();
    return true;
  }

  bool on_key_part(JsonText part, size_t /*size*/, ErrorCode& error) {
    return on_number_part(part, error);
  }
  bool on_string_part(JsonText part, size_t /*size*/, ErrorCode& error) {
    return on_number_part(part, error);
  }
  bool on_number_part(JsonText part, ErrorCode& /*error*/) {
    parts_.append(part);
    return true;
  }

  bool on_string(JsonText suffix, size_t /*size*/, ErrorCode& error) {
    return DecodeScalar(&JsonDecoder::decode_string, "a string",
                        JoinParts(suffix), error);
  }
  // The parser's own conversion is not correctly rounded, so it is discarded.
  bool on_double(double /*approximation*/, JsonText suffix, ErrorCode& error) {
    return DecodeScalar(&JsonDecoder::decode_number, "a number",
                        JoinParts(suffix), error);
  }
  bool on_int64(int64_t /*value*/, JsonText suffix, ErrorCode& error) {
    return on_double(0, suffix, error);
  }
  bool on_uint64(uint64_t /*value*/, JsonText suffix, ErrorCode& error) {
    return on_double(0, suffix, error);
  }
  bool on_bool(bool value, ErrorCode& error) {
    return DecodeScalar(&JsonDecoder::decode_bool, "a boolean", value, error);
  }
  bool on_null(ErrorCode& error) {
    return DecodeScalar(&JsonDecoder::decode_null, "null", nullptr, error);
  }

 private:
  // An object or array whose end the parser has not reached.
  struct Container {
    const JsonDecoder* decoder = nullptr;
    bool is_object = false;
    // The index of the current field, or the number of elements begun.
    size_t position = 0;
    std::bitset<64> decoded_fields;
    // The current member of an object with `decode_key`.
    std::string key;
    const JsonDecoder* value_decoder = nullptr;
  };

  static std::string DescribeUnknownField(std::string_view name,
                                          const JsonDecoder& object) {
    std::string message = "has the unknown field " + QuoteText(name);
    std::string_view separator = ", expected one of: ";
    for (const JsonField& field : object.fields) {
      message.append(std::exchange(separator, ", ")).append(field.name);
    }
    return message;
  }

  bool DecodeKey(std::string_view key, Container& object, ErrorCode& error) {
    const auto decoder = object.decoder->decode_key(key);
    if (!decoder.ok())
      return FailContainer(GetMessage(decoder.status()), error);
    object.key = key;
    object.value_decoder = *decoder;
    parts_.clear();
    return true;
  }

  bool Notify(const std::function<absl::Status()>& callback, ErrorCode& error) {
    if (!callback) return true;
    const absl::Status status = callback();
    return status.ok() || Fail(GetMessage(status), error);
  }

  // Returns the whole token, which arrives in parts if it contains escapes.
  std::string_view JoinParts(std::string_view suffix) {
    return parts_.empty() ? suffix : parts_.append(suffix);
  }

  // Returns the decoder of the next value, or null after an error.
  const JsonDecoder* BeginValue(ErrorCode& error) {
    if (containers_.empty()) return &root_;
    Container& parent = containers_.back();
    if (parent.value_decoder != nullptr) return parent.value_decoder;
    if (parent.is_object) {
      return &parent.decoder->fields[parent.position].decoder;
    }
    if (++parent.position <= parent.decoder->max_element_count) {
      return parent.decoder->element.get();
    }
    FailContainer(absl::StrFormat("exceeds the limit of %d elements",
                                  parent.decoder->max_element_count),
                  error);
    return nullptr;
  }

  template <typename Callback, typename Value>
  bool DecodeScalar(Callback JsonDecoder::* callback, std::string_view type,
                    Value value, ErrorCode& error) {
    const JsonDecoder* decoder = BeginValue(error);
    if (decoder == nullptr) return false;
    if (!(decoder->*callback)) return FailType(type, *decoder, error);
    const absl::Status status = (decoder->*callback)(value);
    parts_.clear();
    return status.ok() || Fail(GetMessage(status), error);
  }

  // Returns the path of the current value, as in "rows[3].id".
  std::string FormatPath() const {
    std::string path;
    for (const Container& container : containers_) {
      if (container.is_object) {
        if (!path.empty()) path += '.';
        path += container.value_decoder != nullptr
                    ? container.key
                    : container.decoder->fields[container.position].name;
      } else {
        absl::StrAppendFormat(&path, "[%d]", container.position - 1);
      }
    }
    return path.empty() ? "the request body" : path;
  }

  // Records an error whose subject is the current value. Returns false.
  bool Fail(std::string_view predicate, ErrorCode& error) {
    status_ = absl::InvalidArgumentError(
        absl::StrFormat("%s %s", FormatPath(), predicate));
    error = boost::json::error::syntax;
    return false;
  }

  bool FailContainer(std::string_view predicate, ErrorCode& error) {
    containers_.pop_back();
    return Fail(predicate, error);
  }

  bool FailType(std::string_view type, const JsonDecoder& decoder,
                ErrorCode& error) {
    return Fail(
        absl::StrFormat("is %s, expected %s", type, decoder.expected_type),
        error);
  }

  const JsonDecoder& root_;
  std::vector<Container> containers_;
  std::string parts_;
  absl::Status status_;
};

}  // namespace

absl::Status DecodeJson(std::string_view text, const JsonDecoder& decoder) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark))
    text.remove_prefix(kByteOrderMark.size());
  if (text.empty()) text = "{}";

  boost::json::parse_options options;
  options.max_depth = std::numeric_limits<size_t>::max();
  boost::json::basic_parser<DecodingHandler> parser(options, decoder);
  ErrorCode error;
  const size_t offset =
      parser.write_some(/*more=*/false, text.data(), text.size(), error);
  SIVF_RETURN_IF_ERROR(parser.handler().GetStatus());
  if (!error && offset == text.size()) return absl::OkStatus();
  return absl::InvalidArgumentError(
      offset >= text.size()
          ? "the request body is malformed JSON: it ends prematurely"
          : absl::StrFormat("the request body is malformed JSON at byte %d: %s",
                            offset, QuoteText(text.substr(offset))));
}

absl::StatusOr<uint64_t> ParseInteger(std::string_view text, uint64_t min,
                                      uint64_t max) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end() || value < min || value > max) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "is %s, expected an integer from %d to %d", QuoteText(text), min, max));
  }
  return value;
}

JsonDecoder MakeObjectDecoder(std::vector<JsonField> fields) {
  return {.expected_type = "an object",
          .accepts_object = true,
          .fields = std::move(fields)};
}

JsonDecoder MakeArrayDecoder(JsonDecoder element, size_t max_element_count) {
  return {.expected_type = "an array",
          .element = std::make_shared<const JsonDecoder>(std::move(element)),
          .max_element_count = max_element_count};
}

}  // namespace sivf
