#pragma once

#include "cli/command.h"

namespace sivf {

void AddAliasCommand(CLI::App& app);

}  // namespace sivf
