#include "attributes/columns.h"

#include <algorithm>
#include <array>
#include <deque>
#include <map>
#include <numeric>
#include <optional>
#include <ranges>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "base/bytes.h"

namespace sivf {
namespace {

// Precedes a column's name, key ends, keys and codes.
struct ColumnHeader {
  uint16_t name_byte_count = 0;
  uint16_t type = 0;
  uint32_t key_count = 0;
};

struct FieldValues {
  proto::AttributeType type = proto::ATTRIBUTE_KEYWORD;
  std::vector<std::pair<std::string_view, uint32_t>> keys_and_rows;
};

void AppendColumn(std::string_view name, FieldValues values, size_t row_count,
                  std::string& bytes) {
  std::ranges::sort(
      values.keys_and_rows, [](const auto& left, const auto& right) {
        // Rows that share a long key need no comparison of its bytes.
        const bool is_same_key = left.first.data() == right.first.data() &&
                                 left.first.size() == right.first.size();
        return is_same_key ? left.second < right.second : left < right;
      });
  std::string keys;
  std::vector<uint64_t> key_ends;
  std::vector<uint32_t> codes(row_count);
  for (std::optional<std::string_view> previous_key;
       const auto& [key, row] : values.keys_and_rows) {
    if (std::exchange(previous_key, key) != key) {
      key_ends.push_back(keys.append(key).size());
    }
    codes[row] = key_ends.size();
  }
  const std::array header = {ColumnHeader{
      static_cast<uint16_t>(name.size()), static_cast<uint16_t>(values.type),
      static_cast<uint32_t>(key_ends.size())}};
  bytes.append(ViewAsBytes(header)).append(name).append(ViewAsBytes(key_ends));
  bytes.append(keys).append(ViewAsBytes(codes));
}

absl::StatusOr<std::string_view> TakeBytes(std::string_view& bytes,
                                           uint64_t count) {
  if (count > bytes.size()) {
    return absl::DataLossError(absl::StrFormat(
        "an attribute column has %d more bytes, expected at least %d",
        bytes.size(), count));
  }
  return std::exchange(bytes, bytes.substr(count)).substr(0, count);
}

bool IsKeyValid(proto::AttributeType type, std::string_view key) {
  if (!IsArrayType(type)) return key.size() <= kMaxKeywordBytes;
  if (key.size() > kMaxAttributeRecordBytes) return false;
  while (TakeElementKey(key).has_value()) {
  }
  return key.empty();
}

bool AreKeysValid(const AttributeColumn& column) {
  if (!std::ranges::is_sorted(column.key_ends)) return false;
  for (uint32_t code = 1; code < column.GetCodeEnd(); ++code) {
    if (!IsKeyValid(column.type, column.GetKey(code)) ||
        (code > 1 && column.GetKey(code - 1) >= column.GetKey(code))) {
      return false;
    }
  }
  return true;
}

// Calls `visit(code, row)` for each key or element, by ascending row.
template <typename Visit>
void VisitCodes(const AttributeColumn& column, Visit visit) {
  const bool is_array = IsArrayType(column.type);
  for (uint32_t row = 0; row < column.codes.size(); ++row) {
    const uint32_t code = column.codes[row];
    if (is_array) {
      for (const uint32_t element : column.GetElementCodes(row)) {
        visit(element, row);
      }
    } else if (code != 0) {
      visit(code, row);
    }
  }
}

uint32_t GetSharedCode(const AttributeColumn& column, size_t row) {
  return column.shared_arrays == nullptr ? 0 : column.shared_arrays->codes[row];
}

std::string EncodeArrayKey(const AttributeColumn& column, size_t row) {
  if (const uint32_t code = GetSharedCode(column, row)) {
    return std::string(column.shared_arrays->GetKey(code));
  }
  std::string key;
  for (const uint32_t code : column.GetElementCodes(row)) {
    AppendElementKey(column.GetKey(code), key);
  }
  return key;
}

// Sorts the rows by counting.
void BuildInvertedIndex(AttributeColumn& column) {
  // First the row count of each code, then its next free index.
  std::vector<uint32_t>& cursors = column.row_ends;
  cursors.resize(column.GetCodeEnd());
  VisitCodes(column, [&](uint32_t code, uint32_t /*row*/) { ++cursors[code]; });
  column.rows.resize(std::reduce(cursors.begin(), cursors.end()));
  std::exclusive_scan(cursors.begin(), cursors.end(), cursors.begin(), 0U);
  VisitCodes(column, [&](uint32_t code, uint32_t row) {
    column.rows[cursors[code]++] = row;
  });
}

// Returns the ascending codes of the whole arrays whose expansion would take
// the most memory. `array_begins` has the prefix sums of their lengths.
std::vector<uint32_t> SelectSharedArrays(const AttributeColumn& column,
                                         std::span<const size_t> array_begins) {
  // Every comparison searches each selected array once.
  constexpr size_t kMaxArrayCount = 256;
  constexpr size_t kMinElementCount = 16;
  constexpr size_t kMinRowCount = 16;
  std::vector<size_t> row_counts(column.GetCodeEnd());
  for (const uint32_t code : column.codes) ++row_counts[code];
  std::vector<std::pair<size_t, uint32_t>> sizes_and_codes;
  for (uint32_t code = 1; code < column.GetCodeEnd(); ++code) {
    const size_t length = array_begins[code + 1] - array_begins[code];
    if (length >= kMinElementCount && row_counts[code] >= kMinRowCount) {
      sizes_and_codes.emplace_back(length * row_counts[code], code);
    }
  }
  std::ranges::sort(sizes_and_codes, std::ranges::greater());
  sizes_and_codes.resize(std::min(sizes_and_codes.size(), kMaxArrayCount));
  std::vector<uint32_t> codes;
  for (const auto& [size, code] : sizes_and_codes) codes.push_back(code);
  std::ranges::sort(codes);
  return codes;
}

// Returns a scalar column of the keys that have the ascending `codes`, or null
// if there is none.
std::shared_ptr<const AttributeColumn> CreateSharedColumn(
    const AttributeColumn& column, std::span<const uint32_t> codes) {
  if (codes.empty()) return nullptr;
  AttributeColumn shared{.key_ends = {0}};
  std::vector<uint32_t> shared_codes(column.GetCodeEnd());
  for (const uint32_t code : codes) {
    shared_codes[code] = shared.key_ends.size();
    shared.key_ends.push_back(shared.keys.append(column.GetKey(code)).size());
  }
  shared.codes.reserve(column.codes.size());
  for (const uint32_t code : column.codes) {
    shared.codes.push_back(shared_codes[code]);
  }
  BuildInvertedIndex(shared);
  return std::make_shared<const AttributeColumn>(std::move(shared));
}

// Replaces the keys of whole arrays by those of their elements.
void SplitArrays(AttributeColumn& column) {
  std::vector<std::string_view> elements;
  absl::flat_hash_map<std::string_view, uint32_t> codes_by_key;
  std::vector<size_t> array_begins = {0, 0};  // In `elements`, by code.
  for (uint32_t code = 1; code < column.GetCodeEnd(); ++code) {
    for (std::string_view rest = column.GetKey(code);
         const auto key = TakeElementKey(rest);) {
      elements.push_back(*key);
      codes_by_key[*key];
    }
    array_begins.push_back(elements.size());
  }
  std::vector<std::string_view> sorted_keys;
  sorted_keys.reserve(codes_by_key.size());
  for (const auto& [key, code] : codes_by_key) sorted_keys.push_back(key);
  std::ranges::sort(sorted_keys);
  std::string keys;
  std::vector<uint64_t> key_ends = {0};
  for (const std::string_view key : sorted_keys) {
    codes_by_key[key] = key_ends.size();
    key_ends.push_back(keys.append(key).size());
  }
  std::vector<uint32_t> codes(elements.size());
  std::ranges::transform(elements, codes.begin(), [&](std::string_view key) {
    return codes_by_key[key];
  });
  const std::vector<uint32_t> shared_codes =
      SelectSharedArrays(column, array_begins);
  for (const uint32_t code : shared_codes) {
    std::ranges::sort(column.shared_element_codes.emplace_back(
        codes.data() + array_begins[code],
        codes.data() + array_begins[code + 1]));
  }
  column.shared_arrays = CreateSharedColumn(column, shared_codes);
  // By row, a filter reads the elements sequentially.
  column.element_begins.reserve(column.codes.size() + 1);
  column.element_begins.push_back(0);
  for (size_t row = 0; row < column.codes.size(); ++row) {
    const uint32_t code = column.codes[row];
    if (GetSharedCode(column, row) == 0) {
      column.element_codes.insert(column.element_codes.end(),
                                  codes.data() + array_begins[code],
                                  codes.data() + array_begins[code + 1]);
    }
    column.element_begins.push_back(column.element_codes.size());
  }
  column.element_codes.shrink_to_fit();
  column.keys.swap(keys);
  column.key_ends.swap(key_ends);
}

absl::StatusOr<AttributeColumn> TakeColumn(std::string_view& bytes,
                                           size_t row_count) {
  SIVF_ASSIGN_OR_RETURN(const std::string_view header_bytes,
                        TakeBytes(bytes, sizeof(ColumnHeader)));
  const ColumnHeader header = CopyFromBytes<ColumnHeader>(header_bytes).front();
  AttributeColumn column;
  SIVF_ASSIGN_OR_RETURN(column.name, TakeBytes(bytes, header.name_byte_count));
  SIVF_ASSIGN_OR_RETURN(const std::string_view key_ends,
                        TakeBytes(bytes, header.key_count * sizeof(uint64_t)));
  column.key_ends = CopyFromBytes<uint64_t>(
      std::string(sizeof(uint64_t), '\0').append(key_ends));
  SIVF_ASSIGN_OR_RETURN(column.keys, TakeBytes(bytes, column.key_ends.back()));
  SIVF_ASSIGN_OR_RETURN(const std::string_view codes,
                        TakeBytes(bytes, row_count * sizeof(uint32_t)));
  column.codes.resize(GetMaskWordCount(row_count) * kMaskWordRowCount);
  codes.copy(reinterpret_cast<char*>(column.codes.data()), codes.size());
  column.type = static_cast<proto::AttributeType>(header.type);
  if (header.type > proto::AttributeType_MAX ||
      column.name.size() > kMaxAttributeNameBytes || !AreKeysValid(column) ||
      std::ranges::any_of(column.codes, [&](uint32_t code) {
        return code > header.key_count;
      })) {
    return absl::DataLossError(absl::StrFormat(
        "an attribute column of type %d with %d keys is malformed", header.type,
        header.key_count));
  }
  if (IsArrayType(column.type)) SplitArrays(column);
  BuildInvertedIndex(column);
  return column;
}

}  // namespace

uint32_t AttributeColumn::FindCode(std::string_view key) const {
  const auto all_codes = std::views::iota(1U, GetCodeEnd());
  const auto found = std::ranges::partition_point(
      all_codes, [&](uint32_t code) { return GetKey(code) < key; });
  return 1 + (found - all_codes.begin());
}

void AttributeColumn::AppendRowAttribute(size_t row,
                                         std::string& record) const {
  if (codes[row] == 0) return;
  if (IsArrayType(type)) {
    AppendAttribute({name, type, EncodeArrayKey(*this, row)}, record);
  } else {
    AppendAttribute({name, type, GetKey(codes[row])}, record);
  }
}

std::string AttributeColumns::Serialize(
    std::span<const std::string_view> records) {
  std::map<std::string_view, FieldValues> fields;
  for (uint32_t row = 0; row < records.size(); ++row) {
    for (std::string_view rest = records[row];
         const std::optional<Attribute> attribute = TakeAttribute(rest);) {
      FieldValues& values = fields[attribute->name];
      values.type = attribute->type;
      values.keys_and_rows.emplace_back(attribute->key, row);
    }
  }
  std::string bytes;
  for (auto& [name, values] : fields) {
    AppendColumn(name, std::move(values), records.size(), bytes);
  }
  return bytes;
}

void AttributeColumns::SerializeField(
    std::string_view name, size_t row_count,
    absl::FunctionRef<std::string_view(size_t)> get_record,
    std::string& bytes) {
  std::deque<std::string> keys;
  absl::flat_hash_set<std::string_view> distinct_keys;
  FieldValues values;
  for (uint32_t row = 0; row < row_count; ++row) {
    const std::optional<Attribute> attribute =
        FindAttribute(get_record(row), name);
    if (!attribute.has_value()) continue;
    auto key = distinct_keys.find(attribute->key);
    if (key == distinct_keys.end()) {
      key = distinct_keys.insert(keys.emplace_back(attribute->key)).first;
    }
    values.type = attribute->type;
    values.keys_and_rows.emplace_back(*key, row);
  }
  if (!keys.empty()) AppendColumn(name, std::move(values), row_count, bytes);
}

absl::StatusOr<AttributeColumns> AttributeColumns::Parse(std::string_view bytes,
                                                         size_t row_count) {
  AttributeColumns parsed;
  std::vector<AttributeColumn>& columns = parsed.columns_;
  while (!bytes.empty()) {
    SIVF_ASSIGN_OR_RETURN(AttributeColumn column, TakeColumn(bytes, row_count));
    if (!columns.empty() && columns.back().name >= column.name) {
      return absl::DataLossError(absl::StrFormat(
          "attribute column %d is not ordered by name", columns.size()));
    }
    columns.push_back(std::move(column));
  }
  return parsed;
}

const AttributeColumn* AttributeColumns::FindColumn(
    std::string_view name) const {
  const auto column = std::ranges::find(columns_, name, &AttributeColumn::name);
  return column == columns_.end() ? nullptr : &*column;
}

std::string AttributeColumns::GetRecord(size_t row) const {
  std::string record;
  for (const AttributeColumn& column : columns_) {
    column.AppendRowAttribute(row, record);
  }
  return record;
}

}  // namespace sivf
