#pragma once

#include "cli/command.h"

namespace sivf {

// Adds `sivf search`, which prints the nearest rows of a query.
void AddSearchCommand(CLI::App& app);

}  // namespace sivf
