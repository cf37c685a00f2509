#include "base/resource_limits.h"

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>
#include <cerrno>
#include <cstddef>
#include <fstream>
#include <map>
#include <string>
#include <thread>

#include "base/temporary_directory.h"
#include "base/test_support.h"

namespace sivf {
namespace {

using testing::FieldsAre;

constexpr uint64_t kUnlimited = CgroupLimits::kUnlimited;

// `files` has paths below /sys/fs/cgroup.
void WriteMockCgroups(const TemporaryDirectory& root,
                      const std::string& memberships,
                      const std::map<Path, std::string>& files) {
  const auto write_file = [&](const Path& path, const std::string& text) {
    std::filesystem::create_directories((root.GetPath() / path).parent_path());
    std::ofstream(root.GetPath() / path) << text << '\n';
  };
  write_file("proc/self/cgroup", memberships);
  for (const auto& [path, text] : files) {
    write_file("sys/fs/cgroup" / path, text);
  }
}

CgroupLimits ReadMockLimits(const std::string& memberships,
                            const std::map<Path, std::string>& files) {
  const TemporaryDirectory root;
  WriteMockCgroups(root, memberships, files);
  return ReadCgroupLimits(root.GetPath());
}

TEST(CgroupLimitsTest, TakesTheLowestLimitsOfAllAncestorsInVersion2) {
  EXPECT_THAT(ReadMockLimits("0::/a/b:c", {{"a/cpu.max", "150000 100000"},
                                           {"a/memory.max", "9000"},
                                           {"a/b:c/cpu.max", "max 100000"},
                                           {"a/b:c/memory.max", "7000"},
                                           {"a/d/memory.max", "1"}}),
              FieldsAre(2, 7000));
}

TEST(CgroupLimitsTest, ReadsTheRootOfACgroupNamespace) {
  EXPECT_THAT(ReadMockLimits("0::/", {{"cpu.max", "10000 100000"},
                                      {"memory.max", "max"},
                                      {"memory.high", "5000"}}),
              FieldsAre(1, 5000));
}

TEST(CgroupLimitsTest, ReadsVersion1WhoseMountPointIsTheProcessCgroup) {
  EXPECT_THAT(
      ReadMockLimits("4:memory:/docker/1\n2:cpu,cpuacct:/docker/1\n0::/",
                     {{"cpu/cpu.cfs_quota_us", "300000"},
                      {"cpu/cpu.cfs_period_us", "100000"},
                      {"memory/memory.limit_in_bytes", "4096"}}),
      FieldsAre(3, 4096));
}

TEST(CgroupLimitsTest, IsUnlimitedWithoutAQuotaOrCgroups) {
  EXPECT_THAT(ReadMockLimits("1:cpu:/", {{"cpu/cpu.cfs_quota_us", "-1"},
                                         {"cpu/cpu.cfs_period_us", "100000"}}),
              FieldsAre(kUnlimited, kUnlimited));
  EXPECT_THAT(ReadCgroupLimits(TemporaryDirectory().GetPath()),
              FieldsAre(kUnlimited, kUnlimited));
}

TEST(ResourceLimitsTest, FreeMemoryIsTheLowestThatACgroupHasLeft) {
  const TemporaryDirectory root;
  WriteMockCgroups(root, "0::/a/b",
                   {{"a/memory.max", "9000"},
                    {"a/memory.current", "8500"},
                    {"a/b/memory.max", "7000"},
                    {"a/b/memory.current", "1000"}});
  EXPECT_EQ(GetFreeMemoryBytes(root.GetPath()), 500);
  WriteMockCgroups(root, "0::/a/b", {{"a/b/memory.high", "900"}});
  EXPECT_EQ(GetFreeMemoryBytes(root.GetPath()), 0);
}

TEST(ResourceLimitsTest, CountsCoresOnAKernelWith2048PossibleCpus) {
  const size_t expected_count = GetAvailableCoreCount();
  // Such a kernel refuses a set of less than 256 bytes. The filter imitates
  // that for one thread.
  auto instructions = std::to_array<sock_filter>(
      {BPF_STMT(BPF_LD | BPF_ABS, offsetof(seccomp_data, nr)),
       BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_sched_getaffinity, 0, 3),
       BPF_STMT(BPF_LD | BPF_ABS, offsetof(seccomp_data, args[1])),
       BPF_JUMP(BPF_JMP | BPF_JGE, 256, 1, 0),
       BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | EINVAL),
       BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)});
  const sock_fprog program{instructions.size(), instructions.data()};
  std::jthread([&] {
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 ||
        prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) != 0) {
      GTEST_SKIP() << "seccomp filters are unsupported";
    }
    EXPECT_EQ(GetAvailableCoreCount(), expected_count);
  }).join();
}

}  // namespace
}  // namespace sivf
