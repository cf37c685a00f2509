#include "bench/answer_checks.h"

#include "base/test_support.h"
#include "bench/test_support.h"
#include "datasets/catalog.h"

namespace sivf {
namespace {

constexpr uint64_t kRowCount = 500;
constexpr MonotonicTime kWriteTime(1h);
constexpr RequestInterval kSearchInterval = {kWriteTime + 1s, kWriteTime + 2s};

auto IsWrong(const std::string& substring) {
  return IsError(absl::StatusCode::kDataLoss, substring);
}

class AnswerChecksTest : public testing::Test {
 protected:
  // Acknowledges the writes up to the next one of `kind`, and applies all but
  // that one.
  PlannedWrite LoseNextWrite(WriteKind kind) {
    while (true) {
      const uint64_t number = history_.StartWrite(kWriteTime);
      history_.AcknowledgeWrite(number, /*snapshot_version=*/0, kWriteTime);
      const PlannedWrite write = history_.GetPlan().GetWrite(number);
      if (write.kind == kind) return write;
      collection_.ApplyWrite(write);
    }
  }

  Query CreateProbe(RowVersion row) const {
    return {.vector = catalog_.GenerateRow(row.GetDatasetId()),
            .verifies_hits = true,
            .probed_row = row};
  }

  absl::Status Check(const Query& query, const Answer& answer) const {
    return CheckAnswer(catalog_, history_, query, answer, kSearchInterval);
  }

  absl::Status SearchAndCheck(RowVersion row) const {
    const Query query = CreateProbe(row);
    return Check(query, collection_.Search(query.vector));
  }

  const CatalogDataset catalog_{/*dimension=*/16, /*seed=*/1};
  WriteHistory history_{WritePlan(kRowCount), {}};
  ModelCollection collection_{catalog_, kRowCount};
  Query query_ = CreateProbe({.id = 7});
  Answer answer_ = collection_.Search(query_.vector);
};

TEST_F(AnswerChecksTest, AcceptsExactAnswer) {
  EXPECT_OK(Check(query_, answer_));
}

TEST_F(AnswerChecksTest, RejectsTooFewHits) {
  answer_.hits.pop_back();
  EXPECT_THAT(Check(query_, answer_), IsWrong("49 hits, expected 50"));
}

TEST_F(AnswerChecksTest, RejectsDuplicateId) {
  answer_.hits[30].id = answer_.hits[3].id;
  EXPECT_THAT(Check(query_, answer_), IsWrong("appears twice"));
}

TEST_F(AnswerChecksTest, RejectsUnorderedDistances) {
  std::swap(answer_.hits[48], answer_.hits[49]);
  EXPECT_THAT(Check(query_, answer_), IsWrong("out of order"));
}

TEST_F(AnswerChecksTest, RejectsTieInDescendingIdOrder) {
  answer_.hits[0] = {kRowCount + 1, 0};
  answer_.hits[1] = {kRowCount, 0};
  EXPECT_THAT(Check(query_, answer_), IsWrong("out of order"));
}

TEST_F(AnswerChecksTest, RejectsDistanceRoundedToFloat32) {
  answer_.hits[9].distance = static_cast<float>(answer_.hits[9].distance);
  EXPECT_THAT(Check(query_, answer_), IsWrong("has distance"));
}

TEST_F(AnswerChecksTest, RejectsRowThatWasNeverInserted) {
  for (const RowId id : {kRowCount, kRowCount + 5, RowId{UINT64_MAX}}) {
    answer_.hits[9].id = id;
    EXPECT_THAT(Check(query_, answer_), IsWrong("not inserted"));
  }
}

TEST_F(AnswerChecksTest, AcceptsExtraRowOnlyAtItsDistance) {
  const Query query = CreateProbe({.id = kFirstExtraRowId});
  collection_.GetRows()[kFirstExtraRowId] = query.vector;
  Answer answer = collection_.Search(query.vector);
  ASSERT_EQ(answer.hits[0].id, kFirstExtraRowId);
  EXPECT_OK(Check(query, answer));
  answer.hits[0].id = kFirstExtraRowId + 1;
  EXPECT_THAT(Check(query, answer), IsWrong("has distance 0,"));
}

TEST_F(AnswerChecksTest, RejectsSnapshotOlderThanAnAcknowledgedWrite) {
  query_.min_snapshot_version = 12;
  answer_.snapshot_version = 11;
  EXPECT_THAT(Check(query_, answer_), IsWrong("snapshot_version is 11"));
}

TEST_F(AnswerChecksTest, RejectsMissingLoadedRow) {
  collection_.GetRows().erase(7);
  EXPECT_THAT(SearchAndCheck({.id = 7}), IsWrong("loaded vector of row 7"));
}

TEST_F(AnswerChecksTest, RejectsLostInsert) {
  const PlannedWrite write = LoseNextWrite(WriteKind::kInsert);
  EXPECT_THAT(SearchAndCheck({write.id, true}), IsWrong("written vector"));
  collection_.ApplyWrite(write);
  EXPECT_OK(SearchAndCheck({write.id, true}));
}

TEST_F(AnswerChecksTest, RejectsLostUpsert) {
  const PlannedWrite write = LoseNextWrite(WriteKind::kUpsert);
  EXPECT_THAT(SearchAndCheck({write.id, false}), IsWrong("has distance 0,"));
  collection_.ApplyWrite(write);
  EXPECT_OK(SearchAndCheck({write.id, false}));
  EXPECT_OK(SearchAndCheck({write.id, true}));
}

TEST_F(AnswerChecksTest, RejectsLostDelete) {
  const PlannedWrite write = LoseNextWrite(WriteKind::kDelete);
  EXPECT_THAT(SearchAndCheck({.id = write.id}), IsWrong("deleted before"));
  collection_.ApplyWrite(write);
  EXPECT_OK(SearchAndCheck({.id = write.id}));
}

TEST_F(AnswerChecksTest, AcceptsBothOutcomesOfUnacknowledgedWrites) {
  for (uint64_t i = 0; i < WritePlan::kBlockSize; ++i) {
    const PlannedWrite write =
        history_.GetPlan().GetWrite(history_.StartWrite(kWriteTime));
    const RowVersion row = {write.id, write.kind != WriteKind::kDelete};
    EXPECT_OK(SearchAndCheck(row));
    collection_.ApplyWrite(write);
    EXPECT_OK(SearchAndCheck(row));
  }
}

TEST_F(AnswerChecksTest, RejectsExactAnswerWithoutANearerHit) {
  Answer without_nearest = collection_.Search(query_.vector, kHitCount + 1);
  without_nearest.hits.erase(without_nearest.hits.begin());
  EXPECT_OK(CheckExactAnswer(answer_, without_nearest));
  EXPECT_THAT(CheckExactAnswer(without_nearest, answer_),
              IsWrong("misses row 7"));
}

}  // namespace
}  // namespace sivf
