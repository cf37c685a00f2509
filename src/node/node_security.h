#pragma once

#include <string>

#include "api/access_control.h"
#include "base/event_loop.h"
#include "node/server.h"
#include "rpc/mutual_tls.h"

namespace sivf {

struct NodeSecurity {
  MutualTls cluster_tls;  // With other nodes and with etcd.
  ApiSecurity api;
};

// Reads the certificates, and the API keys in files and in the environment.
// Other nodes reach this one at `advertised_host`. Without --insecure, returns
// FailedPrecondition if `options` leave a port unprotected beyond loopback, or
// have credentials but no API key or an unencrypted path to a remote etcd.
absl::StatusOr<NodeSecurity> LoadNodeSecurity(
    const ServerOptions& options, const std::string& advertised_host);

// Logs the certificates that expire soon, now and once a day. `security` must
// outlive `loop`.
void LogCertificateWarningsDaily(EventLoop& loop, const NodeSecurity& security);

}  // namespace sivf
