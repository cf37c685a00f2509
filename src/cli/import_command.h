#pragma once

#include "cli/command.h"

namespace sivf {

// Adds `sivf import`, which builds segments from vector files.
void AddImportCommand(CLI::App& app);

}  // namespace sivf
