#pragma once

#include "base/file_system.h"
#include "base/status.h"
#include "base/types.h"
#include "cluster/credentials.h"
#include "launcher/etcd_recovery_plan.h"
#include "launcher/process_table.h"

namespace sivf {

struct LocalEtcdOptions {
  Path executable;
  // If two members have lost their data, continues with whatever remains.
  bool accepts_data_loss = false;
  MonotonicTime deadline;
  SecurityOptions security;
  TlsContext client_tls;  // Loaded from `security`.
};

// Starts the members of etcd that are not running and waits until they serve.
// Keeps every acknowledged write as long as at most one member's directory is
// empty, older or corrupt; journal/etcd-member-recovery.md has the argument.
// Returns FailedPrecondition if two are unusable, and DeadlineExceeded if the
// running members have no quorum, for example because one is paused.
absl::Status StartLocalEtcd(ProcessTable& table,
                            const LocalEtcdOptions& options);

}  // namespace sivf
