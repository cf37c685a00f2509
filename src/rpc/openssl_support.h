// Ownership and errors of OpenSSL's C interface.

#pragma once

#include <openssl/err.h>

#include <boost/asio/ssl/error.hpp>
#include <boost/system/error_code.hpp>
#include <memory>

namespace sivf {

template <auto kFree>
struct OpenSslDeleter {
  void operator()(auto* object) const { kFree(object); }
};

template <typename T, void (*kFree)(T*)>
using OpenSslPointer = std::unique_ptr<T, OpenSslDeleter<kFree>>;

// Returns the root cause in this thread's error queue, and empties the queue.
// The result is an error even if the queue was empty.
inline boost::system::error_code TakeOpenSslError() {
  const auto code = ERR_get_error();
  ERR_clear_error();
  if (code == 0) return boost::asio::ssl::error::unexpected_result;
  if (ERR_SYSTEM_ERROR(code)) {
    return {ERR_GET_REASON(code), boost::system::system_category()};
  }
  return {static_cast<int>(code), boost::asio::error::get_ssl_category()};
}

}  // namespace sivf
