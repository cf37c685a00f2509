#pragma once

#include "attributes/schema.h"
#include "service/service.h"
#include "sivf/command.pb.h"

namespace sivf {

// Returns InvalidArgument, naming the request's field, if the filter or a patch
// does not suit `schema`.
absl::StatusOr<proto::RowEdit> CompileEdit(const AttributeSchema& schema,
                                           const EditRequest& request);

}  // namespace sivf
