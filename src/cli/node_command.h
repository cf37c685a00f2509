#pragma once

#include <CLI/App.hpp>

namespace sivf {

// Adds `sivf node recover`.
void AddNodeCommand(CLI::App& app);

}  // namespace sivf
