#pragma once

#include <cstddef>
#include <span>

#include "base/types.h"
#include "kernels/distance.h"
#include "kernels/matrix.h"
#include "kernels/top_k.h"

namespace sivf {

class RecordMatcher;
class TailChunk;

// The rows [`begin`, `end`) of one chunk.
struct ChunkRange {
  const TailChunk* chunk = nullptr;
  size_t begin = 0;
  size_t end = 0;
};

struct TailScanOptions {
  Metric metric = Metric::kL2;
  LogIndex index = 0;                     // Rows are live as of this index.
  const RecordMatcher* filter = nullptr;  // Null matches every row.
};

// Implements TailSnapshot::Scan for `ranges`.
void ScanChunks(std::span<const ChunkRange> ranges,
                const TailScanOptions& options, MatrixView queries,
                std::span<TopK> results);

}  // namespace sivf
