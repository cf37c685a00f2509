#include "formats/shard_sets.h"

#include <algorithm>
#include <cstddef>
#include <filesystem>
#include <map>
#include <optional>
#include <regex>
#include <set>
#include <string>
#include <system_error>
#include <tuple>
#include <utility>

#include "absl/strings/ascii.h"

namespace sivf {
namespace {

struct Shard {
  // The directory, and the parts of the name around the index and the count.
  using SetKey = std::tuple<Path, std::string, std::string>;

  Path path;
  SetKey set_key;
  int index = 0;
  int count = 0;
  int index_width = 0;
  std::string count_text;  // As in "-of-00003".
};

std::optional<Shard> ParseShard(const Path& path) {
  // Hugging Face appends a hash of each shard's content to the count.
  static const std::regex pattern(
      "(|.*?[^0-9])([0-9]{1,9})([-_.]?of[-_.]?([0-9]{1,9}))(?![0-9])"
      "(?:-[0-9a-f]{8,})?(.*)",
      std::regex::icase);
  const std::string name = path.filename();
  std::smatch match;
  if (!std::regex_match(name, match, pattern)) return std::nullopt;
  Shard shard{.path = path,
              .set_key = {path.parent_path(), match[1], match[5]},
              .index = std::stoi(match[2]),
              .count = std::stoi(match[4]),
              .index_width = static_cast<int>(match[2].length()),
              .count_text = match[3]};
  if (shard.index > shard.count) return std::nullopt;
  return shard;
}

// Returns the shards among `paths` and their ancestors, except those that all
// paths share.
std::vector<Shard> ListNamedShards(const std::vector<Path>& paths) {
  std::map<Path, size_t> path_counts;
  for (const Path& path : paths) {
    std::error_code ignored;
    for (Path entry =
             std::filesystem::absolute(path, ignored).lexically_normal();
         entry.has_relative_path(); entry = entry.parent_path()) {
      ++path_counts[entry];
    }
  }
  std::vector<Shard> shards;
  for (const auto& [entry, path_count] : path_counts) {
    if (path_count == paths.size()) continue;
    if (auto shard = ParseShard(entry)) shards.push_back(*std::move(shard));
  }
  return shards;
}

std::string RemoveDigits(const Path& path) {
  std::string name = path.filename();
  std::erase_if(name, absl::ascii_isdigit);
  return name;
}

// A failed writer leaves a shard's directory without its file, which a glob
// then omits. `file_kinds` are results of RemoveDigits.
bool HasData(const Path& path, const std::set<std::string>& file_kinds) {
  std::error_code error;
  if (!std::filesystem::is_directory(path, error)) return true;
  for (std::filesystem::recursive_directory_iterator entry(path, error), end;
       !error && entry != end; entry.increment(error)) {
    if (file_kinds.contains(RemoveDigits(entry->path()))) return true;
  }
  return false;
}

// Adds the shards of the same sets that exist beside `shards`, those of
// `paths`.
void AddSiblings(const std::vector<Path>& paths, std::vector<Shard>& shards) {
  std::set<std::string> file_kinds;
  for (const Path& path : paths) file_kinds.insert(RemoveDigits(path));
  std::set<std::pair<Shard::SetKey, int>> sets;
  std::set<Path> directories;
  for (const Shard& shard : shards) {
    sets.emplace(shard.set_key, shard.count);
    directories.insert(shard.path.parent_path());
  }
  for (const Path& directory : directories) {
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory, error), end;
         !error && entry != end; entry.increment(error)) {
      std::optional<Shard> shard = ParseShard(entry->path());
      if (shard.has_value() && sets.contains({shard->set_key, shard->count}) &&
          HasData(shard->path, file_kinds)) {
        shards.push_back(*std::move(shard));
      }
    }
  }
}

absl::Status CheckNoMixedSets(const std::vector<Shard>& shards) {
  std::map<Shard::SetKey, std::map<int, const Shard*>> sets;
  for (const Shard& shard : shards) {
    std::map<int, const Shard*>& set = sets[shard.set_key];
    const Shard* other = set.empty() ? &shard : set.begin()->second;
    if (other->count == shard.count) {
      other = set.emplace(shard.index, &shard).first->second;
    }
    if (other == &shard) continue;
    return absl::InvalidArgumentError(absl::StrFormat(
        "%s and %s belong to different sets of shards, so rows may be imported "
        "twice; remove the outdated set, or name the files of one set",
        shard.path.native(), other->path.native()));
  }
  return absl::OkStatus();
}

// Shards with one count, by index.
using ShardSet = std::multimap<int, const Shard*>;

// Returns the first index that occurs less often than another. Indexes start at
// 0 or 1.
std::optional<int> FindMissingIndex(const ShardSet& set) {
  const int count = set.begin()->second->count;
  size_t expected_count = 0;
  for (auto entry = set.begin(); entry != set.end();
       entry = set.upper_bound(entry->first)) {
    expected_count = std::max(expected_count, set.count(entry->first));
  }
  const int first_index = !set.contains(0) && set.contains(count) ? 1 : 0;
  for (int index = first_index; index < first_index + count; ++index) {
    if (set.count(index) < expected_count) return index;
  }
  return std::nullopt;
}

// Returns the letters of a shard's name, without its extension and hash.
std::string GetLetters(const Shard& shard) {
  const auto& [directory, prefix, suffix] = shard.set_key;
  std::string letters = prefix + suffix.substr(0, suffix.rfind('.'));
  std::erase_if(letters, [](unsigned char character) {
    return absl::ascii_isdigit(character) || absl::ascii_ispunct(character);
  });
  return letters;
}

absl::Status CheckNoMissingShard(const std::vector<Shard>& shards) {
  std::map<std::pair<Shard::SetKey, int>, ShardSet> sets;
  for (const Shard& shard : shards) {
    ShardSet& set = sets[{shard.set_key, shard.count}];
    if (!set.contains(shard.index)) set.emplace(shard.index, &shard);
  }
  // A set may span directories, or its names may differ in further numbers,
  // such as a time.
  std::map<std::pair<std::string, int>, ShardSet> incomplete_sets;
  for (const auto& [key, set] : sets) {
    if (!FindMissingIndex(set).has_value()) continue;
    incomplete_sets[{GetLetters(*set.begin()->second), key.second}].insert(
        set.begin(), set.end());
  }
  for (const auto& [key, set] : incomplete_sets) {
    const std::optional<int> index = FindMissingIndex(set);
    if (!index.has_value()) continue;
    for (const auto& [shard_index, shard] : set) {
      if (sets.at({shard->set_key, shard->count}).contains(*index)) continue;
      return absl::InvalidArgumentError(absl::StrFormat(
          "the shard %s%0*d%s is missing beside %s; add it, or pass "
          "--allow-missing-shards to import the others",
          std::get<1>(shard->set_key), shard->index_width, *index,
          shard->count_text, shard->path.native()));
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status CheckShardSets(const std::vector<Path>& paths,
                            bool allows_missing_shards) {
  std::vector<Shard> shards = ListNamedShards(paths);
  SIVF_RETURN_IF_ERROR(CheckNoMixedSets(shards));
  if (allows_missing_shards) return absl::OkStatus();
  AddSiblings(paths, shards);
  return CheckNoMissingShard(shards);
}

}  // namespace sivf
