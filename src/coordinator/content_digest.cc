#include "coordinator/content_digest.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <span>
#include <type_traits>
#include <variant>
#include <vector>

#include "attributes/record.h"
#include "base/bytes.h"
#include "base/crc32c.h"
#include "rpc/serialization.h"

namespace sivf {
namespace {

// The CRC-32C of a sequence of values, in which each range follows its size.
class ContentDigest {
 public:
  template <typename T>
  void AddValue(const T& value) {
    if constexpr (std::is_scalar_v<T>) {
      checksum_ = ComputeCrc32c(ViewAsBytes(std::array{value}), checksum_);
    } else if constexpr (std::is_scalar_v<std::ranges::range_value_t<T>>) {
      AddValue(value.size());
      checksum_ = ComputeCrc32c(
          ViewAsBytes(std::span(value.data(), value.size())), checksum_);
    } else {
      AddValue(value.size());
      for (const auto& element : value) AddValue(element);
    }
  }

  void AddValue(const AttributeValue& value) {
    AddValue(value.index());
    std::visit([this](const auto& typed) { AddValue(typed); }, value);
  }

  void AddValue(const FilterExpression::Comparison& comparison) {
    AddValue(comparison.filter_operator);
    AddValue(comparison.values);
  }

  void AddValue(const FilterExpression& filter) {
    AddValue(filter.kind);
    AddValue(filter.field);
    AddUnorderedValues(filter.comparisons);
    AddValue(filter.operands);
  }

  void AddValue(const Attribute& attribute) {
    AddValue(attribute.name);
    AddValue(attribute.type);
    AddValue(attribute.key);
  }

  void AddRecords(const std::vector<std::string>& records) {
    AddValue(records.size());
    std::vector<Attribute> attributes;
    for (std::string_view record : records) {
      attributes.clear();
      while (const auto attribute = TakeAttribute(record)) {
        attributes.push_back(*attribute);
      }
      AddUnorderedValues(attributes);
    }
  }

  // For the members of a JSON object or a protobuf map, whose order can differ
  // between the copies of a request.
  template <typename T>
  void AddUnorderedValues(const std::vector<T>& values) {
    std::vector<uint32_t> checksums;
    checksums.reserve(values.size());
    for (const T& value : values) {
      ContentDigest digest;
      digest.AddValue(value);
      checksums.push_back(digest.checksum_);
    }
    std::ranges::sort(checksums);
    AddValue(checksums);
  }

  uint64_t GetNonzeroResult() const { return uint64_t{checksum_} + 1; }

 private:
  uint32_t checksum_ = 0;
};

}  // namespace

uint64_t ComputeContentDigest(const proto::WriteRows& write,
                              const RequestVectors& vectors,
                              const EditRequest* edit) {
  ContentDigest digest;
  digest.AddValue(write.upsert_ids());
  digest.AddValue(write.delete_ids());
  digest.AddValue(vectors.values);
  digest.AddRecords(vectors.attribute_records);
  if (edit != nullptr) {
    digest.AddValue(edit->ids);
    digest.AddRecords(edit->patches);
    if (edit->filter.has_value()) digest.AddValue(*edit->filter);
  }
  return digest.GetNonzeroResult();
}

uint64_t ComputeContentDigest(proto::Command command) {
  // The coordinator derives these fields from the cluster's state.
  command.clear_alias_use();
  if (command.has_update_settings()) {
    proto::UpdateSettings& settings = *command.mutable_update_settings();
    settings.clear_restart_index();
    auto& fields = *settings.mutable_added_attributes();
    std::sort(fields.pointer_begin(), fields.pointer_end(),
              [](const auto* left, const auto* right) {
                return left->name() < right->name();
              });
  } else {
    command.mutable_submit_job()->mutable_job()->clear_alias();
  }
  ContentDigest digest;
  // The proposal reports a command that is too large.
  digest.AddValue(SerializeMessage(command).value_or(""));
  return digest.GetNonzeroResult();
}

}  // namespace sivf
