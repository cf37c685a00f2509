#pragma once

#include "cli/command.h"

namespace sivf {

// Adds `sivf backup`, which writes a snapshot of a collection to a directory.
void AddBackupCommand(CLI::App& app);

// Adds `sivf restore`, which creates a collection from such a directory.
void AddRestoreCommand(CLI::App& app);

}  // namespace sivf
