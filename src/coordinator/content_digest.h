// Identifies a session's request that has no nonce by its content. See
// journal/bug-write-without-nonce-is-dropped.md.
//
// The results are not 0. They depend neither on the collection's state nor on
// the process, since a retry can reach another node later.

#pragma once

#include <cstdint>

#include "service/service.h"
#include "sivf/command.pb.h"

namespace sivf {

// Covers the IDs of `write`, `vectors`, and `edit` unless it is null.
uint64_t ComputeContentDigest(const proto::WriteRows& write,
                              const RequestVectors& vectors,
                              const EditRequest* edit);

// Covers the client's part of an UpdateSettings or a SubmitJob.
uint64_t ComputeContentDigest(proto::Command command);

}  // namespace sivf
