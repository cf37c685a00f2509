#pragma once

#include <vector>

#include "base/file_system.h"
#include "base/status.h"

namespace sivf {

// Returns InvalidArgument if names such as train-00001-of-00003, of `paths` or
// of the directories in which they differ, mix two sets of shards or lack a
// shard. One path may name any shard. Several may omit only shards that exist,
// since a shell's glob omits those that do not.
absl::Status CheckShardSets(const std::vector<Path>& paths,
                            bool allows_missing_shards);

}  // namespace sivf
