#pragma once

#include <string>
#include <string_view>

#include "rpc/certificate_expiry.h"
#include "service/service.h"

namespace sivf {

inline constexpr std::string_view kMetricsContentType =
    "text/plain; version=0.0.4; charset=utf-8";

struct NodeMetrics {
  CoordinatorMetrics coordinator;
  bool is_ready = false;
  absl::StatusOr<ClusterDescription> cluster;
  std::span<const CertificateExpiry> certificates;
};

// Returns `metrics` in the Prometheus text format. Omits the gauges of the
// cluster and its collections if `metrics.cluster` is an error.
std::string EncodeMetrics(const NodeMetrics& metrics);

}  // namespace sivf
