#include "client/backup_stream.h"

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <cerrno>
#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <utility>

#include "base/bytes.h"
#include "base/sha256.h"
#include "client/json_fields.h"
#include "formats/import_part.h"

namespace sivf {
namespace {

namespace json = boost::json;

constexpr std::string_view kMagic = "SIVFBAK1";
constexpr size_t kChecksumBytes = 64;
// The limit on the body of an import part.
constexpr uint32_t kMaxRecordBytes = 64 << 20;

enum class RecordKind : uint8_t { kManifest = 1, kCentroids, kRows, kEnd };

struct RecordHeader {
  uint32_t kind = 0;
  uint32_t part_index = 0;
  uint32_t byte_count = 0;
};

// Each checksum covers all earlier records, so none can be moved or omitted.
std::string ChainChecksum(std::string_view previous_checksum,
                          const RecordHeader& header,
                          std::string_view body_checksum) {
  return ComputeSha256(absl::StrFormat("%s%s%s", previous_checksum,
                                       ViewAsBytes(std::span(&header, 1)),
                                       body_checksum));
}

class BackupStreamSink final : public BackupSink {
 public:
  explicit BackupStreamSink(std::FILE* output) : output_(output) {}

  absl::Status Begin(const json::object& manifest,
                     size_t centroid_part_count) override {
    json::object header = manifest;
    header["centroid_part_count"] = centroid_part_count;
    SIVF_RETURN_IF_ERROR(WriteBytes(kMagic));
    return WriteRecord(RecordKind::kManifest, 0, json::serialize(header));
  }

  absl::Status WritePart(const BackupSequence& sequence, size_t index,
                         std::string_view part) override {
    return WriteRecord(
        sequence.has_ids ? RecordKind::kRows : RecordKind::kCentroids, index,
        part);
  }

  absl::Status Complete(json::object manifest) override {
    SIVF_RETURN_IF_ERROR(
        CheckBackupRowCount(row_count_, GetCountField(manifest, "row_count")));
    SIVF_RETURN_IF_ERROR(WriteRecord(RecordKind::kEnd, 0, ""));
    return std::fflush(output_) == 0 ? absl::OkStatus() : MakeWriteError();
  }

 private:
  static absl::Status MakeWriteError() {
    return absl::ErrnoToStatus(errno, "writing the backup stream");
  }

  absl::Status WriteBytes(std::string_view bytes) {
    return std::fwrite(bytes.data(), 1, bytes.size(), output_) == bytes.size()
               ? absl::OkStatus()
               : MakeWriteError();
  }

  absl::Status WriteRecord(RecordKind kind, uint32_t part_index,
                           std::string_view body) {
    const RecordHeader header = {static_cast<uint32_t>(kind), part_index,
                                 static_cast<uint32_t>(body.size())};
    const std::string body_checksum = ComputeSha256(body);
    const std::scoped_lock lock(mutex_);
    if (kind == RecordKind::kRows) row_count_ += GetImportPartRowCount(body);
    checksum_ = ChainChecksum(checksum_, header, body_checksum);
    SIVF_RETURN_IF_ERROR(WriteBytes(ViewAsBytes(std::span(&header, 1))));
    SIVF_RETURN_IF_ERROR(WriteBytes(body));
    return WriteBytes(checksum_);
  }

  std::FILE* const output_;
  std::mutex mutex_;
  std::string checksum_;  // Of the last record.
  uint64_t row_count_ = 0;
};

// Not thread-safe.
class RecordReader {
 public:
  struct Record {
    RecordHeader header;
    std::string body;
  };

  explicit RecordReader(std::FILE* input) : input_(input) {}

  // Returns the checksum of all records so far.
  const std::string& GetChecksum() const { return checksum_; }

  absl::Status ReadMagic() {
    const absl::StatusOr<std::string> magic = ReadBytes(kMagic.size());
    if (magic.ok() && *magic == kMagic) return absl::OkStatus();
    if (!magic.ok() && !absl::IsDataLoss(magic.status())) return magic.status();
    return absl::InvalidArgumentError(absl::StrFormat(
        "the input is %s, expected the output of `sivf backup -`, which starts "
        "with %s",
        offset_ == 0 ? "empty" : "no backup stream", kMagic));
  }

  absl::StatusOr<Record> ReadRecord() {
    const uint64_t record_offset = offset_;
    SIVF_ASSIGN_OR_RETURN(const std::string bytes,
                          ReadBytes(sizeof(RecordHeader)));
    Record record{CopyFromBytes<RecordHeader>(bytes).front()};
    if (record.header.byte_count <= kMaxRecordBytes) {
      SIVF_ASSIGN_OR_RETURN(record.body, ReadBytes(record.header.byte_count));
      SIVF_ASSIGN_OR_RETURN(const std::string stored_checksum,
                            ReadBytes(kChecksumBytes));
      checksum_ =
          ChainChecksum(checksum_, record.header, ComputeSha256(record.body));
      if (checksum_ == stored_checksum) return record;
    }
    return absl::DataLossError(absl::StrFormat(
        "the backup stream is corrupt: the record at byte %d does not match "
        "its checksum",
        record_offset));
  }

  absl::Status CheckKind(const Record& record, RecordKind expected) const {
    if (record.header.kind == static_cast<uint32_t>(expected)) {
      return absl::OkStatus();
    }
    return absl::DataLossError(absl::StrFormat(
        "the backup stream has a record of kind %d before byte %d, expected %d",
        record.header.kind, offset_, static_cast<int>(expected)));
  }

  // Reads the remaining records, which must hold no row.
  absl::Status ReadEnd() {
    while (true) {
      SIVF_ASSIGN_OR_RETURN(const Record record, ReadRecord());
      if (CheckKind(record, RecordKind::kRows).ok() &&
          GetImportPartRowCount(record.body) == 0) {
        continue;
      }
      SIVF_RETURN_IF_ERROR(CheckKind(record, RecordKind::kEnd));
      if (std::fgetc(input_) == EOF) return absl::OkStatus();
      return absl::InvalidArgumentError(absl::StrFormat(
          "the input continues after the end of the backup stream at byte %d",
          offset_));
    }
  }

 private:
  absl::StatusOr<std::string> ReadBytes(size_t byte_count) {
    std::string bytes(byte_count, '\0');
    const size_t read_count = std::fread(bytes.data(), 1, byte_count, input_);
    offset_ += read_count;
    if (read_count == byte_count) return bytes;
    if (std::ferror(input_) != 0) {
      return absl::ErrnoToStatus(errno, "reading the backup stream");
    }
    return absl::DataLossError(absl::StrFormat(
        "the backup stream is truncated: it ends after %d bytes", offset_));
  }

  std::FILE* const input_;
  uint64_t offset_ = 0;
  std::string checksum_;
};

class CentroidReader final : public RowReader {
 public:
  explicit CentroidReader(RowBatch rows) : rows_(std::move(rows)) {}

  size_t GetDimension() const override { return rows_.dimension; }
  uint64_t GetRowCount() const override { return rows_.ids.size(); }

  absl::StatusOr<RowBatch> ReadRows(uint64_t begin,
                                    size_t count) const override {
    RowBatch rows{.dimension = rows_.dimension};
    AppendBackupRows(rows_, begin, count, rows);
    return rows;
  }

 private:
  const RowBatch rows_;
};

class StreamRowReader final : public RowReader {
 public:
  StreamRowReader(RecordReader& records, size_t dimension, uint64_t row_count)
      : records_(records), dimension_(dimension), row_count_(row_count) {}

  size_t GetDimension() const override { return dimension_; }
  uint64_t GetRowCount() const override { return row_count_; }
  bool IsChunked() const override { return true; }
  bool IsSequential() const override { return true; }

  // Reads ahead by these rows and one chunk.
  absl::StatusOr<size_t> CountPartRows(uint64_t begin,
                                       size_t max_bytes) const override {
    const std::scoped_lock lock(mutex_);
    size_t index = std::ranges::upper_bound(chunks_, begin, {}, &Chunk::end) -
                   chunks_.begin();
    uint64_t end = begin;
    for (size_t byte_count = 0; end < row_count_; ++index) {
      if (index == chunks_.size()) SIVF_RETURN_IF_ERROR(BufferNextChunk());
      byte_count += chunks_[index].part_bytes;
      if (end > begin && byte_count > max_bytes) break;
      end = chunks_[index].end;
    }
    return end - begin;
  }

  absl::StatusOr<RowBatch> ReadRows(uint64_t begin,
                                    size_t count) const override {
    std::unique_lock lock(mutex_);
    advanced_.wait(lock, [&] { return next_row_ == begin || !status_.ok(); });
    SIVF_RETURN_IF_ERROR(status_);
    RowBatch rows{.dimension = dimension_};
    rows.values.reserve(count * dimension_);
    while (rows.ids.size() < count) {
      if (chunks_.empty()) SIVF_RETURN_IF_ERROR(BufferNextChunk());
      const Chunk& chunk = chunks_.front();
      const size_t unread_count = chunk.end - next_row_;
      const size_t copied_count =
          std::min(count - rows.ids.size(), unread_count);
      AppendBackupRows(chunk.rows, chunk.rows.ids.size() - unread_count,
                       copied_count, rows);
      next_row_ += copied_count;
      if (next_row_ == chunk.end) chunks_.pop_front();
    }
    advanced_.notify_all();
    return rows;
  }

 private:
  struct Chunk {
    RowBatch rows;
    uint64_t end = 0;  // The index after its last row.
    size_t part_bytes = 0;
  };

  // An error is permanent, and ends the calls that wait.
  absl::Status BufferNextChunk() const {
    if (status_.ok()) status_ = ReadChunk();
    if (!status_.ok()) advanced_.notify_all();
    return status_;
  }

  // The last rows are available only once the end of the stream is verified.
  absl::Status ReadChunk() const {
    Chunk chunk;
    while (chunk.rows.ids.empty()) {
      SIVF_ASSIGN_OR_RETURN(const auto record, records_.ReadRecord());
      SIVF_RETURN_IF_ERROR(records_.CheckKind(record, RecordKind::kRows));
      SIVF_ASSIGN_OR_RETURN(
          chunk.rows, DecodeBackupPart(record.body, kBackupRows, dimension_));
      chunk.part_bytes = MeasurePartBytes(chunk.rows, record.body.size());
    }
    chunk.end = decoded_row_count_ += chunk.rows.ids.size();
    if (chunk.end >= row_count_) {
      SIVF_RETURN_IF_ERROR(CheckBackupRowCount(chunk.end, row_count_));
      SIVF_RETURN_IF_ERROR(records_.ReadEnd());
    }
    chunks_.push_back(std::move(chunk));
    return absl::OkStatus();
  }

  RecordReader& records_;
  const size_t dimension_;
  const uint64_t row_count_;
  mutable std::mutex mutex_;
  mutable std::condition_variable advanced_;
  mutable absl::Status status_;
  mutable uint64_t next_row_ = 0;
  mutable uint64_t decoded_row_count_ = 0;
  mutable std::deque<Chunk> chunks_;  // Those that end after `next_row_`.
};

class BackupStreamSource final : public BackupSource {
 public:
  BackupStreamSource(RecordReader records, json::value manifest)
      : records_(std::move(records)),
        manifest_(std::move(manifest)),
        restore_token_(records_.GetChecksum()) {}

  const json::value& GetManifest() const override { return manifest_; }
  std::string GetRestoreToken() const override { return restore_token_; }

  bool IsEmpty() const override {
    return GetCountField(manifest_, "row_count") == 0 &&
           GetCountField(manifest_, "centroid_part_count") == 0;
  }

  absl::StatusOr<Readers> OpenReaders(
      const std::function<void(std::string_view)>& report_progress) override {
    report_progress("reading the centroids");
    const json::value& settings = GetField(manifest_, "settings");
    const size_t dimension = GetCountField(settings, "dimension");
    SIVF_ASSIGN_OR_RETURN(RowBatch centroids, ReadCentroids(dimension));
    const uint64_t row_count = GetCountField(manifest_, "row_count");
    if (row_count == 0) SIVF_RETURN_IF_ERROR(records_.ReadEnd());
    return Readers{
        std::make_unique<CentroidReader>(std::move(centroids)),
        std::make_unique<StreamRowReader>(records_, dimension, row_count)};
  }

 private:
  // The parts are in the order of their download.
  absl::StatusOr<RowBatch> ReadCentroids(size_t dimension) {
    std::map<uint32_t, RowBatch> parts;
    while (parts.size() < GetCountField(manifest_, "centroid_part_count")) {
      SIVF_ASSIGN_OR_RETURN(const auto record, records_.ReadRecord());
      SIVF_RETURN_IF_ERROR(records_.CheckKind(record, RecordKind::kCentroids));
      SIVF_ASSIGN_OR_RETURN(
          parts[record.header.part_index],
          DecodeBackupPart(record.body, kBackupCentroids, dimension));
    }
    RowBatch centroids{.dimension = dimension};
    for (const auto& [index, part] : parts) {
      AppendBackupRows(part, 0, part.ids.size(), centroids);
    }
    return centroids;
  }

  RecordReader records_;
  const json::value manifest_;
  const std::string restore_token_;
};

}  // namespace

std::unique_ptr<BackupSink> CreateBackupStreamSink(std::FILE* output) {
  return std::make_unique<BackupStreamSink>(output);
}

absl::StatusOr<std::unique_ptr<BackupSource>> OpenBackupStream(
    std::FILE* input) {
  RecordReader records(input);
  SIVF_RETURN_IF_ERROR(records.ReadMagic());
  SIVF_ASSIGN_OR_RETURN(const auto record, records.ReadRecord());
  SIVF_RETURN_IF_ERROR(records.CheckKind(record, RecordKind::kManifest));
  SIVF_ASSIGN_OR_RETURN(json::value manifest, ParseResponseBody(record.body));
  return std::make_unique<BackupStreamSource>(std::move(records),
                                              std::move(manifest));
}

}  // namespace sivf
