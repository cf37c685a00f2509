#include "worker/tasks/row_sample.h"

#include <algorithm>

#include "kernels/resident_buffer.h"
#include "worker/tasks/wire_rows.h"

namespace sivf {

Task<absl::StatusOr<RowBatch>> ReadSample(const TaskContext& task,
                                          RowStream& stream,
                                          uint64_t source_row_count,
                                          uint64_t row_count, uint64_t seed) {
  RowBatch sample{.dimension = task.settings.dimension()};
  row_count = std::min(row_count, source_row_count);
  if (row_count == 0) co_return sample;
  stream.SelectSample(
      static_cast<double>(row_count) / static_cast<double>(source_row_count),
      seed);
  // The margin avoids a reallocation when the sample exceeds its expectation.
  constexpr uint64_t kMarginDivisor = 16;
  sample.values.reserve((row_count + row_count / kMarginDivisor + 1) *
                        sample.dimension);
  AdviseHugePages(sample.values.data(),
                  sample.values.capacity() * sizeof(float));
  while (!stream.IsAtEnd()) {
    SIVF_CO_RETURN_IF_ERROR(co_await AppendNextRows(task, stream, sample));
  }
  co_return sample;
}

Task<absl::Status> AppendNextRows(const TaskContext& task, RowStream& stream,
                                  RowBatch& rows) {
  SIVF_CO_ASSIGN_OR_RETURN(const auto chunks, co_await stream.ReadChunks());
  co_await task.RunInBackground([&] {
    for (const RowChunk& chunk : chunks) {
      for (size_t row = 0; row < chunk.row_count; ++row) {
        rows.AppendRow(chunk.rows.ids[row],
                       chunk.rows.GetVectors().GetRow(row));
      }
    }
  });
  co_return absl::OkStatus();
}

absl::Status CheckModelSize(uint64_t list_count, size_t dimension) {
  constexpr uint64_t kMaxModelBytes = uint64_t{5} << 29;
  const uint64_t max_list_count = kMaxModelBytes / GetRowBytes(dimension);
  if (list_count <= max_list_count) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "the model has %d lists, expected at most %d at dimension %d", list_count,
      max_list_count, dimension));
}

}  // namespace sivf
