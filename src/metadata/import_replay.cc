#include "metadata/import_replay.h"

#include <optional>
#include <string_view>

#include "absl/container/flat_hash_set.h"
#include "attributes/record.h"
#include "metadata/import_edits.h"

namespace sivf {
namespace {

using NameSet = absl::flat_hash_set<std::string_view>;

void AddFilterFields(const proto::Filter& filter, NameSet& fields) {
  if (filter.kind() == proto::Filter::COMPARISON) fields.insert(filter.field());
  for (const proto::Filter& operand : filter.operands()) {
    AddFilterFields(operand, fields);
  }
}

std::optional<std::string_view> FindUpdatedField(const proto::RowEdit& edit,
                                                 const NameSet& fields) {
  if (fields.empty()) return std::nullopt;
  for (std::string_view patch : edit.patches()) {
    while (const std::optional<Attribute> attribute = TakeAttribute(patch)) {
      if (fields.contains(attribute->name)) return attribute->name;
    }
  }
  return std::nullopt;
}

// Such an edit may update a field of its own filter: a row that already has the
// new value keeps it, whether or not it matches again.
bool UpdatesOneAttribute(const proto::RowEdit& edit) {
  if (edit.patches_size() != 1) return false;
  std::string_view patch = edit.patches(0);
  return TakeAttribute(patch).has_value() && patch.empty();
}

}  // namespace

absl::Status CheckEditsAreReplayable(const proto::Job& job,
                                     const EditSnapshot& edits) {
  if (!job.has_import_record() || !job.restore_token().empty()) {
    return absl::OkStatus();
  }
  NameSet filter_fields;
  for (const LoggedEdit& logged : edits.GetEditsAfter(GetRankIndex(job))) {
    if (job.rows_precede_job() && logged.index > job.job_id()) break;
    const proto::RowEdit& edit = *logged.edit;
    std::optional<std::string_view> field =
        FindUpdatedField(edit, filter_fields);
    if (!field.has_value() && edit.has_filter()) {
      AddFilterFields(edit.filter(), filter_fields);
      if (!UpdatesOneAttribute(edit)) {
        field = FindUpdatedField(edit, filter_fields);
      }
    }
    if (!field.has_value()) continue;
    return absl::AlreadyExistsError(absl::StrFormat(
        "since the import was opened, a write by filter has tested the "
        "attribute '%s', which the update at snapshot_version %d then changed; "
        "on rows that were read after that update, the filter would select the "
        "wrong ones; open a new import, read its source again, and meanwhile "
        "write by ids instead of such filters",
        *field, logged.index));
  }
  return absl::OkStatus();
}

}  // namespace sivf
