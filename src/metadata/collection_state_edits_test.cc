#include <google/protobuf/text_format.h>

#include <map>
#include <string>
#include <vector>

#include "attributes/test_support.h"
#include "base/bytes.h"
#include "base/test_support.h"
#include "metadata/collection_state.h"
#include "metadata/manifest.h"

namespace sivf {
namespace {

using Records = std::map<RowId, std::string>;

std::string MakePrice(int64_t price) { return MakeRecord({{"price", price}}); }

Records GetTailRecords(const Snapshot& snapshot, LogIndex index) {
  Records records;
  snapshot.tail.VisitRowsWithAttributesAt(
      index,
      [&](RowId id, LogIndex, std::span<const float>,
          const PatchedRecord& record) { records[id] = record.CopyRecord(); });
  return records;
}

class CollectionEditsTest : public testing::Test {
 protected:
  CollectionEditsTest() {
    proto::CollectionSettings settings;
    settings.set_dimension(1);
    state_ = std::make_unique<CollectionState>(settings);
  }

  absl::Status Apply(const std::string& text, proto::Command command = {}) {
    SIVF_CHECK(google::protobuf::TextFormat::MergeFromString(text, &command));
    return state_->ApplyCommand(++index_, command);
  }

  void UpsertRow(RowId id, int64_t price) {
    proto::Command command;
    proto::WriteRows& write = *command.mutable_write_rows();
    write.add_upsert_ids(id);
    *write.mutable_upsert_vectors() = ViewAsBytes(std::vector{1.0F});
    write.add_upsert_attribute_records(MakePrice(price));
    EXPECT_OK(Apply("", command));
  }

  absl::Status UpdateRow(RowId id, const std::string& patch) {
    proto::Command command;
    command.mutable_write_rows()->mutable_edit()->add_ids(id);
    command.mutable_write_rows()->mutable_edit()->add_patches(patch);
    return Apply("", command);
  }

  // Deletes the rows that have a price.
  absl::Status DeleteByFilter(const std::string& fields = "") {
    return Apply("write_rows { edit { filter { field: 'price' ranges {} } } " +
                 fields + "}");
  }

  LogIndex SubmitImport() {
    EXPECT_OK(
        Apply("submit_job { job { kind: IMPORT state_version: 3 import_record "
              "{} } }"));
    return index_;
  }

  std::unique_ptr<CollectionState> state_;
  LogIndex index_ = 0;
};

TEST_F(CollectionEditsTest, KeepsTheRecordsThatAFlushReads) {
  UpsertRow(1, 10);
  UpsertRow(2, 20);
  ASSERT_OK(UpdateRow(1, MakePrice(11)));
  ASSERT_OK(Apply("begin_transaction { lock_tail: true }"));
  const Snapshot locked = state_->GetSnapshot();
  // Enough versions for a compaction of the tail.
  constexpr int64_t kLastPrice = 60'000;
  for (int64_t price = 0; price <= kLastPrice; ++price) {
    ASSERT_OK(UpdateRow(2, MakePrice(price)));
  }
  const Records locked_records = {{1, MakePrice(11)}, {2, MakePrice(20)}};
  const Records latest = {{1, MakePrice(11)}, {2, MakePrice(kLastPrice)}};
  EXPECT_GT(locked.tail.CountUnsharedRows(state_->GetSnapshot().tail), 0);
  EXPECT_EQ(GetTailRecords(locked, index_), locked_records);
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    const Snapshot snapshot = state_->GetSnapshot();
    EXPECT_EQ(GetTailRecords(snapshot, locked.index), locked_records);
    EXPECT_EQ(GetTailRecords(snapshot, index_), latest);
    EXPECT_EQ(snapshot.edits.GetEditsAfter(0).size(), kLastPrice + 1);
    ASSERT_OK_AND_ASSIGN(const std::string bytes,
                         state_->CaptureCheckpoint()());
    ASSERT_OK_AND_ASSIGN(state_,
                         CollectionState::RestoreCheckpoint(index_, bytes));
  }
}

TEST_F(CollectionEditsTest, RefusesEditsBeyondTheLimitsUntilTheyAreReleased) {
  proto::Command claim;
  *claim.mutable_claim_collection()->mutable_limits() = GetDefaultStateLimits();
  ASSERT_OK(
      Apply("claim_collection { limits { max_change_count: 2000 } }", claim));
  ASSERT_OK(Apply("begin_transaction {}"));
  const LogIndex transaction_id = index_;
  for (uint64_t i = 0; i < kMaxFilterWeight; ++i) ASSERT_OK(DeleteByFilter());
  UpsertRow(1, 10);
  EXPECT_TRUE(absl::IsResourceExhausted(DeleteByFilter()));
  int64_t price = 0;
  while (price < 1000 && UpdateRow(1, MakePrice(price + 1)).ok()) ++price;
  EXPECT_GT(price, 0);
  EXPECT_LE(state_->GetSnapshot().edits.GetLoadAfter(0).byte_count, 8000);
  EXPECT_EQ(GetTailRecords(state_->GetSnapshot(), index_),
            Records({{1, MakePrice(price)}}));
  ASSERT_OK(Apply(absl::StrFormat("abort_transaction { transaction_id: %d }",
                                  transaction_id)));
  EXPECT_TRUE(state_->GetSnapshot().edits.IsEmpty());
  EXPECT_OK(DeleteByFilter());
}

TEST_F(CollectionEditsTest, FailsAnImportInsteadOfTheWritesAtTheLimit) {
  const LogIndex job_id = SubmitImport();
  const auto get_job_state = [&] {
    return FindJob(*state_->GetSnapshot().manifest, job_id)->state();
  };
  for (uint64_t i = 0; i < kMaxImportFilterWeight; ++i) {
    ASSERT_OK(DeleteByFilter());
  }
  EXPECT_EQ(get_job_state(), proto::Job::UPLOADING);
  ASSERT_OK(DeleteByFilter());
  EXPECT_EQ(get_job_state(), proto::Job::FAILED);
  EXPECT_TRUE(state_->GetSnapshot().edits.IsEmpty());
}

TEST_F(CollectionEditsTest, SpillReleasesEditsAndRefusesSegmentsThatNeedThem) {
  const LogIndex job_id = SubmitImport();
  ASSERT_OK(Apply(absl::StrFormat("commit_import { job_id: %d }", job_id)));
  ASSERT_OK(UpdateRow(1, MakePrice(1)));
  const std::string spill = absl::StrFormat(
      "extend_import_record { job_id: %d files { file { owner_id: %d } "
      "previous_edit_index: %d last_edit_index: %d } }",
      job_id, job_id, job_id, index_);
  ASSERT_OK(UpdateRow(1, MakePrice(2)));
  ASSERT_OK(Apply(spill));
  EXPECT_EQ(state_->GetSnapshot().edits.GetEditsAfter(0).size(), 1);

  ASSERT_OK(Apply("begin_transaction { lock_tail: true }"));
  EXPECT_THAT(Apply(absl::StrFormat(
                  "commit_transactions { job_id: %d transaction_ids: %d "
                  "added_segments { edit_index: %d } }",
                  job_id, index_, job_id)),
              IsError(absl::StatusCode::kAborted, "are spilled"));
}

TEST_F(CollectionEditsTest, RequiresCurrentMatchesForADeleteBesideAnImport) {
  UpsertRow(1, 10);
  UpsertRow(2, 20);
  const LogIndex job_id = SubmitImport();
  const auto delete_with_matches = [&](LogIndex index) {
    return DeleteByFilter(absl::StrFormat(
        "stored_matches { snapshot_index: %d ids: [1, 2] }", index));
  };
  EXPECT_TRUE(absl::IsResourceExhausted(DeleteByFilter()));
  EXPECT_TRUE(absl::IsResourceExhausted(delete_with_matches(job_id - 1)));
  ASSERT_OK(UpdateRow(1, MakePrice(11)));
  EXPECT_TRUE(absl::IsResourceExhausted(delete_with_matches(job_id)));

  const LogIndex listed_index = index_;
  ASSERT_OK(UpdateRow(1, MakeRecord({{"stock", true}})));
  UpsertRow(2, 21);
  ASSERT_OK(delete_with_matches(listed_index));
  EXPECT_TRUE(state_->GetSnapshot().changes.HasChanged(1, index_ - 1));
  EXPECT_FALSE(state_->GetSnapshot().changes.HasChanged(2, index_ - 1));
}

}  // namespace
}  // namespace sivf
