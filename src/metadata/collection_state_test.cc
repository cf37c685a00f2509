#include "metadata/collection_state.h"

#include <google/protobuf/text_format.h>

#include <limits>
#include <map>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/test_support.h"
#include "metadata/import_edits.h"
#include "metadata/manifest.h"
#include "metadata/probe_inputs.h"
#include "rpc/serialization.h"

namespace sivf {
namespace {

using absl::StatusCode;
using TailRows = std::map<RowId, float>;

class CollectionStateTest : public testing::Test {
 protected:
  CollectionStateTest() {
    proto::CollectionSettings settings;
    settings.set_dimension(1);
    settings.set_replication_factor(2);
    state_ = std::make_unique<CollectionState>(settings);
  }

  absl::Status Apply(const std::string& text) {
    proto::Command command;
    SIVF_CHECK(google::protobuf::TextFormat::ParseFromString(text, &command));
    return state_->ApplyCommand(++index_, command);
  }

  absl::Status UpsertRow(RowId id, float value, uint64_t session_id = 0) {
    proto::Command command;
    proto::WriteRows& write = *command.mutable_write_rows();
    write.add_upsert_ids(id);
    *write.mutable_upsert_vectors() = ViewAsBytes(std::vector{value});
    write.set_session_id(session_id);
    return state_->ApplyCommand(++index_, command);
  }

  LogIndex BeginTransaction(const std::string& locks) {
    EXPECT_OK(Apply("begin_transaction {" + locks + "}"));
    return index_;
  }

  // Commits one new segment, with `fields` added to the edit.
  absl::Status CommitSegment(LogIndex transaction_id, const std::string& fields,
                             const std::string& holders = "['a', 'b']") {
    return Apply(absl::StrFormat(
        "commit_transactions { transaction_ids: %1$d "
        "added_models { fingerprint: 'f' } current_fingerprint: 'f' "
        "added_segments { fingerprint: 'f' base_index: %1$d node_ids: %2$s } "
        "%3$s }",
        transaction_id, holders, fields));
  }

  // Claims the collection with the default limits, changed by `fields`.
  void SetLimits(const std::string& fields) {
    proto::Command command;
    proto::StateLimits& limits =
        *command.mutable_claim_collection()->mutable_limits();
    limits = GetDefaultStateLimits();
    ASSERT_TRUE(google::protobuf::TextFormat::MergeFromString(fields, &limits));
    ASSERT_OK(state_->ApplyCommand(++index_, command));
  }

  void RestoreFromCheckpoint() {
    ASSERT_OK_AND_ASSIGN(const std::string bytes,
                         state_->CaptureCheckpoint()());
    ASSERT_OK_AND_ASSIGN(state_,
                         CollectionState::RestoreCheckpoint(index_, bytes));
  }

  // Returns the ID of an import with a record, which is ready to publish.
  LogIndex SubmitImport() {
    EXPECT_OK(Apply("submit_job { job { kind: IMPORT import_record {} } }"));
    const LogIndex job_id = index_;
    EXPECT_OK(Apply(absl::StrFormat("commit_import { job_id: %d }", job_id)));
    return job_id;
  }

  proto::Job::State GetJobState(LogIndex job_id) const {
    return FindJob(GetManifest(), job_id)->state();
  }

  TailRows GetTailRows() const {
    TailRows rows;
    state_->GetSnapshot().tail.VisitRows(
        [&](RowId id, LogIndex, std::span<const float> row) {
          rows[id] = row[0];
        });
    return rows;
  }

  const proto::Manifest& GetManifest() const {
    return *state_->GetSnapshot().manifest;
  }

  std::unique_ptr<CollectionState> state_;
  LogIndex index_ = 0;
};

TEST_F(CollectionStateTest, CountsNewRowsThatReplaceRemovedSegmentsAsAdded) {
  const auto replace_segments = [&](int row_count, std::string fields) {
    for (const proto::SegmentInfo& segment : GetManifest().segments()) {
      fields +=
          absl::StrFormat(" removed_segment_ids: %d", segment.segment_id());
    }
    const LogIndex id = BeginTransaction("lock_all_segments: true");
    EXPECT_OK(CommitSegment(
        id, absl::StrFormat("added_segments { fingerprint: 'f' base_index: %d "
                            "node_ids: ['a', 'b'] row_count: %d } %s",
                            id, row_count, fields)));
    return GetManifest().added_row_count();
  };
  EXPECT_EQ(replace_segments(100, ""), 100);
  EXPECT_EQ(replace_segments(100, ""), 100);
  EXPECT_EQ(replace_segments(110, "new_row_count: 30"), 130);
}

TEST_F(CollectionStateTest, ChangesTargetRecallOnlyToValidValues) {
  struct Case {
    std::string command;
    StatusCode code;
    double target_recall;
  };
  const std::vector<Case> cases = {
      {"update_settings {}", StatusCode::kOk, 0.95},
      {"update_settings { target_recall: 0.9 }", StatusCode::kOk, 0.9},
      {"update_settings { target_recall: nan }", StatusCode::kInvalidArgument,
       0.9},
      {"set_miss_factor {}", StatusCode::kOk, 0.9}};
  for (const Case& expected : cases) {
    SCOPED_TRACE(expected.command);
    EXPECT_EQ(Apply(expected.command).code(), expected.code);
    EXPECT_EQ(GetTargetRecall(GetManifest().settings()),
              expected.target_recall);
  }
}

TEST_F(CollectionStateTest, AuditedLevelsOutlastTheirTargetAsLowerLimits) {
  ASSERT_OK(
      Apply("set_audited_levels { target_recall: 0.95 levels: 65 is_audited: "
            "true }"));
  const auto audited = state_->GetSnapshot().manifest;
  ASSERT_OK(Apply("update_settings { target_recall: 0.9 }"));
  const auto changed = state_->GetSnapshot().manifest;

  EXPECT_TRUE(GetEffortLevels(*audited).IsAudited({}));
  EXPECT_FALSE(GetEffortLevels(*changed).IsAudited({}));
  EXPECT_EQ(GetEffortLevels(*changed).GetLevel({}), kExactLevel);
}

TEST_F(CollectionStateTest, RetriedWriteDoesNotUndoLaterDelete) {
  ASSERT_OK(Apply("open_session {}"));
  ASSERT_OK(UpsertRow(7, 1, /*session_id=*/1));
  ASSERT_OK(Apply("write_rows { delete_ids: 7 }"));
  ASSERT_OK(UpsertRow(7, 1, /*session_id=*/1));
  EXPECT_EQ(GetTailRows(), TailRows());
}

TEST_F(CollectionStateTest, RejectsInvalidVectorAndUnknownSession) {
  EXPECT_THAT(UpsertRow(7, std::numeric_limits<float>::infinity()),
              IsError(StatusCode::kInvalidArgument, "non-finite"));
  EXPECT_THAT(UpsertRow(7, 1, /*session_id=*/9),
              IsError(StatusCode::kInvalidArgument, "session"));
  EXPECT_EQ(GetTailRows(), TailRows());
}

TEST_F(CollectionStateTest, FlushKeepsWritesThatFollowItsTransaction) {
  ASSERT_OK(UpsertRow(1, 1));
  ASSERT_OK(UpsertRow(2, 2));
  const LogIndex transaction_id = BeginTransaction("lock_tail: true");
  ASSERT_OK(UpsertRow(2, 20));
  const Snapshot before = state_->GetSnapshot();
  ASSERT_OK(CommitSegment(transaction_id, "flush_tail: true"));

  EXPECT_EQ(GetTailRows(), (TailRows{{2, 20}}));
  EXPECT_FALSE(state_->GetSnapshot().changes.HasChanged(1, transaction_id));
  EXPECT_TRUE(state_->GetSnapshot().changes.HasChanged(2, transaction_id));
  EXPECT_EQ(before.tail.GetRowCount(), 2);
  EXPECT_EQ(before.manifest->segments_size(), 0);
}

TEST_F(CollectionStateTest, ImportHidesOnlyTailRowsThatPrecedeIt) {
  ASSERT_OK(UpsertRow(1, 1));
  const LogIndex transaction_id = BeginTransaction("lock_tail: true");
  ASSERT_OK(UpsertRow(2, 2));
  ASSERT_OK(CommitSegment(transaction_id, "hidden_tail_ids: [1, 2]"));

  EXPECT_EQ(GetTailRows(), (TailRows{{2, 2}}));
  EXPECT_FALSE(state_->GetSnapshot().changes.HasChanged(1, transaction_id));
}

TEST_F(CollectionStateTest, RejectedCommitChangesNothing) {
  ASSERT_OK(UpsertRow(1, 1));
  const LogIndex transaction_id = BeginTransaction("lock_tail: true");
  const proto::Manifest* before = &GetManifest();
  EXPECT_THAT(CommitSegment(transaction_id, "flush_tail: true", "['a', 'a']"),
              IsError(StatusCode::kAborted, "1 distinct holders"));
  EXPECT_THAT(CommitSegment(transaction_id, "removed_segment_ids: 4"),
              IsError(StatusCode::kInvalidArgument, "locks segment 4"));
  EXPECT_EQ(&GetManifest(), before);
  EXPECT_EQ(GetTailRows(), (TailRows{{1, 1}}));
}

TEST_F(CollectionStateTest, RejectsConflictingTransactions) {
  ASSERT_OK(CommitSegment(BeginTransaction(""), ""));
  BeginTransaction("lock_tail: true segment_ids: 1");
  for (const std::string locks :
       {"lock_tail: true", "lock_all_segments: true", "segment_ids: 2"}) {
    EXPECT_THAT(Apply("begin_transaction {" + locks + "}"),
                IsError(StatusCode::kAborted, "locked"));
  }
}

TEST_F(CollectionStateTest, ClaimFencesEarlierController) {
  ASSERT_OK(Apply("claim_collection {}"));
  const LogIndex transaction_id = BeginTransaction("");
  ASSERT_OK(Apply("claim_collection {}"));
  EXPECT_THAT(CommitSegment(transaction_id, ""),
              IsError(StatusCode::kAborted, "not open"));
  EXPECT_THAT(Apply("controller_token: 1 begin_transaction {}"),
              IsError(StatusCode::kPermissionDenied, "is 1, expected 3"));
}

TEST_F(CollectionStateTest, CommitNeedsConfirmationAfterRestart) {
  const LogIndex transaction_id = BeginTransaction("");
  ASSERT_OK(Apply("report_restart {}"));
  EXPECT_THAT(CommitSegment(transaction_id, "confirmation_index: 1"),
              IsError(StatusCode::kAborted, "restarted"));
  EXPECT_OK(CommitSegment(transaction_id, "confirmation_index: 2"));
}

TEST_F(CollectionStateTest, JobEitherFailsOrPublishes) {
  ASSERT_OK(Apply("submit_job {}"));
  ASSERT_OK(Apply("submit_job {}"));
  ASSERT_OK(Apply("finish_job { job_id: 1 error_code: 1 }"));
  const LogIndex transaction_id = BeginTransaction("");
  EXPECT_THAT(CommitSegment(transaction_id, "job_id: 1"),
              IsError(StatusCode::kAborted, "not running"));
  ASSERT_OK(CommitSegment(transaction_id, "job_id: 2"));
  ASSERT_OK(Apply("finish_job { job_id: 2 error_code: 1 }"));
  EXPECT_EQ(FindJob(GetManifest(), 1)->state(), proto::Job::FAILED);
  EXPECT_EQ(FindJob(GetManifest(), 2)->state(), proto::Job::SUCCEEDED);
}

TEST_F(CollectionStateTest, CommitImportRequiresEveryPart) {
  ASSERT_OK(Apply("submit_job { job { kind: IMPORT } }"));
  const std::string commit =
      "commit_import { job_id: 1 options { part_count: 2 } }";
  ASSERT_OK(Apply("add_import_part { job_id: 1 part { part_index: 1 } }"));
  ASSERT_OK(Apply("add_import_part { job_id: 1 part { part_index: 1 } }"));
  EXPECT_THAT(Apply(commit),
              IsError(StatusCode::kInvalidArgument, "has 1 parts, expected 2"));
  ASSERT_OK(Apply("add_import_part { job_id: 1 part { part_index: 0 } }"));
  ASSERT_OK(Apply(commit));
  EXPECT_EQ(FindJob(GetManifest(), 1)->parts(0).part_index(), 0);
}

TEST_F(CollectionStateTest, BoundsStoredRowsOfUnflushedTail) {
  for (int i = 0; i < 100'000; ++i) ASSERT_OK(UpsertRow(i % 2, i));
  EXPECT_LT(state_->GetSnapshot().tail.GetStoredRowCount(), 20'000);
  EXPECT_EQ(GetTailRows(), (TailRows{{0, 99'998}, {1, 99'999}}));
}

TEST_F(CollectionStateTest, CheckpointHoldsStateAtCapture) {
  ASSERT_OK(Apply("open_session {}"));
  ASSERT_OK(CommitSegment(BeginTransaction(""), ""));
  ASSERT_OK(UpsertRow(1, 1, /*session_id=*/1));
  ASSERT_OK(Apply("write_rows { delete_ids: 5 }"));
  const LogIndex checkpoint_index = index_;
  auto serialize = state_->CaptureCheckpoint();
  ASSERT_OK(UpsertRow(2, 2));

  ASSERT_OK_AND_ASSIGN(state_, CollectionState::RestoreCheckpoint(
                                   checkpoint_index, *serialize()));
  ASSERT_OK(UpsertRow(1, 10, /*session_id=*/1));
  EXPECT_EQ(GetTailRows(), (TailRows{{1, 1}}));
  EXPECT_TRUE(state_->GetSnapshot().changes.HasChanged(
      5, GetManifest().segments(0).base_index()));
}

TEST_F(CollectionStateTest, RefusesCheckpointWithUnknownAttributeType) {
  ASSERT_OK_AND_ASSIGN(const std::string bytes, state_->CaptureCheckpoint()());
  proto::Checkpoint checkpoint;
  ASSERT_TRUE(checkpoint.ParseFromString(bytes));
  proto::AttributeField& field =
      *checkpoint.mutable_manifest()->mutable_settings()->add_attributes();
  field.set_name("price");
  for (const int type :
       {-1, int{proto::AttributeType_MAX}, proto::AttributeType_MAX + 1}) {
    field.set_type(static_cast<proto::AttributeType>(type));
    EXPECT_EQ(absl::IsDataLoss(CollectionState::RestoreCheckpoint(
                                   index_, checkpoint.SerializeAsString())
                                   .status()),
              type != proto::AttributeType_MAX)
        << "type=" << type;
  }
}

TEST_F(CollectionStateTest, DefaultLimitsKeepEveryCheckpointSerializable) {
  EXPECT_LE(ComputeMaxCheckpointBytes(GetDefaultStateLimits()),
            kMaxProtobufBytes);
}

TEST_F(CollectionStateTest, FullHistoryRefusesWritesUntilAFold) {
  SetLimits("max_change_count: 3 max_changes_per_write: 3");
  ASSERT_OK(CommitSegment(BeginTransaction(""), ""));
  ASSERT_OK(Apply("open_session {}"));
  const LogIndex session_id = index_;
  EXPECT_THAT(Apply("write_rows { delete_ids: [1, 2, 3, 4] }"),
              IsError(StatusCode::kInvalidArgument, "4 IDs"));
  ASSERT_OK(Apply("write_rows { delete_ids: [1, 2] }"));
  ASSERT_OK(UpsertRow(3, 3, session_id));
  RestoreFromCheckpoint();

  EXPECT_THAT(Apply("write_rows { delete_ids: 3 }"),
              IsError(StatusCode::kResourceExhausted, "has 3 changes"));
  EXPECT_THAT(UpsertRow(4, 4),
              IsError(StatusCode::kResourceExhausted, "limit"));
  EXPECT_OK(UpsertRow(3, 3, session_id));
  EXPECT_EQ(GetTailRows(), (TailRows{{3, 3}}));

  ASSERT_OK(Apply(absl::StrFormat(
      "commit_transactions { transaction_ids: %1$d updated_segments { "
      "segment_id: 1 base_index: %1$d node_ids: ['a', 'b'] } }",
      BeginTransaction("segment_ids: 1"))));
  EXPECT_OK(UpsertRow(4, 4));
}

TEST_F(CollectionStateTest, KeepsTheOutcomesOfRelease010UntilLimitsAreSet) {
  ASSERT_OK(Apply("claim_collection {}"));
  ASSERT_OK(Apply("open_session {}"));
  const auto delete_row = [&](uint64_t number) {
    return Apply(absl::StrFormat(
        "write_rows { session_id: 2 sequence_number: %d delete_ids: 7 }",
        number));
  };
  for (uint64_t i = 1; i <= 1025; ++i) ASSERT_OK(delete_row(2 * i));
  ASSERT_OK(UpsertRow(7, 1));
  EXPECT_FALSE(delete_row(1).ok());
  EXPECT_EQ(GetTailRows(), (TailRows{{7, 1}}));
}

TEST_F(CollectionStateTest, CheckpointStaysWithinItsBoundWhenAllTablesAreFull) {
  SetLimits(
      "max_change_count: 500 max_changes_per_write: 1 max_tail_bytes: 10000 "
      "max_manifest_bytes: 8000 max_job_text_bytes: 9 max_session_count: 3 "
      "max_sequence_range_count: 20");
  ASSERT_OK(Apply("submit_job { job { kind: IMPORT } }"));
  // The largest indexes take the most bytes.
  index_ = uint64_t{1} << 63;
  std::string text;
  while (text.size() < 1000) text += "é";
  LogIndex session_id = 0;
  for (uint64_t i = 0; i < 3000; ++i) {
    if (i % 50 == 0 && Apply("open_session {}").ok()) session_id = index_;
    for (const std::string& command :
         {absl::StrFormat("write_rows { session_id: %d sequence_number: %d }",
                          session_id, index_),
          absl::StrFormat("write_rows { delete_ids: %d }", index_),
          absl::StrFormat(
              "add_import_part { job_id: 2 part { part_index: %d } }", i),
          absl::StrFormat("report_job_progress { job_id: 2 progress: '%s' }",
                          text),
          std::string("begin_transaction {}")}) {
      Apply(command).IgnoreError();
    }
    UpsertRow(i, 1).IgnoreError();
  }

  EXPECT_EQ(CountRetainedChanges(state_->GetSnapshot()), 500);
  EXPECT_EQ(GetTailRows().size(), 10'000 / 68);
  EXPECT_LE(GetManifest().ByteSizeLong(), 8000);
  EXPECT_EQ(FindJob(GetManifest(), 2)->progress(), "éééé");
  EXPECT_LE(state_->CaptureCheckpoint()()->size(),
            ComputeMaxCheckpointBytes(GetManifest().limits()));
  RestoreFromCheckpoint();
  EXPECT_OK(Apply("finish_job { job_id: 2 error_code: 1 }"));
}

TEST_F(CollectionStateTest, FullManifestRefusesSegmentsButCanShrink) {
  SetLimits("max_manifest_bytes: 1000");
  absl::Status status;
  RowId id = 0;
  while (status.ok()) {
    ASSERT_OK(UpsertRow(++id, 1));
    status =
        CommitSegment(BeginTransaction("lock_tail: true"), "flush_tail: true");
  }
  EXPECT_THAT(status, IsError(StatusCode::kResourceExhausted, "at most 750"));
  EXPECT_EQ(GetTailRows(), (TailRows{{id, 1}}));
  EXPECT_OK(CommitSegment(BeginTransaction("lock_all_segments: true"),
                          "removed_segment_ids: [1, 2]"));
}

TEST_F(CollectionStateTest, ImportRetainsWritesUntilTheyAreSpilled) {
  SetLimits("max_record_file_count: 1");
  const LogIndex job_id = SubmitImport();
  ASSERT_OK(Apply("write_rows { delete_ids: 5 }"));
  const LogIndex delete_index = index_;
  SetLimits("max_record_file_count: 1");
  RestoreFromCheckpoint();
  EXPECT_TRUE(state_->GetSnapshot().changes.HasChanged(5, job_id));

  const auto spill = [&](LogIndex previous_index) {
    return Apply(absl::StrFormat(
        "extend_import_record { job_id: %1$d files { file { owner_id: %1$d } } "
        "previous_index: %2$d last_index: %3$d }",
        job_id, previous_index, delete_index));
  };
  EXPECT_THAT(Apply(absl::StrFormat(
                  "extend_import_record { job_id: %d files {} }", job_id)),
              IsError(StatusCode::kAborted, "has ended"));
  ASSERT_OK(spill(job_id));
  EXPECT_EQ(CountRetainedChanges(state_->GetSnapshot()), 0);
  EXPECT_THAT(spill(job_id), IsError(StatusCode::kAborted, "expected a range"));
  EXPECT_EQ(GetJobState(job_id), proto::Job::RUNNING);
  ASSERT_OK(spill(delete_index));
  EXPECT_EQ(GetJobState(job_id), proto::Job::FAILED);
}

TEST_F(CollectionStateTest, ImportThatFillsTheHistoryFailsInsteadOfTheWrite) {
  SetLimits("max_change_count: 3");
  const LogIndex old_job_id = SubmitImport();
  ASSERT_OK(Apply("write_rows { delete_ids: [1, 2] }"));
  const LogIndex new_job_id = SubmitImport();
  ASSERT_OK(UpsertRow(3, 3));
  ASSERT_OK(UpsertRow(4, 4));

  EXPECT_EQ(GetJobState(old_job_id), proto::Job::FAILED);
  EXPECT_EQ(GetJobState(new_job_id), proto::Job::RUNNING);
  EXPECT_EQ(CountRetainedChanges(state_->GetSnapshot()), 2);
}

TEST_F(CollectionStateTest, CheckpointKeepsTheIndexOfTheFirstWrite) {
  RestoreFromCheckpoint();
  EXPECT_EQ(state_->GetSnapshot().first_write_index, UINT64_MAX);
  ASSERT_OK(Apply("write_rows { delete_ids: 1 }"));
  const LogIndex delete_index = index_;
  ASSERT_OK(UpsertRow(2, 2));
  RestoreFromCheckpoint();
  EXPECT_EQ(state_->GetSnapshot().first_write_index, delete_index);
}

TEST_F(CollectionStateTest,
       FailedRestoreKeepsItsRecordUntilThePlaceholderEnds) {
  const std::string submit =
      "submit_job { job { kind: IMPORT import_record {} restore_token: 't' } }";
  const auto fail_last_job = [&] {
    return Apply(
        absl::StrFormat("finish_job { job_id: %d error_code: 1 }", index_));
  };
  ASSERT_OK(Apply(submit));
  const LogIndex first_job_id = index_;
  ASSERT_OK(fail_last_job());
  ASSERT_OK(UpsertRow(1, 1));
  RestoreFromCheckpoint();
  ASSERT_OK(Apply(submit));
  EXPECT_EQ(FindJob(GetManifest(), index_)->import_record().spilled_index(),
            first_job_id);

  ASSERT_OK(fail_last_job());
  EXPECT_EQ(CountRetainedChanges(state_->GetSnapshot()), 1);
  ASSERT_OK(fail_last_job());
  EXPECT_EQ(CountRetainedChanges(state_->GetSnapshot()), 0);
  EXPECT_THAT(Apply(submit), IsError(StatusCode::kAlreadyExists, "with rows"));
}

TEST_F(CollectionStateTest, ImportWithInheritedRankYieldsToImportsSinceThen) {
  const LogIndex source_id = SubmitImport();
  const LogIndex later_id = SubmitImport();
  ASSERT_OK(Apply(absl::StrFormat(
      "submit_job { job { kind: IMPORT import_record {} } rank_job_id: %d }",
      source_id)));
  const LogIndex inheriting_id = index_;
  RestoreFromCheckpoint();
  EXPECT_THAT(ListEarlierImports(GetManifest(), inheriting_id),
              testing::ElementsAre(source_id));
  EXPECT_THAT(ListEarlierImports(GetManifest(), later_id),
              testing::ElementsAre(source_id, inheriting_id));
}

TEST_F(CollectionStateTest, ImportContinuedDuringAPublicationGetsItsIds) {
  const LogIndex source_id = SubmitImport();
  const LogIndex published_id = SubmitImport();
  const LogIndex transaction_id = BeginTransaction("lock_tail: true");
  ASSERT_OK(Apply(absl::StrFormat(
      "submit_job { job { kind: IMPORT import_record {} } rank_job_id: %d }",
      source_id)));
  const LogIndex continuing_id = index_;
  ASSERT_OK(Apply(
      absl::StrFormat("finish_job { job_id: %d error_code: 1 }", source_id)));
  ASSERT_OK(CommitSegment(
      transaction_id,
      absl::StrFormat("job_id: %1$d earlier_imports { job_id: %2$d "
                      "files { file { owner_id: %1$d } } }",
                      published_id, source_id)));

  EXPECT_EQ(GetJobState(continuing_id), proto::Job::UPLOADING);
  EXPECT_EQ(FindJob(GetManifest(), continuing_id)->import_record().files_size(),
            1);
}

TEST_F(CollectionStateTest, PublishedImportFailsEarlierOnesThatLackItsIds) {
  const LogIndex recorded_id = SubmitImport();
  const LogIndex unrecorded_id = SubmitImport();
  const LogIndex published_id = SubmitImport();
  const LogIndex later_id = SubmitImport();
  ASSERT_OK(CommitSegment(
      BeginTransaction("lock_tail: true"),
      absl::StrFormat("job_id: %1$d earlier_imports { job_id: %2$d "
                      "files { file { owner_id: %1$d } } }",
                      published_id, recorded_id)));

  EXPECT_EQ(FindJob(GetManifest(), recorded_id)->import_record().files_size(),
            1);
  EXPECT_EQ(GetJobState(unrecorded_id), proto::Job::FAILED);
  EXPECT_EQ(GetJobState(later_id), proto::Job::RUNNING);
}

TEST_F(CollectionStateTest, CollectionCannotBecomeAnAlias) {
  EXPECT_THAT(Apply("update_settings { alias_target: 'other' }"),
              IsError(StatusCode::kInvalidArgument, "alias_target"));
}

TEST_F(CollectionStateTest, WriteRefusedForAFormerAliasStaysRefused) {
  ASSERT_OK(Apply("open_session {}"));
  const auto delete_row = [&](int sequence_number, std::string_view alias_use) {
    return Apply(absl::StrFormat(
        "write_rows { delete_ids: 1 session_id: 1 sequence_number: %d } "
        "alias_use: %s",
        sequence_number, alias_use));
  };
  const auto is_refusal = IsError(StatusCode::kAlreadyExists, "alias");
  ASSERT_OK(delete_row(1, "ALIAS_CURRENT"));
  EXPECT_THAT(delete_row(3, "ALIAS_FORMER"), is_refusal);
  EXPECT_THAT(delete_row(2, "ALIAS_FORMER"), is_refusal);
  RestoreFromCheckpoint();
  EXPECT_OK(delete_row(1, "ALIAS_FORMER"));
  EXPECT_THAT(delete_row(3, "ALIAS_CURRENT"), is_refusal);
  EXPECT_OK(delete_row(4, "ALIAS_CURRENT"));
  EXPECT_OK(delete_row(3, "ALIAS_NONE"));
}

}  // namespace
}  // namespace sivf
