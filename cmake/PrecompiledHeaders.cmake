# The default also passes the absolute path of the header, which ccache hashes.
set(CMAKE_CXX_COMPILE_OPTIONS_USE_PCH -include-pch <PCH_FILE>)

# Defines the target <name>, whose precompiled header other targets reuse. The
# remaining arguments are its headers, which must be outside the checkout.
function(sivf_add_precompiled_header name)
  file(CONFIGURE OUTPUT ${name}.cc CONTENT "")
  add_library(${name} OBJECT ${PROJECT_BINARY_DIR}/${name}.cc)
  target_precompile_headers(${name} PRIVATE ${ARGN})
  # A precompiled header contains the path of its checkout, so it is not cached.
  set_target_properties(${name} PROPERTIES CXX_COMPILER_LAUNCHER "")
  file(CONFIGURE OUTPUT CMakeFiles/${name}.dir/cmake_pch.hxx.pch.sum
       CONTENT "${ARGN}")
endfunction()

set(library_headers
  <algorithm> <array> <atomic> <bit> <charconv> <chrono> <cmath> <coroutine>
  <cstring> <deque> <filesystem> <functional> <limits> <list> <map> <memory>
  <mutex> <numeric> <optional> <random> <ranges> <set> <span> <string> <thread>
  <unordered_map> <variant> <vector>
  <absl/container/flat_hash_map.h> <absl/container/flat_hash_set.h>
  <absl/functional/any_invocable.h> <absl/functional/function_ref.h>
  <absl/status/statusor.h> <absl/strings/cord.h> <absl/strings/str_format.h>
  <absl/strings/str_join.h> <absl/strings/str_split.h>
  <google/protobuf/generated_message_reflection.h> <google/protobuf/map.h>
  <google/protobuf/map_entry.h> <google/protobuf/map_field_inl.h>
  <google/protobuf/message.h> <google/protobuf/repeated_field.h>)
sivf_add_precompiled_header(library_headers ${library_headers})
sivf_add_precompiled_header(test_headers ${library_headers}
  <gmock/gmock.h> <gtest/gtest.h>)
target_link_libraries(test_headers PRIVATE GTest::gmock)
