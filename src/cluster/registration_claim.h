#pragma once

#include <cstdint>
#include <string>

#include "base/status.h"
#include "sivf/cluster.pb.h"

namespace sivf {

// Returns whether the process of `registration`, or an earlier one, has taken
// its node ID over from another address or data directory.
bool FollowsTakeover(const proto::NodeRegistration& registration);

// Decides whether this process or another one has its node ID. A process claims
// the ID at most once, and never takes it back, so a registration cannot
// alternate. Performs no I/O and reads no clock.
class RegistrationClaim {
 public:
  RegistrationClaim(proto::NodeRegistration registration,
                    uint64_t incarnation_id);

  // Takes the store's registration of this node, which is empty if it has none,
  // and whether that one's lease is unexpired. Claims the ID unless another
  // process may be using it. Returns the error of CheckNotReplaced.
  //
  // The claim also exceeds `saved_generation`, that of the data directory's
  // previous process, whose registration a restored store may contain again.
  absl::Status HandleStoredRegistration(const proto::NodeRegistration& stored,
                                        bool is_live,
                                        uint64_t saved_generation);

  // Makes the claim a takeover from a predecessor with `generation`, whose
  // registration the store has lost. Ignores 0.
  void SupersedeGeneration(uint64_t generation);

  void SetDirectoryId(uint64_t id) { registration_.set_directory_id(id); }
  void SetClusterId(uint64_t id) { registration_.set_cluster_id(id); }

  // Returns Aborted, naming the other process, if `other` supersedes the claim.
  absl::Status CheckNotReplaced(const proto::NodeRegistration& other) const;

  // Returns the error for a claim that the last stored registration prevents.
  absl::Status MakeRefusal() const;

  // Whether this process must store GetRegistration.
  bool IsClaimed() const { return registration_.generation() > 0; }
  // Whether the store has ever had this process's registration.
  bool WasStored() const { return was_stored_; }
  // Whether this process may act as the node. An ordinary restart waits for no
  // write.
  bool IsEffective() const { return was_stored_ || follows_ended_process_; }
  // Whether the process that it replaces may still run at another address.
  bool IsReplacement() const {
    return has_stored_predecessor_ && !follows_ended_process_;
  }
  const proto::NodeRegistration& GetRegistration() const {
    return registration_;
  }

 private:
  proto::NodeRegistration registration_;
  std::string stored_rpc_address_;
  bool was_stored_ = false;
  bool has_stored_predecessor_ = false;
  bool follows_ended_process_ = false;
};

}  // namespace sivf
