#include "node/process_identity.h"

#include <filesystem>

#include "base/temporary_directory.h"
#include "base/test_support.h"

namespace sivf {
namespace {

TEST(ProcessIdentityTest, InstanceIdIsStableAndDependsOnBothAddresses) {
  const uint64_t id = ComputeInstanceId("0.0.0.0:7401", "host-a:7401");
  EXPECT_NE(id, 0);
  EXPECT_EQ(ComputeInstanceId("0.0.0.0:7401", "host-a:7401"), id);
  EXPECT_NE(ComputeInstanceId("0.0.0.0:7402", "host-a:7401"), id);
  EXPECT_NE(ComputeInstanceId("0.0.0.0:7401", "host-b:7401"), id);
}

TEST(ProcessIdentityTest, LockIdFollowsADirectoryButNotItsCopy) {
  const TemporaryDirectory directory;
  const Path& root = directory.GetPath();
  std::filesystem::create_directory(root / "original");
  const uint64_t id = ComputeDirectoryLockId(root / "original");
  std::filesystem::copy(root / "original", root / "copy");
  std::filesystem::rename(root / "original", root / "renamed");
  EXPECT_EQ(ComputeDirectoryLockId(root / "renamed"), id);
  EXPECT_NE(ComputeDirectoryLockId(root / "copy"), id);
}

TEST(ProcessIdentityTest, UnidentifiedObjectEqualsNoEarlierOne) {
  const TemporaryDirectory directory;
  const Path path = directory.GetPath() / "absent";
  EXPECT_NE(ComputeDirectoryLockId(path), ComputeDirectoryLockId(path));
}

}  // namespace
}  // namespace sivf
