#pragma once

#include <cstdint>
#include <optional>

#include "base/types.h"

namespace sivf {

enum class WriteKind : uint8_t { kInsert, kUpsert, kDelete };

struct PlannedWrite {
  WriteKind kind;
  RowId id;
};

// One of the at most two vectors that an ID ever has.
struct RowVersion {
  // Returns the ID of the dataset row that supplies the vector.
  RowId GetDatasetId() const { return is_written ? id + (RowId{1} << 61) : id; }

  RowId id = 0;
  bool is_written = false;  // False for the loaded vector.
};

// The extra rows, which an import may add during a run, have the IDs from here.
inline constexpr RowId kFirstExtraRowId = RowId{1} << 60;
inline constexpr uint64_t kMaxExtraRowCount = UINT32_MAX;

inline bool IsExtraRow(RowId id) {
  return id >= kFirstExtraRowId && id < kFirstExtraRowId + kMaxExtraRowCount;
}

// The numbered sequence of all writes to a collection that was loaded with the
// IDs [0, loaded_row_count). Each block of ten holds two deletes, one upsert
// and seven inserts, until no loaded row is left and all writes are inserts.
//
// No ID is written twice. So the order of concurrent writes never matters, and
// any process can tell which vectors an ID may have. Thread-safe.
class WritePlan {
 public:
  static constexpr uint64_t kBlockSize = 10;
  // The product of two loaded IDs must fit in 64 bits.
  static constexpr uint64_t kMaxLoadedRowCount = UINT32_MAX;

  // Requires 2 <= loaded_row_count <= kMaxLoadedRowCount.
  explicit WritePlan(uint64_t loaded_row_count);

  uint64_t GetLoadedRowCount() const { return loaded_row_count_; }

  PlannedWrite GetWrite(uint64_t number) const;

  // Returns the number of the only write to `id`. Every loaded ID has one.
  std::optional<uint64_t> FindWriteNumber(RowId id) const;

 private:
  uint64_t loaded_row_count_;
  // Multiplying by the stride permutes the loaded IDs evenly.
  uint64_t stride_;
  uint64_t inverse_stride_;
};

}  // namespace sivf
