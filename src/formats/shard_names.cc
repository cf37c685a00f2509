#include "formats/shard_names.h"

#include <algorithm>
#include <array>
#include <filesystem>
#include <iterator>
#include <map>
#include <regex>
#include <set>
#include <string>
#include <string_view>
#include <system_error>
#include <utility>

#include "absl/strings/ascii.h"

namespace sivf {
namespace {

// A word, or a number without leading zeros, that not all paths of a list have.
struct Column {
  // The word that precedes a number.
  std::string label;
  std::vector<std::string> values;  // One per path; empty where absent.
};

Path MakeAbsolute(const Path& path) {
  std::error_code ignored;
  return std::filesystem::absolute(path, ignored).lexically_normal();
}

constexpr std::string_view kUuidPattern =
    "[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}";
constexpr std::string_view kHashPattern =
    "(?=[0-9a-f]*[0-9][a-f])[0-9a-f]{6,}(?![a-z0-9])";

// Removes the digits that are no shard number: the count in
// train-00001-of-00002, UUIDs and hashes.
std::string NormalizeName(const std::string& name) {
  static const std::regex pattern(absl::StrFormat(
      "[-_]of[-_][0-9]+|[-_.]?%s|[-_.]%s", kUuidPattern, kHashPattern));
  return std::regex_replace(absl::AsciiStrToLower(name), pattern, "");
}

std::string RemoveExtension(Path path) {
  return path.replace_extension().native();
}

// Returns the first two groups of each match in `text`.
std::vector<std::pair<std::string, std::string>> FindTokens(
    const std::string& text, const std::regex& pattern) {
  std::vector<std::pair<std::string, std::string>> tokens;
  for (std::sregex_iterator match(text.begin(), text.end(), pattern), end;
       match != end; ++match) {
    tokens.emplace_back(match->str(1), match->str(2));
  }
  return tokens;
}

bool IsConstant(const Column& column) {
  return std::ranges::equal(column.values.begin() + 1, column.values.end(),
                            column.values.begin(), column.values.end() - 1);
}

// Returns the varying numbers by position, the last first.
std::vector<Column> ListNumberColumns(const std::vector<Path>& paths) {
  static const std::regex pattern("([a-z]*)[-_.=/ ]?0*([0-9]+)");
  std::vector<Column> columns;
  for (size_t row = 0; row < paths.size(); ++row) {
    auto numbers =
        FindTokens(NormalizeName(RemoveExtension(paths[row])), pattern);
    std::ranges::reverse(numbers);
    for (size_t i = 0; i < numbers.size(); ++i) {
      if (i == columns.size()) {
        columns.push_back(
            {numbers[i].first, std::vector<std::string>(paths.size())});
      }
      columns[i].values[row] = numbers[i].second;
    }
  }
  std::erase_if(columns, IsConstant);
  // A word before several numbers, as in part_0_1, labels none of them.
  for (size_t i = columns.size(); i > 1; --i) {
    if (columns[i - 2].label.empty()) columns[i - 1].label.clear();
  }
  return columns;
}

// A UUID or a hash counts as one word.
std::map<std::string, Column> ListWordColumns(const std::vector<Path>& paths) {
  static const std::regex word_pattern("([a-z]+)");
  static const std::regex hash_pattern(
      absl::StrFormat("(%s|%s)", kUuidPattern, kHashPattern));
  std::map<std::string, Column> columns;
  for (size_t row = 0; row < paths.size(); ++row) {
    const std::string name = absl::AsciiStrToLower(RemoveExtension(paths[row]));
    auto tokens = FindTokens(NormalizeName(name), word_pattern);
    std::ranges::move(FindTokens(name, hash_pattern),
                      std::back_inserter(tokens));
    for (const auto& token : tokens) {
      Column& column = columns[token.first];
      column.values.resize(paths.size());
      column.values[row] = token.first;
    }
  }
  std::erase_if(columns,
                [](const auto& entry) { return IsConstant(entry.second); });
  return columns;
}

// What the corresponding columns of two lists say about each path's shard.
struct ShardKeys {
  explicit ShardKeys(size_t count) : of_vectors(count), of_ids(count) {}

  void AddColumns(const Column& vector_column, const Column& id_column) {
    for (size_t row = 0; row < of_vectors.size(); ++row) {
      of_vectors[row].push_back(vector_column.values[row]);
      of_ids[row].push_back(id_column.values[row]);
    }
  }

  std::vector<std::vector<std::string>> of_vectors;
  std::vector<std::vector<std::string>> of_ids;
};

std::vector<std::string> SortNumbers(std::vector<std::string> numbers) {
  std::ranges::sort(numbers, {}, [](std::string_view number) {
    return std::pair(number.size(), number);
  });
  return numbers;
}

// Moves the corresponding columns to `keys`: those with the same values in any
// order.
void MatchColumns(std::vector<Column>& vector_columns,
                  std::vector<Column>& id_columns, bool requires_equal_label,
                  ShardKeys& keys) {
  for (auto column = vector_columns.begin(); column != vector_columns.end();) {
    const auto match =
        std::ranges::find_if(id_columns, [&](const Column& id_column) {
          const bool has_equal_label =
              !column->label.empty() && column->label == id_column.label;
          return (has_equal_label || !requires_equal_label) &&
                 SortNumbers(column->values) == SortNumbers(id_column.values);
        });
    if (match == id_columns.end()) {
      ++column;
      continue;
    }
    keys.AddColumns(*column, *match);
    id_columns.erase(match);
    column = vector_columns.erase(column);
  }
}

// Replaces each number by the column's least and the number's rank, so that the
// row offsets 0, 1000 equal the indexes 0, 1.
void ConvertToRanks(Column& column) {
  const std::vector<std::string> numbers = SortNumbers(column.values);
  std::map<std::string, size_t> ranks;
  for (const std::string& number : numbers) ranks.emplace(number, ranks.size());
  for (std::string& value : column.values) {
    value = absl::StrFormat("%s+%d", numbers.front(), ranks[value]);
  }
}

void AddNumberColumns(std::vector<Column> vector_columns,
                      std::vector<Column> id_columns, ShardKeys& keys) {
  MatchColumns(vector_columns, id_columns, /*requires_equal_label=*/true, keys);
  MatchColumns(vector_columns, id_columns, /*requires_equal_label=*/false,
               keys);
  std::ranges::for_each(vector_columns, ConvertToRanks);
  std::ranges::for_each(id_columns, ConvertToRanks);
  MatchColumns(vector_columns, id_columns, /*requires_equal_label=*/false,
               keys);
}

// Returns whether the numbers of each pair are equal by position, although some
// number has no label that both lists share.
bool MatchesOnlyByPosition(const std::vector<Column>& vector_columns,
                           const std::vector<Column>& id_columns) {
  const bool are_labels_shared =
      std::ranges::none_of(vector_columns, &std::string::empty,
                           &Column::label) &&
      std::ranges::is_permutation(vector_columns, id_columns, {},
                                  &Column::label, &Column::label);
  return !are_labels_shared &&
         std::ranges::equal(vector_columns, id_columns, {}, &Column::values,
                            &Column::values);
}

// Returns `path`, followed by the files whose paths below `root` differ from it
// only in numbers. A version such as v2 is no such number.
std::vector<Path> ListSiblings(const Path& root, const Path& path) {
  const auto remove_numbers = [](const Path& name) {
    static const std::regex pattern("((?:^|[^a-z0-9])v[0-9]+)|[0-9]+");
    return std::regex_replace(NormalizeName(name.native()), pattern, "$1#");
  };
  std::vector<Path> siblings = {root};
  for (const Path& name : path.lexically_relative(root)) {
    const std::string expected_name = remove_numbers(name);
    for (const Path& directory : std::exchange(siblings, {})) {
      std::error_code error;
      for (std::filesystem::directory_iterator entry(directory, error), end;
           !error && entry != end; entry.increment(error)) {
        if (remove_numbers(entry->path().filename()) == expected_name) {
          siblings.push_back(entry->path());
        }
      }
    }
  }
  std::erase(siblings, path);
  siblings.insert(siblings.begin(), path);
  return siblings;
}

using Numbers = std::vector<std::string>;

// Returns the varying numbers of each path. Any number in the name of a single
// file may be its shard.
std::vector<Numbers> ListShardNumbers(const std::vector<Path>& siblings) {
  const std::vector<Column> columns =
      siblings.size() > 1 ? ListNumberColumns(siblings)
                          : ListNumberColumns({siblings[0].filename(), ""});
  std::vector<Numbers> shards(siblings.size());
  for (const Column& column : columns) {
    for (size_t row = 0; row < shards.size(); ++row) {
      shards[row].push_back(column.values[row]);
    }
  }
  return shards;
}

// Unless `is_exact`, the order of the numbers may differ, and one name may have
// further numbers, such as a time.
bool IsSameShard(Numbers left, Numbers right, bool is_exact) {
  if (left.empty() || right.empty()) return false;
  if (is_exact) return left == right;
  std::ranges::sort(left);
  std::ranges::sort(right);
  return std::ranges::includes(left, right) ||
         std::ranges::includes(right, left);
}

// If `is_exact`, only the files of the same directory are siblings.
absl::Status CheckNoBetterSibling(const Path& vector_path, const Path& id_path,
                                  bool is_exact) {
  const std::array paths = {MakeAbsolute(vector_path), MakeAbsolute(id_path)};
  Path root = paths[0].parent_path();
  while (root.has_relative_path() &&
         *paths[1].lexically_relative(root).begin() == "..") {
    root = root.parent_path();
  }
  const std::array siblings = {
      ListSiblings(is_exact ? paths[0].parent_path() : root, paths[0]),
      ListSiblings(is_exact ? paths[1].parent_path() : root, paths[1])};
  const std::array shards = {ListShardNumbers(siblings[0]),
                             ListShardNumbers(siblings[1])};
  if (IsSameShard(shards[0][0], shards[1][0], is_exact))
    return absl::OkStatus();
  for (const size_t side : {0, 1}) {
    for (size_t i = 1; i < siblings[side].size(); ++i) {
      // NumPy names the arrays of one archive arr_0.npy and arr_1.npy.
      if (siblings[side][i] == paths[1 - side] ||
          !IsSameShard(shards[side][i], shards[1 - side][0], is_exact))
        continue;
      return absl::InvalidArgumentError(absl::StrFormat(
          "%s is given for %s, but the name of %s matches %s; give the two "
          "files of one shard",
          id_path.native(), vector_path.native(),
          (side == 0 ? id_path : vector_path).native(),
          siblings[side][i].native()));
    }
  }
  return absl::OkStatus();
}

// A shell's glob puts 10 before 2, whereas it lists unnumbered shards in their
// true order.
absl::Status CheckNoTextOrder(const std::vector<Path>& paths,
                              const std::vector<Column>& number_columns) {
  for (size_t row = 1; row < paths.size(); ++row) {
    // A word that differs before the numbers decides the order, as in train_10
    // and val_1. Each string ends in a null character.
    const std::string& left = paths[row - 1].native();
    const std::string& right = paths[row].native();
    const auto offset = static_cast<size_t>(
        std::ranges::mismatch(left, right).in1 - left.begin());
    if (!absl::ascii_isdigit(left[offset]) &&
        !absl::ascii_isdigit(right[offset]))
      continue;
    for (size_t i = number_columns.size(); i > 0; --i) {
      const std::string& previous = number_columns[i - 1].values[row - 1];
      const std::string& number = number_columns[i - 1].values[row];
      if (previous == number) continue;
      if (previous.size() <= number.size() || number.empty() ||
          previous.substr(0, number.size()) > number)
        break;
      return absl::InvalidArgumentError(absl::StrFormat(
          "%s precedes %s, and the files to pair them with have no numbers; "
          "name the files in the order of their numbers",
          paths[row - 1].native(), paths[row].native()));
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status CheckShardOrder(const std::vector<Path>& vector_paths,
                             const std::vector<Path>& id_paths) {
  ShardKeys keys(vector_paths.size());
  const std::vector<Column> vector_numbers = ListNumberColumns(vector_paths);
  const std::vector<Column> id_numbers = ListNumberColumns(id_paths);
  AddNumberColumns(vector_numbers, id_numbers, keys);
  // A shell's glob expansion matches by position, whichever pairing is right.
  if (keys.of_vectors != keys.of_ids &&
      MatchesOnlyByPosition(vector_numbers, id_numbers)) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "the positions of the numbers in names such as %s and %s contradict "
        "the words before them, so several pairings match; use the same word "
        "before each number, or import one pair at a time",
        vector_paths.back().native(), id_paths.back().native()));
  }
  const std::map<std::string, Column> id_words = ListWordColumns(id_paths);
  for (const auto& [word, column] : ListWordColumns(vector_paths)) {
    if (id_words.contains(word)) keys.AddColumns(column, id_words.at(word));
  }
  const bool are_numbered = !vector_numbers.empty() && !id_numbers.empty();
  if (!are_numbered) {
    SIVF_RETURN_IF_ERROR(CheckNoTextOrder(vector_paths, vector_numbers));
    SIVF_RETURN_IF_ERROR(CheckNoTextOrder(id_paths, id_numbers));
  }
  std::set<std::vector<std::string>> previous_keys;
  for (size_t i = 0; i < id_paths.size(); ++i) {
    std::string cause;
    if (keys.of_ids[i] != keys.of_vectors[i]) {
      const auto match = std::ranges::find(keys.of_vectors, keys.of_ids[i]);
      cause = match == keys.of_vectors.end()
                  ? "its name shows another shard"
                  : "its name matches " +
                        vector_paths[match - keys.of_vectors.begin()].native();
    } else if (are_numbered && !previous_keys.insert(keys.of_ids[i]).second) {
      cause = "the numbers in their names do not identify one shard";
    } else {
      continue;
    }
    return absl::InvalidArgumentError(absl::StrFormat(
        "%s is given for %s, but %s; give the ID files in the order of the "
        "vector files, with the same shard numbers",
        id_paths[i].native(), vector_paths[i].native(), cause));
  }
  SIVF_RETURN_IF_ERROR(
      CheckNoBetterSibling(vector_paths[0], id_paths[0], /*is_exact=*/false));
  // A list that skips a shard has the same ranks, but another last shard. A
  // single pair has no other paths that would show the order of its numbers.
  return CheckNoBetterSibling(vector_paths.back(), id_paths.back(),
                              /*is_exact=*/vector_paths.size() == 1);
}

}  // namespace sivf
