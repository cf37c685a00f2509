#include "log/replicated_log.h"

#include <map>
#include <type_traits>
#include <utility>

#include "base/logging.h"
#include "log/log_methods.h"
#include "log/log_node.h"
#include "log/validation.h"

namespace sivf {
namespace replication {
namespace {

class LogServiceImpl final : public LogService {
 public:
  LogServiceImpl(NodeContext context, GetLiveNodeIds get_live_node_ids,
                 LogOptions options)
      : context_(std::move(context)),
        get_live_node_ids_(std::move(get_live_node_ids)),
        options_(options),
        router_(context_, get_live_node_ids_),
        lease_(context_, options.directory, get_live_node_ids_) {
    Serve(kGetStatus);
    Serve(kVote);
    Serve(kAppend);
    Serve(kPropose);
    Serve(kProposeLarge);
    Serve(kFetch);
    Serve(kReadCheckpoint);
    Serve(kReplaceReplica);
    Serve(kForceLeadership);
  }

  std::shared_ptr<ReplicatedLog> OpenLog(
      CollectionId collection_id, std::vector<NodeId> initial_replica_node_ids,
      StateMachine& state_machine) override {
    std::erase_if(logs_, [](const auto& log) { return log.second.expired(); });
    auto log = std::make_shared<LogNode>(
        context_, collection_id, initial_replica_node_ids, state_machine,
        get_live_node_ids_, options_, router_, lease_, transfer_slots_,
        entry_bytes_);
    SIVF_CHECK(logs_.emplace(collection_id, log).second);
    log->Start();
    return log;
  }

  void DeleteLogFiles(CollectionId collection_id) override {
    Spawn(context_.loop, RemoveDirectory(GetLogDirectory(
                             context_.data_directory, collection_id)));
    Spawn(context_.loop, RemoveDirectory(GetSpareCheckpointDirectory(
                             context_.data_directory, collection_id)));
  }

  void ProbeStorage() override {
    for (const auto& [collection_id, entry] : logs_) {
      if (const std::shared_ptr<LogNode> log = entry.lock())
        log->ProbeStorage();
    }
  }

  Task<absl::Status> HandOverLogs(MonotonicTime deadline) override {
    std::vector<Task<absl::Status>> handovers;
    for (const auto& [collection_id, entry] : logs_) {
      if (const std::shared_ptr<LogNode> log = entry.lock())
        handovers.push_back(log->HandOver(deadline));
    }
    absl::Status result;
    for (const absl::Status& status :
         co_await WaitForAll(context_.loop, std::move(handovers))) {
      result.Update(status);
    }
    co_return result;
  }

  std::map<NodeId, NodeId> GetRelayNodeIds() const override {
    return router_.GetRelayNodeIds();
  }

  Task<bool> ProbeIncomingCalls() override {
    return router_.ProbeIncomingCalls();
  }

  Transport& EnableRelaying(const std::vector<MethodInfo>& methods) override {
    for (const MethodInfo method : methods) router_.EnableRelaying(method);
    return router_;
  }

 private:
  Task<> RemoveDirectory(Path directory) {
    const auto remove_directory = [&] {
      return context_.file_system.RemovePath(directory);
    };
    while (true) {
      const absl::Status status = co_await RunOn(
          context_.loop, context_.disk_executor, remove_directory);
      if (status.ok()) co_return;
      LogWarning("%s", GetMessage(status));
      co_await SleepFor(context_.loop, kDirectoryRemovalRetryDelay);
    }
  }

  template <typename Request, typename Response>
  void Serve(Method<Request, Response> method) {
    context_.GetRpc().Serve(
        method, [this](Request request, MonotonicTime /*deadline*/) {
          return Dispatch<Response>(std::move(request));
        });
  }

  template <typename Response, typename Request>
  Result<Response> Dispatch(Request request) {
    if constexpr (requires { ValidateMessage(request); }) {
      SIVF_CO_RETURN_IF_ERROR(ValidateMessage(request));
    }
    const auto entry = logs_.find(request.collection_id());
    const std::shared_ptr<LogNode> log =
        entry == logs_.end() ? nullptr : entry->second.lock();
    if (!log || !log->IsServing()) {
      if constexpr (std::is_same_v<Request, proto::LogStatusRequest>) {
        auto status = log ? log->GetFileReview().HandleStatusRequest(request)
                          : std::nullopt;
        if (status) co_return *std::move(status);
      }
      co_return absl::UnavailableError(
          absl::StrFormat("log %d is not open on %s", request.collection_id(),
                          context_.node_id));
    }
    co_return co_await log->Handle(std::move(request));
  }

  const NodeContext context_;
  const GetLiveNodeIds get_live_node_ids_;
  const LogOptions options_;
  RelayRouter router_;
  RecoveryLease lease_;
  Semaphore transfer_slots_{context_.loop, kMaxCheckpointTransferCount};
  const std::shared_ptr<EntryRetention::ByteCounts> entry_bytes_ =
      std::make_shared<EntryRetention::ByteCounts>();
  // A log's tasks own it until it is dropped.
  std::map<CollectionId, std::weak_ptr<LogNode>> logs_;
};

}  // namespace
}  // namespace replication

std::unique_ptr<LogService> LogService::Start(const NodeContext& context,
                                              GetLiveNodeIds get_live_node_ids,
                                              LogOptions options) {
  return std::make_unique<replication::LogServiceImpl>(
      context, std::move(get_live_node_ids), options);
}

}  // namespace sivf
