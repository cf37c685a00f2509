#pragma once

#include <string>
#include <string_view>

namespace sivf {

// Returns the SHA-256 of `bytes` as 64 lowercase hexadecimal digits.
std::string ComputeSha256(std::string_view bytes);

}  // namespace sivf
