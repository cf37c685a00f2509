#include <unistd.h>

#include <csignal>
#include <string>

#include "base/file_system.h"
#include "base/temporary_directory.h"
#include "base/test_support.h"

namespace sivf {
namespace {

class MappingGuardTest : public testing::Test {
 protected:
  MappingGuardTest() {
    EXPECT_OK(file_->WriteAt(0, std::string(2 * page_size_, 'x')));
    mapping_ = file_->Map().value();
  }

  const size_t page_size_ = getpagesize();
  const TemporaryDirectory directory_;
  const std::unique_ptr<File> file_ =
      GetPosixFileSystem()
          .OpenFile(directory_.GetPath() / "file",
                    FileSystem::OpenMode::kCreate)
          .value();
  std::unique_ptr<MappedFile> mapping_;
};

TEST_F(MappingGuardTest, TruncatedPageBecomesZerosAndFailsOnlyRunningChecks) {
  const UnreadablePageCheck check(GetPosixFileSystem());
  ASSERT_OK(file_->Truncate(page_size_));
  EXPECT_EQ(mapping_->GetBytes()[0], 'x');
  EXPECT_OK(check.CheckPages());

  EXPECT_EQ(mapping_->GetBytes(),
            std::string(page_size_, 'x') + std::string(page_size_, '\0'));
  EXPECT_THAT(check.CheckPages(),
              IsError(absl::StatusCode::kUnavailable, "1 pages"));
  EXPECT_OK(UnreadablePageCheck(GetPosixFileSystem()).CheckPages());
}

TEST_F(MappingGuardTest, OtherBusErrorTerminatesTheProcess) {
  EXPECT_EXIT(std::raise(SIGBUS), testing::KilledBySignal(SIGBUS), "");
}

}  // namespace
}  // namespace sivf
