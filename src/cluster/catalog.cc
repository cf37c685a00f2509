#include "cluster/catalog.h"

#include <utility>

#include "cluster/cluster_keys.h"

namespace sivf {
namespace {

StoreMirror::Write MakeCatalogWrite(const proto::CatalogEntry& entry) {
  return {MakeClusterKey(KeyKind::kCollection,
                         std::to_string(entry.collection_id())),
          entry.SerializeAsString()};
}

}  // namespace

Catalog::Catalog(const NodeContext& context, StoreMirror& mirror,
                 std::function<void(ClusterView)> publish_view)
    : loop_(context.loop),
      mirror_(mirror),
      publish_view_(std::move(publish_view)),
      view_changed_(loop_) {
  mirror_.Start([this] { UpdateView(); });
  Spawn(loop_, RestoreLostEntries());
}

Task<absl::Status> Catalog::Refresh(MonotonicTime deadline) {
  return mirror_.Refresh(deadline);
}

Task<absl::StatusOr<proto::CatalogEntry>> Catalog::CreateCollection(
    proto::CatalogEntry entry, MonotonicTime deadline) {
  entry.set_is_dropped(false);
  while (true) {
    SIVF_CO_RETURN_IF_ERROR(co_await Refresh(deadline));
    if (const auto* existing = view_.FindCollection(entry.name())) {
      co_return *existing;
    }
    // Never 0, which is the value of an unset field.
    entry.set_collection_id(loop_.GenerateRandomBits() | 1);
    co_await mirror_.AttemptWrite({MakeClusterKey(KeyKind::kName, entry.name()),
                                   entry.SerializeAsString()},
                                  deadline);
  }
}

Task<absl::Status> Catalog::SetIntent(proto::NodeIntent intent,
                                      MonotonicTime deadline) {
  const StoreMirror::Write write{
      MakeClusterKey(KeyKind::kIntent, intent.node_id()),
      intent.SerializeAsString()};
  while (true) {
    SIVF_CO_RETURN_IF_ERROR(co_await Refresh(deadline));
    const KeyValue* stored = mirror_.FindKey(write.key);
    if (stored != nullptr && stored->value == write.value) {
      co_return absl::OkStatus();
    }
    co_await mirror_.AttemptWrite(write, deadline);
  }
}

Task<absl::Status> Catalog::MarkCollectionDropped(CollectionId collection_id,
                                                  MonotonicTime deadline) {
  while (true) {
    SIVF_CO_RETURN_IF_ERROR(co_await Refresh(deadline));
    const auto known = view_.collections.find(collection_id);
    if (known == view_.collections.end()) {
      co_return absl::NotFoundError(absl::StrFormat(
          "collection %d is not in the catalog", collection_id));
    }
    if (known->second.is_dropped()) co_return absl::OkStatus();
    proto::CatalogEntry tombstone = known->second;
    tombstone.set_is_dropped(true);
    co_await mirror_.AttemptWrite(MakeCatalogWrite(tombstone), deadline);
  }
}

void Catalog::UpdateView() {
  ClusterView view = ParseClusterView(mirror_.GetEntries());
  lost_collection_ids_ = RetainLostEntries(view_, view);
  view_ = view;
  view_changed_.NotifyAll();
  publish_view_(std::move(view));
}

Task<> Catalog::RestoreLostEntries() {
  while (true) {
    if (lost_collection_ids_.empty()) {
      co_await view_changed_.WaitUntil(MonotonicTime::max());
      continue;
    }
    co_await mirror_.AttemptWrite(
        MakeCatalogWrite(view_.collections.at(lost_collection_ids_[0])),
        MonotonicTime::max());
    (co_await Refresh(MonotonicTime::max())).IgnoreError();
  }
}

}  // namespace sivf
