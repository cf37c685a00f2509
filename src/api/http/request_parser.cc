#include "api/http/request_parser.h"

#include <boost/asio/buffer.hpp>
#include <boost/beast/http/error.hpp>

#include "base/quoted_text.h"

namespace sivf {
namespace {

namespace http = boost::beast::http;

constexpr int kFirstVersionWithContinue = 11;

}  // namespace

RequestParser::RequestParser() {
  header_limit(kMaxHeaderBytes);
  body_limit(kMaxBodyBytes);
}

size_t RequestParser::Parse(std::string_view bytes, ErrorCode& error) {
  size_t offset = 0;
  while (offset < bytes.size() && !is_done()) {
    // Each call parses one element, which must end within the slice.
    const bool is_in_header = !is_header_done();
    const size_t limit = kMaxHeaderBytes - (is_in_header ? header_bytes_ : 0);
    const std::string_view slice = bytes.substr(offset, limit);
    const size_t consumed_bytes = put(boost::asio::buffer(slice), error);
    offset += consumed_bytes;
    if (is_in_header) header_bytes_ += consumed_bytes;
    if (error == http::error::need_more) {
      error = {};
      if (consumed_bytes > 0 && !is_in_header) continue;
      if (slice.size() == limit) error = http::error::header_limit;
      break;
    }
    if (error) break;
  }
  return offset;
}

// Beast ignores any other coding. It would yield an empty body, and then parse
// the actual body as the next request (RFC 9112, 6.3).
absl::Status RequestParser::CheckTransferEncoding() const {
  if (!transfer_encoding_.has_value() ||
      boost::beast::iequals(*transfer_encoding_, "chunked")) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      absl::StrFormat("Transfer-Encoding has %s, expected only 'chunked'",
                      QuoteText(*transfer_encoding_)));
}

void RequestParser::on_request_impl(http::verb /*verb*/, Text method,
                                    Text target, int version,
                                    ErrorCode& /*error*/) {
  headers_.method = method;
  headers_.target = target;
  version_ = version;
}

void RequestParser::on_field_impl(http::field field, Text name, Text value,
                                  ErrorCode& /*error*/) {
  if (is_header_done()) return;  // A trailer.
  if (field == http::field::transfer_encoding) {
    transfer_encoding_ =
        transfer_encoding_.has_value() ? *transfer_encoding_ + ", " : "";
    *transfer_encoding_ += value;
  } else if (field == http::field::expect) {
    expects_continue_ = version_ >= kFirstVersionWithContinue &&
                        boost::beast::iequals(value, "100-continue");
  } else {
    headers_.AddField(name, value);
  }
}

size_t RequestParser::on_body_impl(Text bytes, ErrorCode& /*error*/) {
  body_bytes_ += bytes.size();
  if (discards_body_) return bytes.size();
  if (body_.empty()) body_.reserve(content_length().value_or(0));
  body_ += bytes;
  return bytes.size();
}

}  // namespace sivf
