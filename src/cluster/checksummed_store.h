// etcd serves a value with a flipped bit as if it were intact. See
// journal/bug-unchecked-etcd-values.md and bug-truncated-etcd-value.md.

#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "cluster/key_value_store.h"

namespace sivf {

// Returns `value` followed by a tag and the CRC-32C of `key` and `value`.
std::string AppendChecksum(std::string_view key, std::string value);

// The same after a start marker, which remains if the value is truncated.
std::string EncodeStoredValue(std::string_view key, std::string value);

// Returns `entry` without the marker and the suffix, and with its integrity. A
// value that has no marker, no tag and no matching CRC is kUnchecked: an older
// release wrote it, or it is empty.
KeyValue VerifyChecksum(KeyValue entry);

// Returns a store that applies EncodeStoredValue to each value that it writes
// to `store`, or AppendChecksum if the key has a lease, and VerifyChecksum to
// each entry that it reads or watches. An entry whose revision the store has
// not reached is kCorrupt too.
std::unique_ptr<KeyValueStore> AddChecksums(
    std::unique_ptr<KeyValueStore> store);

}  // namespace sivf
