#include "formats/shard_sets.h"

#include <string>

#include "base/test_support.h"
#include "formats/test_files.h"

namespace sivf {
namespace {

// Checks the files `names`, beside which `unnamed_names` exist.
absl::Status CheckFiles(const std::vector<std::string>& names,
                        const std::vector<std::string>& unnamed_names = {},
                        bool allows_missing_shards = false) {
  const TestFiles files;
  const Path directory = files.WriteFile("README", "").parent_path();
  const auto write_file = [&](const std::string& name) {
    std::filesystem::create_directories((directory / name).parent_path());
    return files.WriteFile(name, "");
  };
  std::ranges::for_each(unnamed_names, write_file);
  std::vector<Path> paths(names.size());
  std::ranges::transform(names, paths.begin(), write_file);
  return CheckShardSets(paths, allows_missing_shards);
}

auto IsRefusal(const char* text) {
  return IsError(absl::StatusCode::kInvalidArgument, text);
}

TEST(CheckShardSetsTest, AcceptsCompleteSets) {
  EXPECT_OK(CheckFiles({"a-0-of-2.npy", "a-1-of-2.npy", "b-0-of-1.npy"}));
  EXPECT_OK(CheckFiles({"1_of_2.npy", "2_of_2.npy"}));
  EXPECT_OK(CheckFiles({"a-0-of-2-0f1e2d3c.npy", "a-1-of-2-4b5a6978.npy"}));
  EXPECT_OK(CheckFiles({"a-0-of-2-T1201.npy", "a-1-of-2-T1207.npy"}));
  EXPECT_OK(CheckFiles({"disk0/a-0-of-2.npy", "disk1/a-1-of-2.npy"}));
  EXPECT_OK(CheckFiles({"en/0-of-1.npy", "de/0-of-2.npy", "de/1-of-2.npy"}));
  EXPECT_OK(CheckFiles({"0-of-2/a.npy", "0-of-2/b.npy", "1-of-2/a.npy"}));
}

TEST(CheckShardSetsTest, NamesTheMissingShard) {
  EXPECT_THAT(CheckFiles({"a-000-of-003.npy", "a-002-of-003.npy"}),
              IsRefusal("shard a-001-of-003 is missing"));
  EXPECT_THAT(CheckFiles({"a-0-of-3.npy", "a-1-of-3.npy"}, {"b-2-of-3.npy"}),
              IsRefusal("shard a-2-of-3 is missing"));
  EXPECT_THAT(CheckFiles({"2_of_3.npy", "3_of_3.npy"}),
              IsRefusal("shard 1_of_3 is missing"));
  EXPECT_THAT(CheckFiles({"a-0-of-2.npy", "b-1-of-2.npy"}),
              IsRefusal("shard a-1-of-2 is missing"));
  EXPECT_THAT(CheckFiles({"en/0-of-2.npy", "de/0-of-2.npy", "de/1-of-2.npy"}),
              IsRefusal("en/0-of-2.npy"));
  EXPECT_THAT(CheckFiles({"0-of-3/a.npy", "2-of-3/a.npy"}),
              IsRefusal("shard 1-of-3 is missing"));
  EXPECT_THAT(CheckFiles({"part1of3.npy", "part3of3.npy"}),
              IsRefusal("shard part2of3 is missing"));
}

TEST(CheckShardSetsTest, OmittedDirectoryCountsOnlyWithItsFile) {
  const std::vector<std::string> names = {"0-of-3/emb0.npy", "2-of-3/emb2.npy"};
  EXPECT_OK(CheckFiles(names, {"1-of-3/emb1.npy"}));
  EXPECT_THAT(CheckFiles(names, {"1-of-3/ids1.npy", "1-of-3/emb1.npy.tmp"}),
              IsRefusal("shard 1-of-3 is missing"));
}

TEST(CheckShardSetsTest, AcceptsADeliberateSelection) {
  const std::vector<std::string> names = {"a-0-of-3.npy", "a-2-of-3.npy"};
  EXPECT_OK(CheckFiles({"a-1-of-3.npy"}));
  EXPECT_OK(CheckFiles({"1-of-3/a.npy", "1-of-3/b.npy"}));
  EXPECT_OK(CheckFiles(names, {"a-1-of-3.npy", "a-0-of-2.npy"}));
  EXPECT_OK(CheckFiles(names, {}, /*allows_missing_shards=*/true));
}

TEST(CheckShardSetsTest, RefusesMixedSetsEvenIfShardsMayBeMissing) {
  for (const bool allows_missing_shards : {false, true}) {
    EXPECT_THAT(CheckFiles({"a-0-of-1.npy", "a-0-of-2.npy", "a-1-of-2.npy"}, {},
                           allows_missing_shards),
                IsRefusal("different sets"));
    EXPECT_THAT(CheckFiles({"0-of-1-0f1e2d3c.npy", "0-of-1-4b5a6978.npy"}, {},
                           allows_missing_shards),
                IsRefusal("different sets"));
  }
}

}  // namespace
}  // namespace sivf
