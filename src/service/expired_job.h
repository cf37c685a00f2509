// Distinguishes a job that an existing collection no longer lists from a job of
// a dropped collection. Both are NotFound.

#pragma once

#include <string>
#include <string_view>

#include "absl/strings/cord.h"
#include "base/status.h"

namespace sivf {

inline constexpr std::string_view kExpiredJobPayload = "sivf/expired_job";

inline absl::Status MarkJobExpired(absl::Status status) {
  status.SetPayload(std::string(kExpiredJobPayload), absl::Cord());
  return status;
}

inline bool IsJobExpired(const absl::Status& status) {
  return status.GetPayload(std::string(kExpiredJobPayload)).has_value();
}

}  // namespace sivf
