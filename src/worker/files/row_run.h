// The output of a PartitionRowsRequest. The files hold the rows, and only this
// process knows their lists.

#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

#include "base/types.h"
#include "sivf/manifest.pb.h"

namespace sivf {

// Immutable apart from `is_dropped`, so any thread may read it. A row's
// sequence number is its position in the sources of the request.
struct RowRun {
  // A part file whose rows are ordered by list.
  struct SortedFile {
    proto::FileReference file;
    std::vector<ListId> list_ids;            // One per row.
    std::vector<uint32_t> sequence_numbers;  // Empty, or one per row.
  };

  struct IndexedId {
    // Of the rows of an import with one ID, the last has the highest rank.
    uint64_t GetRank() const {
      constexpr int kSequenceNumberBits = 32;
      return (uint64_t{part_index} << kSequenceNumberBits) | sequence_number;
    }

    uint64_t hash = 0;
    uint32_t part_index = 0;
    uint32_t sequence_number = 0;
  };

  LogIndex owner_id = 0;
  std::vector<SortedFile> files;
  // Both are empty unless the request had `indexes_ids`.
  std::vector<IndexedId> ids;                 // By ascending hash.
  std::vector<std::atomic<bool>> is_dropped;  // By sequence number.
};

}  // namespace sivf
