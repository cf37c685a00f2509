#pragma once

#include <cstdint>

#include "api/http/http_server.h"
#include "node/node.h"

namespace sivf {

// Lowers the bounds on buffers and builds, whose defaults suit 8 GiB, for a
// process with `memory_bytes`. The largest request still fits.
void FitBudgetsToMemory(uint64_t memory_bytes, NodeOptions& node,
                        HttpLimits& http);

// Lowers the connection limit so that clients, including the refused ones, hold
// at most half of `descriptor_limit`. Files, peers and etcd keep the rest.
void FitConnectionsToDescriptors(uint64_t descriptor_limit, HttpLimits& http);

}  // namespace sivf
