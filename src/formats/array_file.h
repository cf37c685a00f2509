// Random access to files of vectors and of row IDs.
//
// The classes are thread-safe. They open the file for each read, so an import
// may have more files than the process has descriptors. Errors name the path.

#pragma once

#include <cstdint>
#include <span>
#include <utility>

#include "base/file_system.h"
#include "base/status.h"
#include "base/types.h"
#include "formats/array_layout.h"

namespace sivf {

class ArrayFile {
 public:
  const Path& GetPath() const { return path_; }
  uint64_t GetRowCount() const { return layout_.row_count; }

 protected:
  ArrayFile(Path path, const ArrayLayout& layout)
      : path_(std::move(path)), layout_(layout) {}

  Path path_;
  ArrayLayout layout_;
};

// A .npy, .fvecs, .bvecs, .fbin, .f16bin, .u8bin or .i8bin file. A
// one-dimensional .npy array is one vector.
class VectorFile : public ArrayFile {
 public:
  // Selects the format by the extension, in any letter case. Returns
  // InvalidArgument if the header is invalid or contradicts the file's size.
  static absl::StatusOr<VectorFile> Open(const Path& path);

  // Positive if the file has rows.
  size_t GetDimension() const { return layout_.column_count; }

  // Fills `values` with whole rows from `begin` on, rounded to float32. A value
  // outside its range becomes infinite. Requires that the rows exist.
  absl::Status ReadVectors(uint64_t begin, std::span<float> values) const;

 private:
  using ArrayFile::ArrayFile;
};

// An integer .npy array of shape (n,) or (n, 1).
class IdFile : public ArrayFile {
 public:
  static absl::StatusOr<IdFile> Open(const Path& path);

  // Fills `ids` with the rows from `begin` on, which must exist. Returns
  // InvalidArgument for a negative ID.
  absl::Status ReadIds(uint64_t begin, std::span<RowId> ids) const;

 private:
  using ArrayFile::ArrayFile;
};

}  // namespace sivf
