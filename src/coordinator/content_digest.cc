#include "coordinator/content_digest.h"

#include <array>
#include <ranges>
#include <span>
#include <type_traits>
#include <variant>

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
    AddValue(filter.comparisons);
    AddValue(filter.operands);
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
  digest.AddValue(vectors.attribute_records);
  if (edit != nullptr) {
    digest.AddValue(edit->ids);
    digest.AddValue(edit->patches);
    if (edit->filter.has_value()) digest.AddValue(*edit->filter);
  }
  return digest.GetNonzeroResult();
}

uint64_t ComputeContentDigest(proto::Command command) {
  // The coordinator derives these fields from the cluster's state.
  command.clear_alias_use();
  if (command.has_update_settings()) {
    command.mutable_update_settings()->clear_restart_index();
  } else {
    command.mutable_submit_job()->mutable_job()->clear_alias();
  }
  ContentDigest digest;
  // The proposal reports a command that is too large.
  digest.AddValue(SerializeMessage(command).value_or(""));
  return digest.GetNonzeroResult();
}

}  // namespace sivf
