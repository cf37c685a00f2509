#pragma once

#include "cli/command.h"

namespace sivf {

void AddJobsCommand(CLI::App& app);

}  // namespace sivf
