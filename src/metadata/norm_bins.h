// Converts between a NormHistogram and its form in the manifest.

#pragma once

#include <cstdint>
#include <map>

#include "sivf/manifest.pb.h"

namespace sivf {

using NormBins = google::protobuf::RepeatedPtrField<proto::NormBin>;

inline NormBins EncodeNormBins(const std::map<int32_t, uint64_t>& histogram) {
  NormBins bins;
  for (const auto& [index, row_count] : histogram) {
    proto::NormBin& bin = *bins.Add();
    bin.set_index(index);
    bin.set_row_count(row_count);
  }
  return bins;
}

inline void AddNormBins(const NormBins& bins,
                        std::map<int32_t, uint64_t>& histogram) {
  for (const proto::NormBin& bin : bins) {
    histogram[bin.index()] += bin.row_count();
  }
}

}  // namespace sivf
