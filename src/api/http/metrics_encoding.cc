#include "api/http/metrics_encoding.h"

#include <algorithm>
#include <array>
#include <functional>
#include <initializer_list>
#include <utility>

#include "absl/strings/ascii.h"
#include "absl/strings/str_replace.h"

namespace sivf {
namespace {

// Appends metric families. The samples follow the family that was started last.
class MetricsWriter {
 public:
  using Label = std::pair<std::string_view, std::string_view>;
  using Labels = std::initializer_list<Label>;

  void StartFamily(std::string_view name, std::string_view type,
                   std::string_view help) {
    name_ = absl::StrFormat("sivf_%s", name);
    absl::StrAppendFormat(&text_, "# HELP %s %s\n# TYPE %s %s\n", name_, help,
                          name_, type);
  }

  void AddSample(Labels labels, uint64_t value) {
    AppendLine("", labels, std::to_string(value));
  }

  void AddFractionalSample(Labels labels, double value) {
    AppendLine("", labels, absl::StrFormat("%.15g", value));
  }

  // Adds one sample per pair of a value of `label_name` and a count.
  void AddSamples(
      std::string_view label_name,
      std::initializer_list<std::pair<std::string_view, uint64_t>> samples) {
    for (const auto& [label_value, count] : samples) {
      AddSample({{label_name, label_value}}, count);
    }
  }

  void AddHistogram(Labels labels, const Histogram& histogram) {
    const std::span<const double> bounds = histogram.GetUpperBounds();
    std::vector<Label> bucket_labels = labels;
    bucket_labels.emplace_back();
    uint64_t count = 0;
    for (size_t i = 0; i <= bounds.size(); ++i) {
      const std::string bound =
          i < bounds.size() ? absl::StrFormat("%g", bounds[i]) : "+Inf";
      bucket_labels.back() = {"le", bound};
      count += histogram.GetCounts()[i];
      AppendLine("_bucket", bucket_labels, std::to_string(count));
    }
    AppendLine("_sum", labels, absl::StrFormat("%.15g", histogram.GetSum()));
    AppendLine("_count", labels, std::to_string(count));
  }

  std::string TakeText() && { return std::move(text_); }

 private:
  void AppendLine(std::string_view suffix, std::span<const Label> labels,
                  std::string_view value) {
    absl::StrAppendFormat(&text_, "%s%s", name_, suffix);
    for (char separator = '{'; const auto& [name, text] : labels) {
      absl::StrAppendFormat(
          &text_, R"(%c%s="%s")", std::exchange(separator, ','), name,
          absl::StrReplaceAll(
              std::string(text),
              {{"\\", R"(\\)"}, {"\"", R"(\")"}, {"\n", R"(\n)"}}));
    }
    absl::StrAppendFormat(&text_, "%s %s\n", labels.empty() ? "" : "}", value);
  }

  std::string name_;
  std::string text_;
};

void WriteRequestMetrics(const CoordinatorMetrics& metrics,
                         MetricsWriter& writer) {
  const auto operations =
      std::to_array<std::pair<std::string_view, const RequestMetrics*>>(
          {{"search", &metrics.searches},
           {"upsert", &metrics.upserts},
           {"delete", &metrics.deletes},
           {"update", &metrics.updates},
           {"get", &metrics.gets}});
  writer.StartFamily("request_duration_seconds", "histogram",
                     "Duration of the valid, admitted requests.");
  for (const auto& [operation, requests] : operations) {
    writer.AddHistogram({{"operation", operation}}, requests->duration);
  }
  writer.StartFamily("request_items_total", "counter",
                     "Queries, rows or IDs in the successful requests.");
  for (const auto& [operation, requests] : operations) {
    writer.AddSample({{"operation", operation}},
                     requests->succeeded_item_count);
  }
  writer.StartFamily("request_errors_total", "counter",
                     "Refused or failed requests.");
  for (const auto& [operation, requests] : operations) {
    const RequestMetrics::ErrorCounts& errors = requests->error_counts;
    for (const auto& [reason, count] :
         {std::pair{"invalid", errors.invalid},
          {"overloaded", errors.overloaded},
          {"segment_timeout", errors.segment_timeout},
          {"segment_unavailable", errors.segment_unavailable},
          {"timeout", errors.timeout},
          {"unavailable", errors.unavailable},
          {"internal", errors.internal}}) {
      writer.AddSample({{"operation", operation}, {"reason", reason}}, count);
    }
  }
}

void WriteCollectionLatencies(const CollectionLatencies& latencies,
                              MetricsWriter& writer) {
  writer.StartFamily(
      "collection_request_duration_seconds", "histogram",
      "Duration of the valid, admitted requests of a collection.");
  for (const auto& [name, histograms] : latencies.GetHistograms()) {
    for (const auto& [operation, histogram] : histograms) {
      writer.AddHistogram({{"collection", name}, {"operation", operation}},
                          histogram);
    }
  }
}

void WriteSearchMetrics(const CoordinatorMetrics& metrics,
                        MetricsWriter& writer) {
  const SearchStageMetrics& stages = metrics.stages;
  writer.StartFamily("search_stage_duration_seconds", "histogram",
                     "Duration of each stage of a batch of searches.");
  for (const auto& [stage, histogram] :
       {std::pair{"batch_wait", &stages.batch_wait},
        {"read_index", &stages.read_index},
        {"routing", &stages.routing},
        {"seed_round", &stages.seed_round},
        {"main_round", &stages.main_round},
        {"tail_merge", &stages.tail_merge}}) {
    writer.AddHistogram({{"stage", stage}}, *histogram);
  }
  writer.StartFamily("search_batch_queries", "histogram", "Queries per batch.");
  writer.AddHistogram({}, metrics.batch_sizes);
  writer.StartFamily("search_routed_queries_total", "counter",
                     "Queries by how their lists were selected.");
  writer.AddSamples("routing", {{"shared", metrics.shared_routing_count},
                                {"fallback", metrics.fallback_routing_count},
                                {"requested_per_segment",
                                 metrics.requested_per_segment_routing_count}});
  writer.StartFamily("search_read_rows_total", "counter",
                     "Stored rows that workers read to rerank candidates.");
  writer.AddSample({}, metrics.fanout.read_row_count);
  writer.StartFamily("search_widenings_total", "counter",
                     "Further rounds in which a query scanned more lists.");
  writer.AddSample({}, metrics.widening_count);
  writer.StartFamily("search_threshold_predictions_total", "counter",
                     "Queries that were scanned with a predicted threshold.");
  writer.AddSamples("outcome",
                    {{"sufficient", metrics.sufficient_prediction_count},
                     {"repeated", metrics.repeated_prediction_count}});
  writer.StartFamily("search_partial_queries_total", "counter",
                     "Queries answered without some segments.");
  writer.AddSamples(
      "reason", {{"segment_timeout", metrics.timeout_partial_count},
                 {"segment_unavailable", metrics.unavailable_partial_count}});
}

void WriteFanoutMetrics(const FanoutMetrics& metrics, MetricsWriter& writer) {
  writer.StartFamily("worker_requests_total", "counter",
                     "Segment reads sent to workers.");
  writer.AddSamples("attempt", {{"first", metrics.first_request_count},
                                {"hedge", metrics.hedge_count},
                                {"failover", metrics.failover_count}});
  writer.StartFamily("expired_snapshots_total", "counter",
                     "Reads repeated because a worker lacked their snapshot.");
  writer.AddSample({}, metrics.expired_snapshot_count);
  writer.StartFamily("tail_parts_total", "counter",
                     "Parts of divided tail scans, by the scanning node.");
  writer.AddSamples("scanner", {{"local", metrics.local_tail_part_count},
                                {"remote", metrics.remote_tail_part_count}});
}

void WriteCollectionMetrics(const std::vector<CollectionHealth>& collections,
                            MetricsWriter& writer) {
  const auto write_gauge = [&](std::string_view name, std::string_view help,
                               auto get_value) {
    writer.StartFamily(name, "gauge", help);
    for (const CollectionHealth& health : collections) {
      writer.AddSample({{"collection", health.name}},
                       std::invoke(get_value, health));
    }
  };
  write_gauge("collection_rows",
              "Rows, including those deleted or replaced since the last fold.",
              [](const CollectionHealth& health) {
                return health.segment_row_count + health.tail_row_count;
              });
  write_gauge("collection_tail_rows", "Rows that are not in a segment yet.",
              &CollectionHealth::tail_row_count);
  write_gauge("collection_recorded_changes",
              "Upserts and deletes in the change history.",
              &CollectionHealth::change_count);
  write_gauge("collection_segments", "Segments in the manifest.",
              &CollectionHealth::segment_count);
  write_gauge("collection_fingerprints",
              "Distinct routing models of the segments.",
              &CollectionHealth::fingerprint_count);
  write_gauge("collection_under_replicated_segments",
              "Segments with fewer live holders than the replication factor.",
              &CollectionHealth::under_replicated_segment_count);
  write_gauge("collection_unavailable_segments",
              "Segments without a live holder.",
              [](const CollectionHealth& health) {
                return health.unavailable_segment_ids.size();
              });
}

void WriteRecallMetrics(const std::vector<CollectionHealth>& collections,
                        MetricsWriter& writer) {
  writer.StartFamily("collection_measured_recall", "gauge",
                     "Mean recall of the sampled default searches.");
  for (const CollectionHealth& health : collections) {
    if (health.recall.sample_count == 0) continue;
    writer.AddFractionalSample({{"collection", health.name}},
                               health.recall.mean_recall);
  }
  writer.StartFamily("collection_recall_samples", "gauge",
                     "Queries in the measured recall.");
  for (const CollectionHealth& health : collections) {
    writer.AddSample({{"collection", health.name}}, health.recall.sample_count);
  }
  writer.StartFamily("collection_miss_factor", "gauge",
                     "Correction of the default searches for low recall.");
  for (const CollectionHealth& health : collections) {
    writer.AddFractionalSample({{"collection", health.name}},
                               health.recall.miss_factor);
  }
}

void WriteJobMetrics(const std::vector<CollectionHealth>& collections,
                     MetricsWriter& writer) {
  writer.StartFamily("collection_jobs", "gauge",
                     "Open and recently finished jobs.");
  for (const CollectionHealth& health : collections) {
    for (const auto& [key, count] : health.job_counts) {
      writer.AddSample(
          {{"collection", health.name},
           {"kind", absl::AsciiStrToLower(proto::Job::Kind_Name(key.first))},
           {"state",
            absl::AsciiStrToLower(proto::Job::State_Name(key.second))}},
          count);
    }
  }
}

void WriteClusterMetrics(const ClusterDescription& cluster,
                         MetricsWriter& writer) {
  const auto live_count = static_cast<size_t>(
      std::ranges::count(cluster.nodes, true, &NodeDescription::is_live));
  writer.StartFamily("nodes", "gauge", "Members of the cluster.");
  writer.AddSamples("liveness", {{"live", live_count},
                                 {"down", cluster.nodes.size() - live_count}});
  writer.StartFamily("controller", "gauge",
                     "1 if this node is the controller.");
  writer.AddSample({}, cluster.controller_node_id == cluster.node_id ? 1 : 0);
  if (cluster.available_disk_bytes.has_value()) {
    writer.StartFamily("available_disk_bytes", "gauge",
                       "Free space for this node's data directory.");
    writer.AddSample({}, *cluster.available_disk_bytes);
  }
  writer.StartFamily(
      "quarantine_entries", "gauge",
      "Histories and missed drops that this node has set aside.");
  writer.AddSample({}, cluster.quarantine.size());
  // A sum over the collections would otherwise count rows twice.
  std::vector<CollectionHealth> collections = cluster.collections;
  std::erase_if(collections, std::mem_fn(&CollectionHealth::is_alias));
  WriteCollectionMetrics(collections, writer);
  WriteRecallMetrics(collections, writer);
  WriteJobMetrics(collections, writer);
}

}  // namespace

std::string EncodeMetrics(const NodeMetrics& metrics) {
  MetricsWriter writer;
  WriteRequestMetrics(metrics.coordinator, writer);
  WriteCollectionLatencies(metrics.coordinator.collection_latencies, writer);
  WriteSearchMetrics(metrics.coordinator, writer);
  WriteFanoutMetrics(metrics.coordinator.fanout, writer);
  writer.StartFamily("certificate_expiry_timestamp_seconds", "gauge",
                     "Unix time at which a certificate of this node expires.");
  for (const auto& [role, time] : metrics.certificates) {
    writer.AddSample({{"certificate", role}}, absl::ToUnixSeconds(time));
  }
  writer.StartFamily("ready", "gauge", "1 if this node has caught up.");
  writer.AddSample({}, metrics.is_ready ? 1 : 0);
  if (metrics.cluster.ok()) WriteClusterMetrics(*metrics.cluster, writer);
  return std::move(writer).TakeText();
}

}  // namespace sivf
