#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "launcher/etcd_members.h"
#include "rpc/asio_event_loop.h"
#include "rpc/mutual_tls.h"
#include "rpc/transport.h"
#include "sivf/launcher.pb.h"

namespace sivf {

// A supervisor reports its member's state on the client port plus this offset.
inline constexpr uint16_t kEtcdSupervisorPortOffset = 2;

// `message` is a proto::EtcdState or a proto::EtcdMembershipRecord.
EtcdLineage ParseLineage(const auto& message) {
  return {message.lineage().begin(), message.lineage().end()};
}

// Holds the state of one member, reports it to the other supervisors and
// requests theirs. A thread of its own answers them during the blocking calls
// of the supervisor, which is the only caller of the methods.
class EtcdStateExchange {
 public:
  static absl::StatusOr<std::unique_ptr<EtcdStateExchange>> Start(
      const EtcdMember& member, const EtcdProcessOptions& process,
      const MutualTls& tls);

  ~EtcdStateExchange() { loop_.Stop(); }

  // Blocks for up to 1 s. Reading the position takes a scan of the whole log.
  absl::StatusOr<proto::EtcdState> RequestState(const EtcdMember& member,
                                                bool omits_position);

  void SetProcessState(bool is_running, bool is_log_usable);

  // Syncs `record` into the member's directory, and then reports it. Sets its
  // `peer_url` to the present one, and removes no ID from the lineage.
  absl::Status SaveRecord(proto::EtcdMembershipRecord record);

  // Like SaveRecord, but stores `record` unchanged.
  absl::Status ReplaceRecord(proto::EtcdMembershipRecord record);
  const proto::EtcdMembershipRecord& GetRecord() const { return record_; }

  absl::Status ExtendLineage(const EtcdLineage& ids);
  EtcdLineage GetLineage() const { return ParseLineage(record_); }

  // Removes the stopped member's data and its record.
  absl::Status RemoveData();

  // Sets the fields of proto::EtcdState with these names.
  void SetRecordedMemberIds(const std::vector<std::string>& member_ids);
  void SetUnreachableMemberId(const std::string& member_id);
  void SetStalled(bool is_stalled);
  void SetLogDamaged(bool has_damaged_log);

 private:
  EtcdStateExchange(const EtcdMember& member, Path data_directory)
      : peer_url_(member.GetPeerUrl()),
        data_directory_(std::move(data_directory)) {}

  Path GetRecordPath() const;
  Task<absl::StatusOr<proto::EtcdState>> ReportState(bool omits_position);

  const std::string peer_url_;
  const Path data_directory_;
  AsioEventLoop loop_;
  std::unique_ptr<Transport> transport_;

  std::mutex mutex_;  // Guards the following four.
  proto::EtcdState state_;
  proto::EtcdMembershipRecord record_;
  std::optional<RaftPosition> position_;  // Reused while the member is stopped.
  bool is_log_usable_ = true;

  std::jthread thread_;
};

}  // namespace sivf
