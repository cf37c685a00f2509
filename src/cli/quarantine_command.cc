#include "cli/quarantine_command.h"

#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>
#include <memory>

#include "api/http/response_encoding.h"
#include "cli/terminal.h"
#include "client/json_fields.h"
#include "client/quarantine_export.h"
#include "coordinator/admin/quarantine_description.h"

namespace sivf {
namespace {

namespace json = boost::json;

struct QuarantineArguments {
  std::vector<std::string> data_directories;
  std::string entry_name;
  std::string output_directory;
  bool allows_partial = false;
  bool prints_json = false;
};

absl::Status ListEntries(const QuarantineArguments& arguments) {
  FileSystem& file_system = GetPosixFileSystem();
  std::vector<std::pair<std::string, json::array>> quarantines;
  json::object output;
  std::vector<std::vector<std::string>> stored_table = {
      {"DIRECTORY", "ENTRY", "COLLECTION"}};
  for (const std::string& directory : arguments.data_directories) {
    // A mistyped directory must not look like one without entries.
    SIVF_RETURN_IF_ERROR(AddContext(
        file_system.GetFileVersion(Path(directory) / "node_id").status(),
        "--data-dir is not the directory of a node"));
    const Quarantine quarantine(file_system, directory);
    SIVF_ASSIGN_OR_RETURN(const auto entries, quarantine.ListEntries());
    SIVF_ASSIGN_OR_RETURN(
        output[directory],
        ParseResponseBody(EncodeQuarantine(DescribeQuarantine(entries))));
    quarantines.emplace_back(directory,
                             GetArrayField(output[directory], "quarantine"));
    json::array& stored =
        output[directory].as_object()["stored_collections"].emplace_array();
    for (const QuarantineEntry& entry : quarantine.ListStoredCollections()) {
      const std::string& name = entry.record.collection().name();
      stored.push_back(
          json::object{{"name", entry.name}, {"collection", name}});
      stored_table.push_back({directory, entry.name, name});
    }
  }
  const std::string table = FormatQuarantines("DIRECTORY", quarantines);
  if (arguments.prints_json) {
    absl::PrintF("%s\n", json::serialize(output));
  } else {
    absl::PrintF("%s", table.empty() ? "No quarantine entries.\n" : table);
    if (stored_table.size() > 1) {
      absl::PrintF(
          "\nThese files were not set aside. If their node was given up, they "
          "may be "
          "the only copy of some rows, and `export` accepts them too:\n%s",
          FormatTable(stored_table));
    }
  }
  return absl::OkStatus();
}

absl::Status ExportEntry(const QuarantineArguments& arguments) {
  SIVF_ASSIGN_OR_RETURN(
      const ExportSummary summary,
      ExportQuarantineEntry(GetPosixFileSystem(),
                            {{arguments.data_directories.begin(),
                              arguments.data_directories.end()},
                             arguments.entry_name,
                             arguments.output_directory,
                             arguments.allows_partial}));
  const BackupSummary& backup = summary.backup;
  if (arguments.prints_json) {
    absl::PrintF("%s\n", json::serialize(json::object{
                             {"collection", backup.collection_name},
                             {"snapshot_version", backup.snapshot_version},
                             {"row_count", backup.row_count},
                             {"missing", json::value_from(summary.missing)}}));
    return absl::OkStatus();
  }
  absl::PrintF("Exported %d rows of %s at snapshot_version %s.\n",
               backup.row_count, backup.collection_name,
               backup.snapshot_version);
  for (const std::string& missing : summary.missing) {
    absl::PrintF("The export lacks %s.\n", missing);
  }
  return absl::OkStatus();
}

absl::Status DeleteEntry(const QuarantineArguments& arguments) {
  absl::Status status;
  for (const std::string& directory : arguments.data_directories) {
    const Quarantine quarantine(GetPosixFileSystem(), directory);
    const auto entry = quarantine.GetEntry(arguments.entry_name);
    if (entry.ok()) return quarantine.RemoveEntry(entry->name);
    status.Update(entry.status());
  }
  return status;
}

}  // namespace

void AddQuarantineCommand(CLI::App& app) {
  const auto arguments = std::make_shared<QuarantineArguments>();
  CLI::App& parent = *app.add_subcommand(
      "quarantine",
      "List, export or delete the files that a node has set aside");
  parent.require_subcommand(1);
  const auto add_command = [&](const char* name, const char* description,
                               auto action) {
    CLI::App* command = parent.add_subcommand(name, description);
    command
        ->add_option("--data-dir", arguments->data_directories,
                     "A node's directory; repeat for several")
        ->type_name("DIRECTORY")
        ->allow_extra_args(false)
        ->required();
    SetCommandAction(*command, [=] { return action(*arguments); });
    return command;
  };
  CLI::App* list = add_command("list", "List the entries", ListEntries);
  CLI::App* exporter = add_command(
      "export", "Write an entry as a backup for `sivf restore`", ExportEntry);
  CLI::App* deleter = add_command("delete", "Delete an entry", DeleteEntry);
  for (CLI::App* command : {exporter, deleter}) {
    command->add_option("ENTRY", arguments->entry_name, "As `list` prints it")
        ->required();
  }
  for (CLI::App* command : {list, exporter}) {
    command->add_flag("--json", arguments->prints_json,
                      "Print the result as JSON");
  }
  exporter
      ->add_option("DIRECTORY", arguments->output_directory,
                   "An empty or new directory")
      ->required();
  exporter->add_flag("--allow-partial", arguments->allows_partial,
                     "Write the backup even if it lacks something");
}

std::string FormatQuarantines(
    const std::string& owner_heading,
    const std::vector<std::pair<std::string, json::array>>& quarantines) {
  std::vector<std::vector<std::string>> table = {
      {owner_heading, "QUARANTINE ENTRY", "COLLECTION", "CAUSE", "LOG", "BYTES",
       "SET ASIDE", "EXPIRES"}};
  for (const auto& [owner, entries] : quarantines) {
    for (const json::value& entry : entries) {
      const std::string expiry_time = GetStringField(entry, "expiry_time");
      table.push_back({owner, GetStringField(entry, "name"),
                       GetStringField(entry, "collection"),
                       GetStringField(entry, "cause"),
                       GetBoolField(entry, "has_log") ? "yes" : "no",
                       std::to_string(GetCountField(entry, "byte_count")),
                       GetStringField(entry, "creation_time"),
                       expiry_time.empty() ? "never" : expiry_time});
    }
  }
  return table.size() == 1 ? "" : FormatTable(table);
}

}  // namespace sivf
