#pragma once

#include <memory>
#include <utility>

#include "base/file_system.h"

namespace sivf {

// The base class of wrappers that change some calls of another file.
class ForwardingFile : public File {
 public:
  explicit ForwardingFile(std::unique_ptr<File> file)
      : file_(std::move(file)) {}

  absl::Status ReadAt(uint64_t offset, std::span<char> buffer) const override {
    return file_->ReadAt(offset, buffer);
  }
  absl::Status WriteAt(uint64_t offset, std::string_view bytes) override {
    return file_->WriteAt(offset, bytes);
  }
  absl::Status Truncate(uint64_t byte_count) override {
    return file_->Truncate(byte_count);
  }
  absl::Status Sync() override { return file_->Sync(); }
  absl::StatusOr<uint64_t> GetByteCount() const override {
    return file_->GetByteCount();
  }
  absl::StatusOr<FileVersion> GetVersion() const override {
    return file_->GetVersion();
  }
  absl::StatusOr<std::unique_ptr<MappedFile>> Map() const override {
    return file_->Map();
  }

 private:
  const std::unique_ptr<File> file_;
};

}  // namespace sivf
