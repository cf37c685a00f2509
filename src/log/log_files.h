// The files of one replica. docs/log.md describes their format.

#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/file_system.h"
#include "base/status.h"
#include "log/entry_log.h"

namespace sivf::replication {

// The state machine's serialized state at one position.
struct Checkpoint {
  // Computes the rest of the header from `data`.
  static Checkpoint Create(Position position, Configuration configuration,
                           std::string data);

  // Returns DataLoss unless `data` has the header's size and checksum, and
  // InvalidArgument for a malformed header.
  absl::Status Verify() const;

  proto::LogCheckpointHeader header;
  std::string data;
};

struct StoredLog {
  std::optional<Checkpoint> checkpoint;
  EntryLog log;  // Its base is the checkpoint's position, or zero.
  proto::LogReplicaState state;
  LogIndex stable_index = 0;
  // Whether the files end in a torn write or in corrupt records.
  bool has_invalid_end = false;
};

// All calls block. One of WriteCheckpoint and VerifyCheckpoint may run
// concurrently with the calls that concern log files only; no other calls may
// overlap.
class LogFiles {
 public:
  // Starts another log file when one exceeds `file_bytes`.
  LogFiles(FileSystem& file_system, Path directory, CollectionId collection_id,
           size_t file_bytes);

  // Returns the longest intact prefix of the log; a missing directory is an
  // empty log. Clears `state.is_complete` if a synced entry is lost. Returns
  // FailedPrecondition for an unknown format version, and DataLoss for a file
  // that opens but cannot be read, or for files that mix the records of two
  // logs. Call it before writing, and then without `is_read_only`, so that it
  // syncs what it returns.
  absl::StatusOr<StoredLog> Load(const Configuration& initial_configuration,
                                 bool is_read_only = false);

  // Removes the checkpoint and the log files. Call it only between two calls of
  // Load.
  absl::Status RemoveLoadedFiles();

  // Writes and syncs `record`. A failed call may be followed by any record.
  absl::Status AppendRecord(proto::LogFileRecord record);

  absl::Status WriteCheckpoint(const Checkpoint& checkpoint);

  // The returned function may overlap any call. It returns DataLoss, naming
  // each file, if the present checkpoint, or a log file that a checkpoint of
  // `checkpoint_index` does not make redundant, has been removed, truncated or
  // replaced. It reads a file only if another process may have written it.
  std::function<absl::Status()> CaptureFileCheck(
      LogIndex checkpoint_index) const;

  // Both return an error unless all synced bytes match their checksums. The
  // second verifies the first log file whose number exceeds `number`, and
  // returns its number, or nullopt if there is none.
  absl::Status VerifyCheckpoint() const;
  absl::StatusOr<std::optional<uint64_t>> VerifyFileAfter(
      uint64_t number) const;

  // Returns no capacity if the space is unknown. May overlap any call.
  DiskSpace GetDiskSpace() const;

  // Returns the size of the log files, without the checkpoint. Does not block.
  uint64_t GetByteCount() const;

  // Makes the next record start a file, so that all present ones can be
  // removed.
  void SealFile() { is_sealed_ = true; }

  // Removes the log files that a synced checkpoint of `index` makes redundant.
  absl::Status RemoveFilesUpTo(LogIndex index);

  // Removes the checkpoint and all entries, and retains only `state`.
  absl::Status RemoveEntries(const proto::LogReplicaState& state);

  absl::Status RemoveDirectory();

 private:
  // Shared with the functions of CaptureFileCheck.
  struct WriteTracker {
    // After the last own write or verification.
    std::atomic<uint64_t> modification_time = 0;
    std::atomic<bool> needs_verification = false;
  };

  struct FileInfo {
    uint64_t number = 0;
    LogIndex max_index = 0;
    uint64_t byte_count = 0;  // Up to the end of the last synced record.
    uint64_t inode_number = 0;
    // Whether it has records of the format that does not name their file.
    bool is_legacy = false;
    bool was_truncated = false;  // A later write may have extended it again.
    std::shared_ptr<WriteTracker> writes = std::make_shared<WriteTracker>();
  };

  struct Replay;

  Path GetLogFilePath(uint64_t number) const;
  // Both return the offset of the frame's end, or nullopt if no intact frame of
  // that file starts there.
  std::optional<size_t> DecodeRecord(std::string_view bytes, size_t offset,
                                     uint64_t file_number, bool accepts_legacy,
                                     proto::LogFileRecord& record) const;
  std::optional<size_t> DecodeCheckpointHeader(
      std::string_view bytes, proto::LogCheckpointHeader& header) const;
  absl::StatusOr<std::optional<Checkpoint>> LoadCheckpoint() const;
  absl::Status ReplayFile(FileInfo& file, StoredLog& stored, Replay& replay,
                          bool is_read_only) const;
  absl::Status VerifyFile(const FileInfo& file) const;
  bool IsOverwritten(const FileInfo& file, const FileVersion& version) const;
  absl::Status CreateLogFile();

  FileSystem& file_system_;
  const Path directory_;
  const CollectionId collection_id_;
  const size_t file_bytes_;
  std::deque<FileInfo> files_;       // By ascending number.
  std::unique_ptr<File> open_file_;  // The last of `files_`, or nullptr.
  uint64_t synced_byte_count_ = 0;   // Of `open_file_`.
  std::optional<FileVersion> checkpoint_version_;
  bool has_failed_write_ = false;
  bool is_sealed_ = false;
};

}  // namespace sivf::replication
