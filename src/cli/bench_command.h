#pragma once

#include "cli/command.h"

namespace sivf {

// Adds `sivf bench`, which measures and checks searches under writes.
void AddBenchCommand(CLI::App& app);

}  // namespace sivf
