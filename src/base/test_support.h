// GoogleTest assertions for absl::Status and absl::StatusOr.

#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/status.h"

namespace sivf {

inline absl::Status ExtractStatus(const absl::Status& status) { return status; }

template <typename T>
absl::Status ExtractStatus(const absl::StatusOr<T>& result) {
  return result.status();
}

// Matches an error with `code` whose message contains `substring`.
MATCHER_P2(IsError, code, substring, "") {
  const absl::Status status = ExtractStatus(arg);
  *result_listener << status;
  return status.code() == code &&
         GetMessage(status).find(substring) != std::string_view::npos;
}

}  // namespace sivf

#define EXPECT_OK(...) \
  EXPECT_EQ(::sivf::ExtractStatus(__VA_ARGS__), absl::OkStatus())
#define ASSERT_OK(...) \
  ASSERT_EQ(::sivf::ExtractStatus(__VA_ARGS__), absl::OkStatus())
#define ASSERT_OK_AND_ASSIGN(target, ...)           \
  auto SIVF_UNIQUE_NAME_(__LINE__) = (__VA_ARGS__); \
  ASSERT_OK(SIVF_UNIQUE_NAME_(__LINE__));           \
  target = *std::move(SIVF_UNIQUE_NAME_(__LINE__))
