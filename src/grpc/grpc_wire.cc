#include "grpc/grpc_wire.h"

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <charconv>
#include <cstdint>

#include "base/quoted_text.h"

namespace sivf {
namespace {

// A compression flag and a big-endian uint32 size.
constexpr size_t kPrefixBytes = 5;

// Returns the value of `digits` if all of them are valid in `base`.
std::optional<uint32_t> ParseDigits(std::string_view digits, int base) {
  uint32_t value = 0;
  const auto [end, error] =
      std::from_chars(digits.begin(), digits.end(), value, base);
  if (error != std::errc() || end != digits.end()) return std::nullopt;
  return value;
}

}  // namespace

std::string FrameGrpcMessage(const google::protobuf::MessageLite& message) {
  const size_t size = message.ByteSizeLong();
  std::string frame(kPrefixBytes + size, '\0');
  auto* const bytes = reinterpret_cast<uint8_t*>(frame.data());
  boost::endian::store_big_u32(bytes + 1, size);
  message.SerializeWithCachedSizesToArray(bytes + kPrefixBytes);
  return frame;
}

void GrpcMessageReader::Append(std::string_view bytes) {
  buffer_.erase(0, std::exchange(offset_, 0));
  const size_t skipped_bytes = std::min(discarded_bytes_, bytes.size());
  discarded_bytes_ -= skipped_bytes;
  buffer_ += bytes.substr(skipped_bytes);
}

std::string_view GrpcMessageReader::PeekMessage() const {
  return std::string_view(buffer_).substr(
      std::min(offset_ + kPrefixBytes, buffer_.size()));
}

void GrpcMessageReader::DiscardMessage() {
  const auto* const prefix = reinterpret_cast<uint8_t*>(&buffer_[offset_]);
  discarded_bytes_ =
      boost::endian::load_big_u32(prefix + 1) - PeekMessage().size();
  std::string().swap(buffer_);
  offset_ = 0;
}

absl::StatusOr<std::optional<std::string>> GrpcMessageReader::TakeMessage(
    size_t max_message_bytes) {
  if (GetBufferedBytes() < kPrefixBytes) return std::nullopt;
  const auto* const prefix = reinterpret_cast<uint8_t*>(&buffer_[offset_]);
  if (prefix[0] != 0) {
    return absl::InternalError(absl::StrFormat(
        "a message has the compression flag %d, expected 0", prefix[0]));
  }
  const size_t size = boost::endian::load_big_u32(prefix + 1);
  if (size > max_message_bytes) {
    return absl::InvalidArgumentError(
        absl::StrFormat("a message has %d bytes, expected at most %d", size,
                        max_message_bytes));
  }
  if (GetBufferedBytes() < kPrefixBytes + size) return std::nullopt;
  const size_t begin = offset_ + kPrefixBytes;
  offset_ = begin + size;
  if (size < buffer_.capacity() / 4) return buffer_.substr(begin, size);
  // A large message takes the allocation with it, so the buffer shrinks.
  std::string message = std::exchange(buffer_, buffer_.substr(offset_));
  message.resize(std::exchange(offset_, 0));
  message.erase(0, begin);
  return message;
}

absl::StatusOr<Duration> ParseGrpcTimeout(std::string_view text) {
  constexpr size_t kMaxDigitCount = 8;
  constexpr std::string_view kUnitNames = "HMSmun";
  constexpr std::array<Duration, 6> kUnits = {1h, 1min, 1s, 1ms, 1us, 1ns};
  constexpr Duration kMaxTimeout = 365 * 24h;
  if (!text.empty() && text.size() <= kMaxDigitCount + 1) {
    const size_t unit_index = kUnitNames.find(text.back());
    const auto count = ParseDigits(text.substr(0, text.size() - 1), 10);
    if (count.has_value() && unit_index != std::string_view::npos) {
      const Duration unit = kUnits[unit_index];
      return std::min<int64_t>(*count, kMaxTimeout / unit) * unit;
    }
  }
  return absl::InvalidArgumentError(absl::StrFormat(
      "grpc-timeout is %s, expected 1 to %d digits and one of the units %s",
      QuoteText(text), kMaxDigitCount, kUnitNames));
}

std::string EncodeGrpcStatusMessage(std::string_view text) {
  std::string encoded;
  for (size_t i = 0; i < text.size(); ++i) {
    const auto byte = static_cast<uint8_t>(text[i]);
    // HTTP/2 forbids a space at either end of a header value.
    const bool is_inner_space = byte == ' ' && i > 0 && i + 1 < text.size();
    if (is_inner_space || (byte > ' ' && byte <= '~' && byte != '%')) {
      encoded += text[i];
    } else {
      absl::StrAppendFormat(&encoded, "%%%02X", byte);
    }
  }
  return encoded;
}

std::string DecodeGrpcStatusMessage(std::string_view text) {
  std::string decoded;
  while (!text.empty()) {
    const std::optional<uint32_t> byte =
        text[0] == '%' && text.size() >= 3 ? ParseDigits(text.substr(1, 2), 16)
                                           : std::nullopt;
    decoded += byte.has_value() ? static_cast<char>(*byte) : text[0];
    text.remove_prefix(byte.has_value() ? 3 : 1);
  }
  return decoded;
}

}  // namespace sivf
