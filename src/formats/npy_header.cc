#include "formats/npy_header.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>
#include <optional>

#include "base/quoted_text.h"

namespace sivf {
namespace {

constexpr std::string_view kMagic = "\x93NUMPY";
constexpr std::string_view kZipMagic = "PK\x03\x04";
constexpr std::string_view kWhitespace = " \t\r\n";

absl::Status MakeDtypeError(std::string_view dtype) {
  return absl::InvalidArgumentError(absl::StrFormat(
      "the dtype is %s, expected floating-point, integer or boolean", dtype));
}

// Parses a type string such as "<f4".
absl::StatusOr<ElementType> ParseElementType(const std::string_view text) {
  constexpr auto kSupported = std::to_array<std::string_view>(
      {"b1", "i1", "i2", "i4", "i8", "u1", "u2", "u4", "u8", "f2", "f4", "f8",
       "f12", "f16"});
  const std::string_view code =
      text.substr(text.find_first_of("<>|=") == 0 ? 1 : 0);
  if (std::ranges::find(kSupported, code) == kSupported.end()) {
    std::string_view category;
    if (code.starts_with('c')) category = " (complex)";
    if (code.starts_with('O')) category = " (object)";
    if (code.find_first_of("US") == 0) category = " (string)";
    return MakeDtypeError(QuoteText(text).append(category));
  }
  ElementType type{.kind = static_cast<ElementType::Kind>(code.front())};
  std::from_chars(code.begin() + 1, code.end(), type.byte_count);
  type.is_big_endian = text.starts_with('>') && type.byte_count > 1;
  return type;
}

// Parses the Python literal {'descr': ..., 'fortran_order': ..., 'shape': ...}.
class DictionaryParser {
 public:
  explicit DictionaryParser(std::string_view text) : rest_(text) {}

  absl::StatusOr<NpyHeader> Parse() {
    SIVF_RETURN_IF_ERROR(ExpectToken("{"));
    while (!ConsumeToken("}")) {
      SIVF_RETURN_IF_ERROR(ParseEntry());
      ConsumeToken(",");
    }
    if (!type_.has_value() || !is_column_major_.has_value() ||
        !shape_.has_value()) {
      return absl::InvalidArgumentError(
          "the header lacks one of 'descr', 'fortran_order' and 'shape'");
    }
    return NpyHeader{*type_, *shape_, *is_column_major_};
  }

 private:
  absl::Status MakeSyntaxError(std::string_view expected) const {
    return absl::InvalidArgumentError(absl::StrFormat(
        "the header has %s, expected %s", QuoteText(rest_), expected));
  }

  // Skips whitespace, and then `token` if it follows.
  bool ConsumeToken(std::string_view token) {
    rest_.remove_prefix(
        std::min(rest_.find_first_not_of(kWhitespace), rest_.size()));
    if (!rest_.starts_with(token)) return false;
    rest_.remove_prefix(token.size());
    return true;
  }

  absl::Status ExpectToken(std::string_view token) {
    return ConsumeToken(token) ? absl::OkStatus() : MakeSyntaxError(token);
  }

  absl::StatusOr<std::string_view> ParseString() {
    const std::string_view quote = ConsumeToken("\"") ? "\"" : "'";
    if (quote == "'") SIVF_RETURN_IF_ERROR(ExpectToken(quote));
    const std::string_view text = rest_.substr(0, rest_.find(quote));
    rest_.remove_prefix(text.size());
    SIVF_RETURN_IF_ERROR(ExpectToken(quote));
    return text;
  }

  absl::StatusOr<std::vector<uint64_t>> ParseShape() {
    std::vector<uint64_t> shape;
    SIVF_RETURN_IF_ERROR(ExpectToken("("));
    while (!ConsumeToken(")")) {
      const auto [end, error] =
          std::from_chars(rest_.begin(), rest_.end(), shape.emplace_back());
      if (error != std::errc()) return MakeSyntaxError("an axis length");
      rest_ = {end, rest_.end()};
      ConsumeToken("L");  // Python 2 wrote long integers with this suffix.
      ConsumeToken(",");
    }
    return shape;
  }

  absl::Status ParseEntry() {
    SIVF_ASSIGN_OR_RETURN(const std::string_view key, ParseString());
    SIVF_RETURN_IF_ERROR(ExpectToken(":"));
    if (key == "descr") {
      if (ConsumeToken("[")) return MakeDtypeError("structured");
      SIVF_ASSIGN_OR_RETURN(const std::string_view text, ParseString());
      SIVF_ASSIGN_OR_RETURN(type_, ParseElementType(text));
    } else if (key == "fortran_order") {
      is_column_major_ = ConsumeToken("True");
      if (!*is_column_major_) return ExpectToken("False");
    } else if (key == "shape") {
      SIVF_ASSIGN_OR_RETURN(shape_, ParseShape());
    } else {
      return absl::InvalidArgumentError("the header has the unknown key " +
                                        QuoteText(key));
    }
    return absl::OkStatus();
  }

  std::string_view rest_;
  std::optional<ElementType> type_;
  std::optional<bool> is_column_major_;
  std::optional<std::vector<uint64_t>> shape_;
};

}  // namespace

absl::StatusOr<NpyHeader> ParseNpyHeader(std::string_view bytes) {
  if (bytes.starts_with(kZipMagic)) {
    return absl::InvalidArgumentError(
        "the file is a ZIP archive (.npz), expected one array from numpy.save");
  }
  if (!bytes.starts_with(kMagic)) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "the file starts with %s, expected the NumPy signature %s",
        QuoteText(bytes.substr(0, kMagic.size())), QuoteText(kMagic)));
  }
  // The signature is followed by two version bytes and the dictionary's length.
  constexpr size_t kLengthOffset = kMagic.size() + 2;
  if (bytes.size() < kLengthOffset + sizeof(uint32_t)) {
    return absl::InvalidArgumentError("the file is truncated in its header");
  }
  const int version = static_cast<uint8_t>(bytes[kMagic.size()]);
  if (version < 1 || version > 3) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "the file has NumPy format version %d, expected 1, 2 or 3", version));
  }
  const size_t length_bytes =
      version == 1 ? sizeof(uint16_t) : sizeof(uint32_t);
  uint32_t length = 0;
  std::memcpy(&length, &bytes[kLengthOffset], length_bytes);
  const size_t dictionary_offset = kLengthOffset + length_bytes;
  const size_t data_offset = dictionary_offset + length;
  if (data_offset > bytes.size()) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "the header declares %d bytes, but %s", data_offset,
        data_offset > kMaxNpyHeaderBytes
            ? absl::StrFormat("the limit is %d", kMaxNpyHeaderBytes)
            : absl::StrFormat("the file is truncated at %d", bytes.size())));
  }
  SIVF_ASSIGN_OR_RETURN(
      NpyHeader header,
      DictionaryParser(bytes.substr(dictionary_offset, length)).Parse());
  header.data_offset = data_offset;
  return header;
}

}  // namespace sivf
