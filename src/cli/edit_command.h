#pragma once

#include "cli/command.h"

namespace sivf {

void AddUpdateCommand(CLI::App& app);
void AddDeleteCommand(CLI::App& app);

}  // namespace sivf
