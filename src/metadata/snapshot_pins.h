#pragma once

#include <map>

#include "metadata/snapshot.h"

namespace sivf {

// The snapshots that unfinished backups read, by job ID. A backup reads the
// snapshot of the log entry that submitted it. Pins exist only in memory, so a
// node that skipped that entry by loading a later checkpoint has none.
using SnapshotPins = std::map<LogIndex, Snapshot>;

// Pins `latest` if its entry submitted a backup, and releases the pins of the
// backups that have ended in it.
void UpdateSnapshotPins(const Snapshot& latest, SnapshotPins& pins);

}  // namespace sivf
