// The Catalog's methods that record the end of an upgrade in the store.

#include <algorithm>

#include "cluster/catalog.h"
#include "rpc/serialization.h"

namespace sivf {
namespace {

// Spreads the attempts of the nodes, of which one suffices.
constexpr Duration kMaxDelayPerMember = 50ms;

}  // namespace

void Catalog::RaiseMinStateVersions(const ClusterView& stored_view) {
  // A new node may have seen only the registrations of a rolled-back store.
  if ((copy_.HasSeenUpgrade() &&
       (!is_new_node_ || confirmed_loss_count_.has_value())) ||
      are_state_versions_confirmed_) {
    copy_.RaiseMinStateVersions(stored_view);
  } else if (!is_confirming_state_versions_ &&
             CatalogCopy(copy_).RaiseMinStateVersions(stored_view)) {
    is_confirming_state_versions_ = true;
    // An earlier confirmation may have reached only other new nodes.
    ExpireCompleteness();
    Spawn(loop_, ConfirmCompleteness(MonotonicTime::max()),
          [this](const absl::Status& /*status*/) {
            are_state_versions_confirmed_ = true;
            UpdateView();
          });
  }
}

Task<> Catalog::StoreMinStateVersions() {
  const size_t member_count = std::max<size_t>(view_.members.size(), 1);
  co_await SleepFor(
      loop_, kMaxDelayPerMember * (loop_.GenerateRandomBits() % member_count));
  while (has_view_ && is_store_current_) {
    const auto entry = copy_.FindUnstoredStateVersion(
        ParseStoredCluster(mirror_.GetEntries()));
    if (!entry.has_value()) break;
    const StoreMirror::Write write{
        MakeClusterKey(KeyKind::kName, entry->name()),
        SerializeMessage(*entry).value()};
    const bool has_conflict =
        co_await mirror_.AttemptWrite(write, MonotonicTime::max());
    if (has_conflict)
      co_await SleepFor(loop_, kMaxDelayPerMember * member_count);
    (co_await mirror_.Refresh(MonotonicTime::max())).IgnoreError();
  }
  is_storing_state_versions_ = false;
}

}  // namespace sivf
