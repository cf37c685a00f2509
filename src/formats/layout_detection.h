#pragma once

#include "base/file_system.h"
#include "base/status.h"
#include "formats/array_layout.h"

namespace sivf {

// Read the header of a file, and check it against the file's size. The formats
// are those of VectorFile and IdFile.
absl::StatusOr<ArrayLayout> ReadVectorLayout(const Path& path);
absl::StatusOr<ArrayLayout> ReadIdLayout(const Path& path);

}  // namespace sivf
