#pragma once

#include <CLI/App.hpp>

namespace sivf {

// Adds `sivf retrain`.
void AddRetrainCommand(CLI::App& app);

}  // namespace sivf
