#include "api/grpc/grpc_decoding.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "api/request_validation.h"
#include "attributes/patch.h"
#include "base/quoted_text.h"
#include "grpc/bounded_parsing.h"
#include "metadata/manifest.h"
#include "metadata/transaction_edits.h"

namespace sivf {
namespace {

// Prefixes the message of an error with its subject.
absl::Status AddSubject(const absl::Status& status, std::string_view subject) {
  if (status.ok()) return status;
  return absl::InvalidArgumentError(
      absl::StrFormat("%s %s", subject, GetMessage(status)));
}

struct IntegerField {
  std::string_view name;
  bool is_present = true;
  int64_t value = 0;
  int64_t min = 0;
  int64_t max = std::numeric_limits<uint32_t>::max();
};

absl::Status CheckRanges(std::initializer_list<IntegerField> fields) {
  for (const auto& [name, is_present, value, min, max] : fields) {
    if (!is_present || (value >= min && value <= max)) continue;
    return absl::InvalidArgumentError(absl::StrFormat(
        "%s is %d, expected an integer from %d to %d", name, value, min, max));
  }
  return absl::OkStatus();
}

void AppendVector(const google::protobuf::RepeatedField<float>& vector,
                  RequestVectors& vectors) {
  vectors.values.insert(vectors.values.end(), vector.data(),
                        vector.data() + vector.size());
  vectors.sizes.push_back(vector.size());
}

// The message of an error continues a sentence about the value.
absl::StatusOr<AttributeValue> DecodeValue(const v1::Value& value) {
  switch (value.kind_case()) {
    case v1::Value::kKeyword:
      SIVF_RETURN_IF_ERROR(CheckKeyword(value.keyword()));
      return value.keyword();
    case v1::Value::kNumber:
      if (std::isfinite(value.number())) {
        return MakeExactNumber(value.number());
      }
      return absl::InvalidArgumentError(
          absl::StrFormat("is %g, expected a finite number", value.number()));
    case v1::Value::kInteger:
      return value.integer();
    case v1::Value::kBoolean:
      return value.boolean();
    case v1::Value::kKeywords: {
      const auto& keywords = value.keywords().values();
      for (const std::string& keyword : keywords) {
        SIVF_RETURN_IF_ERROR(CheckKeyword(keyword));
      }
      return std::vector(keywords.begin(), keywords.end());
    }
    case v1::Value::kIntegers: {
      const auto& integers = value.integers().values();
      return std::vector(integers.begin(), integers.end());
    }
    default:
      return absl::InvalidArgumentError(
          "is empty, expected one of: keyword, number, integer, boolean, "
          "keywords, integers");
  }
}

// Returns the path of a field of a row, or of the request without `row_index`.
std::string FormatFieldPath(std::optional<size_t> row_index,
                            std::string_view field, std::string_view name) {
  return absl::StrFormat(
      "%s%s[%s]",
      row_index.has_value() ? absl::StrFormat("rows[%d].", *row_index) : "",
      field, QuoteText(name));
}

absl::Status AppendAttributes(const auto& row, std::optional<size_t> row_index,
                              std::string& record) {
  for (const auto& [name, message] : row.attributes()) {
    const absl::StatusOr<AttributeValue> value = DecodeValue(message);
    const absl::Status status = value.ok()
                                    ? AppendAttributeValue(name, *value, record)
                                    : value.status();
    if (status.ok()) continue;
    return AddSubject(status, FormatFieldPath(row_index, "attributes", name));
  }
  return absl::OkStatus();
}

absl::Status AppendPatch(const auto& update, std::optional<size_t> row_index,
                         std::vector<std::string>& patches) {
  std::string& patch = patches.emplace_back();
  for (const std::string& name : update.removed_attributes()) {
    const absl::Status status = AppendAttributeRemoval(name, patch);
    if (status.ok()) continue;
    return AddSubject(status,
                      FormatFieldPath(row_index, "removed_attributes", name));
  }
  return AppendAttributes(update, row_index, patch);
}

// Returns a request that has only the identity of the write `message`.
absl::StatusOr<WriteRequest> DecodeIdentity(const auto& message) {
  if (!message.has_identity()) return WriteRequest();
  const v1::WriteIdentity& identity = message.identity();
  SIVF_RETURN_IF_ERROR(
      AddSubject(CheckSessionId(identity.session_id()), "identity.session_id"));
  // Otherwise, all writes that omit it would be retries of the first.
  if (identity.sequence_number() == 0) {
    return absl::InvalidArgumentError(
        "identity.sequence_number is absent or 0, expected 1, 2, 3 and so on");
  }
  return WriteRequest{.identity = WriteIdentity{identity.session_id(),
                                                identity.sequence_number(),
                                                identity.nonce()}};
}

// Decodes one filter. Each `path` names its argument in error messages.
class FilterMessageDecoder {
 public:
  absl::Status DecodeClause(const v1::Filter& message, const std::string& path,
                            size_t depth, FilterExpression& clause) {
    SIVF_RETURN_IF_ERROR(AddSubject(size_counter_.AddClause(depth), path));
    SIVF_RETURN_IF_ERROR(DecodeKind(message, path, depth, clause));
    SIVF_RETURN_IF_ERROR(DecodeComparisons(message, path, clause));
    return AddSubject(CheckFilterOperators(clause), path);
  }

 private:
  absl::Status DecodeKind(const v1::Filter& message, const std::string& path,
                          size_t depth, FilterExpression& clause) {
    switch (message.kind_case()) {
      case v1::Filter::kField:
        clause.field = message.field();
        return absl::OkStatus();
      case v1::Filter::kAnd:
        clause.kind = proto::Filter::AND;
        return DecodeOperands(message.and_(), path + ".and", depth, clause);
      case v1::Filter::kOr:
        clause.kind = proto::Filter::OR;
        return DecodeOperands(message.or_(), path + ".or", depth, clause);
      case v1::Filter::kNot:
        clause.kind = proto::Filter::NOT;
        return DecodeClause(message.not_(), path + ".not", depth + 1,
                            clause.operands.emplace_back());
      default:
        return absl::InvalidArgumentError(
            path + " is empty, expected one of: field, and, or, not");
    }
  }

  absl::Status DecodeOperands(const v1::Filters& operands,
                              const std::string& path, size_t depth,
                              FilterExpression& clause) {
    for (int i = 0; i < operands.filters_size(); ++i) {
      SIVF_RETURN_IF_ERROR(
          DecodeClause(operands.filters(i), absl::StrFormat("%s[%d]", path, i),
                       depth + 1, clause.operands.emplace_back()));
    }
    return absl::OkStatus();
  }

  absl::Status DecodeComparisons(const v1::Filter& message,
                                 const std::string& path,
                                 FilterExpression& clause) {
    using enum FilterOperator;
    for (const auto& [filter_operator, is_present, value] :
         {std::tuple(kEq, message.has_eq(), &message.eq()),
          std::tuple(kGt, message.has_gt(), &message.gt()),
          std::tuple(kGte, message.has_gte(), &message.gte()),
          std::tuple(kLt, message.has_lt(), &message.lt()),
          std::tuple(kLte, message.has_lte(), &message.lte()),
          std::tuple(kPrefix, message.has_prefix(), &message.prefix())}) {
      if (!is_present) continue;
      SIVF_RETURN_IF_ERROR(AddValue(
          *value, path, clause.comparisons.emplace_back(filter_operator)));
    }
    if (message.has_in()) clause.comparisons.emplace_back(kIn);
    for (const v1::Value& value : message.in().values()) {
      SIVF_RETURN_IF_ERROR(AddValue(value, path, clause.comparisons.back()));
    }
    return absl::OkStatus();
  }

  absl::Status AddValue(const v1::Value& message, const std::string& path,
                        FilterExpression::Comparison& comparison) {
    SIVF_RETURN_IF_ERROR(AddSubject(size_counter_.AddValue(), path));
    absl::StatusOr<AttributeValue> value = DecodeValue(message);
    if (!value.ok()) {
      const auto index = static_cast<size_t>(comparison.filter_operator);
      return AddSubject(
          value.status(),
          absl::StrFormat("%s.%s", path, kFilterOperatorNames[index]));
    }
    comparison.values.push_back(*std::move(value));
    return absl::OkStatus();
  }

  FilterSizeCounter size_counter_;
};

// Returns the `filter` of `message`, if any.
absl::StatusOr<std::optional<FilterExpression>> DecodeFilter(
    const auto& message) {
  std::optional<FilterExpression> filter;
  if (message.has_filter()) {
    SIVF_RETURN_IF_ERROR(FilterMessageDecoder().DecodeClause(
        message.filter(), "filter", /*depth=*/0, filter.emplace()));
  }
  return filter;
}

// Declares the `attributes` of `message`.
absl::Status DecodeSchema(const auto& message, AttributeSchema& schema) {
  for (const auto& [name, type] : message.attributes()) {
    const std::string path = absl::StrFormat("attributes[%s]", QuoteText(name));
    SIVF_RETURN_IF_ERROR(
        CheckRanges({{path, true, type, 0, v1::AttributeType_MAX}}));
    SIVF_RETURN_IF_ERROR(AddSubject(
        DeclareAttribute(name, kAttributeTypeNames[type], schema), path));
  }
  return absl::OkStatus();
}

HitOptions DecodeHitOptions(const v1::SearchOptions& message) {
  HitOptions options;
  if (message.has_group_by()) options.group_by = message.group_by();
  if (message.has_search_after()) {
    options.search_after = {message.search_after().id(),
                            message.search_after().distance()};
  }
  if (message.has_max_distance()) options.max_distance = message.max_distance();
  if (!message.attribute_names().empty()) {
    options.attribute_names.emplace(message.attribute_names().begin(),
                                    message.attribute_names().end());
  }
  return options;
}

absl::StatusOr<SearchRequest> DecodeSearch(
    RequestVectors queries, const v1::SearchOptions& message,
    std::optional<RowId> row_id = std::nullopt) {
  SIVF_RETURN_IF_ERROR(
      CheckRanges({{"k", message.has_k(), message.k(), 1, kMaxK},
                   {"nprobe", message.has_nprobe(), message.nprobe(), 1},
                   {"timeout_ms", message.has_timeout_ms(),
                    message.timeout_ms(), 1, kMaxSearchTimeout / 1ms},
                   {"the number of attribute_names", true,
                    message.attribute_names_size(), 0, kMaxAttributeCount}}));
  SearchRequest request{
      .queries = std::move(queries),
      .options = {.probe_count =
                      std::min<uint32_t>(message.nprobe(), kMaxListCount),
                  .allow_partial = message.allow_partial(),
                  .force_per_segment_routing = message.per_segment_routing(),
                  .is_exact = message.exact(),
                  .includes_attributes = message.include_attributes() ||
                                         !message.attribute_names().empty()},
      .hit_options = DecodeHitOptions(message)};
  request.hit_options.row_id = row_id;
  if (message.has_k()) request.options.k = message.k();
  if (message.has_timeout_ms()) {
    request.options.timeout = message.timeout_ms() * 1ms;
  }
  SIVF_ASSIGN_OR_RETURN(request.filter, DecodeFilter(message));
  SIVF_RETURN_IF_ERROR(CheckSearchRequest(request));
  return request;
}

}  // namespace

absl::StatusOr<proto::CollectionSettings> DecodeMessage(
    const v1::CollectionSettings& message) {
  SIVF_RETURN_IF_ERROR(CheckRanges(
      {{"dimension", true, message.dimension(), 1, kMaxDimension},
       {"metric", true, message.metric(), 0, v1::Metric_MAX},
       {"layout", true, message.layout(), 0, v1::Layout_MAX},
       {"replication_factor", message.has_replication_factor(),
        message.replication_factor(), kMinReplicationFactor},
       {"list_count", message.has_list_count(), message.list_count(), 1,
        kMaxListCount},
       {"segment_rows", message.has_segment_rows(), message.segment_rows(),
        kMinSegmentRows, kMaxSegmentRows}}));
  proto::CollectionSettings settings;
  settings.set_dimension(message.dimension());
  settings.set_metric(static_cast<proto::Metric>(message.metric()));
  settings.set_layout(static_cast<proto::Layout>(message.layout()));
  settings.set_replication_factor(message.replication_factor());
  settings.set_list_count(message.list_count());
  settings.set_segment_rows(message.segment_rows());
  settings.set_auto_compaction(!message.has_auto_compaction() ||
                               message.auto_compaction());
  if (message.has_target_recall()) {
    SIVF_RETURN_IF_ERROR(AddSubject(CheckTargetRecall(message.target_recall()),
                                    "target_recall"));
    SetTargetRecall(message.target_recall(), settings);
  }
  SIVF_RETURN_IF_ERROR(DecodeSchema(message, *settings.mutable_attributes()));
  return settings;
}

absl::StatusOr<WriteRequest> DecodeMessage(const v1::UpsertRequest& message) {
  SIVF_ASSIGN_OR_RETURN(WriteRequest request, DecodeIdentity(message));
  request.vectors.field_name = "rows[#].vector";
  std::vector<std::string>& records = request.vectors.attribute_records;
  v1::Row row;
  SIVF_RETURN_IF_ERROR(VisitDeferredElements(message, row, [&] {
    request.ids.push_back(row.id());
    AppendVector(row.vector(), request.vectors);
    if (row.attributes().empty()) return absl::OkStatus();
    records.resize(request.ids.size());
    return AppendAttributes(row, records.size() - 1, records.back());
  }));
  return request;
}

absl::StatusOr<WriteRequest> DecodeMessage(const v1::DeleteRequest& message) {
  SIVF_ASSIGN_OR_RETURN(WriteRequest request, DecodeIdentity(message));
  request.ids.assign(message.ids().begin(), message.ids().end());
  if (!message.has_filter()) return request;
  if (!request.ids.empty()) {
    return absl::InvalidArgumentError(
        "the request has ids and filter, expected only one");
  }
  SIVF_ASSIGN_OR_RETURN(request.edit.emplace().filter, DecodeFilter(message));
  return request;
}

absl::StatusOr<WriteRequest> DecodeMessage(const v1::UpdateRequest& message) {
  SIVF_ASSIGN_OR_RETURN(WriteRequest request, DecodeIdentity(message));
  const bool has_attributes =
      !message.attributes().empty() || !message.removed_attributes().empty();
  EditRequest& edit = request.edit.emplace();
  v1::RowUpdate row;
  SIVF_RETURN_IF_ERROR(VisitDeferredElements(message, row, [&] {
    edit.ids.push_back(row.id());
    return AppendPatch(row, edit.ids.size() - 1, edit.patches);
  }));
  if (message.has_filter() ? !edit.ids.empty() : has_attributes) {
    return absl::InvalidArgumentError(
        "the request has another combination of fields, expected either rows, "
        "or filter with attributes and removed_attributes");
  }
  SIVF_ASSIGN_OR_RETURN(edit.filter, DecodeFilter(message));
  if (message.has_filter()) {
    SIVF_RETURN_IF_ERROR(AppendPatch(message, std::nullopt, edit.patches));
  }
  return request;
}

absl::StatusOr<SettingsUpdate> DecodeMessage(
    const v1::AddAttributesRequest& message) {
  SettingsUpdate update;
  SIVF_RETURN_IF_ERROR(DecodeSchema(message, update.added_attributes));
  return update;
}

absl::StatusOr<std::optional<FilterExpression>> DecodeMessage(
    const v1::CountRequest& message) {
  return DecodeFilter(message);
}

absl::StatusOr<ScanRequest> DecodeMessage(const v1::ScanRequest& message) {
  SIVF_RETURN_IF_ERROR(CheckRanges({{"limit", message.has_limit(),
                                     message.limit(), 1, kMaxRowsPerRequest}}));
  ScanRequest request{.includes_vectors = message.include_vectors()};
  if (message.has_limit()) request.limit = message.limit();
  if (message.has_after_id()) request.after_id = message.after_id();
  SIVF_ASSIGN_OR_RETURN(request.filter, DecodeFilter(message));
  return request;
}

absl::StatusOr<SearchRequest> DecodeMessage(const v1::SearchRequest& message) {
  RequestVectors queries{.field_name = "vector"};
  if (!message.has_id() || !message.vector().empty()) {
    AppendVector(message.vector(), queries);
  }
  absl::StatusOr<SearchRequest> request = DecodeSearch(
      std::move(queries), message.options(),
      message.has_id() ? std::optional(message.id()) : std::nullopt);
  if (request.ok()) request->has_successor = message.has_successor();
  return request;
}

absl::StatusOr<SearchRequest> DecodeMessage(
    const v1::SearchBatchRequest& message) {
  SIVF_RETURN_IF_ERROR(
      CheckRanges({{"the number of vectors", true, message.vectors_size(), 0,
                    kMaxQueriesPerRequest}}));
  RequestVectors queries{.field_name = "vectors[#]"};
  for (const v1::Vector& vector : message.vectors()) {
    AppendVector(vector.values(), queries);
  }
  return DecodeSearch(std::move(queries), message.options());
}

}  // namespace sivf
