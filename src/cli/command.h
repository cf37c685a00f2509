// What all subcommands share. Each subcommand has a file x_command.cc that
// defines `void AddXCommand(CLI::App& app)`, which main.cc calls.

#pragma once

#include <CLI/App.hpp>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "base/status.h"
#include "cluster/credentials.h"
#include "rpc/endpoint.h"

namespace sivf {

// Runs `action` if the command line selects `command` and is valid. If `action`
// fails, the process prints "error: <message>" and exits with status 1.
void SetCommandAction(CLI::App& command, std::function<absl::Status()> action);

// The options of every subcommand that calls a cluster.
struct ClientOptions {
  ClusterEndpoints endpoints;
  bool prints_json = false;
};

// Adds --endpoint (required, repeatable), --json and the options for
// credentials. `options` must outlive the parsing of the command line.
void AddClientOptions(CLI::App& command, ClientOptions& options);

// Adds the required option --collection.
void AddCollectionOption(CLI::App& command, std::string& name);

// Adds --credentials-dir and --insecure to a subcommand that listens.
void AddSecurityOptions(CLI::App& command, SecurityOptions& options);

// Makes each option of `command` and its subcommands whose name or type name is
// FILE or DIRECTORY refuse a URL, which would otherwise name a local path.
void RefuseUrlsAsPaths(CLI::App& command);

// Returns InvalidArgument unless `value`, of the option `name`, is UTF-8, which
// protobuf requires of a string that it parses.
absl::Status ValidateUtf8(std::string_view name, const std::string& value);

// Adds an option whose value is a decimal integer in [`min`, `max`]. CLI11's
// own conversion would read "010" as 8, and accept -1 and overflow as unsigned.
CLI::Option* AddIntegerOption(CLI::App& command, const std::string& name,
                              std::function<void(uint64_t)> set_value,
                              uint64_t min, uint64_t max,
                              const std::string& description);
CLI::Option* AddIntegerOption(CLI::App& command, const std::string& name,
                              std::optional<uint64_t>& value, uint64_t min,
                              uint64_t max, const std::string& description);

}  // namespace sivf
