// The input is a selector byte, then a serialized codec or the codes of a list.

#include <limits>

#include "base/fuzz_support.h"
#include "codec/test_support.h"
#include "kernels/test_support.h"

namespace sivf {
namespace {

constexpr size_t kDimension = 3;
constexpr size_t kRowCount = 130;
constexpr char kCodecSelector = 0;
constexpr char kListSelector = 1;

MatrixView GetRows() {
  static const auto& values = *new std::vector<float>(GenerateTestRows(
      Distribution::kNormal, kRowCount, kDimension, /*seed=*/1));
  return {values, kDimension};
}

const TestIndex& GetIndex() {
  static const auto& index = *new TestIndex(Metric::kL2, GetRows(), 1);
  return index;
}

// Checks that a scan ends, and returns each row at most once.
void ScanCodes(const Codec& codec, std::string_view bytes, size_t row_count) {
  if (!ValidateListCodes(codec, bytes, row_count).ok()) return;
  AlignedVector<char> codes(bytes.begin(), bytes.end());
  ArrangeListCodes(codec, codes);
  const ScannedList list = {codes.data()};
  PreparedQuery query;
  query.Prepare(codec, GetRows().GetRow(1));
  CodeScan scan;
  scan.Start(query, {}, /*k=*/1, {&list, 1});
  std::vector<bool> is_returned(row_count);
  for (;;) {
    const auto batch =
        scan.TakeCandidates(std::numeric_limits<double>::infinity());
    if (batch.empty()) return;
    for (const CodeCandidate& candidate : batch) {
      SIVF_CHECK(candidate.position < row_count &&
                 !is_returned[candidate.position]);
      is_returned[candidate.position] = true;
    }
  }
}

}  // namespace

std::vector<std::string> GenerateFuzzSeeds() {
  const Codec& codec = GetIndex().GetCodec();
  Codec::Parts parts = codec.GetParts();
  parts.basis = Basis(kPointPadding,
                      std::vector<int8_t>(kPointPadding * kPointPadding, 1));
  return {kCodecSelector + codec.Serialize(),
          kCodecSelector + Codec(parts, GetIndex().GetCentroids()).Serialize(),
          kListSelector + EncodeList(codec, 0, GetRows()).bytes,
          kListSelector + EncodeList(codec, 0, GetRows().GetRows(0, 3)).bytes};
}

void RunFuzzInput(std::string_view input) {
  if (input.size() <= sizeof(uint32_t)) return;
  const std::string_view bytes = input.substr(1);
  if (input.front() != kCodecSelector) {
    ScanCodes(GetIndex().GetCodec(), bytes,
              CopyFromBytes<uint32_t>(bytes.substr(0, sizeof(uint32_t)))[0]);
    return;
  }
  const auto codec =
      Codec::Parse(bytes, Metric::kL2, GetIndex().GetCentroids());
  if (!codec.ok()) return;
  SIVF_CHECK((*codec)->Serialize() == bytes);
  constexpr size_t kEncodedRowCount = 3;
  ScanCodes(
      **codec,
      EncodeList(**codec, 0, GetRows().GetRows(0, kEncodedRowCount)).bytes,
      kEncodedRowCount);
}

}  // namespace sivf
