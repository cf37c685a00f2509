#pragma once

#include <vector>

#include "quarantine/quarantine.h"
#include "service/service.h"

namespace sivf {

inline std::vector<QuarantineDescription> DescribeQuarantine(
    const std::vector<QuarantineEntry>& entries) {
  const auto format_time = [](absl::Time time) {
    return absl::FormatTime("%FT%TZ", time, absl::UTCTimeZone());
  };
  std::vector<QuarantineDescription> descriptions;
  for (const QuarantineEntry& entry : entries) {
    const std::optional<absl::Time> expiry_time = entry.GetExpiryTime();
    descriptions.push_back(
        {.name = entry.name,
         .collection_name = entry.record.collection().name(),
         .cause = entry.GetCauseName(),
         .byte_count = entry.record.byte_count(),
         .has_log = entry.record.has_log(),
         .creation_time =
             format_time(absl::FromUnixSeconds(entry.record.creation_time_s())),
         .expiry_time = expiry_time ? format_time(*expiry_time) : ""});
  }
  return descriptions;
}

}  // namespace sivf
