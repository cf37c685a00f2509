// The input is a file, which is read as each of the vector formats.

#include "base/fuzz_support.h"
#include "formats/array_file.h"
#include "formats/test_files.h"

namespace sivf {

std::vector<std::string> GenerateFuzzSeeds() {
  const std::string data(48, '\1');
  std::vector<std::string> seeds = {MakeNpy("<i8", "(6,)", data),
                                    MakeNpy("<f2", "(8, 3)", data, true)};
  for (const char* dtype : {"<f4", ">f4", "<u4"}) {
    seeds.push_back(MakeNpy(dtype, "(4, 3)", data));
  }
  for (const std::vector<uint32_t>& header :
       {std::vector<uint32_t>{12}, {48}, {4, 3}, {16, 3}}) {
    seeds.push_back(MakeBytes(header) + data);
  }
  return seeds;
}

void RunFuzzInput(std::string_view input) {
  const TestFiles files;
  for (const char* name : {"a.npy", "a.fvecs", "a.bvecs", "a.fbin", "a.f16bin",
                           "a.u8bin", "a.i8bin"}) {
    const Path path = files.WriteFile(name, input);
    if (const auto file = VectorFile::Open(path);
        file.ok() && file->GetRowCount() > 0) {
      SIVF_CHECK(file->GetDimension() <= input.size() / file->GetRowCount());
      std::vector<float> values(file->GetRowCount() * file->GetDimension());
      file->ReadVectors(0, values).IgnoreError();
    }
    if (const auto file = IdFile::Open(path); file.ok()) {
      SIVF_CHECK(file->GetRowCount() <= input.size());
      std::vector<RowId> ids(file->GetRowCount());
      file->ReadIds(0, ids).IgnoreError();
    }
  }
}

}  // namespace sivf
