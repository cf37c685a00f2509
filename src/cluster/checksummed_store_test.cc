#include "cluster/checksummed_store.h"

#include <gtest/gtest.h>

#include <string>

namespace sivf {
namespace {

using Integrity = KeyValue::Integrity;

TEST(ChecksummedStoreTest, ReturnsAnIntactValueWithoutItsChecksum) {
  for (const std::string value : {"", "a value of some length"}) {
    for (const auto encode_value : {AppendChecksum, EncodeStoredValue}) {
      EXPECT_EQ(VerifyChecksum({"key", encode_value("key", value), 7}),
                (KeyValue{"key", value, 7, Integrity::kVerified}));
    }
  }
}

TEST(ChecksummedStoreTest, ReturnsAValueOfAnOlderReleaseUnchanged) {
  for (const std::string value : {"", "n0 1f", "a value of some length"}) {
    EXPECT_EQ(VerifyChecksum({"key", value, 7}),
              (KeyValue{"key", value, 7, Integrity::kUnchecked}));
  }
}

TEST(ChecksummedStoreTest, DetectsEachFlippedBitOfTheKeyOrTheStoredValue) {
  for (const auto encode_value : {AppendChecksum, EncodeStoredValue}) {
    for (const auto field : {&KeyValue::key, &KeyValue::value}) {
      const KeyValue intact{"key", encode_value("key", "value"), 7};
      for (size_t bit = 0; bit < 8 * (intact.*field).size(); ++bit) {
        KeyValue entry = intact;
        char& byte = (entry.*field)[bit / 8];
        byte = static_cast<char>(byte ^ (1 << (bit % 8)));
        EXPECT_EQ(VerifyChecksum(entry),
                  (KeyValue{entry.key, "", 7, Integrity::kCorrupt}))
            << "bit=" << bit;
      }
    }
  }
}

TEST(ChecksummedStoreTest, DetectsEachWrongLengthOfTheStoredValue) {
  const std::string intact = EncodeStoredValue("key", "a value of some length");
  const std::string extended = intact + "the bytes that follow";
  for (size_t size = 1; size <= extended.size(); ++size) {
    if (size == intact.size()) continue;
    EXPECT_EQ(VerifyChecksum({"key", extended.substr(0, size), 7}),
              (KeyValue{"key", "", 7, Integrity::kCorrupt}))
        << "size=" << size;
  }
}

}  // namespace
}  // namespace sivf
