// etcd serves a value with a flipped bit as if it were intact. See
// journal/bug-unchecked-etcd-values.md.

#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "cluster/key_value_store.h"

namespace sivf {

// Returns `value` followed by a tag and the CRC-32C of `key` and `value`.
std::string AppendChecksum(std::string_view key, std::string value);

// Returns `entry` without the suffix of AppendChecksum, and with its integrity.
// A value that has neither the tag nor a matching CRC is kUnchecked: an older
// release wrote it.
KeyValue VerifyChecksum(KeyValue entry);

// Returns a store that applies AppendChecksum to each value that it writes to
// `store`, and VerifyChecksum to each entry that it reads or watches.
std::unique_ptr<KeyValueStore> AddChecksums(
    std::unique_ptr<KeyValueStore> store);

}  // namespace sivf
