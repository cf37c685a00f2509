#pragma once

#include "cli/command.h"

namespace sivf {

void AddCountCommand(CLI::App& app);
void AddScanCommand(CLI::App& app);

}  // namespace sivf
