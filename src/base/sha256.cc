#include "base/sha256.h"

#include <openssl/sha.h>

#include <array>

#include "absl/strings/escaping.h"
#include "base/bytes.h"
#include "base/status.h"

namespace sivf {

std::string ComputeSha256(std::string_view bytes) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SIVF_CHECK(SHA256(reinterpret_cast<const unsigned char*>(bytes.data()),
                    bytes.size(), digest.data()) != nullptr);
  return absl::BytesToHexString(std::string(ViewAsBytes(digest)));
}

}  // namespace sivf
