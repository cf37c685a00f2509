#pragma once

#include <CLI/App.hpp>

namespace sivf {

// Adds `sivf recall`.
void AddRecallCommand(CLI::App& app);

}  // namespace sivf
