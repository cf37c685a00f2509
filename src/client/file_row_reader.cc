#include "client/file_row_reader.h"

#include <algorithm>
#include <filesystem>
#include <limits>
#include <map>
#include <numeric>
#include <span>
#include <system_error>
#include <utility>

#include "formats/shard_names.h"
#include "service/service.h"

namespace sivf {
namespace {

template <typename FileType>
absl::Status CheckNoRepeatedFile(const std::vector<FileType>& files) {
  // Files of different devices may have equal inode numbers.
  std::map<uint64_t, std::vector<Path>> paths_by_inode;
  for (const ArrayFile& file : files) {
    SIVF_ASSIGN_OR_RETURN(const FileVersion version,
                          GetPosixFileSystem().GetFileVersion(file.GetPath()));
    std::vector<Path>& paths = paths_by_inode[version.inode_number];
    for (const Path& path : paths) {
      std::error_code ignored;
      if (!std::filesystem::equivalent(path, file.GetPath(), ignored)) continue;
      return absl::InvalidArgumentError(
          absl::StrFormat("%s is the same file as %s, so its rows would be "
                          "imported twice; name "
                          "only one of them",
                          file.GetPath().native(), path.native()));
    }
    paths.push_back(file.GetPath());
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<FileRowReader> FileRowReader::Open(
    const std::vector<Path>& vector_paths, const std::vector<Path>& id_paths,
    RowId first_id) {
  if (!id_paths.empty() && id_paths.size() != vector_paths.size()) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "there are %d ID files for %d vector files, expected one for each",
        id_paths.size(), vector_paths.size()));
  }
  if (!id_paths.empty()) {
    SIVF_RETURN_IF_ERROR(CheckShardOrder(vector_paths, id_paths));
  }
  FileRowReader reader(first_id);
  for (size_t i = 0; i < vector_paths.size(); ++i) {
    SIVF_RETURN_IF_ERROR(reader.AddFile(
        vector_paths[i], id_paths.empty() ? nullptr : &id_paths[i]));
  }
  SIVF_RETURN_IF_ERROR(CheckNoRepeatedFile(reader.files_));
  SIVF_RETURN_IF_ERROR(CheckNoRepeatedFile(reader.id_files_));
  if (reader.GetRowCount() == 0) {
    return absl::InvalidArgumentError(
        vector_paths.size() == 1 ? vector_paths[0].string() + " has no rows"
                                 : "none of the files has a row");
  }
  constexpr RowId kMaxId = std::numeric_limits<RowId>::max();
  if (id_paths.empty() && reader.GetRowCount() - 1 > kMaxId - first_id) {
    return absl::InvalidArgumentError(
        absl::StrFormat("%d consecutive IDs from %d exceed the greatest ID, %d",
                        reader.GetRowCount(), first_id, kMaxId));
  }
  return reader;
}

absl::Status FileRowReader::AddFile(const Path& vector_path,
                                    const Path* id_path) {
  SIVF_ASSIGN_OR_RETURN(VectorFile file, VectorFile::Open(vector_path));
  if (id_path != nullptr) {
    SIVF_ASSIGN_OR_RETURN(IdFile id_file, IdFile::Open(*id_path));
    if (id_file.GetRowCount() != file.GetRowCount()) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "%s has %d IDs, expected %d for the rows of %s", id_path->native(),
          id_file.GetRowCount(), file.GetRowCount(), vector_path.native()));
    }
    if (file.GetRowCount() > 0) id_files_.push_back(std::move(id_file));
  }
  if (file.GetRowCount() == 0) return absl::OkStatus();
  if (file.GetDimension() > kMaxDimension) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "%s has dimension %d, expected at most %d", vector_path.native(),
        file.GetDimension(), kMaxDimension));
  }
  if (!files_.empty() && file.GetDimension() != GetDimension()) {
    return absl::InvalidArgumentError(
        absl::StrFormat("%s has dimension %d, expected %d as in %s",
                        vector_path.native(), file.GetDimension(),
                        GetDimension(), files_.front().GetPath().native()));
  }
  row_offsets_.push_back(GetRowCount() + file.GetRowCount());
  files_.push_back(std::move(file));
  return absl::OkStatus();
}

size_t FileRowReader::FindFileIndex(uint64_t row_index) const {
  SIVF_CHECK(row_index < GetRowCount());
  return std::ranges::upper_bound(row_offsets_, row_index) -
         row_offsets_.begin() - 1;
}

absl::StatusOr<RowBatch> FileRowReader::ReadRows(uint64_t begin,
                                                 size_t count) const {
  const size_t dimension = GetDimension();
  RowBatch rows{dimension, std::vector<RowId>(count),
                std::vector<float>(count * dimension)};
  std::iota(rows.ids.begin(), rows.ids.end(), first_id_ + begin);
  for (size_t offset = 0; offset < count;) {
    const size_t file_index = FindFileIndex(begin + offset);
    const VectorFile& file = files_[file_index];
    const uint64_t file_row = begin + offset - row_offsets_[file_index];
    const size_t size = std::min(count - offset, file.GetRowCount() - file_row);
    SIVF_RETURN_IF_ERROR(file.ReadVectors(
        file_row,
        std::span(rows.values).subspan(offset * dimension, size * dimension)));
    if (!id_files_.empty()) {
      SIVF_RETURN_IF_ERROR(id_files_[file_index].ReadIds(
          file_row, std::span(rows.ids).subspan(offset, size)));
    }
    offset += size;
  }
  return rows;
}

std::string FileRowReader::DescribeRow(uint64_t index) const {
  const size_t file_index = FindFileIndex(index);
  return absl::StrFormat("%s: row %d", files_[file_index].GetPath().native(),
                         index - row_offsets_[file_index]);
}

}  // namespace sivf
