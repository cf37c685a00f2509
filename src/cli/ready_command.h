#pragma once

#include <CLI/App.hpp>

namespace sivf {

// Adds `sivf ready`.
void AddReadyCommand(CLI::App& app);

}  // namespace sivf
