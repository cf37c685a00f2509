#include "worker/tasks/wire_rows.h"

#include "metadata/manifest.h"

namespace sivf {

absl::StatusOr<MatrixView> ViewValidVectors(
    const proto::Rows& rows, const proto::CollectionSettings& settings) {
  const size_t row_count = rows.ids_size();
  const size_t expected_byte_count =
      row_count * settings.dimension() * sizeof(float);
  if (rows.vectors().size() != expected_byte_count) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "vectors has %d bytes, expected %d for %d rows of dimension %d",
        rows.vectors().size(), expected_byte_count, row_count,
        settings.dimension()));
  }
  const MatrixView vectors{ViewBytesAs<float>(rows.vectors()),
                           settings.dimension()};
  for (int row = 0; row < rows.ids_size(); ++row) {
    const absl::Status status =
        ValidateVector(GetMetric(settings), vectors.GetRow(row));
    if (!status.ok()) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "the vector of ID %d %s", rows.ids(row), GetMessage(status)));
    }
  }
  return vectors;
}

}  // namespace sivf
