#include "launcher/local_cluster.h"

#include <algorithm>
#include <limits>

#include "absl/strings/str_join.h"
#include "base/resource_limits.h"
#include "cluster/key_file.h"
#include "launcher/local_etcd.h"
#include "launcher/process_table.h"
#include "rpc/asio_event_loop.h"
#include "rpc/http_client.h"
#include "rpc/mutual_tls.h"

namespace sivf {
namespace {

constexpr auto kEtcd = ProcessTable::Kind::kEtcd;
constexpr auto kNode = ProcessTable::Kind::kNode;
constexpr Duration kReadinessRequestTimeout = 1s;
// Exceeds the time for which `sivf up` may hold the lock.
constexpr Duration kStopTimeout = 90s;
constexpr int kHttpOk = 200;
constexpr int kHttpUnauthorized = 401;

// Validates the settings of `options` and applies them to `cluster`.
absl::Status ApplySettings(const LocalClusterOptions& options,
                           proto::LocalCluster& cluster) {
  const bool exists = cluster.port() != 0;
  const uint32_t port =
      options.port.value_or(exists ? cluster.port() : kDefaultLocalPort);
  if (exists && port != cluster.port()) {
    return absl::InvalidArgumentError(
        absl::StrFormat("--port is %d, but the cluster in %s uses %d", port,
                        options.directory.string(), cluster.port()));
  }
  const uint32_t min_count = std::max(kMinLocalNodeCount, cluster.node_count());
  const uint32_t node_count = options.node_count.value_or(min_count);
  if (node_count < min_count) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "--nodes is %d, expected at least %d%s", node_count, min_count,
        exists ? ", the size of the existing cluster" : ""));
  }
  const uint64_t last_port = port + (uint64_t{kPortsPerNode} * node_count) - 1;
  if (port == 0 || last_port > std::numeric_limits<uint16_t>::max()) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "%d nodes need the ports %d to %d, expected ports from 1 to 65535",
        node_count, port, last_port));
  }
  // etcd's data contains the scheme of its members' URLs.
  if (exists && options.is_secure && !cluster.is_secure()) {
    return absl::InvalidArgumentError(
        absl::StrFormat("the cluster in %s was created without --secure",
                        options.directory.string()));
  }
  if (options.is_secure) cluster.set_is_secure(true);
  cluster.set_port(port);
  cluster.set_node_count(node_count);
  cluster.set_threads_per_node(
      options.threads_per_node.value_or(cluster.threads_per_node()));
  if (!options.serve_arguments.empty()) {
    cluster.mutable_serve_arguments()->Assign(options.serve_arguments.begin(),
                                              options.serve_arguments.end());
  }
  return absl::OkStatus();
}

// All parts are empty for a cluster that is not secure.
struct LocalCredentials {
  SecurityOptions processes;
  ClientCredentials launcher;
};

// Returns a key that the nodes with the credentials in `directory` accept.
absl::StatusOr<std::string> FindApiKey(const Path& directory) {
  for (const char* name :
       {kReadOnlyKeyFileName, kReadWriteKeyFileName, kNamedKeysFileName}) {
    const auto text = ReadWholeFile(GetPosixFileSystem(), directory / name);
    if (absl::IsNotFound(text.status())) continue;
    SIVF_RETURN_IF_ERROR(text.status());
    const auto lines = SplitKeyLines(*text, KeyLayout::kSeveralPerLine);
    SIVF_RETURN_IF_ERROR(
        AddContext(lines.status(), (directory / name).string()));
    for (const std::vector<std::string>& words : *lines) {
      if (!words.empty()) return words.back();
    }
  }
  return absl::FailedPreconditionError(
      absl::StrFormat("%s has no API key, expected one in %s",
                      directory.string(), kReadWriteKeyFileName));
}

// Generates the credentials of a new secure cluster, and loads them.
absl::StatusOr<LocalCredentials> PrepareCredentials(
    const Path& cluster_directory, const proto::LocalCluster& cluster) {
  if (!cluster.is_secure()) return LocalCredentials();
  const Path directory = std::filesystem::absolute(cluster_directory) /
                         kLocalCredentialsDirectoryName;
  if (cluster.etcd().empty()) {
    SIVF_RETURN_IF_ERROR(GenerateCredentials({directory, {kLoopbackHost}}));
  }
  const SecurityOptions security{
      GetHostCredentialsDirectory(directory, kLoopbackHost)};
  SIVF_ASSIGN_OR_RETURN(const MutualTls tls,
                        LoadMutualTls(security.GetTlsFiles(), kLoopbackHost));
  SIVF_ASSIGN_OR_RETURN(const std::string key,
                        FindApiKey(security.credentials_directory));
  return LocalCredentials{security, {tls.client, key}};
}

// Returns the indexes of the selected nodes that are not running, or whose
// readiness an earlier `sivf up` has not finished waiting for.
absl::StatusOr<std::vector<size_t>> SelectPendingNodes(
    const LocalClusterOptions& options, ProcessTable& table) {
  std::vector<size_t> indexes;
  bool has_match = !options.only_node_id.has_value();
  for (size_t index = 0; index < table.GetCluster().node_count(); ++index) {
    const proto::LocalProcess& node = table.GetProcess(kNode, index);
    if (options.only_node_id.has_value() &&
        (!node.has_node_id() || node.node_id() != *options.only_node_id)) {
      continue;
    }
    has_match = true;
    if (!IsRunning(node) || HasStartupMarker(options.directory, node)) {
      indexes.push_back(index);
    }
  }
  if (has_match) return indexes;
  return absl::InvalidArgumentError(absl::StrFormat(
      "--only is \"%s\", which is not among the %d nodes started in %s",
      *options.only_node_id, table.GetCluster().nodes_size(),
      options.directory.string()));
}

// Running processes keep using the paths with which they were started.
absl::Status CheckDirectoryWasNotRenamed(const Path& directory,
                                         const proto::LocalCluster& cluster) {
  for (const auto* records : {&cluster.nodes(), &cluster.etcd()}) {
    for (const proto::LocalProcess& process : *records) {
      const Path original = Path(process.data_dir()).parent_path();
      std::error_code error;
      if (IsRunning(process) &&
          !std::filesystem::equivalent(original, directory, error)) {
        return absl::FailedPreconditionError(absl::StrFormat(
            "process %d runs in %s, expected %s; run `sivf down` first",
            process.pid(), original.string(), directory.string()));
      }
    }
  }
  return absl::OkStatus();
}

absl::Status CheckAllPortsAreFree(ProcessTable& table) {
  for (size_t index = 0; index < table.GetCluster().node_count(); ++index) {
    SIVF_RETURN_IF_ERROR(table.CheckPortsAreFree(kNode, index));
  }
  for (size_t index = 0; index < kEtcdMemberCount; ++index) {
    SIVF_RETURN_IF_ERROR(table.CheckPortsAreFree(kEtcd, index));
  }
  return absl::OkStatus();
}

std::vector<std::string> BuildServeArguments(const Path& executable,
                                             const SecurityOptions& security,
                                             ProcessTable& table,
                                             size_t index) {
  const proto::LocalCluster& cluster = table.GetCluster();
  std::vector<std::string> etcd_urls;
  for (size_t member = 0; member < kEtcdMemberCount; ++member) {
    etcd_urls.push_back(table.GetUrl(member, PortOffset::kEtcdClient));
  }
  const size_t thread_count =
      cluster.threads_per_node() != 0
          ? cluster.threads_per_node()
          : std::max<size_t>(1, GetAvailableCoreCount() / cluster.node_count());
  std::vector<std::string> arguments = {executable, "serve"};
  const auto add_option = [&](std::string name, std::string value) {
    arguments.insert(arguments.end(), {std::move(name), std::move(value)});
  };
  add_option("--node-id", ProcessTable::GetName(kNode, index));
  add_option("--data-dir", table.GetDataDirectory(kNode, index));
  add_option("--http-address", table.GetAddress(index, PortOffset::kHttp));
  add_option("--rpc-address", table.GetAddress(index, PortOffset::kRpc));
  add_option("--etcd-endpoints", absl::StrJoin(etcd_urls, ","));
  // All members share the machine, and StartLocalEtcd waits for them.
  add_option("--local-etcd-endpoint", "none");
  add_option("--threads", std::to_string(thread_count));
  if (security.HasCredentials()) {
    add_option("--credentials-dir", security.credentials_directory);
  }
  arguments.insert(arguments.end(), cluster.serve_arguments().begin(),
                   cluster.serve_arguments().end());
  return arguments;
}

absl::Status StartProcesses(const LocalClusterOptions& options,
                            const LocalCredentials& credentials,
                            ProcessTable& table,
                            const std::vector<size_t>& node_indexes,
                            MonotonicTime deadline) {
  absl::Status status;
  if (!options.only_node_id.has_value()) {
    status = StartLocalEtcd(
        table, {options.etcd_executable, options.accepts_etcd_data_loss,
                deadline, credentials.processes, credentials.launcher.tls});
  }
  // The nodes of an existing cluster wait for etcd by themselves.
  if (!table.GetCluster().is_etcd_bootstrapped()) SIVF_RETURN_IF_ERROR(status);
  for (const size_t index : node_indexes) {
    if (IsRunning(table.GetProcess(kNode, index))) continue;
    SIVF_RETURN_IF_ERROR(GetPosixFileSystem().CreateDirectories(
        table.GetDataDirectory(kNode, index)));
    SIVF_RETURN_IF_ERROR(table.StartProcess(
        kNode, index,
        BuildServeArguments(options.sivf_executable, credentials.processes,
                            table, index),
        deadline));
  }
  return status;
}

// Waits until GET `target` succeeds with a body that has all `expected_texts`.
absl::Status WaitForResponse(const proto::LocalProcess& node,
                             const ClientCredentials& credentials,
                             const std::string& target,
                             const std::vector<std::string>& expected_texts,
                             MonotonicTime deadline) {
  AsioEventLoop loop;
  SIVF_ASSIGN_OR_RETURN(const std::unique_ptr<HttpClient> client,
                        HttpClient::Create(loop, node.endpoint(), credentials));
  absl::StatusOr<HttpResponse> response;
  const auto is_ready = [&] {
    response = loop.RunTask(client->Send(
        {"GET", target}, loop.GetTime() + kReadinessRequestTimeout));
    if (!response.ok()) return false;
    // The user has given the nodes other API keys, so no check is possible.
    if (response->status_code == kHttpUnauthorized) return true;
    return response->status_code == kHttpOk &&
           std::ranges::all_of(expected_texts, [&](const std::string& text) {
             return response->body.find(text) != std::string::npos;
           });
  };
  const bool is_decided =
      PollUntil([&] { return !IsRunning(node) || is_ready(); }, deadline);
  if (!IsRunning(node)) return MakeExitError(node);
  if (is_decided) return absl::OkStatus();
  return absl::DeadlineExceededError(absl::StrFormat(
      "%s is running but not ready (%s); see %s", node.node_id(),
      response.ok() ? response->body : GetMessage(response.status()),
      node.log_file()));
}

}  // namespace

absl::StatusOr<proto::LocalCluster> StartLocalCluster(
    const LocalClusterOptions& options) {
  const MonotonicTime deadline =
      std::chrono::steady_clock::now() + options.timeout;
  SIVF_RETURN_IF_ERROR(
      GetPosixFileSystem().CreateDirectories(options.directory));
  SIVF_ASSIGN_OR_RETURN(std::unique_ptr<ProcessTable> table,
                        ProcessTable::Open(options.directory, deadline));
  SIVF_RETURN_IF_ERROR(
      CheckDirectoryWasNotRenamed(options.directory, table->GetCluster()));
  SIVF_RETURN_IF_ERROR(ApplySettings(options, table->GetCluster()));
  SIVF_ASSIGN_OR_RETURN(const std::vector<size_t> node_indexes,
                        SelectPendingNodes(options, *table));
  // A first start that fails on a port must leave the choice of another.
  if (table->GetCluster().etcd().empty()) {
    SIVF_RETURN_IF_ERROR(CheckAllPortsAreFree(*table));
  }
  SIVF_ASSIGN_OR_RETURN(
      const LocalCredentials credentials,
      PrepareCredentials(options.directory, table->GetCluster()));
  SIVF_RETURN_IF_ERROR(
      StartProcesses(options, credentials, *table, node_indexes, deadline));
  proto::LocalCluster cluster = table->GetCluster();
  // A node may become ready only after another `sivf up` has started a peer.
  table.reset();
  std::vector<std::string> member_fields;
  for (const size_t index : node_indexes) {
    const proto::LocalProcess& node = cluster.nodes(static_cast<int>(index));
    SIVF_RETURN_IF_ERROR(
        WaitForResponse(node, credentials.launcher, "/readyz", {}, deadline));
    member_fields.push_back(
        absl::StrFormat(R"("node_id":"%s")", node.node_id()));
  }
  // A node can be ready before it learns of those that registered after it.
  for (const size_t index : node_indexes) {
    SIVF_RETURN_IF_ERROR(WaitForResponse(cluster.nodes(static_cast<int>(index)),
                                         credentials.launcher, "/v1/cluster",
                                         member_fields, deadline));
    RemoveStartupMarker(options.directory,
                        cluster.nodes(static_cast<int>(index)));
  }
  return cluster;
}

absl::Status StopLocalCluster(const Path& directory) {
  const MonotonicTime deadline =
      std::chrono::steady_clock::now() + kStopTimeout;
  SIVF_ASSIGN_OR_RETURN(const std::unique_ptr<ProcessTable> table,
                        ProcessTable::Open(directory, deadline));
  if (table->GetCluster().port() == 0) {
    return absl::NotFoundError(
        absl::StrFormat("%s has no cluster.json", directory.string()));
  }
  SIVF_RETURN_IF_ERROR(table->KillProcesses(kNode, deadline));
  return table->KillProcesses(kEtcd, deadline);
}

}  // namespace sivf
