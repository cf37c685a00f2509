#pragma once

#include "cli/command.h"

namespace sivf {

// Adds `sivf backup`, which writes a snapshot of a collection to a directory.
// With `is_output_closed`, it refuses to write a stream.
void AddBackupCommand(CLI::App& app, bool is_output_closed);

// Adds `sivf restore`, which creates a collection from such a directory.
void AddRestoreCommand(CLI::App& app);

}  // namespace sivf
