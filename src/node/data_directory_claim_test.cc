#include "node/data_directory_claim.h"

#include <string>

#include "base/crc32c.h"
#include "base/state_version.h"
#include "base/temporary_directory.h"
#include "base/test_support.h"

namespace sivf {
namespace {

using FileState = DataDirectoryClaim::FileState;

class DataDirectoryClaimTest : public testing::Test {
 protected:
  void WriteOwner(const std::string& owner) {
    ASSERT_OK(WriteFileAtomically(
        GetPosixFileSystem(), directory_.GetPath() / "node_id",
        absl::StrFormat("%s %08x\n", owner, ComputeCrc32c(owner))));
  }

  void WriteStateVersion(uint32_t state_version) {
    WriteOwner(absl::StrFormat("n0 of a release after 0.3.0, state version %d",
                               state_version));
  }

  TemporaryDirectory directory_;
  DataDirectoryClaim claim_{GetPosixFileSystem(), directory_.GetPath(), "n0"};
};

TEST_F(DataDirectoryClaimTest, UpgradesTheFileOfEachEarlierRelease) {
  EXPECT_EQ(claim_.LockDirectory().value(), FileState::kAbsent);
  WriteOwner("n0");
  EXPECT_EQ(claim_.LockDirectory().value(), FileState::kOutdated);
  WriteStateVersion(kStateVersion - 1);
  EXPECT_EQ(claim_.LockDirectory().value(), FileState::kOutdated);
  ASSERT_OK(claim_.WriteNodeIdFile());
  EXPECT_EQ(claim_.LockDirectory().value(), FileState::kCurrent);
}

TEST_F(DataDirectoryClaimTest, RefusesTheDirectoryOfALaterRelease) {
  WriteStateVersion(kStateVersion + 1);
  EXPECT_THAT(claim_.LockDirectory(),
              IsError(absl::StatusCode::kAlreadyExists,
                      "was upgraded to " + FormatRelease(kStateVersion + 1)));
}

TEST_F(DataDirectoryClaimTest, RefusesAnEarlierReleasesDirectoryOfAnotherNode) {
  WriteOwner("n1");
  EXPECT_THAT(claim_.LockDirectory(),
              IsError(absl::StatusCode::kAlreadyExists,
                      "names node 'n1', expected 'n0'"));
}

}  // namespace
}  // namespace sivf
