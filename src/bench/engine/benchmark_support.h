// Builds and searches segments on disk, for benchmarks. Errors abort.

#pragma once

#include <memory>
#include <string>
#include <vector>

#include "segment/build/segment_writer.h"
#include "segment/scan/segment_scan.h"

namespace sivf {

inline std::unique_ptr<File> OpenFile(const Path& path,
                                      FileSystem::OpenMode mode) {
  return GetPosixFileSystem().OpenFile(path, mode).value();
}

inline void WriteFile(const Path& path, std::string_view bytes) {
  SIVF_CHECK(
      OpenFile(path, FileSystem::OpenMode::kCreate)->WriteAt(0, bytes).ok());
}

inline void WriteNumberedSegment(const RoutingModel& model,
                                 const RowBatch& rows,
                                 std::span<const ListId> list_ids,
                                 Executor& executor, const Path& directory,
                                 size_t index) {
  SIVF_CHECK(WriteSegment(model, rows, list_ids, executor,
                          *OpenFile(directory / std::to_string(index),
                                    FileSystem::OpenMode::kCreate))
                 .ok());
}

// Writes segments that each own a range of lists. A row's ID is its index.
inline void WriteListRanges(const RoutingModel& model, MatrixView rows,
                            std::span<const ListId> list_ids,
                            size_t segment_count, Executor& executor,
                            const Path& directory) {
  RowBatch part = {.dimension = rows.dimension};
  std::vector<ListId> part_list_ids;
  for (size_t index = 0; index < segment_count; ++index) {
    part.ids.clear();
    part.values.clear();
    part_list_ids.clear();
    for (size_t row = 0; row < list_ids.size(); ++row) {
      if (list_ids[row] * segment_count / model.GetListCount() == index) {
        part.AppendRow(row, rows.GetRow(row));
        part_list_ids.push_back(list_ids[row]);
      }
    }
    WriteNumberedSegment(model, part, part_list_ids, executor, directory,
                         index);
  }
}

// The numbered segments of a directory.
class SegmentSet {
 public:
  SegmentSet(const std::shared_ptr<const RoutingModel>& model,
             size_t segment_count, const Path& directory) {
    for (size_t index = 0; index < segment_count; ++index) {
      const auto file = OpenFile(directory / std::to_string(index),
                                 FileSystem::OpenMode::kRead);
      owners_.push_back(Segment::Open(*file, model).value());
      segments_.push_back(owners_.back().get());
    }
  }

  std::span<const Segment* const> GetSegments() const { return segments_; }

  size_t GetResidentByteCount() const {
    size_t byte_count = 0;
    for (const Segment* segment : segments_) {
      byte_count += segment->GetResidentByteCount();
    }
    return byte_count;
  }

 private:
  std::vector<std::shared_ptr<const Segment>> owners_;
  std::vector<const Segment*> segments_;
};

struct RowCounts {
  uint64_t scanned = 0;
  uint64_t read = 0;
};

// Scans an equal share of `list_ids` for each query, with all rows live.
// `margins` are per query, or empty for the defaults.
inline RowCounts ScanAllRows(std::span<const Segment* const> segments,
                             MatrixView vectors,
                             std::span<const ListId> list_ids,
                             Precision precision, std::span<TopK> results,
                             std::span<const ScanMargins> margins = {}) {
  class AllRowsFilter final : public RowFilter {
    bool IsLive(size_t, RowPosition, RowId) const override { return true; }
  };
  const size_t probe_count = list_ids.size() / results.size();
  std::vector<ScanQuery> queries;
  queries.reserve(results.size());
  for (size_t i = 0; i < results.size(); ++i) {
    queries.push_back({vectors.GetRow(i),
                       list_ids.subspan(i * probe_count, probe_count),
                       &results[i]});
    if (!margins.empty()) queries.back().margins = margins[i];
  }
  size_t corrupt_segment_index = 0;
  SIVF_CHECK(ScanSegments(segments, AllRowsFilter(), {precision}, queries,
                          corrupt_segment_index)
                 .ok());
  RowCounts counts;
  for (const ScanQuery& query : queries) {
    counts.scanned += query.scanned_row_count;
    counts.read += query.read_row_count;
  }
  return counts;
}

}  // namespace sivf
