// Serves openapi.json and the files of dashboard/, which the build embeds in
// the binary.

#pragma once

#include <string_view>

#include "api/http/routes.h"

namespace sivf {

// Returns the response with the file at `path` below src/api/, or a NotFound
// error.
ApiResponse MakeStaticFileResponse(std::string_view path);

}  // namespace sivf
