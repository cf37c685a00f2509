// The input is the body of an import part.

#include "base/fuzz_support.h"
#include "formats/import_part.h"

namespace sivf {

std::vector<std::string> GenerateFuzzSeeds() {
  const RowBatch rows{2, {7, 8}, {1, 2, 3, 4}};
  return {EncodeImportPart(rows, true), EncodeImportPart(rows, false)};
}

void RunFuzzInput(std::string_view input) {
  for (const bool has_ids : {false, true}) {
    const absl::StatusOr<RowBatch> rows = DecodeImportPart(input, has_ids);
    SIVF_CHECK(!rows.ok() || EncodeImportPart(*rows, has_ids) == input);
  }
}

}  // namespace sivf
