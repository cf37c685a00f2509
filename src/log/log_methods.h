// The RPCs between the nodes of a log.

#pragma once

#include "rpc/rpc.h"
#include "sivf/log.pb.h"

namespace sivf::replication {

inline constexpr Method<proto::LogStatusRequest, proto::LogReplicaStatus>
    kGetStatus{{1}};
inline constexpr Method<proto::LogVoteRequest, proto::LogReplicaStatus> kVote{
    {2}};
inline constexpr Method<proto::LogAppendRequest, proto::LogAppendResponse>
    kAppend{{3}};
inline constexpr Method<proto::LogProposeRequest, proto::LogProposeResponse>
    kPropose{{4}};
inline constexpr Method<proto::LogProposeRequest, proto::LogProposeResponse>
    kProposeLarge{{5, TrafficClass::kBulk}};
inline constexpr Method<proto::LogFetchRequest, proto::LogFetchResponse> kFetch{
    {6}};
inline constexpr Method<proto::LogCheckpointRequest,
                        proto::LogCheckpointResponse>
    kReadCheckpoint{{7, TrafficClass::kBulk}};
inline constexpr Method<proto::LogReplaceRequest, proto::LogReplaceResponse>
    kReplaceReplica{{8}};
inline constexpr Method<proto::LogForceRequest, proto::LogForceResponse>
    kForceLeadership{{9}};

// These belong to no log. A ping's request is the recipient's node ID. A
// relay's is a LogRelayRequest, and its traffic class is that of the inner
// call.
inline constexpr MethodInfo kPing{10};
inline constexpr MethodInfo kRelay{11};
inline constexpr MethodInfo kRelayBulk{12, TrafficClass::kBulk};
inline constexpr Method<proto::LogLeaseState, proto::LogLeaseState>
    kExchangeLeaseState{{13}};

// The timeout of a small call to a node or to the store.
inline constexpr Duration kCallTimeout = 1s;

// The timeout of calls to a slow store grows to this.
inline constexpr Duration kMaxStoreTimeout = 4s;

// A vote includes a sync, which a busy disk may take seconds for, and much
// longer behind the syncs of other logs.
inline constexpr Duration kVoteTimeout = 3s;
inline constexpr Duration kMaxVoteTimeout = 5min;

// The first chunk of a checkpoint waits for its serialization.
inline constexpr Duration kChunkTimeout = 3s;

// The time that a chunk or a batch may take on a slow or shared link. The
// transport fails a call to a silent node much sooner.
inline constexpr Duration kMaxTransferTimeout = 1min;

// The checkpoints that one node fetches at once, so that each has a useful
// share of its link.
inline constexpr uint64_t kMaxCheckpointTransferCount = 4;

// How long a call that a query waits for runs before it is sent elsewhere too.
inline constexpr Duration kHedgeDelay = 10ms;

// How long a long poll waits for an entry.
inline constexpr Duration kPollDuration = 500ms;

// Returns the timeout of a call that transfers `byte_count` bytes.
inline Duration GetTransferTimeout(size_t byte_count) {
  constexpr Duration kMaxTimePerByte = 200ns;  // 5 MB/s.
  return kCallTimeout + kMaxTimePerByte * static_cast<int64_t>(byte_count);
}

}  // namespace sivf::replication
