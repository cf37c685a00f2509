#pragma once

#include <boost/beast/http/basic_parser.hpp>
#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "api/http/request_headers.h"

namespace sivf {

// Parses one HTTP/1 request. Beast's own parser keeps every field, limits a
// header only per call, and throws on a long trailer. This one keeps the fields
// that the API reads and discards trailers, so only the body needs much memory.
// Performs no I/O. Not thread-safe.
class RequestParser final : private boost::beast::http::basic_parser<true> {
 public:
  // Of the header, and likewise of the trailer and of each chunk's extensions.
  static constexpr size_t kMaxHeaderBytes = size_t{16} << 10;

  RequestParser();

  // Returns how many of `bytes` it has consumed. The next call must begin with
  // the remaining ones. Sets `error` if the request is invalid or too large,
  // but not if it is merely incomplete.
  size_t Parse(std::string_view bytes, boost::system::error_code& error);

  using basic_parser::content_length;
  using basic_parser::got_some;
  using basic_parser::is_done;
  using basic_parser::is_header_done;
  using basic_parser::keep_alive;

  // These three require a complete header.
  const JsonRequestHeaders& GetHeaders() const { return headers_; }
  bool ExpectsContinue() const { return expects_continue_; }
  absl::Status CheckTransferEncoding() const;

  size_t GetBodyBytes() const { return body_bytes_; }
  std::string TakeBody() { return std::exchange(body_, {}); }

  // Frees the body, and only counts the rest of it.
  void DiscardBody() {
    discards_body_ = true;
    std::string().swap(body_);
  }

 private:
  using ErrorCode = boost::system::error_code;
  using Text = boost::beast::string_view;

  void on_request_impl(boost::beast::http::verb verb, Text method, Text target,
                       int version, ErrorCode& error) override;
  void on_field_impl(boost::beast::http::field field, Text name, Text value,
                     ErrorCode& error) override;
  size_t on_body_impl(Text bytes, ErrorCode& error) override;
  size_t on_chunk_body_impl(uint64_t /*remaining_bytes*/, Text bytes,
                            ErrorCode& error) override {
    return on_body_impl(bytes, error);
  }
  void on_response_impl(int /*code*/, Text /*reason*/, int /*version*/,
                        ErrorCode& /*error*/) override {}
  void on_header_impl(ErrorCode& /*error*/) override {}
  void on_body_init_impl(const boost::optional<uint64_t>& /*byte_count*/,
                         ErrorCode& /*error*/) override {}
  void on_chunk_header_impl(uint64_t /*byte_count*/, Text /*extensions*/,
                            ErrorCode& /*error*/) override {}
  void on_finish_impl(ErrorCode& /*error*/) override {}

  JsonRequestHeaders headers_;
  std::optional<std::string> transfer_encoding_;
  std::string body_;
  // Consumed so far.
  size_t header_bytes_ = 0;
  size_t body_bytes_ = 0;
  int version_ = 0;
  bool expects_continue_ = false;
  bool discards_body_ = false;
};

}  // namespace sivf
