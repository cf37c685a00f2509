#pragma once

#include <string>
#include <vector>

#include "client/row_reader.h"
#include "formats/array_file.h"

namespace sivf {

// The rows of several vector files, one file after the other.
class FileRowReader final : public RowReader {
 public:
  // Takes the IDs of `vector_paths[i]` from `id_paths[i]`, or numbers the rows
  // from `first_id` if `id_paths` is empty.
  //
  // Checks all headers. Returns InvalidArgument if the dimensions differ, the
  // ID counts differ from the row counts, the ID files' names show another
  // order, a file is given twice, an ID would exceed uint64, or there are no
  // rows. ReadRows fails for a file that has changed since.
  static absl::StatusOr<FileRowReader> Open(
      const std::vector<Path>& vector_paths, const std::vector<Path>& id_paths,
      RowId first_id);

  size_t GetDimension() const override { return files_.front().GetDimension(); }
  uint64_t GetRowCount() const override { return row_offsets_.back(); }
  absl::StatusOr<RowBatch> ReadRows(uint64_t begin,
                                    size_t count) const override;
  std::string DescribeRow(uint64_t index) const override;

 private:
  explicit FileRowReader(RowId first_id) : first_id_(first_id) {}

  absl::Status AddFile(const Path& vector_path, const Path* id_path);
  size_t FindFileIndex(uint64_t row_index) const;

  RowId first_id_;
  std::vector<VectorFile> files_;  // Those that have rows.
  std::vector<IdFile> id_files_;   // One per file, or none.
  // The index of each file's first row, followed by the row count.
  std::vector<uint64_t> row_offsets_ = {0};
};

}  // namespace sivf
