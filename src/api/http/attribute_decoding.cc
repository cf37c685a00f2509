#include "api/http/attribute_decoding.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <cstdlib>
#include <memory>
#include <type_traits>
#include <utility>

#include "api/request_validation.h"
#include "attributes/patch.h"
#include "base/quoted_text.h"
#include "formats/import_part.h"

namespace sivf {
namespace {

using NextDecoder = absl::StatusOr<const JsonDecoder*>;

// Examines the JSON number `text` itself, since float64 may round a fraction to
// an integer.
bool HasFraction(std::string_view text) {
  const size_t mantissa_size = std::min(text.find_first_of("eE"), text.size());
  const std::string_view mantissa = text.substr(0, mantissa_size);
  const size_t last_digit = mantissa.find_last_of("123456789");
  if (last_digit == std::string_view::npos) return false;
  const size_t point = std::min(mantissa.find('.'), mantissa_size);
  // Saturates beyond the range of its type.
  const int64_t exponent =
      mantissa_size == text.size()
          ? 0
          : std::strtoll(std::string(text.substr(mantissa_size + 1)).c_str(),
                         nullptr, 10);
  const int64_t decimal_places = static_cast<int64_t>(last_digit) -
                                 static_cast<int64_t>(point) +
                                 (last_digit < point ? 1 : 0);
  return decimal_places > exponent;
}

// Returns an integer if `text` is one of 64 bits, or below 2^53 in another
// notation, or else the nearest float64.
absl::StatusOr<AttributeValue> ParseNumber(std::string_view text) {
  int64_t integer = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), integer);
  if (error == std::errc() && end == text.end()) return integer;
  const double number = std::strtod(std::string(text).c_str(), nullptr);
  if (std::isfinite(number)) {
    return HasFraction(text) ? number : MakeExactNumber(number);
  }
  return absl::InvalidArgumentError(absl::StrFormat(
      "is %s, which is outside the range of float64", QuoteText(text)));
}

// Calls `store`, which returns a status, with an AttributeValue.
template <typename Store>
JsonDecoder MakeValueDecoder(Store store) {
  return {.expected_type = "a string, a number, true or false",
          .decode_number =
              [store](std::string_view text) {
                SIVF_ASSIGN_OR_RETURN(AttributeValue value, ParseNumber(text));
                return store(std::move(value));
              },
          .decode_string =
              [store](std::string_view text) {
                SIVF_RETURN_IF_ERROR(CheckKeyword(text));
                return store(std::string(text));
              },
          .decode_bool = [store](bool value) { return store(value); }};
}

// Appends `element` to `array`, which is empty or has elements of its type.
template <typename Element>
absl::Status AppendElement(const Element& element, AttributeValue& array) {
  if constexpr (std::is_same_v<Element, std::string> ||
                std::is_same_v<Element, int64_t>) {
    if (!IsArrayType(GetAttributeType(array))) array = std::vector<Element>();
    if (auto* const elements = std::get_if<std::vector<Element>>(&array)) {
      elements->push_back(element);
      return absl::OkStatus();
    }
  }
  return absl::InvalidArgumentError(
      "is invalid, expected an array of only strings or only integers (signed, "
      "64 bits, without a fraction)");
}

// Like MakeValueDecoder, but also accepts an array.
template <typename Store>
JsonDecoder MakeRowValueDecoder(Store store) {
  // An element takes at least two bytes of a record.
  constexpr size_t kMaxElementCount = kMaxAttributeRecordBytes / 2;
  // Holds no array type before an array's first element.
  const auto array = std::make_shared<AttributeValue>();
  JsonDecoder decoder = MakeValueDecoder(store);
  decoder.expected_type = "a string, a number, true, false or an array";
  JsonDecoder element = MakeValueDecoder([array](const AttributeValue& value) {
    return std::visit(
        [&](const auto& typed) { return AppendElement(typed, *array); }, value);
  });
  element.expected_type = "a string or an integer";
  decoder.element = std::make_shared<JsonDecoder>(std::move(element));
  decoder.max_element_count = kMaxElementCount;
  decoder.finish_array = [array, store](size_t size) {
    if (size == 0) return store(std::vector<std::string>());
    return store(std::exchange(*array, {}));
  };
  return decoder;
}

// Decodes an object whose keys are attribute names. `make_decoder` receives the
// variable that holds the current name, and returns the decoder of the values.
template <typename MakeDecoder>
JsonDecoder MakeNamedValuesDecoder(MakeDecoder make_decoder) {
  struct State {
    std::string name;
    JsonDecoder value_decoder;
  };
  const auto state = std::make_shared<State>();
  state->value_decoder = make_decoder(state->name);
  return {.expected_type = "an object",
          .accepts_object = true,
          .decode_key = [state](std::string_view name) -> NextDecoder {
            if (name.empty() || name.size() > kMaxAttributeNameBytes) {
              return absl::InvalidArgumentError(absl::StrFormat(
                  "has the name %s of %d bytes, expected 1 to %d",
                  QuoteText(name), name.size(), kMaxAttributeNameBytes));
            }
            state->name = name;
            return &state->value_decoder;
          }};
}

// Decodes the members of a filter's clauses, at any depth.
class FilterDecoder {
 public:
  explicit FilterDecoder(std::optional<FilterExpression>& filter)
      : filter_(filter),
        field_decoder_{.expected_type = "a string",
                       .decode_string =
                           [this](std::string_view name) {
                             clauses_.back().expression->field = name;
                             return absl::OkStatus();
                           }},
        value_decoder_(MakeValueDecoder([this](AttributeValue value) {
          return AddValue(std::move(value));
        })),
        values_decoder_(MakeArrayDecoder(value_decoder_, kMaxFilterValueCount)),
        operand_decoder_(MakeClauseDecoder([this] { return this; })),
        operands_decoder_(
            MakeArrayDecoder(operand_decoder_, kMaxFilterClauseCount)) {}

  // `get_decoder` returns a pointer to the FilterDecoder.
  template <typename GetDecoder>
  static JsonDecoder MakeClauseDecoder(GetDecoder get_decoder) {
    return {
        .expected_type = "an object",
        .accepts_object = true,
        .decode_key =
            [=](std::string_view key) { return get_decoder()->DecodeKey(key); },
        .begin_object = [=] { return get_decoder()->BeginClause(); },
        .finish_object = [=] { return get_decoder()->FinishClause(); }};
  }

 private:
  struct OpenClause {
    FilterExpression* expression = nullptr;
    size_t kind_key_count = 0;  // Of the keys in kFilterKindNames.
  };

  absl::Status BeginClause() {
    SIVF_RETURN_IF_ERROR(size_counter_.AddClause(clauses_.size()));
    clauses_.push_back(
        {clauses_.empty()
             ? &filter_.emplace()
             : &clauses_.back().expression->operands.emplace_back()});
    return absl::OkStatus();
  }

  NextDecoder DecodeKey(std::string_view key) {
    FilterExpression& expression = *clauses_.back().expression;
    if (const auto* const kind = std::ranges::find(kFilterKindNames, key);
        kind != kFilterKindNames.end()) {
      ++clauses_.back().kind_key_count;
      expression.kind =
          static_cast<proto::Filter::Kind>(kind - kFilterKindNames.begin());
      if (expression.kind == proto::Filter::COMPARISON) return &field_decoder_;
      return expression.kind == proto::Filter::NOT ? &operand_decoder_
                                                   : &operands_decoder_;
    }
    const auto* const name = std::ranges::find(kFilterOperatorNames, key);
    if (name == kFilterOperatorNames.end()) {
      return absl::InvalidArgumentError(
          absl::StrFormat("has the unknown field %s, expected one of: field, "
                          "eq, in, gt, gte, lt, lte, prefix, and, or, not",
                          QuoteText(key)));
    }
    const auto filter_operator =
        static_cast<FilterOperator>(name - kFilterOperatorNames.begin());
    if (std::ranges::count(expression.comparisons, filter_operator,
                           &FilterExpression::Comparison::filter_operator) >
        0) {
      return absl::InvalidArgumentError("repeats the field " + QuoteText(key));
    }
    expression.comparisons.push_back({filter_operator});
    return filter_operator == FilterOperator::kIn ? &values_decoder_
                                                  : &value_decoder_;
  }

  absl::Status AddValue(AttributeValue value) {
    SIVF_RETURN_IF_ERROR(size_counter_.AddValue());
    clauses_.back().expression->comparisons.back().values.push_back(
        std::move(value));
    return absl::OkStatus();
  }

  absl::Status FinishClause() {
    const auto [expression, kind_key_count] = clauses_.back();
    clauses_.pop_back();
    if (kind_key_count != 1) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "has %d of the fields 'field', 'and', 'or' and 'not', expected "
          "exactly one",
          kind_key_count));
    }
    return CheckFilterOperators(*expression);
  }

  std::optional<FilterExpression>& filter_;
  std::vector<OpenClause> clauses_;  // From the root.
  FilterSizeCounter size_counter_;
  const JsonDecoder field_decoder_;
  const JsonDecoder value_decoder_;
  const JsonDecoder values_decoder_;
  const JsonDecoder operand_decoder_;
  const JsonDecoder operands_decoder_;
};

}  // namespace

JsonDecoder MakeSchemaDecoder(AttributeSchema& schema) {
  return MakeNamedValuesDecoder([&schema](const std::string& name) {
    return JsonDecoder{.expected_type = "a string",
                       .decode_string = [&](std::string_view type_name) {
                         return DeclareAttribute(name, type_name, schema);
                       }};
  });
}

JsonDecoder MakeAttributesDecoder(std::function<std::string&()> get_record,
                                  size_t max_record_bytes) {
  return MakeNamedValuesDecoder([&](const std::string& name) {
    return MakeRowValueDecoder([get_record, max_record_bytes,
                                &name](const AttributeValue& value) {
      return AppendAttributeValue(name, value, get_record(), max_record_bytes);
    });
  });
}

JsonDecoder MakePatchDecoder(std::function<std::string&()> get_patch) {
  return MakeNamedValuesDecoder([&get_patch](const std::string& name) {
    JsonDecoder decoder =
        MakeRowValueDecoder([get_patch, &name](const AttributeValue& value) {
          return AppendAttributeValue(name, value, get_patch());
        });
    decoder.decode_null = [get_patch, &name](std::nullptr_t) {
      return AppendAttributeRemoval(name, get_patch());
    };
    return decoder;
  });
}

JsonDecoder MakeFilterDecoder(std::optional<FilterExpression>& filter) {
  // Created on first use, so that a search without a filter does not pay for
  // it.
  const auto decoder = std::make_shared<std::unique_ptr<FilterDecoder>>();
  return FilterDecoder::MakeClauseDecoder([decoder, &filter] {
    if (*decoder == nullptr) *decoder = std::make_unique<FilterDecoder>(filter);
    return decoder->get();
  });
}

absl::StatusOr<std::vector<std::string>> DecodeAttributeArray(
    std::string_view text, size_t row_count) {
  std::vector<std::string> records;
  JsonDecoder row = MakeAttributesDecoder(
      [&]() -> std::string& { return records.back(); }, kMaxStoredRecordBytes);
  row.begin_object = [&] {
    records.emplace_back();
    return absl::OkStatus();
  };
  SIVF_RETURN_IF_ERROR(
      AddContext(DecodeJson(text, MakeArrayDecoder(std::move(row), row_count)),
                 "in the attributes of the part"));
  if (records.size() == row_count) return records;
  return absl::InvalidArgumentError(
      absl::StrFormat("the part has attributes for %d rows, expected %d",
                      records.size(), row_count));
}

absl::StatusOr<RowBatch> DecodePartWithAttributes(std::string_view bytes,
                                                  bool has_ids) {
  const std::string_view attributes =
      has_ids ? TakeImportPartAttributes(bytes) : "";
  SIVF_ASSIGN_OR_RETURN(RowBatch rows, DecodeImportPart(bytes, has_ids));
  if (!attributes.empty()) {
    SIVF_ASSIGN_OR_RETURN(rows.attribute_records,
                          DecodeAttributeArray(attributes, rows.ids.size()));
  }
  return rows;
}

}  // namespace sivf
