#include "rpc/mutual_tls.h"

#include <memory>
#include <utility>

#include "rpc/tls_session.h"

namespace sivf {
namespace {

absl::Status RunHandshakeInMemory(const MutualTls& tls,
                                  const std::string& host) {
  auto sender = std::make_unique<TlsSession>(tls.client, "", host);
  auto receiver = std::make_unique<TlsSession>(tls.server, "", "");
  while (true) {
    SIVF_RETURN_IF_ERROR(sender->ContinueHandshake().status());
    const std::string bytes = sender->TakeOutput();
    if (bytes.empty()) return absl::OkStatus();
    const std::span<char> buffer = receiver->GetInputBuffer();
    receiver->CommitInput(bytes.copy(buffer.data(), buffer.size()));
    std::swap(sender, receiver);
  }
}

}  // namespace

absl::StatusOr<MutualTls> LoadMutualTls(const TlsFiles& files,
                                        const std::string& own_host) {
  SIVF_CHECK(!files.ca.empty());
  MutualTls tls;
  SIVF_ASSIGN_OR_RETURN(tls.server, TlsContext::CreateForServer(files));
  SIVF_ASSIGN_OR_RETURN(tls.client, TlsContext::CreateForClient(files));
  const absl::Status status = RunHandshakeInMemory(tls, own_host);
  if (status.ok()) return tls;
  return absl::InvalidArgumentError(
      absl::StrFormat("peers would refuse %s for host %s: %s",
                      files.certificate.string(), own_host, status.message()));
}

}  // namespace sivf
