#pragma once

#include <CLI/App.hpp>

namespace sivf {

// Adds `drain`, `remove` and `activate` to the subcommand `node`.
void AddDrainCommands(CLI::App& node);

}  // namespace sivf
