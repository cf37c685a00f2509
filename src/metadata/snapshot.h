#pragma once

#include <memory>

#include "base/types.h"
#include "metadata/change_history.h"
#include "metadata/edit_history.h"
#include "sivf/manifest.pb.h"
#include "tail/tail.h"

namespace sivf {

// A collection at one log index. Each live ID has exactly one live row, in the
// tail or in a segment. Immutable, thread-safe and cheap to copy.
struct Snapshot {
  LogIndex index = 0;
  // The pointer is equal for snapshots with no manifest change between them.
  std::shared_ptr<const proto::Manifest> manifest;
  TailSnapshot tail;
  // Complete after the base index of each segment and open transaction, and
  // after the `spilled_index` of each import.
  ChangeSnapshot changes;
  CollectionId collection_id = 0;
  // No upsert or delete precedes this index. It is 0 after the checkpoint of an
  // older release, so nodes may differ and no command may depend on it.
  LogIndex first_write_index = 0;
  // Complete after the edit index of each segment, after each open transaction,
  // and after the rank of each import. The tail has applied them.
  EditSnapshot edits;
};

}  // namespace sivf
