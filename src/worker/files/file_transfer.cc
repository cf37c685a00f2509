#include "worker/files/file_transfer.h"

#include <algorithm>
#include <deque>
#include <tuple>

#include "base/crc32c.h"
#include "kernels/resident_buffer.h"
#include "worker/peer_methods.h"

namespace sivf {
namespace {

// 4 MiB in flight fill a link of 1 GB/s at a round trip of 4 ms.
constexpr size_t kMaxChunksInFlight = 4;

// How long a paused holder delays the failover to the next one.
constexpr Duration kChunkTimeout = 5s;
// For a slow disk or link. The transport fails a call to a silent node sooner.
constexpr Duration kMaxChunkTimeout = 80s;
// Exceeds the time in which a new controller finds a silent node absent.
constexpr Duration kAvoidanceDuration = 30s;

absl::Status MakeHolderError(const NodeId& holder_id,
                             const absl::Status& cause) {
  return absl::UnavailableError(
      absl::StrFormat("node %s: %s", holder_id, GetMessage(cause)));
}

}  // namespace

FileTransfer::FileTransfer(const NodeContext& node, Rpc peer_rpc,
                           const ClusterDirectory& directory,
                           CollectionId collection_id, FileStore& store)
    : node_(node),
      peer_rpc_(peer_rpc),
      directory_(directory),
      collection_id_(collection_id),
      store_(store) {}

std::vector<NodeId> FileTransfer::OrderPeers(
    std::vector<NodeId> node_ids) const {
  const std::shared_ptr<const ClusterView> view = directory_.GetView();
  std::vector<std::tuple<bool, bool, uint64_t, NodeId>> peers;
  for (NodeId& node_id : node_ids) {
    if (node_id == node_.node_id) continue;
    const bool is_live =
        view && view->IsLive(node_id) && !absent_peer_ids_.contains(node_id);
    const auto avoidance = avoidance_end_times_.find(node_id);
    const bool is_avoided = avoidance != avoidance_end_times_.end() &&
                            node_.loop.GetTime() < avoidance->second;
    peers.emplace_back(!is_live, is_avoided, node_.loop.GenerateRandomBits(),
                       std::move(node_id));
  }
  std::ranges::sort(peers);
  node_ids.clear();
  for (auto& peer : peers)
    node_ids.push_back(std::get<NodeId>(std::move(peer)));
  return node_ids;
}

std::vector<NodeId> FileTransfer::GetMemberIds() const {
  std::vector<NodeId> node_ids;
  if (const std::shared_ptr<const ClusterView> view = directory_.GetView()) {
    for (const auto& [node_id, member] : view->members) {
      node_ids.push_back(node_id);
    }
  }
  return node_ids;
}

Task<absl::Status> FileTransfer::FetchFile(const proto::FileReference& file,
                                           std::vector<NodeId> holder_ids,
                                           Throttle& throttle) {
  // Writes of whole huge pages let the page cache use them, which spares
  // reranking most TLB misses. See journal/one-machine-throughput.md.
  std::string buffer;
  const DiskPriority priority = throttle.GetDiskPriority();
  const auto write_chunk = [&](File& output, uint64_t offset,
                               std::string_view chunk) {
    if (offset == 0) SIVF_RETURN_IF_ERROR(store_.CheckSpace(file, priority));
    buffer.resize(offset % kHugePageByteCount);
    buffer.append(chunk);
    const uint64_t end = offset + chunk.size();
    const size_t byte_count =
        buffer.size() -
        (end == file.byte_count() ? 0 : end % kHugePageByteCount);
    if (byte_count == 0) return absl::OkStatus();
    absl::Status status =
        output.WriteAt(end - buffer.size(), {buffer.data(), byte_count});
    buffer.erase(0, byte_count);
    return status;
  };
  co_return co_await TryHolders(
      file, std::move(holder_ids), [&](const NodeId& holder_id) {
        return store_.WriteFile(GetFileKey(file), priority, [&](File& output) {
          return CopyChunks(file, holder_id, throttle,
                            [&](uint64_t offset, std::string_view chunk) {
                              return write_chunk(output, offset, chunk);
                            });
        });
      });
}

Task<absl::StatusOr<std::string>> FileTransfer::FetchContents(
    const proto::FileReference& file, std::vector<NodeId> holder_ids,
    Throttle& throttle) {
  std::string contents;
  const auto write_chunk = [&](uint64_t offset, std::string_view chunk) {
    contents.resize(offset);
    contents.append(chunk);
    return absl::OkStatus();
  };
  SIVF_CO_RETURN_IF_ERROR(co_await TryHolders(
      file, std::move(holder_ids), [&](const NodeId& holder_id) {
        return CopyChunks(file, holder_id, throttle, write_chunk);
      }));
  co_return contents;
}

Task<absl::Status> FileTransfer::TryHolders(
    const proto::FileReference& file, std::vector<NodeId> holder_ids,
    std::function<Task<absl::Status>(const NodeId&)> fetch) {
  absl::Status status = absl::UnavailableError("no other node holds it");
  for (const NodeId& holder_id : OrderPeers(std::move(holder_ids))) {
    status = co_await fetch(holder_id);
    if (!absl::IsUnavailable(status)) break;
  }
  co_return AddContext(status,
                       "fetching file " + GetFileKey(file).GetFileName());
}

Task<absl::StatusOr<proto::ReadFileResponse>> FileTransfer::ReadChunk(
    const proto::ReadFileRequest& request) {
  return store_.RunOnDisk([&]() -> absl::StatusOr<proto::ReadFileResponse> {
    const uint64_t file_byte_count = request.file().byte_count();
    if (request.offset() > file_byte_count ||
        request.byte_count() >
            std::min(kFileChunkBytes, file_byte_count - request.offset())) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "byte_count is %d at offset %d, expected at most %d within the "
          "file's %d bytes",
          request.byte_count(), request.offset(), kFileChunkBytes,
          file_byte_count));
    }
    SIVF_ASSIGN_OR_RETURN(const std::unique_ptr<File> file,
                          store_.OpenFile(request.file()));
    proto::ReadFileResponse response;
    std::string& contents = *response.mutable_contents();
    contents.resize(request.byte_count());
    SIVF_RETURN_IF_ERROR(file->ReadAt(request.offset(), contents));
    return response;
  });
}

Task<absl::Status> FileTransfer::CopyChunks(const proto::FileReference& file,
                                            const NodeId& holder_id,
                                            Throttle& throttle,
                                            ChunkWriter write_chunk) {
  proto::ReadFileRequest request;
  request.set_collection_id(collection_id_);
  *request.mutable_file() = file;
  std::deque<Task<absl::StatusOr<proto::ReadFileResponse>>> calls;
  const MonotonicTime start_time = node_.loop.GetTime();
  const Duration timeout =
      chunk_timeouts_.try_emplace(holder_id, kChunkTimeout).first->second;
  uint64_t written_byte_count = 0;
  uint32_t checksum = 0;
  while (request.offset() < file.byte_count() || !calls.empty()) {
    if (request.offset() < file.byte_count() &&
        calls.size() < kMaxChunksInFlight) {
      request.set_byte_count(std::min(throttle.LimitBurst(kFileChunkBytes),
                                      file.byte_count() - request.offset()));
      SIVF_CO_RETURN_IF_ERROR(
          co_await throttle.AdmitBytes(request.byte_count()));
      calls.push_back(peer_rpc_.Call(holder_id, kReadFile, request,
                                     node_.loop.GetTime() + timeout));
      request.set_offset(request.offset() + request.byte_count());
      continue;
    }
    const auto chunk = co_await calls.front();
    calls.pop_front();
    if (absl::IsDeadlineExceeded(chunk.status())) {
      chunk_timeouts_[holder_id] = std::min(2 * timeout, kMaxChunkTimeout);
      avoidance_end_times_[holder_id] =
          node_.loop.GetTime() + kAvoidanceDuration;
    }
    if (!chunk.ok()) co_return MakeHolderError(holder_id, chunk.status());
    SIVF_CO_RETURN_IF_ERROR(co_await store_.RunOnDisk([&] {
      checksum = ComputeCrc32c(chunk->contents(), checksum);
      return write_chunk(written_byte_count, chunk->contents());
    }));
    written_byte_count += chunk->contents().size();
  }
  if (file.byte_count() >= kFileChunkBytes &&
      node_.loop.GetTime() - start_time < kChunkTimeout) {
    chunk_timeouts_.erase(holder_id);
  }
  const absl::Status status = CheckFileChecksum(file, checksum);
  co_return status.ok() ? status : MakeHolderError(holder_id, status);
}

}  // namespace sivf
