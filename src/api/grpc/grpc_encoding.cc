#include "api/grpc/grpc_encoding.h"

#include <google/protobuf/unknown_field_set.h>

#include <span>
#include <variant>

#include "api/http/response_encoding.h"
#include "metadata/manifest.h"

namespace sivf {
namespace {

using AttributeMap = google::protobuf::Map<std::string, v1::Value>;

void CopyElements(const auto& elements, auto* repeated_field) {
  repeated_field->Add(elements.begin(), elements.end());
}

void SetValue(const std::string& keyword, v1::Value& message) {
  message.set_keyword(keyword);
}
void SetValue(double number, v1::Value& message) { message.set_number(number); }
void SetValue(int64_t integer, v1::Value& message) {
  message.set_integer(integer);
}
void SetValue(bool boolean, v1::Value& message) {
  message.set_boolean(boolean);
}
void SetValue(const std::vector<std::string>& keywords, v1::Value& message) {
  CopyElements(keywords, message.mutable_keywords()->mutable_values());
}
void SetValue(const std::vector<int64_t>& integers, v1::Value& message) {
  CopyElements(integers, message.mutable_integers()->mutable_values());
}

void EncodeAttributes(std::string_view record, AttributeMap& attributes) {
  while (const std::optional<Attribute> attribute = TakeAttribute(record)) {
    v1::Value& message = attributes[std::string(attribute->name)];
    std::visit([&](const auto& value) { SetValue(value, message); },
               attribute->DecodeValue());
  }
}

// Moves `element` to the end of the repeated field `field_number`, as bytes. As
// a message, an attribute or an array element takes up to 30 times as much.
void MoveSerializedElement(google::protobuf::Message& element, int field_number,
                           google::protobuf::Message& message) {
  SIVF_CHECK(element.SerializeToString(message.GetReflection()
                                           ->MutableUnknownFields(&message)
                                           ->AddLengthDelimited(field_number)));
  element.Clear();
}

// Omits the vectors of `rows` that have no values.
template <typename Message>
void EncodeRows(const RowBatch& rows, Message& message) {
  v1::Row row;
  for (size_t i = 0; i < rows.ids.size(); ++i) {
    row.set_id(rows.ids[i]);
    if (!rows.values.empty()) {
      CopyElements(rows.GetVectors().GetRow(i), row.mutable_vector());
    }
    EncodeAttributes(GetAttributeRecord(rows.attribute_records, i),
                     *row.mutable_attributes());
    MoveSerializedElement(row, Message::kRowsFieldNumber, message);
  }
}

void EncodeSettings(const proto::CollectionSettings& settings,
                    v1::CollectionSettings& message) {
  message.set_dimension(settings.dimension());
  message.set_metric(static_cast<v1::Metric>(settings.metric()));
  message.set_replication_factor(settings.replication_factor());
  for (const proto::AttributeField& field : settings.attributes()) {
    (*message.mutable_attributes())[field.name()] =
        static_cast<v1::AttributeType>(field.type());
  }
  if (settings.list_count() > 0) message.set_list_count(settings.list_count());
  message.set_segment_rows(settings.segment_rows());
  message.set_auto_compaction(settings.auto_compaction());
  message.set_layout(static_cast<v1::Layout>(settings.layout()));
  message.set_target_recall(GetTargetRecall(settings));
}

void EncodeSegment(const SegmentDescription& segment, v1::Segment& message) {
  message.set_segment_id(segment.segment_id);
  message.set_row_count(segment.row_count);
  message.set_fingerprint(segment.fingerprint);
  CopyElements(segment.node_ids, message.mutable_node_ids());
  message.set_list_begin(segment.list_begin);
  message.set_list_end(segment.list_end);
}

void EncodeResult(const SearchResult& result, Duration server_time,
                  v1::SearchResponse& message) {
  message.mutable_ids()->Reserve(result.hits.size());
  message.mutable_distances()->Reserve(result.hits.size());
  for (const Hit& hit : result.hits) {
    message.add_ids(hit.id);
    message.add_distances(hit.distance);
  }
  v1::Attributes attributes;
  for (const std::string& record : result.attribute_records) {
    EncodeAttributes(record, *attributes.mutable_values());
    MoveSerializedElement(attributes,
                          v1::SearchResponse::kAttributesFieldNumber, message);
  }
  message.set_partial(!result.missing_segment_ids.empty());
  CopyElements(result.missing_segment_ids,
               message.mutable_missing_segment_ids());
  message.set_snapshot_version(result.snapshot_version);
  message.set_collection_id(FormatCollectionId(result.collection_id));
  message.set_per_segment_routing(!result.is_routing_shared);
  v1::SearchStats& stats = *message.mutable_stats();
  stats.set_nprobe(result.stats.probe_count);
  stats.set_routing_count(result.stats.routing_count);
  stats.set_segment_count(result.stats.segment_count);
  stats.set_worker_count(result.stats.worker_count);
  stats.set_scanned_row_count(result.stats.scanned_row_count);
  stats.set_tail_row_count(result.stats.tail_row_count);
  stats.set_recall_unaudited(result.stats.is_recall_unaudited);
  stats.set_server_time_ms(
      std::chrono::duration<float, std::milli>(server_time).count());
}

}  // namespace

void EncodeMessage(const absl::Status& error, v1::Error& message) {
  message.set_code(static_cast<uint32_t>(error.code()));
  message.set_message(std::string(error.message()));
  message.set_retryable(IsRetryable(error.code()));
  CopyElements(GetMissingSegmentIds(error),
               message.mutable_missing_segment_ids());
}

void EncodeMessage(const CollectionDescription& collection,
                   v1::Collection& message) {
  message.set_name(collection.name);
  EncodeSettings(collection.settings, *message.mutable_settings());
  message.set_row_count(collection.row_count);
  message.set_tail_row_count(collection.tail_row_count);
  message.set_snapshot_version(collection.snapshot_version);
  CopyElements(collection.log_node_ids, message.mutable_log_node_ids());
  message.set_max_list_row_count(collection.max_list_row_count);
  message.set_model_list_count(collection.model_list_count);
  message.set_default_nprobe(collection.default_probe_count);
  v1::MeasuredRecall& recall = *message.mutable_measured_recall();
  if (collection.recall.sample_count > 0)
    recall.set_mean_recall(collection.recall.mean_recall);
  recall.set_sample_count(collection.recall.sample_count);
  recall.set_miss_factor(collection.recall.miss_factor);
  for (const SegmentDescription& segment : collection.segments) {
    EncodeSegment(segment, *message.add_segments());
  }
}

void EncodeMessage(const std::vector<std::string>& names,
                   v1::ListCollectionsResponse& message) {
  CopyElements(names, message.mutable_collections());
}

void EncodeMessage(const std::string& session_id, v1::Session& message) {
  message.set_session_id(session_id);
}

void EncodeMessage(LogIndex snapshot_version, v1::WriteResponse& message) {
  message.set_snapshot_version(snapshot_version);
}

void EncodeMessage(const StoredRows& rows, v1::GetResponse& message) {
  EncodeRows(rows, message);
  message.set_collection_id(FormatCollectionId(rows.collection_id));
}

void EncodeMessage(const RowCount& count, v1::CountResponse& message) {
  message.set_row_count(count.row_count);
  message.set_snapshot_version(count.snapshot_version);
  message.set_collection_id(FormatCollectionId(count.collection_id));
}

void EncodeMessage(const ScanPage& page, v1::ScanResponse& message) {
  EncodeRows(page.rows, message);
  if (page.next_after_id.has_value()) {
    message.set_next_after_id(*page.next_after_id);
  }
  message.set_snapshot_version(page.snapshot_version);
  message.set_collection_id(FormatCollectionId(page.collection_id));
}

void EncodeMessage(const AliasDescription& alias, v1::Alias& message) {
  message.set_alias(alias.alias);
  message.set_collection(alias.collection_name);
}

void EncodeMessage(const std::vector<SearchResult>& results,
                   Duration server_time, v1::SearchResponse& message) {
  SIVF_CHECK(results.size() == 1);
  EncodeResult(results.front(), server_time, message);
}

void EncodeMessage(const std::vector<SearchResult>& results,
                   Duration server_time, v1::SearchBatchResponse& message) {
  for (const SearchResult& result : results) {
    EncodeResult(result, server_time, *message.add_results());
  }
}

}  // namespace sivf
