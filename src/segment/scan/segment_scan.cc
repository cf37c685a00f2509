#include "segment/scan/segment_scan.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "segment/scan/exact_scan.h"
#include "segment/scan/quantized_scan.h"
#include "segment/scan/record_reader.h"
#include "segment/scan/scanned_segments.h"

namespace sivf {
namespace {

// Holds the scratch memory of one thread's scans.
class Scanner {
 public:
  // Returns a row that failed its checksum, if any.
  std::optional<RowLocation> ScanSegments(
      std::span<const Segment* const> segments, const RowFilter& filter,
      const ScanOptions& options, std::span<ScanQuery> queries) {
    segments_.Reset(segments, filter);
    reader_.Reset();
    // Returns null for a segment that is scanned exactly.
    const auto get_codec = [&](const Segment* segment) -> const Codec* {
      const SegmentCodes* codes = segment->GetCodes();
      return codes == nullptr || options.precision == Precision::kExact
                 ? nullptr
                 : &codes->GetCodec();
    };
    // Makes one pass per codec, of which there is nearly always one.
    codecs_.clear();
    for (size_t first = 0; first < segments.size(); ++first) {
      const Codec* const codec = get_codec(segments[first]);
      if (std::ranges::find(codecs_, codec) != codecs_.end()) continue;
      codecs_.push_back(codec);
      segments_.ClearSelection();
      for (uint32_t i = first; i < segments.size(); ++i) {
        if (get_codec(segments[i]) == codec) segments_.SelectSegment(i);
      }
      if (codec == nullptr) {
        exact_scan_.ScanQueries(options, queries);
      } else {
        quantized_scan_.ScanQueries(*codec, options, queries);
      }
    }
    return reader_.GetCorruptRow();
  }

 private:
  ScannedSegments segments_;
  RecordReader reader_{segments_};
  ExactScan exact_scan_{segments_, reader_};
  QuantizedScan quantized_scan_{segments_, reader_};
  std::vector<const Codec*> codecs_;
};

}  // namespace

absl::Status ScanSegments(std::span<const Segment* const> segments,
                          const RowFilter& filter, const ScanOptions& options,
                          std::span<ScanQuery> queries,
                          size_t& corrupt_segment_index) {
  if (segments.empty()) return absl::OkStatus();
  // Otherwise one wide search would leave its scratch memory allocated forever.
  constexpr uint32_t kCallsPerScanner = 1024;
  thread_local std::optional<Scanner> scanner;
  thread_local uint32_t call_count = 0;
  if (call_count++ % kCallsPerScanner == 0) scanner.emplace();
  const std::optional<RowLocation> corrupt_row =
      scanner->ScanSegments(segments, filter, options, queries);
  if (!corrupt_row.has_value()) return absl::OkStatus();
  corrupt_segment_index = corrupt_row->segment_index;
  return Segment::MakeCorruptRowError(corrupt_row->position);
}

}  // namespace sivf
