#include "base/page_cache_loader.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <string>

#include "base/temporary_directory.h"
#include "base/test_support.h"

namespace sivf {
namespace {

constexpr size_t kExtentByteCount = PageCacheLoader::kExtentByteCount;
constexpr size_t kExtentCount = 4;
constexpr size_t kFileByteCount = (kExtentCount * kExtentByteCount) - 5000;
constexpr uint64_t kMemoryBytes = uint64_t{1} << 30;

class PageCacheLoaderTest : public testing::Test {
 protected:
  void SetUp() override {
    mapping_->path = directory_.GetPath() / "rows";
    const auto file = WriteFile(mapping_->path);
    mapped_file_ = file->Map().value();
    mapping_->bytes = mapped_file_->GetBytes();
    mapping_->inode_number = file->GetVersion()->inode_number;
    mapping_->is_used = true;
    EvictFile();
    if (IsInPageCache(mapping_->bytes)) {
      GTEST_SKIP() << "the file system cannot evict pages";
    }
  }

  static std::unique_ptr<File> WriteFile(const Path& path) {
    auto file = GetPosixFileSystem()
                    .OpenFile(path, FileSystem::OpenMode::kCreate)
                    .value();
    SIVF_CHECK(file->WriteAt(0, std::string(kFileByteCount, 'x')).ok());
    SIVF_CHECK(file->Sync().ok());
    return file;
  }

  void EvictFile() const {
    madvise(const_cast<char*>(mapping_->bytes.data()), kFileByteCount,
            MADV_DONTNEED);
    const int descriptor = open(mapping_->path.c_str(), O_RDONLY | O_CLOEXEC);
    posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
    close(descriptor);
  }

  bool IsExtentCached(size_t index) const {
    return IsInPageCache(
        mapping_->bytes.substr(index * kExtentByteCount, kExtentByteCount));
  }

  const TemporaryDirectory directory_;
  std::unique_ptr<MappedFile> mapped_file_;
  std::shared_ptr<FileMapping> mapping_ = std::make_shared<FileMapping>();
  uint64_t free_bytes_ = kMemoryBytes;
  PageCacheLoader loader_{kMemoryBytes, [this] { return free_bytes_; }};
  const MonotonicTime now_ = MonotonicTime() + 1h;
};

TEST_F(PageCacheLoaderTest, LoadsOnlyTheExtentsOfItsRange) {
  loader_.AddRange(mapping_, mapping_->bytes.substr(kExtentByteCount + 1));
  // One cached page does not count as a cached extent.
  ASSERT_EQ(mapping_->bytes[kExtentByteCount], 'x');
  EXPECT_EQ(loader_.RunPass(now_), kExtentCount - 1);
  EXPECT_FALSE(IsExtentCached(0));
  for (size_t i = 1; i < kExtentCount; ++i) EXPECT_TRUE(IsExtentCached(i)) << i;
  EXPECT_EQ(mapping_->bytes, std::string(kFileByteCount, 'x'));
}

TEST_F(PageCacheLoaderTest, ReloadsEvictedExtentsUntilTheFileIsUnused) {
  loader_.AddRange(mapping_, mapping_->bytes);
  EXPECT_EQ(loader_.RunPass(now_), kExtentCount);
  EvictFile();
  EXPECT_EQ(loader_.RunPass(now_ + 1s), kExtentCount);
  EvictFile();
  const MonotonicTime later = now_ + PageCacheLoader::kRetentionPeriod;
  EXPECT_EQ(loader_.RunPass(later), 0);
  mapping_->is_used = true;
  EXPECT_EQ(loader_.RunPass(later), kExtentCount);
}

TEST_F(PageCacheLoaderTest, StopsWhenFreeMemoryRunsOut) {
  PageCacheLoader loader(
      kMemoryBytes, [this] { return IsExtentCached(1) ? 0 : kMemoryBytes; });
  loader.AddRange(mapping_, mapping_->bytes);
  EXPECT_EQ(loader.RunPass(now_), 2);
  EXPECT_FALSE(IsExtentCached(2));
}

TEST_F(PageCacheLoaderTest, LoadsNothingIfTheFilesInUseExceedTheMemory) {
  PageCacheLoader loader(kFileByteCount, [] { return kFileByteCount; });
  loader.AddRange(mapping_, mapping_->bytes);
  EXPECT_EQ(loader.RunPass(now_), 0);
}

TEST_F(PageCacheLoaderTest, IgnoresAnotherFileAtThePath) {
  loader_.AddRange(mapping_, mapping_->bytes);
  const Path other_path = directory_.GetPath() / "other";
  WriteFile(other_path);
  std::filesystem::rename(other_path, mapping_->path);
  EXPECT_EQ(loader_.RunPass(now_), 0);
}

TEST_F(PageCacheLoaderTest, ReplacesNoPageOfATruncatedFile) {
  loader_.AddRange(mapping_, mapping_->bytes);
  std::filesystem::resize_file(mapping_->path, kExtentByteCount);
  const uint64_t page_count = GetPosixFileSystem().GetUnreadablePageCount();
  EXPECT_EQ(loader_.RunPass(now_), 1);
  EXPECT_EQ(GetPosixFileSystem().GetUnreadablePageCount(), page_count);
}

TEST_F(PageCacheLoaderTest, DoesNotRetainAReleasedMapping) {
  loader_.AddRange(mapping_, mapping_->bytes);
  const std::weak_ptr<FileMapping> released = std::exchange(mapping_, nullptr);
  EXPECT_TRUE(released.expired());
  EXPECT_EQ(loader_.RunPass(now_), 0);
}

}  // namespace
}  // namespace sivf
