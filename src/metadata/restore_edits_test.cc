#include "metadata/restore_edits.h"

#include <google/protobuf/text_format.h>

#include <memory>
#include <string>

#include "base/test_support.h"
#include "metadata/collection_state.h"
#include "metadata/import_edits.h"
#include "metadata/manifest.h"

namespace sivf {
namespace {

using absl::StatusCode;

// The fields of a restore's SubmitJob in this release and in release 0.4.0.
constexpr std::string_view kCurrentFields =
    "starts_restoring: true uses_restore_record: true";
constexpr std::string_view kLegacyFields = "starts_restoring: true";

class RestoreRecordTest : public testing::Test {
 protected:
  RestoreRecordTest() { CreateCollection(""); }

  // `fields` are those of the catalog entry.
  void CreateCollection(const std::string& fields) {
    proto::CatalogEntry entry;
    SIVF_CHECK(google::protobuf::TextFormat::ParseFromString(
        "initial_settings { dimension: 1 replication_factor: 2 }" + fields,
        &entry));
    state_ = CollectionState::CreateInitialState(entry);
    index_ = 1;
  }

  absl::Status Apply(const std::string& text, proto::Command command = {}) {
    SIVF_CHECK(google::protobuf::TextFormat::MergeFromString(text, &command));
    return state_->ApplyCommand(++index_, command);
  }

  void ClaimCollection(const std::string& limits = "") {
    proto::Command claim;
    *claim.mutable_claim_collection()->mutable_limits() =
        GetDefaultStateLimits();
    ASSERT_OK(Apply("claim_collection { adopts_restore_record: true limits {" +
                        limits + "} }",
                    claim));
  }

  absl::Status SubmitRestoreJob(const std::string& token,
                                std::string_view fields = kCurrentFields) {
    return Apply(absl::StrFormat(
        "submit_job { job { kind: IMPORT state_version: 4 is_exclusive: true "
        "import_record {} restore_token: '%s' } %s }",
        token, fields));
  }

  absl::Status EndJob(LogIndex job_id, StatusCode code) {
    return Apply(absl::StrFormat("finish_job { job_id: %d error_code: %d }",
                                 job_id, static_cast<int>(code)));
  }

  absl::Status DeleteRow(RowId id) {
    return Apply(absl::StrFormat("write_rows { delete_ids: %d }", id));
  }

  absl::Status DeleteByFilter() {
    return Apply("write_rows { edit { filter { field: 'price' ranges {} } } }");
  }

  // `fields` are added to the commit.
  absl::Status PublishImport(LogIndex job_id, const std::string& fields = "") {
    SIVF_RETURN_IF_ERROR(
        Apply(absl::StrFormat("commit_import { job_id: %d }", job_id)));
    SIVF_RETURN_IF_ERROR(Apply("begin_transaction {}"));
    const LogIndex transaction_id = index_;
    const absl::Status status = Apply(absl::StrFormat(
        "commit_transactions { transaction_ids: %d job_id: %d %s }",
        transaction_id, job_id, fields));
    EXPECT_OK(Apply(absl::StrFormat("abort_transaction { transaction_id: %d }",
                                    transaction_id)));
    return status;
  }

  // Moves the unspilled writes of `job_id` into one file.
  void SpillWrites(LogIndex job_id) {
    ASSERT_OK(Apply("begin_transaction {}"));
    const LogIndex owner_id = index_;
    ASSERT_OK(Apply(absl::StrFormat(
        "extend_import_record { job_id: %1$d previous_index: %2$d last_index: "
        "%3$d files { file { owner_id: %3$d nonce: %3$d } } }",
        job_id, GetJob(job_id).import_record().spilled_index(), owner_id)));
    ASSERT_OK(Apply(
        absl::StrFormat("abort_transaction { transaction_id: %d }", owner_id)));
  }

  void RestoreFromCheckpoint() {
    ASSERT_OK_AND_ASSIGN(const std::string bytes,
                         state_->CaptureCheckpoint()());
    ASSERT_OK_AND_ASSIGN(state_,
                         CollectionState::RestoreCheckpoint(index_, bytes));
  }

  const proto::Manifest& GetManifest() const {
    return *state_->GetSnapshot().manifest;
  }

  const proto::Job& GetJob(LogIndex job_id) const {
    return *FindJob(GetManifest(), job_id);
  }

  LogIndex GetRecordJobId() const {
    return FindRestoreRecord(GetManifest())->job_id();
  }

  std::unique_ptr<CollectionState> state_;
  LogIndex index_ = 0;
};

TEST_F(RestoreRecordTest, RestoreOfAnyBackupInheritsTheFirstRank) {
  ASSERT_OK(SubmitRestoreJob("first"));
  const LogIndex first_job_id = index_;
  ASSERT_OK(DeleteRow(7));
  LogIndex job_id = first_job_id;
  for (const StatusCode code :
       {StatusCode::kCancelled, StatusCode::kDeadlineExceeded,
        StatusCode::kAlreadyExists}) {
    ASSERT_OK(EndJob(job_id, code));
    EXPECT_TRUE(absl::IsNotFound(EndJob(GetRecordJobId(), code)));
    RestoreFromCheckpoint();
    ASSERT_OK(SubmitRestoreJob(std::to_string(job_id)));
    job_id = index_;
    EXPECT_EQ(GetRankIndex(GetJob(job_id)), first_job_id);
    EXPECT_TRUE(state_->GetSnapshot().changes.HasChanged(
        7, GetJob(job_id).import_record().spilled_index()));
  }
  EXPECT_THAT(ListEarlierImports(GetManifest(), job_id), testing::IsEmpty());

  ASSERT_OK(PublishImport(job_id));
  EXPECT_FALSE(GetManifest().is_restoring());
  EXPECT_EQ(CountRetainedChanges(state_->GetSnapshot()), 0);
}

TEST_F(RestoreRecordTest, RefusalUndoesAStartThatNoOtherRestoreHasJoined) {
  ASSERT_OK(SubmitRestoreJob("first"));
  ASSERT_OK(EndJob(index_, StatusCode::kAlreadyExists));
  EXPECT_FALSE(GetManifest().is_restoring());

  ASSERT_OK(SubmitRestoreJob("first"));
  const LogIndex first_job_id = index_;
  ASSERT_OK(SubmitRestoreJob("second"));
  ASSERT_OK(EndJob(index_, StatusCode::kCancelled));
  ASSERT_OK(EndJob(first_job_id, StatusCode::kAlreadyExists));
  EXPECT_TRUE(GetManifest().is_restoring());
}

TEST_F(RestoreRecordTest, RefusesEditsAtTheLimitUntilTheRestoreIsAbandoned) {
  CreateCollection("starts_restoring: true has_restore_record: true");
  ASSERT_OK(SubmitRestoreJob("first"));
  const LogIndex job_id = index_;
  for (uint64_t i = 0; i < kMaxImportFilterWeight; ++i) {
    ASSERT_OK(DeleteByFilter());
  }
  EXPECT_THAT(DeleteByFilter(),
              IsError(StatusCode::kResourceExhausted, "is being restored"));
  EXPECT_OK(DeleteRow(7));
  EXPECT_EQ(GetJob(job_id).state(), proto::Job::UPLOADING);

  ASSERT_OK(Apply("update_settings { abandons_restore: true }"));
  EXPECT_EQ(GetJob(job_id).error_message(), "the restore was abandoned");
  EXPECT_TRUE(state_->GetSnapshot().edits.IsEmpty());
  EXPECT_OK(DeleteByFilter());
}

TEST_F(RestoreRecordTest, RefusesWritesAndImportsWhileTheRecordIsFull) {
  ClaimCollection("max_change_count: 2 max_record_file_count: 2");
  ASSERT_OK(SubmitRestoreJob("first"));
  ASSERT_OK(EndJob(index_, StatusCode::kCancelled));
  ASSERT_OK(DeleteRow(1));
  ASSERT_OK(DeleteRow(2));
  EXPECT_THAT(DeleteRow(3), IsError(StatusCode::kResourceExhausted,
                                    "not in record files yet"));
  SpillWrites(GetRecordJobId());
  ASSERT_OK(DeleteRow(3));
  SpillWrites(GetRecordJobId());
  EXPECT_THAT(DeleteRow(4),
              IsError(StatusCode::kResourceExhausted, "has 2 files"));
  ASSERT_OK(Apply("submit_job { job { kind: IMPORT import_record {} } }"));
  EXPECT_THAT(PublishImport(index_),
              IsError(StatusCode::kInvalidArgument, "is being restored"));

  ASSERT_OK(SubmitRestoreJob("first"));
  const LogIndex job_id = index_;
  SpillWrites(job_id);
  EXPECT_EQ(GetJob(job_id).import_record().files_size(), 3);
  ASSERT_OK(PublishImport(job_id));
  EXPECT_OK(DeleteRow(4));
}

TEST_F(RestoreRecordTest, PublishedImportExtendsTheRecordAndKeepsTheState) {
  ASSERT_OK(SubmitRestoreJob("first"));
  ASSERT_OK(EndJob(index_, StatusCode::kCancelled));
  ASSERT_OK(Apply("submit_job { job { kind: IMPORT import_record {} } }"));
  ASSERT_OK(PublishImport(
      index_, absl::StrFormat("earlier_imports { job_id: %d files { file { "
                              "owner_id: %d } } }",
                              GetRecordJobId(), index_)));
  EXPECT_TRUE(GetManifest().is_restoring());
  ASSERT_OK(SubmitRestoreJob("first"));
  EXPECT_EQ(GetJob(index_).import_record().files_size(), 1);
}

TEST_F(RestoreRecordTest, AdoptsTheEarliestRecordOfThePreviousRelease) {
  ASSERT_OK(SubmitRestoreJob("first", kLegacyFields));
  const LogIndex first_job_id = index_;
  ASSERT_OK(DeleteRow(7));
  ASSERT_OK(SubmitRestoreJob("second", kLegacyFields));
  const LogIndex second_job_id = index_;
  ASSERT_OK(EndJob(first_job_id, StatusCode::kCancelled));
  EXPECT_EQ(FindRestoreRecord(GetManifest()), nullptr);

  ClaimCollection();
  ASSERT_OK(EndJob(second_job_id, StatusCode::kUnavailable));
  ASSERT_OK(SubmitRestoreJob("second"));
  EXPECT_EQ(GetRankIndex(GetJob(index_)), first_job_id);
  EXPECT_FALSE(FindRestoreRecord(GetManifest())->lacks_earlier_writes());
  EXPECT_TRUE(state_->GetSnapshot().changes.HasChanged(7, first_job_id));
}

TEST_F(RestoreRecordTest, MarksARecordThatThePreviousReleaseHasDiscarded) {
  CreateCollection("starts_restoring: true restore_token: 'first'");
  ASSERT_OK(EndJob(GetManifest().jobs(0).job_id(), StatusCode::kCancelled));
  ASSERT_OK(SubmitRestoreJob("first"));
  ASSERT_OK(EndJob(index_, StatusCode::kAlreadyExists));
  EXPECT_TRUE(GetManifest().is_restoring());
  EXPECT_TRUE(FindRestoreRecord(GetManifest())->lacks_earlier_writes());
}

TEST_F(RestoreRecordTest, RefusesARestoreAfterAnImportWhoseRecordWasDiscarded) {
  CreateCollection("starts_restoring: true restore_token: 'first'");
  ASSERT_OK(Apply("submit_job { job { kind: IMPORT import_record {} } }"));
  ASSERT_OK(PublishImport(
      index_,
      "added_models { fingerprint: 'f' } current_fingerprint: 'f' "
      "earlier_imports { job_id: 1 }"));
  ASSERT_OK(EndJob(GetManifest().jobs(0).job_id(), StatusCode::kCancelled));
  ClaimCollection();
  EXPECT_THAT(SubmitRestoreJob("first"),
              IsError(StatusCode::kAlreadyExists, "whose record has ended"));
}

}  // namespace
}  // namespace sivf
