#pragma once

#include <vector>

#include "base/file_system.h"
#include "base/status.h"

namespace sivf {

// Returns InvalidArgument unless the paths agree that `id_paths[i]` may belong
// to `vector_paths[i]`. Requires nonempty lists of equal size.
//
// A word or number in which the paths of both lists vary must be equal in each
// pair. If both lists vary in numbers, these must identify every pair. The
// first and last pairs are also compared with the files whose paths differ from
// theirs only in numbers.
absl::Status CheckShardOrder(const std::vector<Path>& vector_paths,
                             const std::vector<Path>& id_paths);

}  // namespace sivf
