#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "node/maintained_collection.h"

namespace sivf {
namespace {

RC_GTEST_PROP(RoutingEqualityTest, SharedRoutingEqualsPerSegmentRouting,
              (uint32_t seed)) {
  MaintainedCollection collection({.seed = seed, .segment_rows = 50});
  collection.UpsertRows(0, *rc::gen::inRange<size_t>(100, 300));
  RC_ASSERT(collection.Compact().ok());
  RC_ASSERT(collection
                .WaitForJob(collection.Call(&Service::StartTraining,
                                            MaintainedCollection::kName,
                                            *rc::gen::inRange<uint32_t>(2, 12)))
                .ok());
  collection.DeleteRows(0, *rc::gen::inRange<size_t>(1, 90));
  const RowBatch queries = collection.GenerateRows(0, 4);
  const auto k = *rc::gen::inRange<uint32_t>(1, 60);
  const auto probe_count = *rc::gen::inRange<uint32_t>(1, 4);
  const auto search = [&](bool is_per_segment) {
    return collection.GetNodes()
        .Search(0, MaintainedCollection::kName, queries.GetVectors(),
                {.k = k,
                 .probe_count = probe_count,
                 .force_per_segment_routing = is_per_segment})
        .value();
  };
  const std::vector<SearchResult> shared = search(false);
  const std::vector<SearchResult> per_segment = search(true);
  for (size_t i = 0; i < shared.size(); ++i) {
    RC_ASSERT(shared[i].is_routing_shared && !per_segment[i].is_routing_shared);
    RC_ASSERT(shared[i].hits == per_segment[i].hits);
  }
}

}  // namespace
}  // namespace sivf
