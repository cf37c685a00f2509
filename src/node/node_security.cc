#include "node/node_security.h"

#include "absl/time/clock.h"
#include "base/logging.h"
#include "node/api_key_sources.h"
#include "rpc/endpoint.h"
#include "rpc/tcp_socket.h"

namespace sivf {
namespace {

absl::Status CheckListenAddresses(const ServerOptions& options) {
  for (const auto& [option_name, text] :
       {std::pair("--http-address", options.http_address),
        std::pair("--rpc-address", options.rpc_address)}) {
    SIVF_ASSIGN_OR_RETURN(const NetworkAddress address,
                          ParseNetworkAddress(text));
    SIVF_RETURN_IF_ERROR(
        options.security.CheckListenHost(option_name, address.host));
  }
  return absl::OkStatus();
}

absl::Status CheckEtcdIsProtected(const std::vector<std::string>& urls,
                                  const TlsContext& tls) {
  for (const std::string& url : urls) {
    SIVF_ASSIGN_OR_RETURN(const ParsedEndpoint endpoint,
                          ParseEndpoint(url, {tls}));
    if (!endpoint.tls.IsEnabled() && !IsLoopbackHost(endpoint.address.host)) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "--etcd-endpoints has %s, expected https:// or --insecure", url));
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<NodeSecurity> LoadNodeSecurity(
    const ServerOptions& options, const std::string& advertised_host) {
  SIVF_RETURN_IF_ERROR(CheckListenAddresses(options));
  NodeSecurity security;
  const TlsFiles node_files = options.security.GetTlsFiles();
  if (options.security.HasCredentials()) {
    SIVF_ASSIGN_OR_RETURN(security.cluster_tls,
                          LoadMutualTls(node_files, advertised_host));
    if (!options.security.is_insecure) {
      SIVF_RETURN_IF_ERROR(CheckEtcdIsProtected(options.etcd_endpoints,
                                                security.cluster_tls.client));
    }
  }
  const TlsFiles& api_files = options.api_tls_files.certificate.empty()
                                  ? node_files
                                  : options.api_tls_files;
  if (!api_files.certificate.empty()) {
    // Clients present a key instead of a certificate.
    SIVF_ASSIGN_OR_RETURN(security.api.tls,
                          TlsContext::CreateForServer(
                              {api_files.certificate, api_files.private_key}));
  }
  SIVF_ASSIGN_OR_RETURN(security.api.keys, LoadApiKeys(options.security));
  // With TLS, a browser verifies the host name itself.
  if (!options.security.is_insecure && !security.api.tls.IsEnabled()) {
    SIVF_ASSIGN_OR_RETURN(const NetworkAddress http_address,
                          ParseNetworkAddress(options.http_address));
    security.api.own_host_names = {http_address.host, advertised_host};
  }
  for (const auto& [role, path] :
       {std::pair("node", node_files.certificate),
        {"ca", node_files.ca},
        {"api", options.api_tls_files.certificate}}) {
    if (path.empty()) continue;
    SIVF_ASSIGN_OR_RETURN(const absl::Time expiry, ReadCertificateExpiry(path));
    security.api.certificates.push_back({role, expiry});
  }
  return security;
}

void LogCertificateWarningsDaily(EventLoop& loop,
                                 const NodeSecurity& security) {
  for (const std::string& warning :
       ListCertificateWarnings(security.api.certificates, absl::Now())) {
    LogWarning("%s", warning);
  }
  loop.StartTimer(loop.GetTime() + std::chrono::days(1), [&loop, &security] {
    LogCertificateWarningsDaily(loop, security);
  });
}

}  // namespace sivf
