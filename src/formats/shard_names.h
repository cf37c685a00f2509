#pragma once

#include <vector>

#include "base/file_system.h"
#include "base/status.h"

namespace sivf {

// Returns InvalidArgument if the path of an ID file names the shard of a vector
// file at another position. A path's shard consists of the numbers and words
// that not all paths of its list have. Requires lists of equal size.
absl::Status CheckShardOrder(const std::vector<Path>& vector_paths,
                             const std::vector<Path>& id_paths);

}  // namespace sivf
