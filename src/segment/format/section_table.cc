#include "segment/format/section_table.h"

#include <algorithm>
#include <cstring>
#include <string>

#include "base/bytes.h"
#include "base/crc32c.h"
#include "segment/format/legacy_format.h"

namespace sivf {
namespace {

constexpr uint64_t kChunkByteCount = uint64_t{1} << 19;

bool AreFeaturesConsistent(const SegmentHeader& header) {
  const bool is_wide = header.HasFeature(kWideProjectionFeature);
  if (header.version == kSegmentVersion) {
    return header.HasFeature(kSeededChecksumFeature) && !is_wide &&
           header.axis_group_count == 0;
  }
  // Version 1 is version 2 without features.
  return (header.version == 1) == (header.features == 0) &&
         !header.HasFeature(kFloat16Feature) &&
         is_wide == (header.axis_group_count > 1);
}

absl::Status ValidateHeader(const SegmentHeader& header) {
  if (header.magic != kSegmentMagic) {
    return absl::DataLossError("segment does not begin with the magic number");
  }
  if (header.version < 1 || header.version > kSegmentVersion) {
    return absl::DataLossError(
        absl::StrFormat("segment has format version %d, expected 1 to %d",
                        header.version, kSegmentVersion));
  }
  if ((header.features & ~kAllSegmentFeatures) != 0) {
    return absl::DataLossError(absl::StrFormat(
        "segment has the unknown feature flags %#x; upgrade this node",
        header.features & ~kAllSegmentFeatures));
  }
  if (!AreFeaturesConsistent(header)) {
    return absl::DataLossError(absl::StrFormat(
        "segment has the feature flags %#x, which contradict its format "
        "version %d or its %d principal axes",
        header.features, header.version, GetLegacyAxisCount(header)));
  }
  if (header.row_count < 1 || header.row_count > kMaxSegmentRowCount) {
    return absl::DataLossError(
        absl::StrFormat("segment has %d rows, expected 1 to %d",
                        header.row_count, kMaxSegmentRowCount));
  }
  return absl::OkStatus();
}

absl::Status MakeTruncationError(size_t byte_count, size_t min_byte_count) {
  return absl::DataLossError(
      absl::StrFormat("segment has %d bytes, expected at least %d", byte_count,
                      min_byte_count));
}

absl::Status MakeSectionError(SectionKind kind, std::string_view problem) {
  return absl::DataLossError(absl::StrFormat(
      "segment section %d %s", static_cast<uint32_t>(kind), problem));
}

}  // namespace

absl::StatusOr<SectionTable> SectionTable::Parse(const File& file,
                                                 std::string_view file_bytes,
                                                 uint32_t checksum_seed) {
  SectionTable table;
  table.file_ = &file;
  table.file_bytes_ = file_bytes;
  if (file_bytes.size() < sizeof(SegmentHeader)) {
    return MakeTruncationError(file_bytes.size(), sizeof(SegmentHeader));
  }
  std::memcpy(&table.header_, file_bytes.data(), sizeof(SegmentHeader));
  SIVF_RETURN_IF_ERROR(ValidateHeader(table.header_));
  if (table.header_.HasFeature(kSeededChecksumFeature)) {
    table.checksum_seed_ = checksum_seed;
  }

  const size_t table_byte_count =
      table.header_.section_count * sizeof(SectionEntry);
  const size_t trailer_byte_count = table_byte_count + sizeof(uint32_t);
  if (file_bytes.size() < sizeof(SegmentHeader) + trailer_byte_count) {
    return MakeTruncationError(file_bytes.size(),
                               sizeof(SegmentHeader) + trailer_byte_count);
  }
  // The checksum covers copies, because the mapping may change.
  const std::string_view trailer =
      file_bytes.substr(file_bytes.size() - trailer_byte_count);
  table.entries_ =
      CopyFromBytes<SectionEntry>(trailer.substr(0, table_byte_count));
  const uint32_t expected =
      CopyFromBytes<uint32_t>(trailer.substr(table_byte_count)).front();
  const uint32_t actual = ComputeTrailerChecksum(table.checksum_seed_,
                                                 table.header_, table.entries_);
  if (actual != expected) {
    return absl::DataLossError(absl::StrFormat(
        "segment header and section table have checksum %08x, expected %08x; "
        "the file is corrupt, truncated or that of another segment",
        actual, expected));
  }
  return table;
}

bool SectionTable::HasSection(SectionKind kind) const {
  return std::ranges::count(entries_, kind, &SectionEntry::kind) > 0;
}

absl::StatusOr<std::string_view> SectionTable::GetUnverifiedSection(
    SectionKind kind, size_t element_byte_count,
    std::optional<uint64_t> element_count) const {
  const auto entry = std::ranges::find(entries_, kind, &SectionEntry::kind);
  if (entry == entries_.end()) return MakeSectionError(kind, "is missing");
  if (entry->offset % kSectionAlignment != 0 ||
      entry->offset > file_bytes_.size() ||
      entry->byte_count > file_bytes_.size() - entry->offset) {
    return MakeSectionError(
        kind,
        absl::StrFormat("has %d bytes at offset %d, expected an aligned range "
                        "within %d bytes",
                        entry->byte_count, entry->offset, file_bytes_.size()));
  }
  const uint64_t expected_byte_count =
      element_count.value_or(entry->byte_count / element_byte_count) *
      element_byte_count;
  if (entry->byte_count != expected_byte_count) {
    return MakeSectionError(
        kind, absl::StrFormat("has %d bytes, expected %d", entry->byte_count,
                              expected_byte_count));
  }
  return file_bytes_.substr(entry->offset, entry->byte_count);
}

absl::Status SectionTable::CopySection(SectionKind kind, char* output) const {
  return ReadSection(kind, output, [](std::string_view /*chunk*/) {});
}

absl::StatusOr<std::vector<uint32_t>> SectionTable::ComputeBlockChecksums(
    SectionKind kind, size_t block_byte_count) const {
  SIVF_CHECK(kChunkByteCount % block_byte_count == 0);
  std::vector<uint32_t> checksums;
  SIVF_RETURN_IF_ERROR(
      ReadSection(kind, /*output=*/nullptr, [&](std::string_view chunk) {
        for (size_t offset = 0; offset < chunk.size();
             offset += block_byte_count) {
          checksums.push_back(
              ComputeCrc32c(chunk.substr(offset, block_byte_count)));
        }
      }));
  checksums.shrink_to_fit();
  return checksums;
}

absl::Status SectionTable::ReadSection(
    SectionKind kind, char* output,
    absl::FunctionRef<void(std::string_view)> consume_chunk) const {
  const SectionEntry& entry =
      *std::ranges::find(entries_, kind, &SectionEntry::kind);
  std::string buffer;
  uint32_t checksum = 0;
  for (uint64_t done = 0; done < entry.byte_count; done += kChunkByteCount) {
    const size_t byte_count =
        std::min(kChunkByteCount, entry.byte_count - done);
    if (output == nullptr) buffer.resize(byte_count);
    char* const chunk = output == nullptr ? buffer.data() : output + done;
    SIVF_RETURN_IF_ERROR(
        file_->ReadAt(entry.offset + done, {chunk, byte_count}));
    checksum = ComputeCrc32c({chunk, byte_count}, checksum);
    consume_chunk({chunk, byte_count});
  }
  if (checksum == entry.checksum) return absl::OkStatus();
  return MakeSectionError(
      kind, absl::StrFormat("has checksum %08x, expected %08x", checksum,
                            entry.checksum));
}

}  // namespace sivf
