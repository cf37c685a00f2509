// Writes segments of versions 1 and 2, for tests. tests/compatibility has files
// that the releases themselves wrote.

#pragma once

#include <algorithm>
#include <array>
#include <numeric>
#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "segment/format/legacy_format.h"

namespace sivf {

// Returns a file without the sections of its codes, which readers ignore. It
// has version 1 if `seed` is 0. Requires ascending IDs and no attributes.
inline std::string SerializeLegacySegment(const RoutingModel& model,
                                          const RowBatch& rows, uint32_t seed) {
  const std::vector<ListId> list_ids = model.AssignLists(rows.GetVectors());
  std::vector<uint32_t> indexes(rows.ids.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::sort(indexes, {},
                    [&](uint32_t i) { return std::pair(list_ids[i], i); });
  std::string records;
  std::vector<RowId> ids;
  std::vector<RowPosition> id_index(indexes.size());
  std::vector<ListEntry> lists;
  for (const uint32_t index : indexes) {
    const RowPosition position = id_index[index] = ids.size();
    const RowId id = ids.emplace_back(rows.ids[index]);
    const std::span<const float> vector = rows.GetVectors().GetRow(index);
    const std::string row = std::string(ViewAsBytes(std::array{id})) +
                            std::string(ViewAsBytes(vector));
    records += row;
    records += ViewAsBytes(std::array{
        seed != 0 ? ComputeRecordChecksum(seed, position, row)
                  : ComputeUnseededRecordChecksum(position, id, vector)});
    if (lists.empty() || lists.back().list_id != list_ids[index]) {
      lists.push_back({list_ids[index]});
    }
    lists.back().end = position + 1;
  }
  SegmentHeader header = {
      .version = seed != 0 ? 2U : 1U,
      .section_count = 4,
      .features = seed != 0 ? kSeededChecksumFeature : SegmentFeatures{0},
      .row_count = ids.size(),
      .dimension = static_cast<uint16_t>(rows.dimension)};
  header.centroid_checksum = ComputeCentroidChecksum(
      model, lists, ComputeLegacyBasisChecksum(header, model).value());
  std::ranges::copy(model.GetFingerprint(), header.fingerprint.begin());
  std::string bytes(ViewAsBytes(std::array{header}));
  std::vector<SectionEntry> entries;
  const auto append_section = [&](SectionKind kind, std::string_view section) {
    bytes.append(-bytes.size() % kSectionAlignment, '\0');
    entries.push_back(
        {kind, ComputeCrc32c(section), bytes.size(), section.size()});
    bytes += section;
  };
  append_section(SectionKind::kRecords, records);
  append_section(SectionKind::kRowIds, ViewAsBytes(ids));
  append_section(SectionKind::kIdIndex, ViewAsBytes(id_index));
  append_section(SectionKind::kLists, ViewAsBytes(lists));
  bytes += ViewAsBytes(entries);
  bytes +=
      ViewAsBytes(std::array{ComputeTrailerChecksum(seed, header, entries)});
  return bytes;
}

}  // namespace sivf
