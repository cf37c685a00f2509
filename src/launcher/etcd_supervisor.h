#pragma once

#include <cstddef>

#include "base/status.h"
#include "launcher/etcd_members.h"

namespace sivf {

struct EtcdSupervisorOptions {
  EtcdMembers members;
  size_t member_index = 0;
  EtcdProcessOptions process;
  // Until the member first serves, treats unreachable members as lost, and
  // continues with one log if no second one exists. Once it has served, this
  // has no effect until a run without it.
  bool accepts_data_loss = false;
};

// Runs one member of etcd as a child process that dies with the calling thread,
// and starts it again whenever it exits. Before each start it obtains the
// states of the other members' supervisors and follows PlanEtcdRecovery,
// logging what it waits for. Returns only on an error.
absl::Status RunEtcdSupervisor(const EtcdSupervisorOptions& options);

}  // namespace sivf
