#include "client/json_fields.h"

#include "base/quoted_text.h"
#include "client/json_parser.h"

namespace sivf {
namespace {

namespace json = boost::json;

template <typename Number>
Number ConvertNumber(const json::value& value) {
  json::error_code error;
  const auto number = value.to_number<Number>(error);
  return error ? 0 : number;
}

std::string ConvertString(const json::value& value) {
  return value.is_string() ? std::string(value.get_string()) : "";
}

absl::StatusCode ParseStatusCode(std::string_view name) {
  for (int i = 1; i <= static_cast<int>(absl::StatusCode::kUnauthenticated);
       ++i) {
    const auto code = static_cast<absl::StatusCode>(i);
    if (absl::StatusCodeToString(code) == name) return code;
  }
  return absl::StatusCode::kUnknown;
}

}  // namespace

absl::StatusOr<json::value> ParseResponseBody(std::string_view text) {
  std::optional<json::value> value = ParseJsonValue(text);
  if (value.has_value() && value->is_object()) return *std::move(value);
  return absl::InternalError(absl::StrFormat(
      "the response is %s, expected a JSON object", QuoteText(text)));
}

const json::value& GetField(const json::value& object, std::string_view name) {
  static const json::value null;
  const json::value* field =
      object.is_object() ? object.get_object().if_contains(name) : nullptr;
  return field != nullptr ? *field : null;
}

const json::array& GetArrayField(const json::value& object,
                                 std::string_view name) {
  static const json::array empty;
  const json::value& field = GetField(object, name);
  return field.is_array() ? field.get_array() : empty;
}

std::string GetStringField(const json::value& object, std::string_view name) {
  return ConvertString(GetField(object, name));
}

uint64_t GetCountField(const json::value& object, std::string_view name) {
  return ConvertNumber<uint64_t>(GetField(object, name));
}

double GetNumberField(const json::value& object, std::string_view name) {
  return ConvertNumber<double>(GetField(object, name));
}

bool GetBoolField(const json::value& object, std::string_view name) {
  const json::value& field = GetField(object, name);
  return field.is_bool() && field.get_bool();
}

std::string JoinStringsField(const json::value& object, std::string_view name) {
  std::string text;
  for (const json::value& element : GetArrayField(object, name)) {
    if (!text.empty()) text += ',';
    text += ConvertString(element);
  }
  return text;
}

absl::Status GetErrorField(const json::value& object) {
  const json::value& error = GetField(object, "error");
  if (!error.is_object()) return absl::OkStatus();
  return {ParseStatusCode(GetStringField(error, "code")),
          GetStringField(error, "message")};
}

}  // namespace sivf
