#include "service/metrics.h"

#include "base/test_support.h"

namespace sivf {
namespace {

TEST(CollectionLatenciesTest,
     BoundsTheNamesAndReusesThoseOfDroppedCollections) {
  CollectionLatencies latencies;
  const auto& histograms = latencies.GetHistograms();
  latencies.Record("absent", "search", absl::NotFoundError(""), 1s);
  latencies.Record("unverified", "search", absl::UnavailableError(""), 1s);
  for (size_t i = 0; i < CollectionLatencies::kMaxCollectionCount + 2; ++i) {
    latencies.Record(std::to_string(i), "search", absl::OkStatus(), 1s);
  }
  EXPECT_EQ(histograms.size(), CollectionLatencies::kMaxCollectionCount + 1);
  EXPECT_EQ(histograms.at("(other)").at("search").GetSum(), 3);

  latencies.RemoveDropped([](const std::string& name) { return name != "0"; });
  latencies.Record("new", "get", absl::OkStatus(), 1s);
  latencies.Record("new", "get", absl::DeadlineExceededError(""), 1s);
  EXPECT_FALSE(histograms.contains("0"));
  EXPECT_EQ(histograms.at("new").at("get").GetSum(), 2);
}

}  // namespace
}  // namespace sivf
