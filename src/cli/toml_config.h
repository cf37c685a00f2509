#pragma once

#include <CLI/App.hpp>

namespace sivf {

// Makes `app` read its configuration file with a complete TOML parser. CLI11's
// own refuses arrays of several lines and cuts a string at "#". Each table of
// the file holds the options of one subcommand.
void UseTomlConfig(CLI::App& app);

}  // namespace sivf
