#pragma once

#include <CLI/App.hpp>

namespace sivf {

// Adds `serve`, which runs one node in the foreground.
void AddServeCommand(CLI::App& app);

}  // namespace sivf
