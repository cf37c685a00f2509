// A checkpoint replaces log files only if it loads.

#include <string>

#include "base/test_support.h"
#include "log/log_test_cluster.h"

namespace sivf {
namespace {

size_t CountCheckpointFiles(LogTestCluster& cluster) {
  size_t count = 0;
  for (size_t node = 0; node < cluster.GetNodeCount(); ++node) {
    for (const auto& [path, bytes] : cluster.GetFileSystem(node).SaveImage()) {
      count += path.ends_with("/checkpoint");
    }
  }
  return count;
}

TEST(CheckpointTest, KeepsLogFilesWhileTheStateDoesNotSerializeOrLoad) {
  using Data = absl::StatusOr<std::string>;
  for (const Data& data :
       {Data(""), Data(absl::ResourceExhaustedError("2 GiB"))}) {
    LogTestCluster cluster(/*seed=*/1, /*node_count=*/3, kSmallLogOptions);
    cluster.GetHistory().faulty_checkpoint = data;
    LogIndex last_index = 0;
    for (int i = 0; i < 200; ++i) {
      ASSERT_OK_AND_ASSIGN(last_index, cluster.Append(0, std::to_string(i)));
    }
    cluster.RunFor(10s);
    EXPECT_EQ(CountCheckpointFiles(cluster), 0);

    for (size_t node = 0; node < 3; ++node) cluster.RestartNode(node);
    ASSERT_TRUE(cluster.WaitUntilCaughtUp());
    for (size_t node = 0; node < 3; ++node) {
      EXPECT_GE(cluster.GetAppliedIndex(node), last_index);
    }

    cluster.GetHistory().faulty_checkpoint.reset();
    cluster.RunFor(10s);
    EXPECT_EQ(CountCheckpointFiles(cluster), 3);
  }
}

}  // namespace
}  // namespace sivf
