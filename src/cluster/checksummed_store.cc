#include "cluster/checksummed_store.h"

#include <bit>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/crc32c.h"
#include "base/logging.h"

namespace sivf {
namespace {

// The protobuf tag of a fixed32 with the highest field number, so that the
// stored form of a message still parses as that message.
constexpr std::string_view kChecksumTag = "\xFD\xFF\xFF\xFF\x0F";
constexpr size_t kSuffixSize = kChecksumTag.size() + sizeof(uint32_t);
// A protobuf varint field with the second highest number.
constexpr std::string_view kStartMarker = "\xF0\xFF\xFF\xFF\x0F\x01";

std::string EncodeChecksum(std::string_view key, std::string_view value) {
  static_assert(std::endian::native == std::endian::little);
  const uint32_t checksum = ComputeCrc32c(value, ComputeCrc32c(key));
  return {reinterpret_cast<const char*>(&checksum), sizeof(checksum)};
}

// Also accepts a `stored` value that ends inside the marker.
bool HasStartMarker(std::string_view stored) {
  return !stored.empty() &&
         kStartMarker.starts_with(stored.substr(0, kStartMarker.size()));
}

void MarkCorrupt(KeyValue& entry) {
  entry.integrity = KeyValue::Integrity::kCorrupt;
  entry.value.clear();
}

// No intact entry has a revision outside [1, `store_revision`].
void VerifyEntry(KeyValue& entry, int64_t store_revision) {
  entry = VerifyChecksum(std::move(entry));
  if (entry.revision <= 0 || entry.revision > store_revision) {
    MarkCorrupt(entry);
  }
  if (entry.integrity == KeyValue::Integrity::kCorrupt) {
    LogError(
        "ignoring key %s of etcd at revision %d: checksum mismatch, or a "
        "revision outside [1, %d]",
        entry.key, entry.revision, store_revision);
  }
}

class ChecksummedStore final : public KeyValueStore {
 public:
  explicit ChecksummedStore(std::unique_ptr<KeyValueStore> store)
      : store_(std::move(store)) {}

  Task<absl::StatusOr<Range>> ReadRange(RangeRequest request,
                                        MonotonicTime deadline) override {
    SIVF_CO_ASSIGN_OR_RETURN(
        Range range, co_await store_->ReadRange(std::move(request), deadline));
    for (KeyValue& entry : range.entries) VerifyEntry(entry, range.revision);
    co_return range;
  }

  Task<absl::StatusOr<int64_t>> CompareAndSwap(
      std::string key, int64_t expected_revision, std::string value,
      LeaseId lease_id, MonotonicTime deadline) override {
    // An older release must still recognize the holders of leases.
    value = lease_id == 0 ? EncodeStoredValue(key, std::move(value))
                          : AppendChecksum(key, std::move(value));
    return store_->CompareAndSwap(std::move(key), expected_revision,
                                  std::move(value), lease_id, deadline);
  }

  Task<absl::StatusOr<int64_t>> ComparePrefixAndSwap(
      std::string prefix, int64_t max_revision, std::string key,
      int64_t expected_revision, std::string value,
      MonotonicTime deadline) override {
    value = EncodeStoredValue(key, std::move(value));
    return store_->ComparePrefixAndSwap(std::move(prefix), max_revision,
                                        std::move(key), expected_revision,
                                        std::move(value), deadline);
  }

  Task<absl::Status> DeleteKeys(std::vector<KeyValue> entries,
                                MonotonicTime deadline) override {
    return store_->DeleteKeys(std::move(entries), deadline);
  }

  Task<absl::StatusOr<Changes>> WatchPrefix(std::string prefix,
                                            int64_t revision,
                                            MonotonicTime deadline) override {
    SIVF_CO_ASSIGN_OR_RETURN(
        Changes changes,
        co_await store_->WatchPrefix(std::move(prefix), revision, deadline));
    for (KeyValue& entry : changes.entries) {
      // A watch reports a deletion without a value.
      if (entry.revision != 0) VerifyEntry(entry, changes.revision);
    }
    co_return changes;
  }

  Task<absl::StatusOr<LeaseId>> GrantLease(Duration time_to_live,
                                           MonotonicTime deadline) override {
    return store_->GrantLease(time_to_live, deadline);
  }

  Task<absl::Status> RenewLease(LeaseId lease_id,
                                MonotonicTime deadline) override {
    return store_->RenewLease(lease_id, deadline);
  }

  uint64_t GetLostConnectionCount() const override {
    return store_->GetLostConnectionCount();
  }

 private:
  const std::unique_ptr<KeyValueStore> store_;
};

}  // namespace

std::string AppendChecksum(std::string_view key, std::string value) {
  const std::string checksum = EncodeChecksum(key, value);
  value.append(kChecksumTag).append(checksum);
  return value;
}

std::string EncodeStoredValue(std::string_view key, std::string value) {
  value.insert(0, kStartMarker);
  return AppendChecksum(key, std::move(value));
}

KeyValue VerifyChecksum(KeyValue entry) {
  const std::string_view stored = entry.value;
  const bool has_marker = HasStartMarker(stored);
  const bool can_have_suffix = stored.size() >= kSuffixSize;
  const size_t suffix_offset = stored.size() - kSuffixSize;
  const bool has_tag =
      can_have_suffix && stored.substr(suffix_offset).starts_with(kChecksumTag);
  const bool has_checksum =
      can_have_suffix && stored.ends_with(EncodeChecksum(
                             entry.key, stored.substr(0, suffix_offset)));
  if (has_tag && has_checksum) {
    entry.integrity = KeyValue::Integrity::kVerified;
    entry.value.resize(suffix_offset);
    if (has_marker) entry.value.erase(0, kStartMarker.size());
  } else if (has_marker || has_tag || has_checksum) {
    MarkCorrupt(entry);
  } else {
    entry.integrity = KeyValue::Integrity::kUnchecked;
  }
  return entry;
}

std::unique_ptr<KeyValueStore> AddChecksums(
    std::unique_ptr<KeyValueStore> store) {
  return std::make_unique<ChecksummedStore>(std::move(store));
}

}  // namespace sivf
