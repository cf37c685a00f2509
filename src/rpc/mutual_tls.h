#pragma once

#include <string>

#include "rpc/tls_context.h"

namespace sivf {

// The contexts of a process that both accepts and opens connections on which
// each side presents a certificate. The default stands for plaintext.
struct MutualTls {
  TlsContext server;
  TlsContext client;
};

// Requires all three `files`. Returns InvalidArgument unless a peer that trusts
// `files.ca` would accept the certificate now, from a client and from a server
// at `own_host`.
absl::StatusOr<MutualTls> LoadMutualTls(const TlsFiles& files,
                                        const std::string& own_host);

}  // namespace sivf
