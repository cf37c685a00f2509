#pragma once

#include <CLI/App.hpp>

#include "base/file_system.h"

namespace sivf {

// Adds `sivf credentials`.
void AddCredentialsCommand(CLI::App& app);

// Prints the options with which a client uses a cluster's credentials.
void PrintClientOptions(const Path& credentials_directory);

}  // namespace sivf
