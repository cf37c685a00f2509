#pragma once

#include <CLI/App.hpp>

namespace sivf {

// `sivf up` and `sivf down` start and stop a cluster on this machine.
void AddUpCommand(CLI::App& app);
void AddDownCommand(CLI::App& app);

}  // namespace sivf
