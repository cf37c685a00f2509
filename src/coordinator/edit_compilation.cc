#include "coordinator/edit_compilation.h"

#include <string>

#include "attributes/patch.h"

namespace sivf {

absl::StatusOr<proto::RowEdit> CompileEdit(const AttributeSchema& schema,
                                           const EditRequest& request) {
  proto::RowEdit edit;
  edit.mutable_ids()->Add(request.ids.begin(), request.ids.end());
  if (request.filter.has_value()) {
    SIVF_ASSIGN_OR_RETURN(*edit.mutable_filter(),
                          CompileFilter(schema, *request.filter));
  }
  for (size_t index = 0; index < request.patches.size(); ++index) {
    std::string& patch = *edit.add_patches() = request.patches[index];
    const absl::Status status = NormalizePatch(schema, patch);
    if (status.ok()) continue;
    return absl::InvalidArgumentError(absl::StrFormat(
        "%sattributes%s",
        edit.has_filter() ? "" : absl::StrFormat("rows[%d].", index),
        GetMessage(status)));
  }
  return edit;
}

}  // namespace sivf
