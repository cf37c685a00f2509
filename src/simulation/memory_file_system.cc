#include "simulation/memory_file_system.h"

#include <algorithm>
#include <set>
#include <utility>

namespace sivf {
namespace {

std::string NormalizePath(const Path& path) {
  std::string normalized = ("/" / path).lexically_normal();
  if (normalized.size() > 1 && normalized.ends_with('/')) normalized.pop_back();
  return normalized;
}

std::string GetParentPath(const std::string& normalized_path) {
  return normalized_path.substr(
      0, std::max<size_t>(normalized_path.rfind('/'), 1));
}

absl::Status MakeError(std::string_view operation, const Path& path,
                       std::errc error) {
  return MakeFileError(operation, path, std::make_error_code(error));
}

struct FileChange {
  void ApplyTo(std::string& contents) const {
    if (is_truncation || offset + bytes.size() > contents.size()) {
      contents.resize(offset + bytes.size());
    }
    contents.replace(offset, bytes.size(), bytes);
  }

  uint64_t offset;
  std::string bytes;
  bool is_truncation = false;
};

class MemoryMappedFile final : public MappedFile {
 public:
  explicit MemoryMappedFile(std::string_view contents)
      : bytes_(static_cast<char*>(operator new(contents.size(), kAlignment)),
               [](char* bytes) { operator delete(bytes, kAlignment); }),
        byte_count_(contents.copy(bytes_.get(), contents.size())) {}

  std::weak_ptr<char> GetBuffer() const { return bytes_; }

  std::string_view GetBytes() const override {
    return {bytes_.get(), byte_count_};
  }
  void Prefetch(std::string_view /*bytes*/) const override {}
  bool IsCached(std::string_view /*bytes*/) const override { return true; }
  void KeepCached(std::string_view /*bytes*/) const override {}
  absl::Status Lock(std::string_view /*bytes*/) const override {
    return absl::OkStatus();
  }

 private:
  static constexpr std::align_val_t kAlignment{64};

  const std::shared_ptr<char> bytes_;
  const size_t byte_count_;
};

}  // namespace

struct MemoryFileSystem::Inode {
  void ApplyChange(FileChange change) {
    change.ApplyTo(contents);
    unsynced_changes.push_back(std::move(change));
    ++change_count;
  }

  // Numbers the inode on first use.
  FileVersion GetVersion(uint64_t& last_number) {
    if (number == 0) number = ++last_number;
    return {number, contents.size(), change_count};
  }

  void PersistRandomChanges(Random& random) {
    for (FileChange& change : unsynced_changes) {
      if (random.GenerateBool()) continue;
      if (random.GenerateBool()) {
        change.bytes.resize(random.GenerateIndex(change.bytes.size() + 1));
      }
      change.ApplyTo(durable_contents);
    }
  }

  std::string contents;
  std::string durable_contents;
  std::vector<FileChange> unsynced_changes;
  // The buffer and the byte count of each mapping.
  std::vector<std::pair<std::weak_ptr<char>, size_t>> mappings;
  uint64_t number = 0;
  bool is_unreadable = false;
  uint64_t change_count = 0;
};

class MemoryFileSystem::MemoryFile final : public File {
 public:
  MemoryFile(MemoryFileSystem& owner, std::shared_ptr<Inode> inode, Path path,
             OpenMode mode)
      : owner_(owner),
        inode_(std::move(inode)),
        path_(std::move(path)),
        mode_(mode) {}

  absl::Status ReadAt(uint64_t offset, std::span<char> buffer) const override {
    const std::lock_guard lock(owner_.mutex_);
    if (buffer.empty()) return absl::OkStatus();
    if (inode_->is_unreadable) {
      return MakeError("read", path_, std::errc::io_error);
    }
    const bool reads_medium =
        mode_ == OpenMode::kReadUncached && inode_->unsynced_changes.empty();
    const std::string& contents =
        reads_medium ? inode_->durable_contents : inode_->contents;
    if (offset > contents.size() || buffer.size() > contents.size() - offset) {
      return MakeShortReadError(path_, offset + buffer.size());
    }
    contents.copy(buffer.data(), buffer.size(), offset);
    return absl::OkStatus();
  }

  absl::Status WriteAt(uint64_t offset, std::string_view bytes) override {
    const std::lock_guard lock(owner_.mutex_);
    SIVF_RETURN_IF_ERROR(CheckWritable());
    if (bytes.empty()) return absl::OkStatus();
    absl::Status status;
    const uint64_t end = offset + bytes.size();
    if (end > inode_->contents.size() &&
        end - inode_->contents.size() > owner_.ComputeAvailableBytes()) {
      bytes = bytes.substr(0, owner_.random_.GenerateIndex(bytes.size()));
      status = MakeError("write", path_, std::errc::no_space_on_device);
    }
    inode_->ApplyChange({offset, std::string(bytes)});
    return status;
  }

  absl::Status Truncate(uint64_t byte_count) override {
    const std::lock_guard lock(owner_.mutex_);
    SIVF_RETURN_IF_ERROR(CheckWritable());
    inode_->ApplyChange({.offset = byte_count, .is_truncation = true});
    return absl::OkStatus();
  }

  absl::Status Sync() override {
    const std::lock_guard lock(owner_.mutex_);
    const auto changes = std::exchange(inode_->unsynced_changes, {});
    if (owner_.is_sync_failing_) {
      return MakeError("sync", path_, std::errc::io_error);
    }
    for (const FileChange& change : changes) {
      change.ApplyTo(inode_->durable_contents);
    }
    return absl::OkStatus();
  }

  absl::StatusOr<uint64_t> GetByteCount() const override {
    const std::lock_guard lock(owner_.mutex_);
    return inode_->contents.size();
  }

  absl::StatusOr<FileVersion> GetVersion() const override {
    const std::lock_guard lock(owner_.mutex_);
    return inode_->GetVersion(owner_.last_inode_number_);
  }

  absl::StatusOr<std::unique_ptr<MappedFile>> Map() const override {
    const std::lock_guard lock(owner_.mutex_);
    auto mapping = std::make_unique<MemoryMappedFile>(inode_->contents);
    inode_->mappings.emplace_back(mapping->GetBuffer(),
                                  inode_->contents.size());
    return mapping;
  }

 private:
  absl::Status CheckWritable() const {
    if (!IsReadOnly(mode_)) return absl::OkStatus();
    return MakeError("write", path_, std::errc::bad_file_descriptor);
  }

  MemoryFileSystem& owner_;
  const std::shared_ptr<Inode> inode_;
  const Path path_;
  const OpenMode mode_;
};

void MemoryFileSystem::DirectoryOperation::ApplyTo(Entries& entries) const {
  if (!removed_path.empty()) {
    entries.erase(removed_path);
    // '0' is the character after '/'.
    entries.erase(entries.lower_bound(removed_path + '/'),
                  entries.lower_bound(removed_path + '0'));
  }
  if (!added_path.empty()) entries[added_path] = inode;
}

std::string MemoryFileSystem::DirectoryOperation::GetDirectory() const {
  return GetParentPath(added_path.empty() ? removed_path : added_path);
}

MemoryFileSystem::MemoryFileSystem(uint64_t seed) : random_(seed) { Wipe(); }

absl::StatusOr<std::unique_ptr<File>> MemoryFileSystem::OpenFile(
    const Path& path, OpenMode mode) {
  const std::lock_guard lock(mutex_);
  if (are_descriptors_exhausted_) {
    return MakeError("open", path, std::errc::too_many_files_open);
  }
  absl::StatusOr<std::shared_ptr<Inode>> inode = FindFile(path);
  if (mode == OpenMode::kCreate && inode.ok()) {
    (*inode)->ApplyChange({.offset = 0, .is_truncation = true});
  } else if (mode == OpenMode::kCreate && absl::IsNotFound(inode.status())) {
    const std::string added_path = NormalizePath(path);
    SIVF_RETURN_IF_ERROR(CheckDirectory(GetParentPath(added_path)));
    inode = std::make_shared<Inode>();
    ApplyOperation({.added_path = added_path, .inode = *inode});
  }
  SIVF_RETURN_IF_ERROR(inode.status());
  if (mode != OpenMode::kCreate) ++open_counts_[path.extension().string()];
  return std::make_unique<MemoryFile>(*this, *inode, path, mode);
}

size_t MemoryFileSystem::GetOpenCount(const std::string& extension) const {
  const std::lock_guard lock(mutex_);
  const auto entry = open_counts_.find(extension);
  return entry == open_counts_.end() ? 0 : entry->second;
}

absl::StatusOr<FileVersion> MemoryFileSystem::GetFileVersion(const Path& path) {
  const std::lock_guard lock(mutex_);
  SIVF_ASSIGN_OR_RETURN(const std::shared_ptr<Inode> inode, FindFile(path));
  return inode->GetVersion(last_inode_number_);
}

absl::Status MemoryFileSystem::RenameFile(const Path& source,
                                          const Path& target) {
  const std::lock_guard lock(mutex_);
  SIVF_ASSIGN_OR_RETURN(std::shared_ptr<Inode> inode, FindFile(source));
  const std::string added_path = NormalizePath(target);
  SIVF_RETURN_IF_ERROR(CheckDirectory(GetParentPath(added_path)));
  ApplyOperation({NormalizePath(source), added_path, std::move(inode)});
  return absl::OkStatus();
}

absl::Status MemoryFileSystem::LinkFile(const Path& source,
                                        const Path& target) {
  const std::lock_guard lock(mutex_);
  SIVF_ASSIGN_OR_RETURN(std::shared_ptr<Inode> inode, FindFile(source));
  const std::string added_path = NormalizePath(target);
  SIVF_RETURN_IF_ERROR(CheckDirectory(GetParentPath(added_path)));
  if (entries_.contains(added_path)) {
    return MakeError("link", source, std::errc::file_exists);
  }
  ApplyOperation({.added_path = added_path, .inode = std::move(inode)});
  return absl::OkStatus();
}

absl::Status MemoryFileSystem::RemovePath(const Path& path) {
  const std::lock_guard lock(mutex_);
  const std::string removed_path = NormalizePath(path);
  if (!entries_.contains(removed_path)) return absl::OkStatus();
  if (is_removal_failing_) {
    return MakeError("remove", path, std::errc::io_error);
  }
  // Operations within a removed tree must not affect a later one at its path.
  std::erase_if(unsynced_operations_, [&](const DirectoryOperation& operation) {
    return (operation.GetDirectory() + '/').starts_with(removed_path + '/');
  });
  ApplyOperation({.removed_path = removed_path});
  return absl::OkStatus();
}

absl::Status MemoryFileSystem::CreateDirectories(const Path& directory) {
  const std::lock_guard lock(mutex_);
  Path ancestor;
  for (const Path& name : Path(NormalizePath(directory))) {
    ancestor /= name;
    if (!entries_.contains(ancestor)) {
      ApplyOperation({.added_path = ancestor});
      PersistOperations(GetParentPath(ancestor));
    }
    SIVF_RETURN_IF_ERROR(CheckDirectory(ancestor));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<std::string>> MemoryFileSystem::ListDirectory(
    const Path& directory) {
  const std::lock_guard lock(mutex_);
  SIVF_RETURN_IF_ERROR(CheckDirectory(directory));
  const std::string parent = NormalizePath(directory);
  std::vector<std::string> names;
  for (auto entry = entries_.upper_bound(parent);
       entry != entries_.end() && entry->first.starts_with(parent); ++entry) {
    const std::string& path = entry->first;
    if (GetParentPath(path) == parent) {
      names.push_back(path.substr(path.rfind('/') + 1));
    }
  }
  return names;
}

absl::StatusOr<DiskSpace> MemoryFileSystem::GetDiskSpace(
    const Path& /*directory*/) {
  const std::lock_guard lock(mutex_);
  return DiskSpace{ComputeAvailableBytes(), capacity_bytes_};
}

uint64_t MemoryFileSystem::ComputeAvailableBytes() const {
  if (is_disk_full_) return 0;
  if (capacity_bytes_ == 0) return UINT64_MAX;
  uint64_t used_bytes = 0;
  std::set<const Inode*> counted_inodes;
  for (const auto& [path, inode] : entries_) {
    if (inode != nullptr && counted_inodes.insert(inode.get()).second) {
      used_bytes += inode->contents.size();
    }
  }
  return capacity_bytes_ - std::min(capacity_bytes_, used_bytes);
}

absl::Status MemoryFileSystem::SyncDirectory(const Path& directory) {
  const std::lock_guard lock(mutex_);
  SIVF_RETURN_IF_ERROR(CheckDirectory(directory));
  if (is_sync_failing_)
    return MakeError("sync", directory, std::errc::io_error);
  PersistOperations(NormalizePath(directory));
  return absl::OkStatus();
}

void MemoryFileSystem::ForgetDirectoryOperations() {
  const std::lock_guard lock(mutex_);
  unsynced_operations_.clear();
}

void MemoryFileSystem::LosePower(UnsyncedChanges changes) {
  const std::lock_guard lock(mutex_);
  const bool keeps_subset = changes == UnsyncedChanges::kKeepRandomSubset;
  for (const auto& operation : std::exchange(unsynced_operations_, {})) {
    if (keeps_subset && random_.GenerateBool()) {
      operation.ApplyTo(durable_entries_);
    }
  }
  for (const auto& [path, inode] : durable_entries_) {
    if (inode == nullptr) continue;
    if (keeps_subset) inode->PersistRandomChanges(random_);
    inode->unsynced_changes.clear();
    inode->contents = inode->durable_contents;
  }
  entries_ = durable_entries_;
}

MemoryFileSystem::Image MemoryFileSystem::SaveImage() const {
  const std::lock_guard lock(mutex_);
  Image image;
  for (const auto& [path, inode] : entries_) {
    image[path] = inode ? std::optional(inode->contents) : std::nullopt;
  }
  return image;
}

void MemoryFileSystem::RestoreImage(const Image& image) {
  const std::lock_guard lock(mutex_);
  entries_ = {{"/", nullptr}};
  for (const auto& [path, contents] : image) {
    entries_[path] = contents
                         ? std::make_shared<Inode>(Inode{*contents, *contents})
                         : nullptr;
  }
  durable_entries_ = entries_;
  unsynced_operations_.clear();
}

absl::Status MemoryFileSystem::CorruptByte(const Path& path, uint64_t offset) {
  const std::lock_guard lock(mutex_);
  SIVF_ASSIGN_OR_RETURN(const std::shared_ptr<Inode> inode, FindFile(path));
  if (offset >= inode->contents.size()) {
    return MakeShortReadError(path, offset + 1);
  }
  const auto inverted = static_cast<char>(~inode->contents[offset]);
  inode->ApplyChange({offset, {inverted}});
  --inode->change_count;  // Corruption by the disk leaves the version.
  if (offset < inode->durable_contents.size()) {
    inode->durable_contents[offset] = inverted;
  }
  for (const auto& [buffer, byte_count] : inode->mappings) {
    if (const auto bytes = buffer.lock(); bytes && offset < byte_count) {
      bytes.get()[offset] = inverted;
    }
  }
  return absl::OkStatus();
}

absl::Status MemoryFileSystem::CorruptByteOnMedium(const Path& path,
                                                   uint64_t offset) {
  const std::lock_guard lock(mutex_);
  SIVF_ASSIGN_OR_RETURN(const std::shared_ptr<Inode> inode, FindFile(path));
  if (offset >= inode->durable_contents.size()) {
    return MakeShortReadError(path, offset + 1);
  }
  char& byte = inode->durable_contents[offset];
  byte = static_cast<char>(~byte);
  return absl::OkStatus();
}

absl::Status MemoryFileSystem::SetFileUnreadable(const Path& path,
                                                 bool is_unreadable) {
  const std::lock_guard lock(mutex_);
  SIVF_ASSIGN_OR_RETURN(const std::shared_ptr<Inode> inode, FindFile(path));
  inode->is_unreadable = is_unreadable;
  return absl::OkStatus();
}

void MemoryFileSystem::SetDescriptorsExhausted(bool are_exhausted) {
  const std::lock_guard lock(mutex_);
  are_descriptors_exhausted_ = are_exhausted;
}

void MemoryFileSystem::SetCapacity(uint64_t capacity_bytes) {
  const std::lock_guard lock(mutex_);
  capacity_bytes_ = capacity_bytes;
}

void MemoryFileSystem::SetDiskFull(bool is_full) {
  const std::lock_guard lock(mutex_);
  is_disk_full_ = is_full;
}

void MemoryFileSystem::SetRemovalFailing(bool is_failing) {
  const std::lock_guard lock(mutex_);
  is_removal_failing_ = is_failing;
}

void MemoryFileSystem::SetSyncFailing(bool is_failing) {
  const std::lock_guard lock(mutex_);
  is_sync_failing_ = is_failing;
}

absl::StatusOr<std::shared_ptr<MemoryFileSystem::Inode>>
MemoryFileSystem::FindFile(const Path& path) const {
  const auto entry = entries_.find(NormalizePath(path));
  if (entry == entries_.end()) {
    return MakeError("open", path, std::errc::no_such_file_or_directory);
  }
  if (!entry->second) return MakeError("open", path, std::errc::is_a_directory);
  return entry->second;
}

absl::Status MemoryFileSystem::CheckDirectory(const Path& directory) const {
  const auto entry = entries_.find(NormalizePath(directory));
  if (entry != entries_.end() && !entry->second) return absl::OkStatus();
  return MakeError("open", directory,
                   entry == entries_.end()
                       ? std::errc::no_such_file_or_directory
                       : std::errc::not_a_directory);
}

void MemoryFileSystem::ApplyOperation(DirectoryOperation operation) {
  operation.ApplyTo(entries_);
  unsynced_operations_.push_back(std::move(operation));
}

void MemoryFileSystem::PersistOperations(const std::string& directory) {
  // An operation depends on the earlier ones on its paths, which a rename
  // between directories may have left in another directory.
  std::set<std::string> dependency_paths;
  std::vector<DirectoryOperation> persisted;
  std::vector<DirectoryOperation> remaining;
  for (size_t index = unsynced_operations_.size(); index-- > 0;) {
    DirectoryOperation& operation = unsynced_operations_[index];
    if (operation.GetDirectory() == directory ||
        dependency_paths.contains(operation.removed_path) ||
        dependency_paths.contains(operation.added_path)) {
      dependency_paths.insert({operation.removed_path, operation.added_path});
      dependency_paths.erase("");
      persisted.push_back(std::move(operation));
    } else {
      remaining.push_back(std::move(operation));
    }
  }
  for (; !persisted.empty(); persisted.pop_back()) {
    persisted.back().ApplyTo(durable_entries_);
  }
  unsynced_operations_.assign(remaining.rbegin(), remaining.rend());
}

}  // namespace sivf
