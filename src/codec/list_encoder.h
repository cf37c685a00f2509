#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/executor.h"
#include "base/types.h"
#include "codec/codec.h"
#include "kernels/matrix.h"

namespace sivf {

struct EncodedList {
  // Element i is the index in `rows` of the row at position i of the list.
  std::vector<uint32_t> row_order;
  // The input of ListCodes. The size is a multiple of kListCodesAlignment.
  std::string bytes;
};

// Clusters and encodes one or more valid `rows` of the shared list `list_id`.
// The result has equal bits on every instruction set and with any `executor`,
// which may be null and is used only for lists of thousands of rows. Scratch
// memory is at most 1.5 times the size of `rows`.
EncodedList EncodeList(const Codec& codec, ListId list_id, MatrixView rows,
                       Executor* executor = nullptr);

}  // namespace sivf
