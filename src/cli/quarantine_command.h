#pragma once

#include <boost/json/value.hpp>
#include <string>
#include <utility>
#include <vector>

#include "cli/command.h"

namespace sivf {

void AddQuarantineCommand(CLI::App& app);

// Returns a table of the entries of each node or data directory, which are the
// field "quarantine" of GET /v1/cluster. Returns "" if there are none.
std::string FormatQuarantines(
    const std::string& owner_heading,
    const std::vector<std::pair<std::string, boost::json::array>>& quarantines);

}  // namespace sivf
