#include "api/http/field_decoding.h"

#include <charconv>
#include <cmath>
#include <cstdlib>
#include <cstring>

#include "absl/strings/escaping.h"
#include "api/request_validation.h"
#include "base/quoted_text.h"
#include "kernels/distance.h"

namespace sivf {
namespace {

// Appends the float32 nearest to the JSON number `text`.
absl::Status AppendComponent(std::string_view text,
                             std::vector<float>& values) {
  float value = 0;
  if (std::from_chars(text.begin(), text.end(), value).ec != std::errc()) {
    // from_chars does not distinguish underflow, which is valid, from overflow.
    value = std::strtof(std::string(text).c_str(), nullptr);
    if (std::isinf(value)) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "is %s, which is outside the range of float32", QuoteText(text)));
    }
  }
  values.push_back(value);
  return absl::OkStatus();
}

absl::Status AppendBase64Vector(std::string_view text,
                                RequestVectors& vectors) {
  std::string bytes;
  if (!absl::Base64Unescape({text.data(), text.size()}, &bytes)) {
    return absl::InvalidArgumentError(
        absl::StrFormat("is %s, which is not base64", QuoteText(text)));
  }
  const size_t size = bytes.size() / sizeof(float);
  if (bytes.size() % sizeof(float) != 0 || size == 0 || size > kMaxDimension) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "encodes %d bytes, expected 1 to %d float32 components of 4 bytes",
        bytes.size(), kMaxDimension));
  }
  const size_t offset = vectors.values.size();
  vectors.values.resize(offset + size);
  std::memcpy(&vectors.values[offset], bytes.data(), bytes.size());
  vectors.sizes.push_back(size);
  return absl::OkStatus();
}

}  // namespace

absl::Status DecodeObject(std::string_view body,
                          std::vector<JsonField> fields) {
  return DecodeJson(body, MakeObjectDecoder(std::move(fields)));
}

absl::Status DecodeWithIdentity(std::string_view body,
                                std::vector<JsonField> fields,
                                std::optional<WriteIdentity>& identity) {
  std::optional<std::string> session_id;
  std::optional<uint64_t> sequence_number;
  fields.push_back(MakeSessionIdField(session_id));
  fields.push_back({"sequence_number", MakeUint64Decoder([&](uint64_t value) {
                      sequence_number = value;
                    })});
  uint64_t nonce = 0;
  fields.push_back(
      {"nonce", MakeUint64Decoder([&](uint64_t value) { nonce = value; })});
  SIVF_RETURN_IF_ERROR(DecodeObject(body, std::move(fields)));
  if (session_id.has_value() && sequence_number.has_value()) {
    identity = {*std::move(session_id), *sequence_number, nonce};
  } else if (session_id.has_value() || sequence_number.has_value()) {
    return absl::InvalidArgumentError(
        "the request body has one of 'session_id' and 'sequence_number', "
        "expected both or neither");
  } else if (nonce != 0) {
    return absl::InvalidArgumentError(
        "nonce requires session_id and sequence_number");
  }
  return absl::OkStatus();
}

JsonDecoder MakeVectorDecoder(RequestVectors& vectors) {
  JsonDecoder decoder =
      MakeArrayDecoder({.expected_type = "a number",
                        .decode_number =
                            [&vectors](std::string_view text) {
                              return AppendComponent(text, vectors.values);
                            }},
                       kMaxDimension);
  decoder.expected_type = "an array of numbers or a base64 string";
  decoder.finish_array = [&vectors](size_t size) {
    vectors.sizes.push_back(size);
    return absl::OkStatus();
  };
  decoder.decode_string = [&vectors](std::string_view text) {
    return AppendBase64Vector(text, vectors);
  };
  return decoder;
}

JsonDecoder MakeChoiceDecoder(bool& is_alternative,
                              std::string_view default_name,
                              std::string_view alternative_name) {
  return {.expected_type = "a string",
          .decode_string = [=, &is_alternative](std::string_view text) {
            is_alternative = text == alternative_name;
            if (is_alternative || text == default_name) return absl::OkStatus();
            return absl::InvalidArgumentError(
                absl::StrFormat("is %s, expected '%s' or '%s'", QuoteText(text),
                                default_name, alternative_name));
          }};
}

JsonField MakeSessionIdField(std::optional<std::string>& session_id) {
  const auto decode = [&session_id](std::string_view text) {
    SIVF_RETURN_IF_ERROR(CheckSessionId(text));
    session_id = text;
    return absl::OkStatus();
  };
  return {"session_id", {.expected_type = "a string", .decode_string = decode}};
}

}  // namespace sivf
