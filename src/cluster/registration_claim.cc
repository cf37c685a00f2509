#include "cluster/registration_claim.h"

#include <algorithm>
#include <utility>

namespace sivf {
namespace {

// A takeover advances the generation further than restarts do, so that a start
// on the replaced data directory cannot supersede it after a loss of the store.
constexpr uint64_t kTakeoverGenerationStep = uint64_t{1} << 20;

// Returns whether `own` holds an address or a lock that `other` held for life.
// Two machines can advertise one address, so while the lease of `other` is
// unexpired, only the same listening socket counts.
bool HasEnded(const proto::NodeRegistration& other,
              const proto::NodeRegistration& own, bool is_other_live) {
  return (other.rpc_address() == own.rpc_address() &&
          (!is_other_live || other.instance_id() == own.instance_id())) ||
         (own.directory_lock_id() != 0 &&
          other.directory_lock_id() == own.directory_lock_id());
}

}  // namespace

bool FollowsTakeover(const proto::NodeRegistration& registration) {
  return registration.generation() > kTakeoverGenerationStep;
}

RegistrationClaim::RegistrationClaim(proto::NodeRegistration registration,
                                     uint64_t incarnation_id)
    : registration_(std::move(registration)) {
  registration_.set_incarnation_id(incarnation_id);
}

absl::Status RegistrationClaim::HandleStoredRegistration(
    const proto::NodeRegistration& stored, bool is_live,
    uint64_t saved_generation) {
  stored_rpc_address_ = stored.rpc_address();
  if (stored.incarnation_id() == registration_.incarnation_id()) {
    was_stored_ = true;
    return absl::OkStatus();
  }
  // The write of a process that has ended may arrive after this one's claim.
  const bool follows_stored =
      !was_stored_ && HasEnded(stored, registration_, is_live);
  follows_ended_process_ |= follows_stored;
  if (follows_stored || (!IsClaimed() && !is_live)) {
    // A new data directory replaces one also at the same address.
    const bool is_takeover =
        stored.generation() > 0 && (!follows_stored || saved_generation == 0);
    registration_.set_generation(std::max(
        {registration_.generation(), saved_generation + 1,
         stored.generation() + (is_takeover ? kTakeoverGenerationStep : 1)}));
  }
  has_stored_predecessor_ |= !was_stored_ && stored.generation() > 0 &&
                             stored.generation() < registration_.generation();
  return CheckNotReplaced(stored);
}

void RegistrationClaim::SupersedeGeneration(uint64_t generation) {
  if (generation == 0 || !IsClaimed()) return;
  registration_.set_generation(std::max(registration_.generation(),
                                        generation + kTakeoverGenerationStep));
}

absl::Status RegistrationClaim::CheckNotReplaced(
    const proto::NodeRegistration& other) const {
  // A lower generation is a predecessor's, from a stale or regressed source.
  if (!IsClaimed() || other.generation() < registration_.generation() ||
      other.incarnation_id() == registration_.incarnation_id()) {
    return absl::OkStatus();
  }
  return absl::AbortedError(
      absl::StrFormat("the process at %s has replaced this one as node %s",
                      other.rpc_address(), registration_.node_id()));
}

absl::Status RegistrationClaim::MakeRefusal() const {
  return absl::AlreadyExistsError(absl::StrFormat(
      "node %s is already running at %s; stop that process, or give this one "
      "another --node-id",
      registration_.node_id(), stored_rpc_address_));
}

}  // namespace sivf
