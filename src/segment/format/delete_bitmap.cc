#include "segment/format/delete_bitmap.h"

#include <array>
#include <bit>

#include "base/bytes.h"
#include "base/crc32c.h"

namespace sivf {
namespace {

constexpr size_t kBitsPerWord = 64;

// In this version, attribute columns follow the words.
constexpr uint32_t kVersionWithAttributes = 2;

struct BitmapHeader {
  std::array<char, 8> magic = {'s', 'i', 'v', 'f', '.', 'd', 'e', 'l'};
  uint32_t version = 1;
  uint32_t row_count = 0;
};

std::string SerializeHeader(uint32_t version, size_t row_count) {
  return std::string(ViewAsBytes(std::array{BitmapHeader{
      .version = version, .row_count = static_cast<uint32_t>(row_count)}}));
}

}  // namespace

DeleteBitmap::DeleteBitmap(size_t row_count)
    : row_count_(row_count),
      words_((row_count + kBitsPerWord - 1) / kBitsPerWord) {}

absl::StatusOr<DeleteBitmap> DeleteBitmap::Parse(std::string_view bytes,
                                                 size_t expected_row_count) {
  DeleteBitmap bitmap(expected_row_count);
  const size_t word_byte_count = ViewAsBytes(bitmap.words_).size();
  const size_t words_end = sizeof(BitmapHeader) + word_byte_count;
  const bool has_attributes = bytes.size() >= words_end + sizeof(uint32_t) &&
                              bytes.starts_with(SerializeHeader(
                                  kVersionWithAttributes, expected_row_count));
  const size_t content_byte_count =
      has_attributes ? bytes.size() - sizeof(uint32_t) : words_end;
  if (bytes.size() != content_byte_count + sizeof(uint32_t)) {
    return absl::DataLossError(absl::StrFormat(
        "delete bitmap has %d bytes, expected %d for %d rows", bytes.size(),
        content_byte_count + sizeof(uint32_t), expected_row_count));
  }
  const std::string_view contents = bytes.substr(0, content_byte_count);
  const uint32_t expected =
      CopyFromBytes<uint32_t>(bytes.substr(content_byte_count)).front();
  if (const uint32_t actual = ComputeTrailerChecksum(contents);
      actual != expected) {
    return absl::DataLossError(absl::StrFormat(
        "delete bitmap has checksum %08x, expected %08x", actual, expected));
  }
  bitmap.words_ = CopyFromBytes<uint64_t>(
      contents.substr(sizeof(BitmapHeader), word_byte_count));
  const size_t last_word_bit_count = expected_row_count % kBitsPerWord;
  if ((!has_attributes && !contents.starts_with(SerializeHeader(
                              BitmapHeader().version, expected_row_count))) ||
      (last_word_bit_count != 0 &&
       bitmap.words_.back() >> last_word_bit_count != 0)) {
    return absl::DataLossError(
        absl::StrFormat("file is no delete bitmap of version %d for %d rows",
                        BitmapHeader().version, expected_row_count));
  }
  for (const uint64_t word : bitmap.words_) {
    bitmap.deleted_count_ += std::popcount(word);
  }
  if (has_attributes) {
    auto attributes = std::make_shared<Attributes>();
    attributes->bytes = contents.substr(words_end);
    SIVF_ASSIGN_OR_RETURN(
        attributes->columns,
        AttributeColumns::Parse(attributes->bytes, expected_row_count));
    bitmap.attributes_ = std::move(attributes);
  }
  return bitmap;
}

std::string DeleteBitmap::Serialize() const {
  return attributes_ == nullptr ? SerializeFile(BitmapHeader().version, "")
                                : SerializeWithAttributes(attributes_->bytes);
}

std::string DeleteBitmap::SerializeWithAttributes(
    std::string_view attribute_bytes) const {
  return SerializeFile(kVersionWithAttributes, attribute_bytes);
}

std::string DeleteBitmap::SerializeFile(
    uint32_t version, std::string_view attribute_bytes) const {
  std::string bytes = SerializeHeader(version, row_count_);
  bytes += ViewAsBytes(words_);
  bytes += attribute_bytes;
  bytes += ViewAsBytes(std::array{ComputeTrailerChecksum(bytes)});
  return bytes;
}

void DeleteBitmap::MarkDeleted(RowPosition position) {
  SIVF_CHECK(position < row_count_);
  if (IsDeleted(position)) return;
  words_[position / kBitsPerWord] |= uint64_t{1} << (position % kBitsPerWord);
  ++deleted_count_;
}

}  // namespace sivf
