#pragma once

#include <string_view>

namespace sivf {

// Returns the contents of openapi.json, which the build embeds.
std::string_view GetOpenApiDocument();

}  // namespace sivf
