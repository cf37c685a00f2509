#include "formats/shard_names.h"

#include "base/test_support.h"
#include "formats/test_files.h"

namespace sivf {
namespace {

TEST(CheckShardOrderTest, AcceptsMatchingOrUnrelatedNames) {
  EXPECT_OK(CheckShardOrder({"v2_1.npy", "v2_10.fvecs", "v2_2.npy"},
                            {"ids-01.npy", "ids-10.npy", "ids-02.npy"}));
  EXPECT_OK(CheckShardOrder({"shoes.npy", "bags.npy"}, {"1.npy", "0.npy"}));
  EXPECT_OK(CheckShardOrder({"glove_100.npy"}, {"ids_2024.npy"}));
}

TEST(CheckShardOrderTest, RefusesIdFilesInAnotherOrder) {
  const auto is_refused = IsError(absl::StatusCode::kInvalidArgument,
                                  "in the order of the vector files");
  // A shell sorts numbers without padding as text.
  EXPECT_THAT(CheckShardOrder({"v2_1.npy", "v2_10.npy", "v2_2.npy"},
                              {"ids-01.npy", "ids-02.npy", "ids-10.npy"}),
              is_refused);
  EXPECT_THAT(
      CheckShardOrder({"emb_0.npy", "emb_1.npy"},
                      {"ids-00001-of-00002.npy", "ids-00000-of-00002.npy"}),
      is_refused);
  EXPECT_THAT(CheckShardOrder({"en/vectors.npy", "de/vectors.npy"},
                              {"ids_DE.npy", "ids_EN.npy"}),
              is_refused);
}

TEST(CheckShardOrderTest, ComparesTheShardNumbersBesideTimesAndHashes) {
  using Paths = std::vector<Path>;
  for (auto [vector_paths, id_paths] : std::vector<std::pair<Paths, Paths>>{
           {{"emb-0-20270108T1201.npy", "emb-1-20270108T1207.npy"},
            {"keys-0-20270108T1202.npy", "keys-1-20270108T1208.npy"}},
           {{"emb-0-a1f3c09e.npy", "emb-1-77c0d2bb.npy"}, {"0.npy", "1.npy"}},
           {{"emb-a1f3c09e.npy", "emb-77c0d2bb.npy"},
            {"ids-a1f3c09e.npy", "ids-77c0d2bb.npy"}},
           {{"a1f3c09e.npy", "77c0d2bb.npy"},
            {"ids-a1f3c09e.npy", "ids-77c0d2bb.npy"}},
           {{"emb-3f2a9c1e-77b0-4d15-9a02-5c81e6d4f309.npy",
             "emb-cd613e30-d8f1-4adf-91b7-584a2265b1f5.npy"},
            {"ids-3f2a9c1e-77b0-4d15-9a02-5c81e6d4f309.npy",
             "ids-cd613e30-d8f1-4adf-91b7-584a2265b1f5.npy"}},
           {{"emb-0-3f2a9c1e-77b0-4d15-9a02-5c81e6d4f309.npy",
             "emb-1-cd613e30-d8f1-4adf-91b7-584a2265b1f5.npy"},
            {"ids-0-1e2feb89-414c-443c-9027-c4d1c386bbc4.npy",
             "ids-1-78e51061-7311-48a3-82ce-6f447ed4d57b.npy"}},
           {{"gpu0/part_1.npy", "gpu1/part_0.npy"},
            {"part_0_1.npy", "part_1_0.npy"}},
           {{"emb_0_1.npy", "emb_1_0.npy"}, {"ids_0_1.npy", "ids_1_0.npy"}},
           {{"gpu0/batch1.npy", "gpu1/batch0.npy"},
            {"batch1_gpu0.npy", "batch0_gpu1.npy"}},
           {{"disk1/emb_0.npy", "disk0/emb_1.npy"}, {"ids0.npy", "ids1.npy"}},
           {{"emb_0.npy", "emb_1000.npy"}, {"ids_0.npy", "ids_1.npy"}},
           {{"en_0.npy", "de_0.npy"}, {"ids_en_0.npy", "ids_de_0.npy"}}}) {
    SCOPED_TRACE(vector_paths[0]);
    EXPECT_OK(CheckShardOrder(vector_paths, id_paths));
    std::ranges::reverse(id_paths);
    EXPECT_THAT(
        CheckShardOrder(vector_paths, id_paths),
        IsError(absl::StatusCode::kInvalidArgument, "its name matches"));
  }
}

TEST(CheckShardOrderTest, ReportsAmbiguityIfOneWordContradictsThePositions) {
  EXPECT_THAT(
      CheckShardOrder({"gpu0/part_1.npy", "gpu1/part_0.npy"},
                      {"part_0/chunk_1.npy", "part_1/chunk_0.npy"}),
      IsError(absl::StatusCode::kInvalidArgument, "several pairings match"));
  EXPECT_OK(CheckShardOrder({"gpu0/part_1.npy"}, {"part_0/chunk_1.npy"}));
  EXPECT_OK(CheckShardOrder({"gpu0/batch1.npy", "gpu1/batch0.npy"},
                            {"batch=1/part-0.npy", "batch=0/part-1.npy"}));
}

TEST(CheckShardOrderTest, RefusesTheOrderOfAGlobBesideUnnumberedNames) {
  const std::vector<Path> lettered = {"aa.npy", "ab.npy", "ac.npy"};
  const std::vector<Path> globbed = {"x_1.npy", "x_10.npy", "x_2.npy"};
  const auto is_refused =
      IsError(absl::StatusCode::kInvalidArgument, "x_10.npy precedes x_2.npy");
  EXPECT_THAT(CheckShardOrder(globbed, lettered), is_refused);
  EXPECT_THAT(CheckShardOrder(lettered, globbed), is_refused);
  EXPECT_OK(CheckShardOrder({"x_1.npy", "x_2.npy", "x_10.npy"}, lettered));
  EXPECT_FALSE(
      CheckShardOrder({"10_x.npy", "1_x.npy", "2_x.npy"}, lettered).ok());
  EXPECT_OK(CheckShardOrder({"x_09.npy", "x_10.npy", "y_01.npy"}, lettered));
  EXPECT_FALSE(
      CheckShardOrder({"10_x.npy", "1_y.npy", "2_z.npy"}, lettered).ok());
  const std::vector<Path> splits = {"a_aa.npy", "a_ab.npy", "b_aa.npy"};
  EXPECT_FALSE(
      CheckShardOrder({"a_10.npy", "a_2.npy", "b_1.npy"}, splits).ok());
  EXPECT_OK(CheckShardOrder({"a_2.npy", "a_10.npy", "b_1.npy"}, splits));
}

TEST(CheckShardOrderTest, RefusesNumberedNamesWithoutCommonNumbers) {
  EXPECT_THAT(
      CheckShardOrder({"emb-0.npy", "emb-1.npy"}, {"ids-2.npy", "ids-3.npy"}),
      IsError(absl::StatusCode::kInvalidArgument, "do not identify one shard"));
}

TEST(CheckShardOrderTest, RefusesAPairIfASiblingMatchesInstead) {
  const TestFiles files;
  const Path directory = files.WriteFile("ids-2.npy", "").parent_path();
  for (const char* name :
       {"vectors-2.npy", "vectors-10.npy", "shard0/emb.npy", "shard0/ids.npy",
        "shard1/emb.npy", "shard1/ids.npy", "emb_v1.npy", "emb_v2.npy",
        "emb_0_1.npy", "keys_0_1.npy", "emb_1_0.npy", "keys_1_0.npy",
        "run1/emb_0.npy", "run1/emb_1.npy", "run2/emb_0.npy", "keys_0.npy",
        "keys_1.npy"}) {
    std::filesystem::create_directories((directory / name).parent_path());
    files.WriteFile(name, "");
  }
  const auto check_pair = [&](const char* vector_name, const char* id_name) {
    return CheckShardOrder({directory / vector_name}, {directory / id_name});
  };
  const auto is_refused =
      IsError(absl::StatusCode::kInvalidArgument, "two files of one shard");
  EXPECT_THAT(check_pair("vectors-10.npy", "ids-2.npy"), is_refused);
  EXPECT_THAT(check_pair("shard0/emb.npy", "shard1/ids.npy"), is_refused);
  EXPECT_THAT(CheckShardOrder(
                  {directory / "vectors-0.npy", directory / "vectors-10.npy"},
                  {directory / "ids-0.npy", directory / "ids-2.npy"}),
              is_refused);
  EXPECT_THAT(check_pair("emb_0_1.npy", "keys_1_0.npy"), is_refused);
  EXPECT_THAT(check_pair("run1/emb_0.npy", "keys_1.npy"), is_refused);
  EXPECT_OK(check_pair("emb_0_1.npy", "keys_0_1.npy"));
  // A file is not its own sibling.
  EXPECT_OK(check_pair("keys_0.npy", "keys_1.npy"));
  EXPECT_OK(check_pair("run1/emb_0.npy", "keys_0.npy"));
  EXPECT_OK(check_pair("vectors-2.npy", "ids-2.npy"));
  EXPECT_OK(check_pair("shard1/emb.npy", "shard1/ids.npy"));
  EXPECT_OK(check_pair("emb_v1.npy", "ids-2.npy"));
}

}  // namespace
}  // namespace sivf
