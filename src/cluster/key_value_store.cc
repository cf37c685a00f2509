#include "cluster/key_value_store.h"

#include <utility>

namespace sivf {

Task<absl::StatusOr<std::optional<KeyValue>>> KeyValueStore::ReadKey(
    std::string key, MonotonicTime deadline, ReadMode mode) {
  const RangeRequest request{.key = std::move(key), .mode = mode};
  SIVF_CO_ASSIGN_OR_RETURN(Range range, co_await ReadRange(request, deadline));
  if (range.entries.empty()) co_return std::nullopt;
  co_return std::move(range.entries.front());
}

Task<absl::StatusOr<KeyValueStore::Range>> KeyValueStore::ReadPrefix(
    std::string prefix, MonotonicTime deadline, ReadMode mode) {
  return ReadRange({.key = std::move(prefix), .is_prefix = true, .mode = mode},
                   deadline);
}

}  // namespace sivf
