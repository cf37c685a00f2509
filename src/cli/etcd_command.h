#pragma once

#include <CLI/App.hpp>

namespace sivf {

// Adds `sivf etcd`.
void AddEtcdCommand(CLI::App& app);

}  // namespace sivf
