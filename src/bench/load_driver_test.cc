#include "bench/load_driver.h"

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <cmath>

#include "absl/strings/escaping.h"
#include "base/bytes.h"
#include "base/test_support.h"
#include "bench/collection_setup.h"
#include "bench/exact_comparison.h"
#include "bench/test_support.h"
#include "datasets/catalog.h"
#include "simulation/simulator.h"

namespace sivf {
namespace {

namespace json = boost::json;

constexpr uint64_t kRowCount = 1000;
constexpr size_t kDimension = 16;

enum class Defect : uint8_t {
  kNone,
  kLosesDeletes,
  kLosesUpserts,
  kAnswersPartially,
  kRefusesSearches,
  kDelaysExactSearches,
};

std::vector<float> DecodeVector(const json::value& text) {
  std::string bytes;
  EXPECT_TRUE(absl::Base64Unescape(text.as_string().c_str(), &bytes));
  return CopyFromBytes<float>(bytes);
}

// Serves the public API from a model. A request takes effect at a random time
// within its 2 to 10 ms, so that concurrent requests are reordered.
class FakeCluster final : public HttpClient {
 public:
  FakeCluster(Simulator& simulator, const CatalogDataset& catalog,
              const Defect& defect)
      : simulator_(simulator),
        defect_(defect),
        collection_(catalog, kRowCount) {}

  Task<absl::StatusOr<HttpResponse>> Send(HttpRequest request,
                                          MonotonicTime /*deadline*/) override {
    co_await SleepRandomly();
    const absl::StatusOr<json::value> body = HandleRequest(request);
    if (defect_ == Defect::kDelaysExactSearches &&
        request.body.find(R"("exact")") != std::string::npos) {
      co_await SleepFor(simulator_.GetLoop(), kMaxExactComparisonDuration / 3);
    }
    co_await SleepRandomly();
    SIVF_CO_RETURN_IF_ERROR(body.status());
    co_return HttpResponse{200, json::serialize(*body)};
  }

 private:
  Task<> SleepRandomly() {
    return SleepFor(simulator_.GetLoop(),
                    simulator_.GetRandom().GenerateDuration({1ms, 5ms}));
  }

  absl::StatusOr<json::value> HandleRequest(const HttpRequest& request) {
    auto& rows = collection_.GetRows();
    if (request.method == "GET") {
      return json::object{{"dimension", kDimension},
                          {"row_count", rows.size()}};
    }
    const json::value body = json::parse(request.body);
    if (request.target.ends_with("/search")) return Search(body);
    if (request.target.ends_with("/get")) return GetRows(body);
    if (request.target.ends_with("/delete")) {
      const auto id = body.at("ids").at(0).to_number<RowId>();
      if (defect_ != Defect::kLosesDeletes) rows.erase(id);
    } else if (request.target.ends_with("/upsert")) {
      const json::value& row = body.at("rows").at(0);
      if (defect_ != Defect::kLosesUpserts) {
        rows[row.at("id").to_number<RowId>()] = DecodeVector(row.at("vector"));
      }
    }
    return json::object{{"session_id", "a-1"},
                        {"snapshot_version", ++version_}};
  }

  json::value GetRows(const json::value& body) {
    json::array rows;
    for (const json::value& id : body.at("ids").as_array()) {
      if (collection_.GetRows().contains(id.to_number<RowId>())) {
        rows.push_back(json::object{{"id", id}});
      }
    }
    return json::object{{"rows", rows}};
  }

  absl::StatusOr<json::value> Search(const json::value& body) const {
    if (defect_ == Defect::kRefusesSearches) {
      return absl::ResourceExhaustedError("overloaded");
    }
    json::array hits;
    for (const AnswerHit& hit :
         collection_.Search(DecodeVector(body.at("vector"))).hits) {
      hits.push_back(
          {{"id", std::to_string(hit.id)}, {"distance", hit.distance}});
    }
    return json::object{{"hits", hits},
                        {"partial", defect_ == Defect::kAnswersPartially},
                        {"missing_segment_ids", json::array()},
                        {"snapshot_version", std::to_string(version_)},
                        {"stats",
                         {{"nprobe", 3},
                          {"scanned_row_count", 9},
                          {"tail_row_count", 0},
                          {"worker_count", 1}}}};
  }

  Simulator& simulator_;
  const Defect& defect_;
  ModelCollection collection_;
  LogIndex version_ = 0;
};

class LoadDriverTest : public testing::Test {
 protected:
  static constexpr double kSearchRate = 1000;
  static constexpr double kWriteRate = 200;
  static constexpr Duration kDuration = 3s;

  // Runs one trial as a new process would.
  Measurements RunTrial(uint64_t max_slow_search_count = UINT64_MAX) {
    EventLoop& loop = simulator_.GetLoop();
    WriteHistory history(WritePlan(kRowCount),
                         {.first_block = FindFirstBlock(kRowCount).value()});
    const Workload workload = {catalog_, requests_, history};
    const MonotonicTime now = loop.GetTime();
    TrialSchedule schedule = {now, now, now + kDuration, max_slow_search_count};
    LoadDriver searcher({loop, client_}, workload, ClientProtocol::kHttp);
    LoadDriver writer({loop, client_}, workload, ClientProtocol::kHttp);
    std::vector<Task<Measurements>> tasks;
    tasks.push_back(
        searcher.DriveSearches(QueryMix::kUniform, kSearchRate, schedule));
    tasks.push_back(writer.DriveWrites(kWriteRate, schedule));
    auto results = simulator_.RunTask(WaitForAll(loop, std::move(tasks)));
    results[0].Merge(std::move(results[1]));
    return results[0];
  }

  absl::StatusOr<uint64_t> FindFirstBlock(uint64_t loaded_row_count) {
    return simulator_.RunTask(
        FindFirstUnwrittenBlock({simulator_.GetLoop(), client_}, requests_,
                                WritePlan(loaded_row_count), kDimension));
  }

  absl::StatusOr<ExactComparison> CompareShare(ComparisonShare share) {
    WriteHistory history(WritePlan(kRowCount), {});
    WrongAnswers wrong_answers;
    auto comparison = simulator_.RunTask(CompareWithExactSearch(
        {simulator_.GetLoop(), client_}, {catalog_, requests_, history},
        QueryMix::kUniform, share, wrong_answers));
    EXPECT_THAT(wrong_answers.examples, testing::IsEmpty());
    return comparison;
  }

  BalancedClient CreateClient() {
    std::vector<NodeClients> endpoints;
    endpoints.emplace_back(
        std::make_unique<FakeCluster>(simulator_, catalog_, defect_));
    return {simulator_.GetLoop(), std::move(endpoints)};
  }

  Simulator simulator_{/*seed=*/1};
  const CatalogDataset catalog_{kDimension, /*seed=*/1};
  const RequestFactory requests_{"catalog"};
  Defect defect_ = Defect::kNone;
  BalancedClient client_ = CreateClient();
};

TEST_F(LoadDriverTest, CorrectClusterPassesAllChecksInConsecutiveRuns) {
  for (int run = 0; run < 2; ++run) {
    const Measurements measured = RunTrial();
    EXPECT_THAT(measured.wrong_answers.examples, testing::IsEmpty());
    EXPECT_TRUE(measured.failures.empty());
    EXPECT_NEAR(measured.answer_count, 3000, 250);
    EXPECT_NEAR(measured.write_latencies.GetCount(), 600, 100);
    EXPECT_NEAR(measured.search_latencies.GetQuantileMs(0.5), 6, 0.5);
    EXPECT_GT(measured.probed_row_count, 10);
    EXPECT_GT(measured.truth_samples.size(), 10);
  }
}

TEST_F(LoadDriverTest, DetectsLostDeletes) {
  defect_ = Defect::kLosesDeletes;
  EXPECT_THAT(RunTrial().wrong_answers.examples,
              testing::Contains(testing::HasSubstr("deleted before")));
}

TEST_F(LoadDriverTest, DetectsLostUpserts) {
  defect_ = Defect::kLosesUpserts;
  EXPECT_GT(RunTrial().wrong_answers.count, 0);
}

TEST_F(LoadDriverTest, PartialAndRefusedAnswersAreInfinitelySlow) {
  for (const Defect defect :
       {Defect::kAnswersPartially, Defect::kRefusesSearches}) {
    defect_ = defect;
    const Measurements measured = RunTrial();
    EXPECT_EQ(measured.answer_count, 0);
    EXPECT_TRUE(std::isinf(measured.search_latencies.GetQuantileMs(0.01)));
  }
}

TEST_F(LoadDriverTest, StalledGeneratorCountsFromTheScheduledTime) {
  EventLoop& timer_loop = simulator_.CreateLoop(0s);
  for (const bool is_paused : {true, false}) {
    timer_loop.StartTimer(
        timer_loop.GetTime() + (is_paused ? 1s : 1500ms),
        [this, is_paused] { simulator_.GetLoop().SetPaused(is_paused); });
  }
  const Measurements measured = RunTrial();
  EXPECT_NEAR(measured.answer_count, 3000, 250);
  // A twelfth of the searches was due in the first half of the stall.
  EXPECT_GT(measured.search_latencies.GetQuantileMs(0.95), 250);
}

TEST_F(LoadDriverTest, OverloadAbortsTheTrial) {
  defect_ = Defect::kRefusesSearches;
  EXPECT_LT(RunTrial(/*max_slow_search_count=*/30).search_latencies.GetCount(),
            200);
}

TEST_F(LoadDriverTest, ProcessesShareTheComparedQueries) {
  ExactComparison total;
  for (size_t process_index = 0; process_index < 3; ++process_index) {
    ASSERT_OK_AND_ASSIGN(const ExactComparison comparison,
                         CompareShare({4, process_index, 3}));
    EXPECT_EQ(comparison.EstimateRecall(), 1);
    total.default_against_exact.Merge(comparison.default_against_exact);
    total.default_against_wide.Merge(comparison.default_against_wide);
  }
  EXPECT_EQ(total.default_against_exact.query_count, 4);
  EXPECT_EQ(total.default_against_wide.query_count,
            4 * kWideQueriesPerExactQuery);
}

TEST_F(LoadDriverTest, ComparisonStartsNoExactSearchAfterItsTimeLimit) {
  defect_ = Defect::kDelaysExactSearches;
  ASSERT_OK_AND_ASSIGN(const ExactComparison comparison,
                       CompareShare({40, 0, 8}));
  EXPECT_EQ(comparison.default_against_exact.query_count, 3);
  EXPECT_EQ(comparison.default_against_wide.query_count,
            5 * kWideQueriesPerExactQuery);
}

TEST_F(LoadDriverTest, ExtraRowsDoNotCountAsWrites) {
  for (RowId id = kFirstExtraRowId; id < kFirstExtraRowId + 100; ++id) {
    const ClusterAccess cluster = {simulator_.GetLoop(), client_};
    ASSERT_OK(simulator_.RunTask(
        cluster.CallUntimed(requests_.CreateBulkUpsertRequest(
            catalog_, std::span<const RowId>(&id, 1)))));
  }
  ASSERT_OK_AND_ASSIGN(const uint64_t block, FindFirstBlock(kRowCount));
  EXPECT_EQ(block, 0);
}

TEST_F(LoadDriverTest, RefusesCollectionWithTooFewRows) {
  EXPECT_THAT(FindFirstBlock(2 * kRowCount),
              IsError(absl::StatusCode::kFailedPrecondition, "has 1000 rows"));
}

}  // namespace
}  // namespace sivf
