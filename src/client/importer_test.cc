#include "client/importer.h"

#include <unistd.h>

#include <cmath>
#include <csignal>
#include <map>
#include <mutex>
#include <semaphore>

#include "api/mock_node.h"
#include "base/test_support.h"

namespace sivf {
namespace {

using testing::_;
using testing::Field;

constexpr auto kInvalid = absl::StatusCode::kInvalidArgument;

// Row i has the ID i, and all its components are i + 1.
struct CountingRows final : RowReader {
  CountingRows(uint64_t count, size_t size)
      : row_count(count), dimension(size) {}

  size_t GetDimension() const override { return dimension; }
  uint64_t GetRowCount() const override { return row_count; }
  absl::StatusOr<RowBatch> ReadRows(uint64_t begin,
                                    size_t count) const override {
    before_read();
    RowBatch rows{.dimension = dimension};
    for (uint64_t i = begin; i < begin + count; ++i) {
      rows.AppendRow(
          i, std::vector<float>(dimension, i == nan_row ? NAN : i + 1.0F));
    }
    return rows;
  }

  uint64_t row_count;
  size_t dimension;
  std::optional<uint64_t> nan_row;
  std::function<void()> before_read = [] {};
};

class ImporterTest : public testing::Test {
 protected:
  ImporterTest() {
    collection_.settings.set_dimension(rows_.dimension);
    collection_.settings.set_segment_rows(1500);
    EXPECT_CALL(service_, RenewJob("j"))
        .WillRepeatedly(Yield(absl::OkStatus()));
  }

  void ExpectExistingCollection() {
    EXPECT_CALL(service_, DescribeCollection("c"))
        .WillRepeatedly(Yield(collection_));
  }

  void ExpectJobStart() {
    ExpectExistingCollection();
    EXPECT_CALL(service_,
                StartConditionalImport(
                    "c", ImportConditions{.rows_precede_job = true,
                                          .idle_timeout_ms = 120'000}))
        .WillOnce(Yield("j"));
  }

  void ExpectCancellation(const std::string& final_state) {
    EXPECT_CALL(service_, CancelJob("j")).WillOnce(Yield(absl::OkStatus()));
    EXPECT_CALL(service_, DescribeJob("j", Duration::zero()))
        .WillOnce(Yield(JobDescription{.state = final_state}));
  }

  // Accepts the upload, and calls `action` while the job runs.
  template <typename Action>
  void ExpectRunningJob(Action action) {
    ExpectJobStart();
    EXPECT_CALL(service_, AddImportPart).WillOnce(Yield(absl::OkStatus()));
    EXPECT_CALL(service_, CommitImport).WillOnce(Yield(absl::OkStatus()));
    EXPECT_CALL(service_, DescribeJob("j", testing::Gt(Duration::zero())))
        .WillOnce(action)
        .WillRepeatedly(Yield(JobDescription{.state = "running"}));
  }

  absl::Status Import() {
    return ImportRows({.urls = {node_.GetEndpoint()}}, rows_, settings_);
  }

  MockNode node_;
  MockService& service_ = node_.GetService();
  CountingRows rows_{10, kMaxDimension};
  CollectionDescription collection_;
  ImportSettings settings_{.collection_name = "c"};
};

TEST_F(ImporterTest, CreatesCollectionAndSpreadsSegmentsOverEndpoints) {
  rows_.row_count = 3000;
  const CountingRows centroids(4, kMaxDimension);
  settings_.centroids = &centroids;
  settings_.segment_rows = 1500;
  MockNode other_node;
  std::mutex mutex;
  std::map<uint32_t, std::pair<MockNode*, RowBatch>> parts;
  for (MockNode* node : {&node_, &other_node}) {
    MockService& service = node->GetService();
    EXPECT_CALL(service,
                AddImportPart(Field(&ImportPart::has_centroids, false)))
        .WillRepeatedly([&, node](ImportPart part) {
          const std::scoped_lock lock(mutex);
          parts[part.part_index] = {node, std::move(part.rows)};
          return ReadyResult<absl::Status>();
        });
    EXPECT_CALL(service,
                CommitImport("j", testing::FieldsAre(24, 1, 0, 1500, 0)))
        .WillRepeatedly(Yield(absl::OkStatus()));
    EXPECT_CALL(service, DescribeJob("j", _))
        .WillRepeatedly(Yield(JobDescription{.state = "succeeded"}));
  }
  EXPECT_CALL(service_, DescribeCollection)
      .WillOnce(Yield(absl::NotFoundError("")));
  EXPECT_CALL(service_, OpenCreationSession("c")).WillOnce(Yield("s"));
  EXPECT_CALL(service_, CreateSessionCollection(
                            "c",
                            testing::Property(
                                &proto::CollectionSettings::segment_rows, 1500),
                            "s"))
      .WillOnce(Yield(collection_));
  EXPECT_CALL(service_, StartConditionalImport(
                            "c", ImportConditions{.requires_unwritten = true,
                                                  .rows_precede_job = true,
                                                  .idle_timeout_ms = 120'000}))
      .WillOnce(Yield("j"));
  EXPECT_CALL(service_, AddImportPart(Field(&ImportPart::has_centroids, true)))
      .WillOnce(Yield(absl::OkStatus()));

  ASSERT_OK(
      ImportRows({.urls = {node_.GetEndpoint(), other_node.GetEndpoint()}},
                 rows_, settings_));
  const std::scoped_lock lock(mutex);
  ASSERT_EQ(parts.size(), 24);
  for (const auto& [index, part] : parts) {
    ASSERT_OK_AND_ASSIGN(const RowBatch expected,
                         rows_.ReadRows(index * 125, 125));
    EXPECT_EQ(part.first, index < 12 ? &node_ : &other_node);
    EXPECT_EQ(part.second.ids, expected.ids);
    EXPECT_TRUE(part.second.values == expected.values);
  }
}

TEST_F(ImporterTest, RefusesAMismatchBeforeStartingAJob) {
  collection_.row_count = 3;
  ExpectExistingCollection();
  settings_.requires_empty_collection = true;
  EXPECT_THAT(Import(), IsError(kInvalid, "collection c has 3 rows"));
  settings_.metric = Metric::kCosine;
  EXPECT_THAT(Import(), IsError(kInvalid, "the metric cosine, expected l2"));
  rows_.dimension = 7;
  EXPECT_THAT(Import(), IsError(kInvalid, "dimension 7, expected 4096"));
  const CountingRows centroids(2, 8);
  settings_.centroids = &centroids;
  EXPECT_THAT(Import(),
              IsError(kInvalid, "centroids have dimension 8, expected 7"));
}

TEST_F(ImporterTest, FindsAnInvalidRowBeforeCreatingTheCollection) {
  EXPECT_CALL(service_, DescribeCollection)
      .WillOnce(Yield(absl::NotFoundError("")));
  rows_.nan_row = 9;
  settings_.validates_rows_first = true;
  EXPECT_THAT(Import(), IsError(kInvalid, "row 9 has the non-finite"));
}

TEST_F(ImporterTest, CreatesTheJobBeforeCheckingTheRows) {
  ExpectJobStart();
  ExpectCancellation("failed");
  const CountingRows centroids(2, kMaxDimension);
  settings_.centroids = &centroids;
  rows_.nan_row = 9;
  settings_.validates_rows_first = true;
  EXPECT_THAT(Import(), IsError(kInvalid, "row 9 has the non-finite"));
}

TEST_F(ImporterTest, RenewsTheJobWhileAReadBlocks) {
  std::binary_semaphore renewed(0);
  ExpectJobStart();
  EXPECT_CALL(service_, RenewJob("j"))
      .WillOnce([&] {
        renewed.release();
        return ReadyResult<absl::Status>();
      })
      .WillRepeatedly(Yield(absl::OkStatus()));
  ExpectCancellation("failed");
  rows_.before_read = [&] { renewed.acquire(); };
  rows_.nan_row = 9;
  settings_.renewal_interval = 10ms;
  EXPECT_THAT(Import(), IsError(kInvalid, "row 9 has the non-finite"));
}

TEST_F(ImporterTest, RetriesAPartAndCancelsAfterAPermanentError) {
  ExpectJobStart();
  EXPECT_CALL(service_, AddImportPart)
      .WillOnce(Yield(absl::ResourceExhaustedError("busy")))
      .WillOnce(Yield(absl::InvalidArgumentError("expired")));
  ExpectCancellation("failed");
  EXPECT_THAT(Import(), IsError(kInvalid, "expired; no row was imported"));
}

TEST_F(ImporterTest, ReportsTheErrorOfAFailedJob) {
  ExpectRunningJob(Yield(JobDescription{
      .state = "failed", .error = absl::DataLossError("part 0 is lost")}));
  ExpectCancellation("failed");
  EXPECT_THAT(Import(), IsError(absl::StatusCode::kDataLoss, "part 0 is lost"));
}

ReadyResult<JobDescription> InterruptThisProcess() {
  kill(getpid(), SIGINT);
  return {{.state = "running"}};
}

TEST_F(ImporterTest, CancelsTheJobAfterSigint) {
  ExpectRunningJob(testing::InvokeWithoutArgs(InterruptThisProcess));
  ExpectCancellation("failed");
  EXPECT_THAT(Import(), IsError(absl::StatusCode::kCancelled, "interrupted"));
}

TEST_F(ImporterTest, SucceedsIfTheJobPublishesBeforeItsCancellation) {
  ExpectRunningJob(testing::InvokeWithoutArgs(InterruptThisProcess));
  ExpectCancellation("succeeded");
  EXPECT_OK(Import());
}

}  // namespace
}  // namespace sivf
