#include "launcher/process_table.h"

#include <fcntl.h>
#include <google/protobuf/util/json_util.h>
#include <sys/file.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <fstream>
#include <thread>
#include <utility>

#include "launcher/process.h"
#include "rpc/endpoint.h"
#include "rpc/tcp_socket.h"

namespace sivf {
namespace {

constexpr const char* kFileName = "cluster.json";
constexpr Duration kPollInterval = 10ms;

ProcessIdentity GetIdentity(const proto::LocalProcess& process) {
  return {process.pid(), process.start_time()};
}

// The first port is the one that clients use.
std::array<PortOffset, 2> GetPortOffsets(ProcessTable::Kind kind) {
  if (kind == ProcessTable::Kind::kNode) {
    return {PortOffset::kHttp, PortOffset::kRpc};
  }
  return {PortOffset::kEtcdClient, PortOffset::kEtcdPeer};
}

// A file, because earlier releases refuse unknown fields in cluster.json. The
// PID permits its removal without the table's lock.
Path GetStartupMarkerPath(const Path& directory,
                          const proto::LocalProcess& node) {
  return directory /
         absl::StrFormat("starting-%s-%d", node.node_id(), node.pid());
}

}  // namespace

bool HasStartupMarker(const Path& directory, const proto::LocalProcess& node) {
  return GetPosixFileSystem()
      .GetFileVersion(GetStartupMarkerPath(directory, node))
      .ok();
}

void RemoveStartupMarker(const Path& directory,
                         const proto::LocalProcess& node) {
  // A remaining marker only causes another check of the node's readiness.
  GetPosixFileSystem()
      .RemovePath(GetStartupMarkerPath(directory, node))
      .IgnoreError();
}

bool PollUntil(absl::FunctionRef<bool()> condition, MonotonicTime deadline) {
  while (!condition()) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(kPollInterval);
  }
  return true;
}

bool IsRunning(const proto::LocalProcess& process) {
  return GetProcessState(GetIdentity(process)) == ProcessState::kRunning;
}

absl::Status MakeExitError(const proto::LocalProcess& process) {
  std::ifstream log(process.log_file());
  std::string last_line;
  for (std::string line; std::getline(log, line);) {
    if (!line.empty()) last_line = line;
  }
  return absl::FailedPreconditionError(
      absl::StrFormat("%s exited; %s ends with: %.500s",
                      Path(process.data_dir()).filename().string(),
                      process.log_file(), last_line));
}

absl::StatusOr<std::unique_ptr<ProcessTable>> ProcessTable::Open(
    const Path& directory, MonotonicTime deadline) {
  const int descriptor =
      open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) {
    return MakeFileError("open", directory, {errno, std::generic_category()});
  }
  std::unique_ptr<ProcessTable> table(
      new ProcessTable(std::filesystem::absolute(directory), descriptor));
  if (!PollUntil([&] { return flock(descriptor, LOCK_EX | LOCK_NB) == 0; },
                 deadline)) {
    return absl::UnavailableError(absl::StrFormat(
        "another `sivf up` or `sivf down` has locked %s", directory.string()));
  }
  SIVF_RETURN_IF_ERROR(table->Load());
  return table;
}

ProcessTable::~ProcessTable() { close(lock_descriptor_); }

absl::Status ProcessTable::Load() {
  const Path path = directory_ / kFileName;
  const absl::StatusOr<std::string> text =
      ReadWholeFile(GetPosixFileSystem(), path);
  if (absl::IsNotFound(text.status())) return absl::OkStatus();
  SIVF_RETURN_IF_ERROR(text.status());
  if (const auto status =
          google::protobuf::util::JsonStringToMessage(*text, &cluster_);
      !status.ok()) {
    return absl::DataLossError(
        absl::StrFormat("%s is invalid: %s", path.string(), status.ToString()));
  }
  for (Records* records : {cluster_.mutable_nodes(), cluster_.mutable_etcd()}) {
    for (proto::LocalProcess& process : *records) {
      // The processes in a copied cluster.json belong to the original. After a
      // rename the old path may exist again, but the open files have moved.
      const Path owner = Path(process.data_dir()).parent_path();
      std::error_code error;
      if (!std::filesystem::equivalent(owner, directory_, error) && !error &&
          !HasOpenFileBelow(process.pid(), directory_)) {
        process.clear_start_time();
      }
    }
  }
  return absl::OkStatus();
}

absl::Status ProcessTable::Save() const {
  google::protobuf::util::JsonPrintOptions options;
  options.add_whitespace = true;
  options.always_print_primitive_fields = true;
  options.preserve_proto_field_names = true;
  std::string text;
  SIVF_CHECK(
      google::protobuf::util::MessageToJsonString(cluster_, &text, options)
          .ok());
  return WriteFileAtomically(GetPosixFileSystem(), directory_ / kFileName,
                             text);
}

std::string ProcessTable::GetName(Kind kind, size_t index) {
  return absl::StrFormat("%s%d", kind == Kind::kNode ? "n" : "etcd", index);
}

Path ProcessTable::GetDataDirectory(Kind kind, size_t index) const {
  return directory_ / GetName(kind, index);
}

std::string ProcessTable::GetAddress(size_t index, PortOffset offset) const {
  return absl::StrFormat(
      "%s:%d", kLoopbackHost,
      cluster_.port() + (kPortsPerNode * index) + static_cast<size_t>(offset));
}

std::string ProcessTable::GetUrl(size_t index, PortOffset offset) const {
  return FormatEndpoint(GetAddress(index, offset), cluster_.is_secure());
}

const proto::LocalProcess& ProcessTable::GetProcess(Kind kind,
                                                    size_t index) const {
  const Records& records = GetRecords(kind);
  return std::cmp_less(index, records.size())
             ? records[static_cast<int>(index)]
             : proto::LocalProcess::default_instance();
}

absl::Status ProcessTable::CheckPortsAreFree(Kind kind, size_t index) const {
  AsioEventLoop loop;
  for (const PortOffset offset : GetPortOffsets(kind)) {
    SIVF_ASSIGN_OR_RETURN(const NetworkAddress address,
                          ParseNetworkAddress(GetAddress(index, offset)));
    SIVF_RETURN_IF_ERROR(
        AddContext(ListenTcp(loop.GetIoContext(), address).status(),
                   GetName(kind, index)));
  }
  return absl::OkStatus();
}

absl::Status ProcessTable::StartProcess(Kind kind, size_t index,
                                        std::vector<std::string> arguments,
                                        MonotonicTime deadline) {
  SIVF_RETURN_IF_ERROR(WaitForExit(kind, index, deadline));
  const bool is_node = kind == Kind::kNode;
  // Otherwise another program's response could pass for readiness.
  SIVF_RETURN_IF_ERROR(CheckPortsAreFree(kind, index));
  const std::string name = GetName(kind, index);
  const Path log_file = directory_ / "logs" / (name + ".log");
  SIVF_RETURN_IF_ERROR(
      GetPosixFileSystem().CreateDirectories(log_file.parent_path()));
  // Nothing could stop an unrecorded process later.
  const auto record_process = [&](const ProcessIdentity& identity) {
    Records& records =
        is_node ? *cluster_.mutable_nodes() : *cluster_.mutable_etcd();
    while (std::cmp_less_equal(records.size(), index)) records.Add();
    proto::LocalProcess& record = records[static_cast<int>(index)];
    if (record.has_node_id()) RemoveStartupMarker(directory_, record);
    if (is_node) record.set_node_id(name);
    record.set_endpoint(GetUrl(index, GetPortOffsets(kind)[0]));
    record.set_pid(identity.pid);
    record.set_data_dir(GetDataDirectory(kind, index));
    record.set_log_file(log_file);
    record.set_start_time(identity.start_time);
    if (is_node) {
      SIVF_RETURN_IF_ERROR(WriteFileAtomically(
          GetPosixFileSystem(), GetStartupMarkerPath(directory_, record), ""));
    }
    return Save();
  };
  return StartDetachedProcess(std::move(arguments), log_file, record_process)
      .status();
}

absl::Status ProcessTable::WaitForExit(Kind kind, size_t index,
                                       MonotonicTime deadline) const {
  const ProcessIdentity identity = GetIdentity(GetProcess(kind, index));
  if (PollUntil(
          [&] { return GetProcessState(identity) == ProcessState::kExited; },
          deadline)) {
    return absl::OkStatus();
  }
  return absl::DeadlineExceededError(absl::StrFormat(
      "%s (PID %d) has not exited", GetName(kind, index), identity.pid));
}

absl::Status ProcessTable::KillProcesses(Kind kind,
                                         MonotonicTime deadline) const {
  for (const proto::LocalProcess& process : GetRecords(kind)) {
    SIVF_RETURN_IF_ERROR(KillProcess(GetIdentity(process)));
  }
  for (int index = 0; index < GetRecords(kind).size(); ++index) {
    SIVF_RETURN_IF_ERROR(WaitForExit(kind, index, deadline));
  }
  return absl::OkStatus();
}

}  // namespace sivf
