#include "routing/routing_model.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <limits>
#include <mutex>
#include <optional>

#include "base/bytes.h"
#include "base/crc32c.h"
#include "base/sha256.h"
#include "codec/codec.h"
#include "kernels/code_basis.h"
#include "kernels/resident_buffer.h"
#include "routing/centroid_index.h"

namespace sivf {
namespace {

constexpr std::array<char, 8> kMagic = {'S', 'I', 'V', 'F', 'R', 'O', 'U', 'T'};
constexpr uint32_t kFormatVersion = 1;
constexpr auto kMaxRoutingRule = static_cast<uint32_t>(RoutingRule::kQuantized);
constexpr uint32_t kScalarTypeFloat32 = 1;

// A file is this header, the centroids, optionally a codec, and the CRC-32C of
// them all.
struct FileHeader {
  std::array<char, 8> magic = kMagic;
  uint32_t format_version = kFormatVersion;
  uint32_t routing_rule = 0;
  uint32_t metric = 0;
  uint32_t dimension = 0;
  uint32_t list_count = 0;
  uint32_t scalar_type = kScalarTypeFloat32;
};
static_assert(sizeof(FileHeader) == 32);

// Returns the header and the centroids, which are the fingerprint's input.
std::string SerializeBody(Metric metric, MatrixView centroids,
                          RoutingRule rule) {
  const FileHeader header = {
      .routing_rule = static_cast<uint32_t>(rule),
      .metric = static_cast<uint32_t>(metric),
      .dimension = static_cast<uint32_t>(centroids.dimension),
      .list_count = static_cast<uint32_t>(centroids.GetRowCount())};
  std::string body;
  body.reserve(sizeof(header) + centroids.values.size_bytes() +
               sizeof(uint32_t));
  body.append(ViewAsBytes(std::span(&header, 1)));
  body.append(ViewAsBytes(centroids.values));
  return body;
}

// `codec` may be null.
std::string SerializeFile(const RoutingModel& model, const Codec* codec) {
  std::string bytes =
      SerializeBody(model.GetMetric(), model.GetCentroids(), model.GetRule());
  if (codec != nullptr) bytes.append(codec->Serialize());
  const uint32_t checksum = ComputeTrailerChecksum(bytes);
  bytes.append(ViewAsBytes(std::span(&checksum, 1)));
  return bytes;
}

// Returns the header of an intact file of the supported format.
absl::StatusOr<FileHeader> ParseHeader(std::string_view bytes) {
  FileHeader header;
  uint32_t stored_checksum = 0;
  constexpr size_t kOverhead = sizeof(header) + sizeof(stored_checksum);
  if (bytes.size() < kOverhead || !bytes.starts_with(ViewAsBytes(kMagic))) {
    return absl::DataLossError(absl::StrFormat(
        "the file of %d bytes is not a routing model", bytes.size()));
  }
  const std::string_view body =
      bytes.substr(0, bytes.size() - sizeof(stored_checksum));
  std::memcpy(&header, bytes.data(), sizeof(header));
  std::memcpy(&stored_checksum, &bytes[body.size()], sizeof(stored_checksum));
  if (const uint32_t checksum = ComputeTrailerChecksum(body);
      checksum != stored_checksum) {
    return absl::DataLossError(
        absl::StrFormat("routing model has checksum %08x, expected %08x",
                        checksum, stored_checksum));
  }
  if (header.format_version != kFormatVersion || header.routing_rule == 0 ||
      header.routing_rule > kMaxRoutingRule ||
      header.scalar_type != kScalarTypeFloat32 ||
      header.metric > static_cast<uint32_t>(Metric::kDot)) {
    return absl::DataLossError(absl::StrFormat(
        "routing model has format version %d, routing rule %d, scalar type %d "
        "and metric %d, expected %d, 1 to %d, %d and at most %d",
        header.format_version, header.routing_rule, header.scalar_type,
        header.metric, kFormatVersion, kMaxRoutingRule, kScalarTypeFloat32,
        static_cast<int>(Metric::kDot)));
  }
  const size_t centroid_bytes = bytes.size() - kOverhead;
  if (centroid_bytes / sizeof(float) <
      uint64_t{header.list_count} * header.dimension) {
    return absl::DataLossError(absl::StrFormat(
        "routing model has %d bytes of centroids, expected %d lists of "
        "dimension %d",
        centroid_bytes, header.list_count, header.dimension));
  }
  return header;
}

MatrixView CopyMatrix(MatrixView source, const ResidentBuffer& buffer) {
  auto* const values = reinterpret_cast<float*>(buffer.GetBytes().data());
  std::ranges::copy(source.values, values);
  return {{values, source.values.size()}, source.dimension};
}

}  // namespace

absl::Status ValidateRoutingVectors(Metric metric, MatrixView vectors,
                                    std::string_view row_name) {
  if (vectors.dimension == 0 || vectors.dimension > kMaxScreenDimension) {
    return absl::InvalidArgumentError(
        absl::StrFormat("each %s has dimension %d, expected 1 to %d", row_name,
                        vectors.dimension, kMaxScreenDimension));
  }
  if (vectors.values.empty() ||
      vectors.values.size() % vectors.dimension != 0 ||
      vectors.GetRowCount() > std::numeric_limits<ListId>::max()) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "got %d components, expected at least one %s of dimension %d, fewer "
        "than 2^32 and no partial one",
        vectors.values.size(), row_name, vectors.dimension));
  }
  for (size_t i = 0; i < vectors.GetRowCount(); ++i) {
    const absl::Status status = ValidateVector(metric, vectors.GetRow(i));
    if (!status.ok()) {
      return absl::InvalidArgumentError(
          absl::StrFormat("%s %d %s", row_name, i, GetMessage(status)));
    }
  }
  return absl::OkStatus();
}

RoutingRule ChooseRoutingRule(Metric metric, MatrixView centroids) {
  const auto index = QuantizedIndex::CreateIfAccurate(metric, centroids);
  return index ? index->GetRule() : RoutingRule::kExact;
}

struct RoutingModel::Contents {
  Contents(Metric metric, MatrixView source, RoutingRule rule)
      : metric(metric),
        buffer(source.values.size_bytes()),
        centroids(CopyMatrix(source, buffer)),
        fingerprint(ComputeSha256(SerializeBody(metric, centroids, rule))),
        selection_index(metric, centroids, rule) {
    if (GetAssignmentMetric(metric) != metric) {
      assignment_index.emplace(GetAssignmentMetric(metric), centroids, rule);
    }
  }

  const Metric metric;
  const ResidentBuffer buffer;
  const MatrixView centroids;
  const Fingerprint fingerprint;
  const CodeBasis code_basis{metric, centroids};
  const CentroidIndex selection_index;
  std::optional<CentroidIndex> assignment_index;  // If its metric differs.
  // Set by Parse before it shares the model.
  mutable std::shared_ptr<const Codec> stored_codec;
  mutable std::once_flag derivation_flag;
  mutable std::shared_ptr<const Codec> derived_codec;
};

absl::StatusOr<std::shared_ptr<const RoutingModel>> RoutingModel::Create(
    Metric metric, MatrixView centroids, RoutingRule rule) {
  SIVF_RETURN_IF_ERROR(ValidateRoutingVectors(metric, centroids, "centroid"));
  if (rule != RoutingRule::kExact &&
      !QuantizedIndex::Supports(metric, centroids, rule)) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "routing rule %d does not support %d lists of dimension %d under %s",
        static_cast<int>(rule), centroids.GetRowCount(), centroids.dimension,
        GetMetricName(metric)));
  }
  return std::shared_ptr<const RoutingModel>(
      new RoutingModel(std::make_unique<Contents>(metric, centroids, rule)));
}

absl::StatusOr<std::shared_ptr<const RoutingModel>> RoutingModel::Parse(
    std::string_view bytes, const Fingerprint& expected_fingerprint) {
  SIVF_ASSIGN_OR_RETURN(const FileHeader header, ParseHeader(bytes));
  const std::vector<float> values = CopyFromBytes<float>(bytes.substr(
      sizeof(header), sizeof(float) * header.list_count * header.dimension));
  auto model =
      Create(static_cast<Metric>(header.metric), {values, header.dimension},
             static_cast<RoutingRule>(header.routing_rule));
  if (!model.ok()) {
    return absl::DataLossError(absl::StrFormat("routing model is malformed: %s",
                                               GetMessage(model.status())));
  }
  if ((*model)->GetFingerprint() != expected_fingerprint) {
    return absl::DataLossError(
        absl::StrFormat("routing model has fingerprint %s, expected %s",
                        (*model)->GetFingerprint(), expected_fingerprint));
  }
  bytes.remove_prefix(sizeof(header) + sizeof(float) * values.size());
  bytes.remove_suffix(sizeof(uint32_t));
  if (!bytes.empty()) {
    SIVF_ASSIGN_OR_RETURN(
        (*model)->contents_->stored_codec,
        Codec::Parse(bytes, (*model)->GetMetric(), (*model)->GetCentroids()));
  }
  return model;
}

RoutingModel::RoutingModel(std::unique_ptr<const Contents> contents)
    : contents_(std::move(contents)) {}

RoutingModel::~RoutingModel() = default;

std::string RoutingModel::Serialize() const {
  return SerializeFile(*this, contents_->stored_codec.get());
}

std::string RoutingModel::SerializeWithTrainedCodec(MatrixView sample,
                                                    Executor& executor) const {
  constexpr size_t kTaskRowCount = 512;
  std::vector<ListId> list_ids(sample.GetRowCount());
  ForEachRange(
      executor, list_ids.size(), kTaskRowCount, [&](size_t begin, size_t end) {
        std::ranges::copy(AssignLists(sample.GetRows(begin, end - begin)),
                          &list_ids[begin]);
      });
  return SerializeFile(*this, Codec::Train(GetMetric(), GetCentroids(), sample,
                                           list_ids, &executor)
                                  .get());
}

std::vector<ListId> RoutingModel::SelectLists(MatrixView queries,
                                              size_t probe_count) const {
  return contents_->selection_index.FindLists(queries, probe_count,
                                              RowOrder::kApproximate);
}

std::vector<ListId> RoutingModel::RankLists(MatrixView queries,
                                            size_t probe_count) const {
  return contents_->selection_index.FindLists(queries, probe_count);
}

std::vector<Candidate> RoutingModel::MeasureLists(
    std::span<const float> query, std::span<const ListId> list_ids) const {
  std::vector<Candidate> lists(list_ids.size());
  if (const auto* index = contents_->selection_index.GetQuantizedIndex()) {
    // Its selection is already in order.
    const std::vector<double> distances =
        index->EstimateDistances(query, list_ids);
    double key = 0;
    for (size_t i = 0; i < lists.size(); ++i) {
      key = std::max(key, distances[i]);
      lists[i] = {.key = key, .id = list_ids[i]};
    }
    return lists;
  }
  constexpr size_t kPrefetchDistance = 4;
  const MatrixView centroids = GetCentroids();
  for (size_t i = 0; i < lists.size(); ++i) {
    const ListId upcoming_id =
        list_ids[std::min(i + kPrefetchDistance, lists.size() - 1)];
    lists[i] = {.key = ComputeDistanceAndPrefetch(
                    GetMetric(), query, centroids.GetRow(list_ids[i]),
                    centroids.GetRow(upcoming_id).data()),
                .id = list_ids[i]};
  }
  SortByKey(lists);
  return lists;
}

std::vector<ListId> RoutingModel::AssignLists(MatrixView rows) const {
  const CentroidIndex& index = contents_->assignment_index
                                   ? *contents_->assignment_index
                                   : contents_->selection_index;
  return index.FindLists(rows, 1);
}

const Fingerprint& RoutingModel::GetFingerprint() const {
  return contents_->fingerprint;
}

RoutingRule RoutingModel::GetRule() const {
  return contents_->selection_index.GetRule();
}

Metric RoutingModel::GetMetric() const { return contents_->metric; }

size_t RoutingModel::GetDimension() const { return GetCentroids().dimension; }

size_t RoutingModel::GetListCount() const {
  return GetCentroids().GetRowCount();
}

MatrixView RoutingModel::GetCentroids() const { return contents_->centroids; }

const CodeBasis& RoutingModel::GetCodeBasis() const {
  return contents_->code_basis;
}

const Codec& RoutingModel::GetCodec() const {
  if (contents_->stored_codec != nullptr) return *contents_->stored_codec;
  std::call_once(contents_->derivation_flag, [&] {
    contents_->derived_codec = Codec::Derive(GetMetric(), GetCentroids());
  });
  return *contents_->derived_codec;
}

}  // namespace sivf
