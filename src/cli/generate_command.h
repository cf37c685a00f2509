#pragma once

#include <CLI/App.hpp>

#include "datasets/synthetic_dataset.h"

namespace sivf {

// Adds --dataset, --dimension and --seed. `settings` must outlive the parsing
// of the command line.
void AddDatasetOptions(CLI::App& command, DatasetSettings& settings);

// Adds `sivf generate`, which writes rows of a synthetic dataset to a file.
void AddGenerateCommand(CLI::App& app);

}  // namespace sivf
