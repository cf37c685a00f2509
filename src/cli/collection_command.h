#pragma once

#include "cli/command.h"

namespace sivf {

// Adds `collection create`, `collection list` and `collection delete`.
void AddCollectionCommand(CLI::App& app);

}  // namespace sivf
