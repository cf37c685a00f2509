#include "worker/files/reconciler.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "base/logging.h"
#include "cluster/store_intervals.h"
#include "metadata/manifest.h"
#include "metadata/repair_methods.h"

namespace sivf {
namespace {

// Bounds the time until a corrupt file or a failed load is noticed.
constexpr Duration kPollInterval = 250ms;

// Checks 20,000 files in 5 s, for about 1% of a core. See
// journal/vanishing-files.md.
constexpr Duration kFileCheckInterval = 1s;
constexpr size_t kFilesPerCheck = 4096;

// A retry also waits for each byte that the failed load read, which limits the
// traffic for a file without an intact copy to 50 MB/s.
constexpr Duration kMinRetryDelay = 500ms;
constexpr Duration kRetryDelayPerByte = 20ns;

// Enough to overlap the syncs and round trips of small segments.
constexpr size_t kMaxConcurrentSegmentLoads = 8;

// Leaves most disk threads to the loads, which searches wait for.
constexpr size_t kMaxConcurrentVerifications = 2;

// A verification reads ten times the bytes of a load, so it first waits for the
// loads, but at most this long.
constexpr Duration kMaxVerificationDelay = 5s;

}  // namespace

Reconciler::Reconciler(std::shared_ptr<CollectionContext> context)
    : context_(std::move(context)),
      held_segments_(context_->node.node_id),
      segment_load_slots_(context_->node.loop, kMaxConcurrentSegmentLoads),
      verification_slots_(context_->node.loop, kMaxConcurrentVerifications),
      load_finished_(context_->node.loop) {}

void Reconciler::Start() {
  Spawn(context_->node.loop, FollowManifest());
  Spawn(context_->node.loop, WatchFiles());
}

absl::Status Reconciler::CheckReadiness() const {
  const auto manifest = context_->GetLatestManifest();
  for (const proto::ModelInfo& model : manifest->models()) {
    // No commit counts on a copy that this node could never store.
    if (!IsStored(model.file()) &&
        !context_->cache.IsOnlyInMemory(model.file())) {
      return MakeNotLoadedError(model.file());
    }
  }
  for (const proto::SegmentInfo* held : held_segments_.ListSegments(manifest)) {
    const proto::SegmentInfo& segment = *held;
    const proto::FileReference* missing_file = nullptr;
    if (segment.has_delete_bitmap() && !IsStored(segment.delete_bitmap())) {
      missing_file = &segment.delete_bitmap();
    }
    if (!IsStored(segment.file()) ||
        !context_->store.IsVerified(GetFileKey(segment.file()))) {
      missing_file = &segment.file();
    }
    const absl::Status status =
        missing_file != nullptr
            ? MakeNotLoadedError(*missing_file)
            : context_->cache.GetLoadedSegment(segment).status();
    if (!status.ok()) {
      return absl::UnavailableError(absl::StrFormat(
          "segment %d: %s", segment.segment_id(), GetMessage(status)));
    }
  }
  if (fenced_loss_count_ == context_->cache.GetLossCount()) {
    return absl::OkStatus();
  }
  return absl::UnavailableError("reporting the loss of a file to the log");
}

bool Reconciler::IsStored(const proto::FileReference& file) const {
  return context_->cache.IsIntact(file) &&
         !pending_files_.contains(GetFileKey(file));
}

Task<absl::StatusOr<std::shared_ptr<const RoutingModel>>> Reconciler::GetModel(
    Fingerprint fingerprint, MonotonicTime deadline) {
  const auto self = shared_from_this();
  while (true) {
    if (auto model = context_->cache.FindLoadedModel(fingerprint)) {
      co_return model;
    }
    SIVF_CO_RETURN_IF_ERROR(context_->CheckOpen());
    const auto manifests = context_->collection->GetRetainedManifests();
    const proto::ModelInfo* info = nullptr;
    for (const auto& manifest : manifests) {
      if (const auto* found = FindModel(*manifest, fingerprint)) info = found;
    }
    if (info == nullptr) {
      co_return absl::UnavailableError(absl::StrFormat(
          "model %s is in no retained manifest of collection %s", fingerprint,
          context_->collection->GetName()));
    }
    if (context_->node.loop.GetTime() >= deadline) {
      co_return MakeNotLoadedError(info->file());
    }
    StartModelLoad(*info);
    co_await load_finished_.WaitUntil(
        std::min(deadline, context_->node.loop.GetTime() + kPollInterval));
  }
}

Task<> Reconciler::FollowManifest() {
  const auto self = shared_from_this();
  while (!context_->collection->IsClosed()) {
    const auto manifest = context_->GetLatestManifest();
    for (const proto::ModelInfo& model : manifest->models()) {
      StartModelLoad(model);
    }
    for (const auto* segment : held_segments_.ListSegments(manifest)) {
      StartSegmentLoad(*segment);
    }
    std::erase_if(load_errors_, [&](const auto& entry) {
      return !pending_files_.contains(entry.first);
    });
    if (!load_errors_.empty() && !std::exchange(is_reporting_, true)) {
      Spawn(context_->node.loop, ReportFailedCopies());
    }
    co_await context_->collection->WaitForManifestChange(
        context_->node.loop.GetTime() + kPollInterval);
  }
}

Task<> Reconciler::WatchFiles() {
  const auto self = shared_from_this();
  FileCache& cache = context_->cache;
  std::optional<FileKey> previous_key;
  while (!context_->collection->IsClosed()) {
    std::vector<FileKey> keys =
        context_->store.GetTrackedKeys(previous_key, kFilesPerCheck);
    previous_key = keys.size() < kFilesPerCheck ? std::nullopt
                                                : std::optional(keys.back());
    co_await cache.CheckFiles(std::move(keys));
    if (fenced_loss_count_ < cache.GetLossCount()) {
      // Files are rarely lost alone, and readiness must not return in between.
      co_await cache.CheckFiles(
          context_->store.GetTrackedKeys(std::nullopt, SIZE_MAX));
      if (!std::exchange(is_fencing_, true)) {
        Spawn(context_->node.loop, FenceLostFiles());
      }
    }
    co_await SleepFor(context_->node.loop, kFileCheckInterval);
  }
}

Task<> Reconciler::FenceLostFiles() {
  const auto self = shared_from_this();
  const uint64_t loss_count = context_->cache.GetLossCount();
  co_await context_->collection->FenceEarlierProcess();
  fenced_loss_count_ = loss_count;
  is_fencing_ = false;
}

Task<> Reconciler::ReportFailedCopies() {
  const auto self = shared_from_this();
  EventLoop& loop = context_->node.loop;
  while (!load_errors_.empty() && !context_->collection->IsClosed()) {
    const MonotonicTime deadline = loop.GetTime() + kFailedCopyReportInterval;
    proto::ReportFailedCopiesRequest request;
    request.set_collection_id(context_->collection->GetId());
    request.set_node_id(context_->node.node_id);
    const auto manifest = context_->GetLatestManifest();
    for (const auto* segment : held_segments_.ListSegments(manifest)) {
      if (load_errors_.contains(GetFileKey(segment->file()))) {
        request.add_segment_ids(segment->segment_id());
      }
    }
    const auto view = context_->directory.GetView();
    if (!request.segment_ids().empty() && view != nullptr) {
      std::vector<Task<absl::StatusOr<proto::ReportFailedCopiesResponse>>>
          calls;
      for (const auto& [node_id, member] : view->members) {
        // These include the controller, and all that report the health.
        if (member.is_live && !IsPureWorker(member.registration)) {
          calls.push_back(context_->peer_rpc.Call(node_id, kReportFailedCopies,
                                                  request, deadline));
        }
      }
      co_await WaitForAll(loop, std::move(calls));
    }
    co_await SleepFor(loop, deadline - loop.GetTime());
  }
  is_reporting_ = false;
}

void Reconciler::StartModelLoad(const proto::ModelInfo& info) {
  const FileKey key = GetFileKey(info.file());
  if (!context_->cache.IsIntact(info.file()) &&
      pending_files_.insert(key).second) {
    Spawn(context_->node.loop,
          RunLoad(key, std::bind_front(&Reconciler::LoadModel, this, info)));
  }
}

void Reconciler::StartSegmentLoad(const proto::SegmentInfo& info) {
  const FileKey key = GetFileKey(info.file());
  const bool is_intact = context_->cache.IsIntact(info.file()) &&
                         context_->store.IsVerified(key) &&
                         (!info.has_delete_bitmap() ||
                          context_->cache.IsIntact(info.delete_bitmap()));
  if (!is_intact && pending_files_.insert(key).second) {
    Spawn(context_->node.loop,
          RunLoad(key, std::bind_front(&Reconciler::LoadSegment, this,
                                       info.segment_id())));
  }
}

Task<absl::Status> Reconciler::LoadModel(const proto::ModelInfo& info,
                                         Throttle& throttle) {
  FileCache& cache = context_->cache;
  const absl::Status status =
      (co_await cache.LoadModel(info, throttle)).status();
  // Searches need the model even if this disk cannot store it. The error makes
  // the caller try to store it again.
  if (!status.ok()) {
    SIVF_CO_RETURN_IF_ERROR(
        co_await cache.LoadModelWithoutStoring(info, throttle));
  }
  co_return status;
}

Task<absl::Status> Reconciler::LoadSegment(SegmentId segment_id,
                                           Throttle& throttle) {
  std::optional<Semaphore::Permit> slot =
      co_await segment_load_slots_.Acquire();
  const auto manifest = context_->GetLatestManifest();
  const proto::SegmentInfo* info = FindSegment(*manifest, segment_id);
  if (info == nullptr || !IsHolder(*info, context_->node.node_id)) {
    co_return absl::OkStatus();
  }
  ++active_load_count_;
  const absl::Status status =
      (co_await context_->cache.LoadSegment(*info, *manifest, throttle))
          .status();
  --active_load_count_;
  SIVF_CO_RETURN_IF_ERROR(status);
  slot.reset();
  if (context_->store.IsVerified(GetFileKey(info->file()))) {
    co_return absl::OkStatus();
  }
  co_return co_await VerifySegment(info->file(), throttle);
}

Task<absl::Status> Reconciler::VerifySegment(const proto::FileReference& file,
                                             Throttle& throttle) {
  EventLoop& loop = context_->node.loop;
  const MonotonicTime latest_start_time =
      loop.GetTime() + kMaxVerificationDelay;
  while (active_load_count_ > 0 && loop.GetTime() < latest_start_time) {
    co_await SleepFor(loop, kPollInterval);
  }
  const Semaphore::Permit slot = co_await verification_slots_.Acquire();
  const absl::Status status =
      co_await context_->store.VerifyFile(file, throttle);
  SIVF_CO_RETURN_IF_ERROR(throttle.CheckCancellation());
  // The next poll of the manifest fetches the file.
  if (!status.ok()) context_->cache.ReportCorruption(file, status);
  co_return absl::OkStatus();
}

Task<> Reconciler::RunLoad(FileKey key,
                           std::function<Task<absl::Status>(Throttle&)> load) {
  const auto self = shared_from_this();
  // Unlimited, because the manifest already counts this copy as redundancy.
  Throttle throttle = context_->MakeThrottle(/*bytes_per_second=*/0);
  absl::Status status = co_await load(throttle);
  load_finished_.NotifyAll();
  if (status.ok()) status = co_await context_->store.SyncDirectory();
  if (!status.ok()) {
    // The files of a manifest that is being replayed may already be deleted.
    const bool is_first_error =
        context_->collection->GetLog().GetStatus().has_applied_read_index &&
        load_errors_.insert_or_assign(key, status).second;
    co_await SleepFor(
        context_->node.loop,
        kMinRetryDelay + throttle.GetAdmittedByteCount() * kRetryDelayPerByte);
    // A load can outlast the manifest that started it, and is then not retried.
    if (is_first_error && !context_->collection->IsClosed() &&
        RequiresFile(key)) {
      LogWarning("collection %s: retrying after an error: %s",
                 context_->collection->GetName(), GetMessage(status));
    }
  }
  pending_files_.erase(key);
}

bool Reconciler::RequiresFile(const FileKey& key) const {
  const auto manifest = context_->GetLatestManifest();
  const auto has_key = [&](const auto& info) {
    return GetFileKey(info.file()) == key;
  };
  return std::ranges::any_of(manifest->models(), has_key) ||
         std::ranges::any_of(held_segments_.ListSegments(manifest),
                             [&](const auto* info) { return has_key(*info); });
}

absl::Status Reconciler::MakeNotLoadedError(
    const proto::FileReference& file) const {
  const FileKey key = GetFileKey(file);
  const auto error = load_errors_.find(key);
  if (error != load_errors_.end()) {
    return absl::UnavailableError(error->second.message());
  }
  if (const absl::Status cause = context_->cache.GetFileError(key);
      !cause.ok()) {
    return absl::UnavailableError(absl::StrFormat(
        "file %s is being restored: %s", key.GetFileName(), GetMessage(cause)));
  }
  return absl::UnavailableError(absl::StrFormat(
      "file %s is being loaded or verified", key.GetFileName()));
}

}  // namespace sivf
