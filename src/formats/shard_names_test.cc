#include "formats/shard_names.h"

#include "base/test_support.h"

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

}  // namespace
}  // namespace sivf
