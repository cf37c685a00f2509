// Fuzz support: derives protobuf messages from the bytes of a fuzz input.

#pragma once

#include <fuzzer/FuzzedDataProvider.h>
#include <google/protobuf/message.h>

#include <array>
#include <cstdint>
#include <limits>
#include <memory>
#include <random>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"

namespace sivf {

// Returns `count` reproducible inputs of pseudorandom bytes.
inline std::vector<std::string> GenerateRandomSeeds(size_t count) {
  constexpr size_t kSeedBytes = 512;
  std::vector<std::string> seeds(count, std::string(kSeedBytes, '\0'));
  std::mt19937 random(count);
  for (std::string& seed : seeds) {
    for (char& byte : seed) byte = static_cast<char>(random());
  }
  return seeds;
}

// Prefers small numbers, boundary values and the parts of examples, which pass
// a handler's first checks far more often than mutated wire bytes do.
class MessageGenerator {
 public:
  using Message = google::protobuf::Message;

  explicit MessageGenerator(std::string_view input)
      : input_(reinterpret_cast<const uint8_t*>(input.data()), input.size()) {}

  bool HasInput() { return input_.remaining_bytes() > 0; }

  // Returns a value in [0, `count`).
  size_t ChooseIndex(size_t count) {
    return input_.ConsumeIntegralInRange<size_t>(0, count - 1);
  }

  // Offers `example` and the messages within it as values of their types.
  void AddExample(const Message& example) {
    examples_.emplace_back(example.New())->CopyFrom(example);
    const auto& reflection = *example.GetReflection();
    std::vector<const Field*> fields;
    reflection.ListFields(example, &fields);
    for (const Field* field : fields) {
      if (field->message_type() == nullptr) continue;
      AddExample(field->is_repeated()
                     ? reflection.GetRepeatedMessage(example, field, 0)
                     : reflection.GetMessage(example, field));
    }
  }

  // Starts from an example of its type, if any, and changes some fields.
  void FillMessage(Message& message) {
    constexpr size_t kMaxChangeCount = 5;
    const auto& type = *message.GetDescriptor();
    size_t change_count = ChooseIndex(kMaxChangeCount + 1);
    for (const auto& example : examples_) {
      if (example->GetDescriptor() == &type && ChooseIndex(4) > 0) {
        message.CopyFrom(*example);
        change_count /= 2;
        break;
      }
    }
    for (; change_count > 0 && type.field_count() > 0; --change_count) {
      SetField(message,
               *type.field(static_cast<int>(ChooseIndex(type.field_count()))));
    }
  }

 private:
  using Field = google::protobuf::FieldDescriptor;

  uint64_t GenerateNumber() {
    constexpr std::array<uint64_t, 6> kBoundaries = {
        1 << 16,           INT32_MAX, UINT32_MAX,
        uint64_t{1} << 40, INT64_MAX, UINT64_MAX};
    constexpr size_t kSmallNumberCount = 32;
    if (ChooseIndex(4) < 3) return ChooseIndex(kSmallNumberCount);
    return input_.PickValueInArray(kBoundaries);
  }

  // Returns a node ID, a float32 array or arbitrary ASCII.
  std::string GenerateString(const Field& field) {
    constexpr size_t kMaxLength = 32;
    if (field.type() == Field::TYPE_STRING) {
      return ChooseIndex(4) < 3
                 ? "n" + std::to_string(ChooseIndex(5))
                 : std::string(ChooseIndex(3),
                               static_cast<char>(ChooseIndex(128)));
    }
    if (input_.ConsumeBool())
      return input_.ConsumeRandomLengthString(kMaxLength);
    constexpr std::array kComponents = {
        0.0F, 1.0F, 3e38F, std::numeric_limits<float>::quiet_NaN()};
    const size_t component_count = ChooseIndex(kMaxLength);
    return std::string(ViewAsBytes(
        std::vector(component_count, input_.PickValueInArray(kComponents))));
  }

  // Appends to a repeated field. The protocols have no other field types.
  void SetField(Message& message, const Field& field) {
    using Reflection = google::protobuf::Reflection;
    const Reflection& reflection = *message.GetReflection();
    const auto store = [&]<typename T>(auto set, auto add, T value) {
      using Setter = void (Reflection::*)(Message*, const Field*, T) const;
      (reflection.*Setter{field.is_repeated() ? add : set})(&message, &field,
                                                            std::move(value));
    };
    switch (field.cpp_type()) {
      case Field::CPPTYPE_UINT64:
        return store(&Reflection::SetUInt64, &Reflection::AddUInt64,
                     GenerateNumber());
      case Field::CPPTYPE_UINT32:
        return store(&Reflection::SetUInt32, &Reflection::AddUInt32,
                     static_cast<uint32_t>(GenerateNumber()));
      case Field::CPPTYPE_INT32:
        return store(&Reflection::SetInt32, &Reflection::AddInt32,
                     static_cast<int32_t>(GenerateNumber()));
      case Field::CPPTYPE_ENUM:
        return store(&Reflection::SetEnumValue, &Reflection::AddEnumValue,
                     static_cast<int>(
                         ChooseIndex(field.enum_type()->value_count() + 1)));
      case Field::CPPTYPE_BOOL:
        return store(&Reflection::SetBool, &Reflection::AddBool,
                     input_.ConsumeBool());
      case Field::CPPTYPE_STRING:
        return store(&Reflection::SetString, &Reflection::AddString,
                     GenerateString(field));
      case Field::CPPTYPE_MESSAGE:
        return FillMessage(field.is_repeated()
                               ? *reflection.AddMessage(&message, &field)
                               : *reflection.MutableMessage(&message, &field));
      default:
        return;
    }
  }

  FuzzedDataProvider input_;
  std::vector<std::unique_ptr<Message>> examples_;
};

}  // namespace sivf
