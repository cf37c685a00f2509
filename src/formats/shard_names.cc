#include "formats/shard_names.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <regex>
#include <string>
#include <utility>

#include "absl/strings/ascii.h"

namespace sivf {
namespace {

using Tokens = std::vector<std::string>;

// Returns the words and the numbers without leading zeros. Omits the extension,
// and the shard count in a name such as train-00001-of-00002.
Tokens SplitPath(Path path) {
  static const std::regex pattern("[-_]of[-_][0-9]+|([a-z]+)|0*([0-9]+)");
  const std::string text =
      absl::AsciiStrToLower(path.replace_extension().native());
  Tokens tokens;
  for (std::sregex_iterator match(text.begin(), text.end(), pattern), end;
       match != end; ++match) {
    std::string token = match->str(1) + match->str(2);
    if (!token.empty()) tokens.push_back(std::move(token));
  }
  return tokens;
}

std::vector<Tokens> ListShards(const std::vector<Path>& paths) {
  std::vector<Tokens> shards;
  Tokens common_tokens;
  for (const Path& path : paths) {
    Tokens sorted_tokens = shards.emplace_back(SplitPath(path));
    std::ranges::sort(sorted_tokens);
    if (shards.size() == 1) common_tokens = sorted_tokens;
    std::ranges::set_intersection(std::exchange(common_tokens, {}),
                                  sorted_tokens,
                                  std::back_inserter(common_tokens));
  }
  for (Tokens& shard : shards) {
    for (const std::string& token : common_tokens) {
      shard.erase(std::ranges::find(shard, token));
    }
  }
  return shards;
}

}  // namespace

absl::Status CheckShardOrder(const std::vector<Path>& vector_paths,
                             const std::vector<Path>& id_paths) {
  const std::vector<Tokens> vector_shards = ListShards(vector_paths);
  const std::vector<Tokens> id_shards = ListShards(id_paths);
  std::map<Tokens, size_t> vector_indexes;
  for (size_t i = 0; i < vector_shards.size(); ++i) {
    if (!vector_shards[i].empty()) vector_indexes.emplace(vector_shards[i], i);
  }
  for (size_t i = 0; i < id_shards.size(); ++i) {
    const auto match = vector_indexes.find(id_shards[i]);
    if (id_shards[i] == vector_shards[i] || match == vector_indexes.end()) {
      continue;
    }
    return absl::InvalidArgumentError(absl::StrFormat(
        "%s is given for %s, but its name matches %s; give the ID files in the "
        "order of the vector files",
        id_paths[i].native(), vector_paths[i].native(),
        vector_paths[match->second].native()));
  }
  return absl::OkStatus();
}

}  // namespace sivf
