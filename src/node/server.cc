#include "node/server.h"

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <memory>
#include <optional>
#include <thread>
#include <utility>

#include "api/http/http_server.h"
#include "base/logging.h"
#include "base/resource_limits.h"
#include "base/thread_pool.h"
#include "cluster/etcd_store.h"
#include "cluster/local_etcd_monitor.h"
#include "cluster/release_check.h"
#include "cluster/store_intervals.h"
#include "kernels/instruction_set.h"
#include "node/api_key_sources.h"
#include "node/data_directory_claim.h"
#include "node/memory_monitor.h"
#include "node/node_security.h"
#include "node/process_identity.h"
#include "node/reserving_file_system.h"
#include "node/resource_budgets.h"
#include "node/termination.h"
#include "rpc/asio_event_loop.h"
#include "rpc/loop_executor.h"
#include "rpc/network_address.h"
#include "rpc/tcp_transport.h"
#include "sivf/worker.pb.h"

namespace sivf {
namespace {

constexpr char kQueryThreadName[] = "sivf-query";

// Every query passes the event loop several times, so scans yield to it.
constexpr int kQueryNiceness = 5;

// Added to the niceness of scans, so that background work gets about a tenth of
// a core that a scan also needs.
constexpr int kBackgroundNicenessIncrement = 10;

// On fewer query threads, a single batch of searches would pause all background
// work. See journal/background-scheduling.md.
constexpr size_t kMinYieldingThreadCount = 4;

// Disk threads mostly wait, and a log sync must not queue behind file copies.
constexpr size_t kDiskThreadCount = 16;

// A request costs its HTTP thread a fraction of what its scan costs.
constexpr size_t kQueryThreadsPerHttpThread = 4;

constexpr Duration kDirectoryCheckInterval = 1s;

using FileState = DataDirectoryClaim::FileState;

absl::StatusOr<std::string> GetAdvertisedAddress(
    const std::string& listen_address, const std::string& advertised_host) {
  SIVF_ASSIGN_OR_RETURN(NetworkAddress address,
                        ParseNetworkAddress(listen_address));
  if (!advertised_host.empty()) address.host = advertised_host;
  if (address.host == "0.0.0.0" || address.host == "::" || address.port == 0) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "others cannot connect to %s; give a port and --advertised-host",
        listen_address));
  }
  return address.ToString();
}

absl::StatusOr<std::vector<std::string>> GetLocalEtcdUrls(
    const ServerOptions& options, const std::string& http_address) {
  if (options.local_etcd_endpoint == "none") return std::vector<std::string>();
  if (!options.local_etcd_endpoint.empty())
    return std::vector{options.local_etcd_endpoint};
  SIVF_ASSIGN_OR_RETURN(const NetworkAddress address,
                        ParseNetworkAddress(http_address));
  return FindLocalEtcdUrls(options.etcd_endpoints, address);
}

// With one core, the loop cannot run beside a scan, and a separate query thread
// only adds two wake-ups to each request. The other roles need that thread,
// because each of their several messages per request would wait for a scan.
// See journal/loop-executor.md.
bool ShouldScanOnLoopThread(const ServerOptions& options) {
  const proto::NodeRegistration& registration = options.node.registration;
  return options.thread_count == 1 && !registration.is_coordinator() &&
         !registration.is_log_replica() && !registration.is_controller();
}

// Once a node's tasks have started, its components cannot be destroyed.
[[noreturn]] void ExitWithError(const absl::Status& error) {
  LogError("%s", error.message());
  std::_Exit(EXIT_FAILURE);
}

// Makes the first change to a directory that this release has not used, unless
// another release runs in the cluster. Only an empty directory does without
// `store`; its node repeats the check before it registers.
absl::Status ClaimDataDirectory(DataDirectoryClaim& claim,
                                const NodeId& node_id, AsioEventLoop& loop,
                                KeyValueStore& store) {
  SIVF_ASSIGN_OR_RETURN(const FileState state, claim.LockDirectory());
  if (state == FileState::kCurrent) return absl::OkStatus();
  const bool is_upgrade = state == FileState::kOutdated;
  SIVF_RETURN_IF_ERROR(loop.RunTask(CheckStoredReleases(
      loop, store, node_id, /*requires_store=*/is_upgrade)));
  absl::Status status = claim.WriteNodeIdFile();
  if (is_upgrade || !absl::IsResourceExhausted(status)) return status;
  LogWarning("starting on a full disk: %s", status.message());
  return absl::OkStatus();
}

// Claims the data directory again after it was removed, emptied or replaced.
// Exits if another node has it by then, and retries after any other error.
[[noreturn]] void MaintainDirectoryClaim(DataDirectoryClaim claim) {
  while (true) {
    std::this_thread::sleep_for(kDirectoryCheckInterval);
    const absl::StatusOr<FileState> state = claim.LockDirectory();
    if (absl::IsAlreadyExists(state.status())) ExitWithError(state.status());
    if (state.ok() && *state != FileState::kCurrent) {
      claim.WriteNodeIdFile().IgnoreError();
    }
  }
}

[[noreturn]] void MaintainDiskReserves(ReservingFileSystem* file_system) {
  while (true) {
    std::this_thread::sleep_for(kDirectoryCheckInterval);
    file_system->RefillReserves();
  }
}

}  // namespace

absl::Status RunServer(ServerOptions options) {
  // Builds protobuf's descriptors before any thread uses them. Their lazy
  // initialization synchronizes in a way that ThreadSanitizer cannot see.
  proto::ScanQueries::descriptor();
  proto::NodeIntent::descriptor();
  proto::NodeRegistration& registration = options.node.registration;
  const NodeId node_id = registration.node_id();
  SIVF_ASSIGN_OR_RETURN(
      *registration.mutable_rpc_address(),
      GetAdvertisedAddress(options.rpc_address, options.advertised_host));
  SIVF_ASSIGN_OR_RETURN(
      const std::string http_address,
      GetAdvertisedAddress(options.http_address, options.advertised_host));
  SIVF_ASSIGN_OR_RETURN(const NetworkAddress rpc_address,
                        ParseNetworkAddress(registration.rpc_address()));
  SIVF_ASSIGN_OR_RETURN(const NodeSecurity security,
                        LoadNodeSecurity(options, rpc_address.host));
  registration.set_http_endpoint(
      FormatEndpoint(http_address, security.api.tls.IsEnabled()));

  // A closed log pipe or a file size limit must fail a write, not end the node.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);

  AsioEventLoop loop;
  const ClusterEndpoints etcd = {options.etcd_endpoints,
                                 {security.cluster_tls.client}};
  SIVF_ASSIGN_OR_RETURN(
      const std::unique_ptr<KeyValueStore> store,
      CreateEtcdStore(
          loop, etcd,
          GetStoreIntervals(options.node.registration).hedge_delay));
  ReservingFileSystem file_system(GetPosixFileSystem(), options.data_directory);
  SIVF_RETURN_IF_ERROR(file_system.CreateDirectories(options.data_directory));
  DataDirectoryClaim directory_claim(file_system, options.data_directory,
                                     node_id);
  SIVF_RETURN_IF_ERROR(
      ClaimDataDirectory(directory_claim, node_id, loop, *store));
  file_system.RefillReserves();
  registration.set_directory_lock_id(
      ComputeDirectoryLockId(options.data_directory));
  registration.set_instance_id(
      ComputeInstanceId(options.rpc_address, registration.rpc_address()));
  SIVF_ASSIGN_OR_RETURN(
      const std::unique_ptr<Transport> transport,
      TcpTransport::Listen(
          loop, node_id, options.rpc_address,
          {.closes_idle_interactive_connections = IsPureWorker(registration),
           .tls = security.cluster_tls}));
  SIVF_ASSIGN_OR_RETURN(const auto local_etcd_urls,
                        GetLocalEtcdUrls(options, http_address));
  SIVF_ASSIGN_OR_RETURN(const auto local_etcd,
                        LocalEtcdMonitor::Start(loop, etcd, local_etcd_urls));
  options.node.coordinator.runs_steps_inline =
      !registration.is_worker() && !registration.is_log_replica();
  options.node.coordinator.check_local_etcd = [&] {
    return local_etcd->CheckMembers();
  };
  if (local_etcd_urls.empty() && options.local_etcd_endpoint.empty()) {
    LogWarning(
        "no address in --etcd-endpoints is this machine's, so `sivf ready` "
        "requires all members; set --local-etcd-endpoint to a URL or 'none'");
    options.node.coordinator.check_etcd_members = [&] {
      return local_etcd->CheckAllMembers();
    };
  } else {
    options.node.coordinator.check_etcd_members = [&] {
      return local_etcd->CheckSpareVoter();
    };
  }
  LoopExecutor loop_executor(loop);
  std::optional<ThreadPool> query_pool;
  if (!ShouldScanOnLoopThread(options)) {
    query_pool.emplace(kQueryThreadName, options.thread_count, kQueryNiceness);
  }
  Executor& query_executor =
      query_pool ? static_cast<Executor&>(*query_pool) : loop_executor;
  ThreadPool background_pool(
      "sivf-background", options.thread_count,
      (query_pool ? kQueryNiceness : 0) + kBackgroundNicenessIncrement,
      options.thread_count >= kMinYieldingThreadCount ? &*query_pool : nullptr);
  ThreadPool disk_pool("sivf-disk", kDiskThreadCount);
  const NodeContext context{node_id,        options.data_directory,
                            loop,           *transport,
                            *store,         file_system,
                            query_executor, background_pool,
                            disk_pool,      registration.instance_id(),
                            ExitWithError};
  HttpLimits http_limits;
  const uint64_t memory_bytes = options.memory_budget_mib == 0
                                    ? GetAvailableMemoryBytes()
                                    : uint64_t{options.memory_budget_mib} << 20;
  FitBudgetsToMemory(memory_bytes, options.node, http_limits);
  FitConnectionsToDescriptors(GetDescriptorLimit(), http_limits);
  Node node(context, options.node);
  const absl::StatusOr<std::unique_ptr<HttpServer>> http_server =
      HttpServer::Start(options.http_address,
                        std::max<size_t>(1, options.thread_count /
                                                kQueryThreadsPerHttpThread),
                        loop, node.GetService(), http_limits, security.api);
  if (!http_server.ok()) {
    ExitWithError(http_server.status());
  }
  std::thread(MaintainDirectoryClaim, std::move(directory_claim)).detach();
  std::thread(MaintainDiskReserves, &file_system).detach();
  if (!security.api.keys.IsEmpty()) {
    std::thread(ReloadApiKeysForever, options.security, security.api.keys)
        .detach();
  }
  StartMemoryMonitor(memory_bytes);
  HandOverAtTermination(loop, node);
  LogCertificateWarningsDaily(loop, security);
  LogInfo("node %s listens on %s, with %d threads and %s kernels", node_id,
          registration.http_endpoint(), options.thread_count,
          GetInstructionSetName(GetInstructionSet()));
  LogInfo(
      "with %d MiB of memory, the limits are %d MiB of bodies in flight, %d "
      "concurrent builds and %d client connections",
      memory_bytes >> 20, http_limits.max_in_flight_bytes >> 20,
      options.node.worker.max_concurrent_builds,
      http_limits.max_connection_count);
  if (!query_pool) loop_executor.Run(kQueryThreadName);
  while (true) loop.Run();
}

}  // namespace sivf
