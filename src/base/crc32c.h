#pragma once

#include <bit>
#include <cstdint>
#include <string_view>

namespace sivf {

// Returns the CRC-32C (Castagnoli) of the bytes whose checksum is `previous`,
// followed by `bytes`.
uint32_t ComputeCrc32c(std::string_view bytes, uint32_t previous = 0);

// Returns the checksum to append to a file's `contents`: their CRC-32C,
// rotated. Contents followed by their plain CRC have a constant CRC, so the
// manifest's checksum of the whole file would not distinguish two files of
// equal size.
inline uint32_t ComputeTrailerChecksum(std::string_view contents) {
  constexpr int kRotationBitCount = 15;
  return std::rotr(ComputeCrc32c(contents), kRotationBitCount);
}

}  // namespace sivf
