#pragma once

#include <cstdint>

namespace sivf {

// Returns the `nonce` of a new write, which is not 0. It depends on no state of
// the process, so copies that resume from one memory snapshot get other values.
uint64_t GenerateWriteNonce();

}  // namespace sivf
