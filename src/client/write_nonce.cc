#include "client/write_nonce.h"

#include <sys/random.h>

#include "absl/time/clock.h"
#include "base/status.h"

namespace sivf {

uint64_t GenerateWriteNonce() {
  uint64_t random_bits = 0;
  SIVF_CHECK(getentropy(&random_bits, sizeof(random_bits)) == 0);
  // A virtual machine's snapshot may include the state of the kernel's
  // generator.
  const auto time = static_cast<uint64_t>(absl::ToUnixNanos(absl::Now()));
  return (random_bits ^ time) | (uint64_t{1} << 63);
}

}  // namespace sivf
