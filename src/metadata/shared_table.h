#pragma once

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/repeated_field.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

namespace sivf {

// Returns the serialized size of a submessage of `byte_count` bytes in a field
// whose number is below 16.
inline uint64_t GetFieldByteCount(uint64_t byte_count) {
  return 1 + google::protobuf::io::CodedOutputStream::VarintSize64(byte_count) +
         byte_count;
}

struct NoTotals {
  void Add(const auto& /*message_or_totals*/) {}
};

// Immutable messages, ordered by the member function `GetKey`, in immutable
// chunks. A copy shares the chunks, and an edit replaces one of them, so other
// threads may read a copy. Each chunk caches `Totals`, whose `Add` accepts a
// message and other totals.
template <typename Message, auto GetKey, typename Totals = NoTotals>
class SharedTable {
 public:
  // The result stays valid until the message is replaced or erased.
  const Message* FindMessage(uint64_t key) const {
    if (chunks_.empty()) return nullptr;
    const Entries& entries = chunks_[FindChunkIndex(key)]->entries;
    const auto entry = std::ranges::lower_bound(entries, key, {}, &Entry::key);
    return entry != entries.end() && entry->key == key ? entry->message.get()
                                                       : nullptr;
  }

  // Inserts `message`, or replaces the one with its key.
  void PutMessage(Message message) {
    const uint64_t key = (message.*GetKey)();
    Entry added{key, GetFieldByteCount(message.ByteSizeLong()),
                std::make_shared<const Message>(std::move(message))};
    if (chunks_.empty()) chunks_.push_back(MakeChunk({}));
    const size_t index = FindChunkIndex(key);
    Entries entries = chunks_[index]->entries;
    const auto entry = std::ranges::lower_bound(entries, key, {}, &Entry::key);
    if (entry != entries.end() && entry->key == key) {
      *entry = std::move(added);
    } else {
      entries.insert(entry, std::move(added));
    }
    ReplaceChunk(index, std::move(entries));
  }

  void EraseMessage(uint64_t key) {
    if (FindMessage(key) == nullptr) return;
    const size_t index = FindChunkIndex(key);
    Entries entries = chunks_[index]->entries;
    entries.erase(std::ranges::lower_bound(entries, key, {}, &Entry::key));
    if (entries.size() < kMinChunkSize && index + 1 < chunks_.size()) {
      const Entries& next = chunks_[index + 1]->entries;
      entries.insert(entries.end(), next.begin(), next.end());
      chunks_.erase(chunks_.begin() + index + 1);
    }
    ReplaceChunk(index, std::move(entries));
  }

  // Calls `visit(const Message&)` in key order.
  void VisitMessages(auto visit) const {
    for (const auto& chunk : chunks_) {
      for (const Entry& entry : chunk->entries) visit(*entry.message);
    }
  }

  // Appends the messages to `field` without copying them. The caller must not
  // modify them, and must remove them with UnsafeArenaExtractSubrange before it
  // destroys `field` or this table.
  void LendMessages(google::protobuf::RepeatedPtrField<Message>& field) const {
    field.Reserve(field.size() + static_cast<int>(GetMessageCount()));
    VisitMessages([&](const Message& message) {
      field.UnsafeArenaAddAllocated(const_cast<Message*>(&message));
    });
  }

  size_t GetMessageCount() const {
    size_t count = 0;
    for (const auto& chunk : chunks_) count += chunk->entries.size();
    return count;
  }

  // Returns 0 if the table is empty.
  uint64_t GetMaxKey() const {
    return chunks_.empty() ? 0 : chunks_.back()->entries.back().key;
  }

  // Returns the serialized size of a repeated field with these messages.
  uint64_t GetByteCount() const {
    uint64_t byte_count = 0;
    for (const auto& chunk : chunks_) byte_count += chunk->byte_count;
    return byte_count;
  }

  Totals GetTotals() const {
    Totals totals;
    for (const auto& chunk : chunks_) totals.Add(chunk->totals);
    return totals;
  }

 private:
  // Only the last chunk may be smaller than the minimum. None is empty.
  static constexpr size_t kMinChunkSize = 32;
  static constexpr size_t kMaxChunkSize = 128;

  struct Entry {
    uint64_t key = 0;
    uint64_t byte_count = 0;
    std::shared_ptr<const Message> message;
  };
  using Entries = std::vector<Entry>;

  struct Chunk {
    Entries entries;
    uint64_t byte_count = 0;
    Totals totals;
  };

  static std::shared_ptr<const Chunk> MakeChunk(Entries entries) {
    auto chunk = std::make_shared<Chunk>();
    chunk->entries = std::move(entries);
    for (const Entry& entry : chunk->entries) {
      chunk->byte_count += entry.byte_count;
      chunk->totals.Add(*entry.message);
    }
    return chunk;
  }

  // Returns the first chunk whose keys reach `key`, or else the last one.
  size_t FindChunkIndex(uint64_t key) const {
    return std::partition_point(chunks_.begin(), chunks_.end() - 1,
                                [&](const auto& chunk) {
                                  return chunk->entries.back().key < key;
                                }) -
           chunks_.begin();
  }

  void ReplaceChunk(size_t index, Entries entries) {
    if (entries.empty()) {
      chunks_.erase(chunks_.begin() + index);
      return;
    }
    if (entries.size() > kMaxChunkSize) {
      const auto middle = entries.begin() + (entries.size() / 2);
      chunks_.insert(chunks_.begin() + index + 1,
                     MakeChunk(Entries(middle, entries.end())));
      entries.erase(middle, entries.end());
    }
    chunks_[index] = MakeChunk(std::move(entries));
  }

  std::vector<std::shared_ptr<const Chunk>> chunks_;
};

}  // namespace sivf
