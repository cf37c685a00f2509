// Identifiers and time types that every layer uses.

#pragma once

#include <chrono>
#include <cstdint>
#include <string>

namespace sivf {

using RowId = uint64_t;
using ListId = uint32_t;
using SegmentId = uint64_t;
using CollectionId = uint64_t;
using NodeId = std::string;

// Position of an entry in a collection's log. The first entry has index 1.
// An index also names the snapshot that includes all entries up to it.
using LogIndex = uint64_t;

using MonotonicTime = std::chrono::steady_clock::time_point;
using Duration = std::chrono::steady_clock::duration;

// Makes duration literals such as 50ms available throughout the project.
using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

}  // namespace sivf
