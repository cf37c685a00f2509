#include "client/backup_stream.h"

#include <gtest/gtest.h>

#include <array>
#include <cstdlib>
#include <thread>

#include "base/test_support.h"
#include "formats/import_part.h"

namespace sivf {
namespace {

RowBatch MakeRows(RowId begin, RowId end) {
  RowBatch rows{.dimension = 2};
  for (RowId id = begin; id < end; ++id) {
    rows.AppendRow(id, std::vector{static_cast<float>(id), 1.0F});
  }
  return rows;
}

// Has the centroids 0 to 2 in two parts out of order, and the rows 0 to 9.
std::string WriteStream() {
  char* buffer = nullptr;
  size_t size = 0;
  std::FILE* file = open_memstream(&buffer, &size);
  const auto sink = CreateBackupStreamSink(file);
  const boost::json::object manifest = {
      {"row_count", 10}, {"settings", boost::json::object{{"dimension", 2}}}};
  EXPECT_OK(sink->Begin(manifest, /*centroid_part_count=*/2));
  const auto write_part = [&](const BackupSequence& sequence, size_t index,
                              const RowBatch& rows) {
    EXPECT_OK(sink->WritePart(sequence, index,
                              EncodeImportPart(rows, sequence.has_ids)));
  };
  write_part(kBackupCentroids, 1, MakeRows(2, 3));
  write_part(kBackupCentroids, 0, MakeRows(0, 2));
  write_part(kBackupRows, 0, MakeRows(0, 4));
  write_part(kBackupRows, 1, MakeRows(4, 4));
  EXPECT_TRUE(absl::IsDataLoss(sink->Complete(manifest)));
  write_part(kBackupRows, 3, MakeRows(4, 10));
  write_part(kBackupRows, 2, MakeRows(4, 4));
  EXPECT_OK(sink->Complete(manifest));
  std::fclose(file);
  std::string bytes(buffer, size);
  std::free(buffer);
  return bytes;
}

// Reads all of `bytes`, and checks every row that a reader returns.
absl::Status ReadStream(std::string bytes) {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(
      fmemopen(bytes.data(), bytes.size(), "r"), std::fclose);
  SIVF_ASSIGN_OR_RETURN(const auto source, OpenBackupStream(file.get()));
  SIVF_ASSIGN_OR_RETURN(const auto readers,
                        source->OpenReaders([](std::string_view) {}));
  EXPECT_EQ(readers.centroids->ReadRows(0, 3)->values, MakeRows(0, 3).values);
  std::array<absl::Status, 2> statuses;
  const auto read_half = [&](size_t half) {
    const auto rows = readers.rows->ReadRows(5 * half, 5);
    statuses[half] = rows.status();
    if (rows.ok()) EXPECT_EQ(rows->ids, MakeRows(5 * half, 5 * half + 5).ids);
  };
  // The second half waits for the first.
  std::thread thread(read_half, 1);
  read_half(0);
  thread.join();
  return statuses[1];
}

TEST(BackupStreamTest, ReturnsTheWrittenRowsAndCentroids) {
  EXPECT_OK(ReadStream(WriteStream()));
}

TEST(BackupStreamTest, WithholdsTheLastRowsOfATruncatedOrExtendedStream) {
  const std::string bytes = WriteStream();
  for (size_t size = 1; size < bytes.size(); ++size) {
    EXPECT_FALSE(ReadStream(bytes.substr(0, size)).ok()) << "size=" << size;
  }
  EXPECT_TRUE(absl::IsInvalidArgument(ReadStream(bytes + bytes)));
}

TEST(BackupStreamTest, DetectsAFlippedBitInEachByte) {
  const std::string intact = WriteStream();
  for (size_t offset = 0; offset < intact.size(); ++offset) {
    std::string bytes = intact;
    bytes[offset] = static_cast<char>(bytes[offset] ^ (1 << (offset % 8)));
    EXPECT_FALSE(ReadStream(bytes).ok()) << "offset=" << offset;
  }
}

}  // namespace
}  // namespace sivf
