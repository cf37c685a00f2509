#pragma once

#include <cstdint>
#include <string_view>

namespace sivf {

// Returns the CRC-32C (Castagnoli) of the bytes whose checksum is `previous`,
// followed by `bytes`.
uint32_t ComputeCrc32c(std::string_view bytes, uint32_t previous = 0);

}  // namespace sivf
