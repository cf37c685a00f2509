// Test support: compares the disks of simulated nodes with a manifest.

#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "base/bytes.h"
#include "base/crc32c.h"
#include "metadata/manifest.h"
#include "node/simulated_nodes.h"
#include "segment/format/segment.h"
#include "worker/files/file_key.h"

namespace sivf {

// Requires a running node with exactly one collection.
inline Collection& GetOnlyCollection(SimulatedNodes& nodes, size_t node_index) {
  const auto& collections =
      nodes.GetNode(node_index).GetRegistry().GetCollections();
  SIVF_CHECK(collections.size() == 1);
  return *collections.begin()->second;
}

// Returns the contents of the worker's files by name.
inline std::map<std::string, std::string> ReadWorkerFiles(SimulatedNodes& nodes,
                                                          size_t node_index) {
  std::map<std::string, std::string> files;
  for (auto& [path, bytes] : nodes.GetFileSystem(node_index).SaveImage()) {
    if (bytes.has_value() && path.starts_with("/data/files/")) {
      files[Path(path).filename()] = *std::move(bytes);
    }
  }
  return files;
}

// Removes `file` from `files`, and returns its contents if they are intact.
inline std::optional<std::string> TakeIntactFile(
    std::map<std::string, std::string>& files,
    const proto::FileReference& file) {
  auto entry = files.extract(GetFileKey(file).GetFileName());
  if (!entry || ComputeCrc32c(entry.mapped()) != file.checksum()) {
    return std::nullopt;
  }
  return std::move(entry.mapped());
}

struct FileAudit {
  size_t missing_count = 0;  // Assigned files that are absent or corrupt.
  size_t unassigned_count = 0;
};

inline bool HoldsRecordFile(const proto::Manifest& manifest,
                            const NodeId& node_id) {
  for (const proto::Job& job : manifest.jobs()) {
    for (const proto::ImportRecordFile& info : job.import_record().files()) {
      if (std::ranges::count(info.node_ids(), node_id) > 0) return true;
    }
  }
  return false;
}

inline FileAudit AuditFiles(SimulatedNodes& nodes, size_t node_index,
                            const proto::Manifest& manifest) {
  auto files = ReadWorkerFiles(nodes, node_index);
  size_t missing_count = 0;
  const auto expect_file = [&](const proto::FileReference& file) {
    if (!TakeIntactFile(files, file)) ++missing_count;
  };
  for (const auto& model : manifest.models()) expect_file(model.file());
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    if (!IsHolder(segment, nodes.GetMachineNodeId(node_index))) continue;
    expect_file(segment.file());
    if (segment.has_delete_bitmap()) expect_file(segment.delete_bitmap());
  }
  // A job that continues a record shares its files.
  std::set<FileKey> record_keys;
  for (const proto::Job& job : manifest.jobs()) {
    for (const proto::ImportRecordFile& info : job.import_record().files()) {
      if (std::ranges::count(info.node_ids(),
                             nodes.GetMachineNodeId(node_index)) > 0 &&
          record_keys.insert(GetFileKey(info.file())).second) {
        expect_file(info.file());
      }
    }
  }
  return {missing_count, files.size()};
}

// Returns all rows of an intact segment file, including the deleted ones.
inline RowBatch ParseStoredRows(const std::string& bytes,
                                uint32_t checksum_seed) {
  MemoryFileSystem file_system;
  const auto file = *file_system.OpenFile("s", FileSystem::OpenMode::kCreate);
  SIVF_CHECK(file->WriteAt(0, bytes).ok());
  const size_t dimension =
      CopyFromBytes<SegmentHeader>(bytes.substr(0, sizeof(SegmentHeader)))
          .front()
          .dimension;
  const auto segment =
      Segment::OpenWithoutModel(*file, dimension, checksum_seed).value();
  RowBatch rows{.dimension = dimension};
  for (RowPosition i = 0; i < segment->GetRowCount(); ++i) {
    rows.AppendRow(segment->GetRowId(i).value(), segment->GetVector(i).value());
  }
  return rows;
}

// Returns the stored rows of a segment that `collection` knows, or nothing if
// no disk has an intact copy.
inline std::optional<RowBatch> FindStoredRows(SimulatedNodes& nodes,
                                              Collection& collection,
                                              SegmentId segment_id) {
  for (const auto& manifest : collection.GetRetainedManifests()) {
    const proto::SegmentInfo* segment = FindSegment(*manifest, segment_id);
    for (size_t i = 0; segment != nullptr && i < nodes.GetNodeCount(); ++i) {
      auto files = ReadWorkerFiles(nodes, i);
      if (const auto bytes = TakeIntactFile(files, segment->file())) {
        return ParseStoredRows(*bytes, GetChecksumSeed(segment->file()));
      }
    }
  }
  return std::nullopt;
}

}  // namespace sivf
