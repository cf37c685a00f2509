// The calibrations of many small collections, in a simulation.

#include <numeric>
#include <string>
#include <vector>

#include "base/logging.h"
#include "base/test_support.h"
#include "node/simulated_nodes.h"

namespace sivf {
namespace {

constexpr size_t kDimension = 4;
constexpr size_t kRowCount = 3000;

// Returns the simulated time of the concurrent first trainings of
// `collection_count` collections, which their trial searches dominate.
Duration MeasureFirstTrainings(int collection_count) {
  SimulatedNodes nodes(/*seed=*/1, /*node_count=*/3);
  SIVF_CHECK(nodes.WaitUntilReady());
  SetMinimumSeverity(Severity::kError);
  proto::CollectionSettings settings;
  settings.set_dimension(kDimension);
  RowBatch rows{kDimension, std::vector<RowId>(kRowCount),
                std::vector<float>(kRowCount * kDimension)};
  std::iota(rows.ids.begin(), rows.ids.end(), 0);
  for (float& value : rows.values) {
    value = nodes.GetContext(0).loop.GenerateRandomBits() % 1000;
  }
  std::vector<std::string> names;
  for (int i = 0; i < collection_count; ++i) {
    names.push_back(absl::StrFormat("items%d", i));
    EXPECT_OK(nodes.Call(0, &Service::CreateCollection, names[i], settings));
    EXPECT_OK(nodes.UpsertRows(0, names[i], rows));
  }
  nodes.GetExecutorDelays().query = {100ms, 100ms};
  const MonotonicTime start_time = nodes.GetTime();
  std::vector<std::string> job_ids;
  job_ids.reserve(names.size());
  for (const std::string& name : names) {
    job_ids.push_back(
        nodes.Call(0, &Service::StartCompaction, name, false).value());
  }
  for (const std::string& job_id : job_ids) {
    EXPECT_OK(nodes.WaitForJob(0, job_id));
  }
  return nodes.GetTime() - start_time;
}

// A simulated executor runs any number of closures at once, so concurrent
// calibrations would take as long as one. Real ones would occupy every query
// thread.
TEST(CalibrationTurnTest, SearchesForOneCollectionAtATime) {
  EXPECT_GT(MeasureFirstTrainings(4), 3 * MeasureFirstTrainings(1));
}

}  // namespace
}  // namespace sivf
