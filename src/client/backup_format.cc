#include "client/backup_format.h"

#include <algorithm>

#include "api/http/attribute_decoding.h"
#include "formats/import_part.h"

namespace sivf {

absl::Status CheckBackupRowCount(uint64_t row_count, uint64_t expected_count) {
  if (row_count == expected_count) return absl::OkStatus();
  return absl::DataLossError(
      absl::StrFormat("the parts of the backup have %d rows, expected %d",
                      row_count, expected_count));
}

absl::StatusOr<RowBatch> DecodeBackupPart(std::string_view part,
                                          const BackupSequence& sequence,
                                          size_t dimension) {
  // A part is empty if all rows at its positions were deleted.
  if (GetImportPartRowCount(part) == 0) return RowBatch{.dimension = dimension};
  SIVF_ASSIGN_OR_RETURN(RowBatch rows,
                        DecodePartWithAttributes(part, sequence.has_ids));
  if (rows.dimension == dimension) return rows;
  return absl::DataLossError(
      absl::StrFormat("a part has dimension %d, expected %d as in the settings",
                      rows.dimension, dimension));
}

size_t MeasurePartBytes(const RowBatch& rows, size_t encoded_bytes) {
  // Covers the length of a record, or the JSON of a row without attributes.
  constexpr size_t kRowOverheadBytes = 5;
  size_t decoded_bytes =
      (rows.values.size() * sizeof(float)) + (rows.ids.size() * sizeof(RowId));
  for (const std::string& record : rows.attribute_records) {
    decoded_bytes += record.size();
  }
  return std::max(encoded_bytes, decoded_bytes) +
         (rows.ids.size() * kRowOverheadBytes);
}

void AppendBackupRows(const RowBatch& part, size_t begin, size_t count,
                      RowBatch& rows) {
  for (size_t i = begin; i < begin + count; ++i) {
    rows.AppendRow(part.ids[i], part.GetVectors().GetRow(i),
                   GetAttributeRecord(part.attribute_records, i));
  }
}

}  // namespace sivf
