// The input is a stream of frames, without the first header's checksum.

#include "base/fuzz_support.h"
#include "rpc/frame.h"

namespace sivf {

constexpr size_t kHeaderFieldBytes = kFrameHeaderBytes - sizeof(uint32_t);

std::vector<std::string> GenerateFuzzSeeds() {
  const Frame frame{FrameKind::kRequest, 100, 1, 1s, "payload"};
  const std::string bytes =
      std::string(ViewAsBytes(EncodeFrameHeader(frame))) + frame.payload;
  return {(bytes + bytes).erase(kHeaderFieldBytes, sizeof(uint32_t))};
}

void RunFuzzInput(std::string_view input) {
  if (input.size() < kHeaderFieldBytes) return;
  const std::string_view fields = input.substr(0, kHeaderFieldBytes);
  const std::string stream = AppendChecksum(fields, ComputeCrc32c(fields))
                                 .append(input.substr(kHeaderFieldBytes));
  const size_t read_bytes = 1 + static_cast<uint8_t>(input.back());
  FrameDecoder decoder;
  std::string encoded;
  for (size_t offset = 0; offset < stream.size(); offset += read_bytes) {
    for (auto rest = std::string_view(stream).substr(offset, read_bytes);
         !rest.empty();) {
      const auto frame = decoder.DecodeFrame(rest);
      if (!frame.ok()) return;
      if (!frame->has_value()) continue;
      encoded.append(ViewAsBytes(EncodeFrameHeader(**frame)));
      SIVF_CHECK(stream.starts_with(encoded.append((*frame)->payload)));
    }
  }
}

}  // namespace sivf
