#include "worker/files/file_key.h"

#include <algorithm>
#include <array>
#include <charconv>

#include "absl/strings/str_format.h"

namespace sivf {
namespace {

// Indexed by FileReference::Kind.
constexpr std::array<std::string_view, proto::FileReference::Kind_ARRAYSIZE>
    kExtensions = {"segment", "bitmap", "model", "part", "record", "run"};

}  // namespace

std::optional<FileKey> FileKey::ParseFileName(std::string_view name) {
  constexpr int kNonceBase = 16;
  const std::string_view nonce = name.substr(name.find('-') + 1);
  FileKey key;
  std::from_chars(name.begin(), name.end(), key.owner_id);
  std::from_chars(nonce.begin(), nonce.end(), key.nonce, kNonceBase);
  for (size_t kind = 0; kind < kExtensions.size(); ++kind) {
    key.kind = static_cast<proto::FileReference::Kind>(kind);
    if (name.ends_with(kExtensions[kind]) && key.GetFileName() == name) {
      return key;
    }
  }
  return std::nullopt;
}

std::string FileKey::GetFileName() const {
  return absl::StrFormat(
      "%d-%016x.%s", owner_id, nonce,
      proto::FileReference::Kind_IsValid(kind) ? kExtensions[kind] : "unknown");
}

proto::FileReference FileKey::MakeReference(uint64_t byte_count,
                                            uint32_t checksum) const {
  proto::FileReference file;
  file.set_kind(kind);
  file.set_owner_id(owner_id);
  file.set_nonce(nonce);
  file.set_byte_count(byte_count);
  file.set_checksum(checksum);
  return file;
}

uint32_t FileKey::GetChecksumSeed() const {
  return std::max<uint32_t>(static_cast<uint32_t>(nonce), 1);
}

}  // namespace sivf
