#include "metadata/import_replay.h"

#include <map>
#include <string>
#include <vector>

#include "attributes/test_support.h"
#include "base/test_support.h"
#include "simulation/random.h"

namespace sivf {
namespace {

constexpr LogIndex kJobId = 10;
constexpr RowId kRowCount = 8;

proto::Job MakeJob(LogIndex job_id = kJobId) {
  proto::Job job;
  job.set_job_id(job_id);
  job.set_rank_index(kJobId);
  job.mutable_import_record();
  return job;
}

proto::Filter MakeEquality(const std::string& field, int64_t value) {
  const AttributeSchema schema = MakeSchema({{field, "integer"}});
  return CompileFilter(schema,
                       MakeComparison(field, FilterOperator::kEq, value))
      .value();
}

proto::RowEdit MakeUpdate(RowId id, const AttributeMap& attributes) {
  proto::RowEdit edit;
  edit.add_ids(id);
  edit.add_patches(MakeRecord(attributes));
  return edit;
}

// Deletes the matches if `attributes` is empty.
proto::RowEdit MakeFilterEdit(const proto::Filter& filter,
                              const AttributeMap& attributes = {}) {
  proto::RowEdit edit;
  *edit.mutable_filter() = filter;
  if (!attributes.empty()) edit.add_patches(MakeRecord(attributes));
  return edit;
}

// The edits have consecutive log indexes after kJobId.
EditSnapshot MakeSnapshot(const std::vector<proto::RowEdit>& edits) {
  EditHistory history;
  LogIndex index = kJobId;
  for (const proto::RowEdit& edit : edits) history.RecordEdit(edit, ++index);
  return history.GetSnapshot();
}

TEST(ImportReplayTest, RefusesOnlyAnUpdateOfAFieldThatAnEarlierFilterTested) {
  const proto::RowEdit deletion = MakeFilterEdit(MakeEquality("a", 0));
  const proto::RowEdit update = MakeUpdate(1, {{"a", int64_t{0}}});
  EXPECT_THAT(
      CheckEditsAreReplayable(MakeJob(), MakeSnapshot({deletion, update})),
      IsError(absl::StatusCode::kAlreadyExists,
              "'a', which the update at snapshot_version "
              "12"));
  EXPECT_OK(CheckEditsAreReplayable(
      MakeJob(),
      MakeSnapshot(
          {update, deletion, MakeUpdate(1, {{"b", int64_t{0}}}),
           MakeFilterEdit(MakeEquality("b", 0), {{"b", int64_t{1}}})})));
}

TEST(ImportReplayTest, IgnoresTheEditsThatTheRowsCannotContain) {
  const EditSnapshot edits = MakeSnapshot({MakeFilterEdit(MakeEquality("a", 0)),
                                           MakeUpdate(1, {{"b", int64_t{0}}}),
                                           MakeUpdate(1, {{"a", int64_t{0}}})});
  proto::Job job = MakeJob(kJobId + 2);
  job.set_rows_precede_job(true);
  EXPECT_OK(CheckEditsAreReplayable(job, edits));
  job.set_job_id(kJobId + 4);
  EXPECT_FALSE(CheckEditsAreReplayable(job, edits).ok());
  job.set_restore_token("backup");
  EXPECT_OK(CheckEditsAreReplayable(job, edits));
}

class EditGenerator {
 public:
  explicit EditGenerator(uint64_t seed) : random_(seed) {}

  std::vector<proto::RowEdit> GenerateEdits() {
    std::vector<proto::RowEdit> edits(2 + random_.GenerateIndex(3));
    for (proto::RowEdit& edit : edits) {
      AttributeMap patch = {{GenerateField(), GenerateValue()}};
      if (random_.GenerateBool()) patch[GenerateField()] = GenerateValue();
      if (random_.GenerateBool()) {
        edit = MakeUpdate(random_.GenerateIndex(kRowCount), patch);
        continue;
      }
      if (random_.GenerateBool(0.3)) patch.clear();
      edit = MakeFilterEdit(GenerateFilter(), patch);
    }
    return edits;
  }

 private:
  std::string GenerateField() {
    return {static_cast<char>('a' + random_.GenerateIndex(3))};
  }

  int64_t GenerateValue() { return random_.GenerateBool() ? 1 : 0; }

  proto::Filter GenerateFilter() {
    const std::string field = GenerateField();
    if (random_.GenerateBool(0.6)) return MakeEquality(field, GenerateValue());
    proto::Filter filter;
    filter.set_kind(
        static_cast<proto::Filter::Kind>(1 + random_.GenerateIndex(3)));
    *filter.add_operands() = MakeEquality(field, GenerateValue());
    *filter.add_operands() = GenerateFilter();
    return filter;
  }

  Random random_;
};

// Has every combination of the values 0 and 1 of the attributes a, b and c.
RowBatch MakeRows() {
  RowBatch rows{.dimension = 1};
  for (RowId id = 0; id < kRowCount; ++id) {
    const auto bits = static_cast<int64_t>(id);
    rows.AppendRow(
        id, std::vector{1.0F},
        MakeRecord(
            {{"a", bits & 1}, {"b", (bits >> 1) & 1}, {"c", (bits >> 2) & 1}}));
  }
  return rows;
}

bool IsReplayRightAfterEachPrefix(std::vector<proto::RowEdit> edits) {
  const EditSnapshot all = MakeSnapshot(edits);
  const RowBatch expected = all.ApplyEdits(kJobId, MakeRows());
  for (; !edits.empty(); edits.pop_back()) {
    const RowBatch replayed = all.ApplyEdits(
        kJobId, MakeSnapshot(edits).ApplyEdits(kJobId, MakeRows()));
    if (replayed.ids != expected.ids ||
        replayed.attribute_records != expected.attribute_records) {
      return false;
    }
  }
  return true;
}

TEST(ImportReplayTest, AcceptedEditsHaveOneResultWheneverTheRowsWereRead) {
  constexpr uint64_t kSeedCount = 5000;
  uint64_t accepted_count = 0;
  uint64_t wrong_count = 0;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    const auto edits = EditGenerator(seed).GenerateEdits();
    const bool is_accepted =
        CheckEditsAreReplayable(MakeJob(), MakeSnapshot(edits)).ok();
    const bool is_right = IsReplayRightAfterEachPrefix(edits);
    ASSERT_TRUE(is_right || !is_accepted) << "seed=" << seed;
    accepted_count += is_accepted ? 1 : 0;
    wrong_count += is_right ? 0 : 1;
  }
  EXPECT_GT(accepted_count, kSeedCount / 4);
  EXPECT_GT(wrong_count, kSeedCount / 50);
}

}  // namespace
}  // namespace sivf
