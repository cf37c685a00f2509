// The input is a row count of one byte, and a bitmap file without its checksum.

#include "base/fuzz_support.h"
#include "segment/format/delete_bitmap.h"

namespace sivf {

std::vector<std::string> GenerateFuzzSeeds() {
  constexpr char kRowCount = 70;
  DeleteBitmap bitmap(kRowCount);
  bitmap.MarkDeleted(kRowCount - 1);
  return {kRowCount + RemoveChecksum(bitmap.Serialize())};
}

void RunFuzzInput(std::string_view input) {
  if (input.empty()) return;
  const std::string bytes =
      AppendChecksum(input.substr(1), ComputeTrailerChecksum(input.substr(1)));
  const auto bitmap =
      DeleteBitmap::Parse(bytes, static_cast<uint8_t>(input[0]));
  if (!bitmap.ok()) return;
  SIVF_CHECK(bitmap->Serialize() == bytes);
  SIVF_CHECK(bitmap->GetDeletedCount() <= bitmap->GetRowCount());
}

}  // namespace sivf
