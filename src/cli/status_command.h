#pragma once

#include "cli/command.h"

namespace sivf {

// Adds `sivf status`, which prints the state of a cluster.
void AddStatusCommand(CLI::App& app);

}  // namespace sivf
