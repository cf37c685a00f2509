#include "kernels/resident_buffer.h"

#include <sys/mman.h>

#include <cstdint>
#include <memory>
#include <new>

#include "base/status.h"
#include "kernels/prefetch.h"

namespace sivf {
namespace {

constexpr std::align_val_t kAlignment{kCacheLineByteCount};

}  // namespace

void AdviseHugePages(void* address, size_t byte_count) {
  if (std::align(kHugePageByteCount, kHugePageByteCount, address, byte_count) ==
      nullptr) {
    return;
  }
  // A failure costs only speed.
  madvise(address, byte_count - byte_count % kHugePageByteCount, MADV_HUGEPAGE);
}

ResidentBuffer::ResidentBuffer(size_t byte_count) {
  if (byte_count < kHugePageByteCount) {
    bytes_ = {new (kAlignment) char[byte_count](), byte_count};
    return;
  }
  // The excess allows for alignment. It is never touched, so it uses no memory.
  const size_t mapped_byte_count = byte_count + kHugePageByteCount;
  void* const address = mmap(nullptr, mapped_byte_count, PROT_READ | PROT_WRITE,
                             MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  SIVF_CHECK(address != MAP_FAILED);
  mapping_ = {static_cast<char*>(address), mapped_byte_count};
  bytes_ = mapping_.subspan(
      -reinterpret_cast<uintptr_t>(address) % kHugePageByteCount, byte_count);
  AdviseHugePages(bytes_.data(), byte_count);
}

ResidentBuffer::~ResidentBuffer() {
  if (mapping_.empty()) {
    operator delete[](bytes_.data(), kAlignment);
  } else {
    munmap(mapping_.data(), mapping_.size());
  }
}

}  // namespace sivf
