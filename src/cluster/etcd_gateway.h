#pragma once

#include <boost/json/value.hpp>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "cluster/store_intervals.h"
#include "rpc/asio_event_loop.h"
#include "rpc/http_client.h"

namespace sivf {

// Calls the JSON gateway of an etcd cluster, preferring the member that
// responded last. Must outlive its calls. Use it on the loop's thread.
class EtcdGateway {
 public:
  struct Response {
    boost::json::value body;
    // Whether another copy of the request was sent, and may have been applied.
    bool was_duplicated = false;
  };

  // Returns InvalidArgument unless there is at least one endpoint and each has
  // the form "http[s]://host:port".
  static absl::StatusOr<EtcdGateway> Create(
      AsioEventLoop& loop, const ClusterEndpoints& endpoints,
      Duration hedge_delay = kDefaultStoreIntervals.hedge_delay);

  // Posts `request` to `target`, such as "/v3/kv/range". Sends a copy to the
  // next member when one fails or is slow, so the request must tolerate
  // duplication. Yields the first success, NotFound for an unknown lease or
  // member, Unavailable once every member has failed, or DeadlineExceeded.
  // After 2 s without any response, all calls together send two copies per
  // second, until a member responds or refuses one.
  Task<absl::StatusOr<Response>> Call(std::string target,
                                      const boost::json::value& request,
                                      MonotonicTime deadline);

  // Posts `request` to the preferred member and yields the last of the first
  // `message_count` messages of its streaming response.
  Task<absl::StatusOr<boost::json::value>> ReadStream(
      std::string target, const boost::json::value& request,
      size_t message_count, MonotonicTime deadline);

  // Sums HttpClient::GetLostConnectionCount over the members.
  uint64_t GetLostConnectionCount() const;

 private:
  struct HedgedCall;
  struct ProbeSchedule;

  explicit EtcdGateway(AsioEventLoop& loop);

  Task<absl::StatusOr<boost::json::value>> SendToMember(
      size_t member_index, HttpRequest request, MonotonicTime deadline,
      size_t message_count = 1);
  void StartAttempt(const std::shared_ptr<HedgedCall>& call,
                    size_t member_index, HttpRequest request,
                    MonotonicTime deadline);
  Task<absl::StatusOr<Response>> SendWithHedging(HttpRequest request,
                                                 MonotonicTime deadline);

  AsioEventLoop& loop_;
  std::vector<std::unique_ptr<HttpClient>> members_;
  size_t preferred_index_ = 0;
  Duration hedge_delay_{};
  std::shared_ptr<ProbeSchedule> probes_;
};

// Returns a request for "/v3/kv/range" that only a caught-up voter of a cluster
// with a quorum answers.
boost::json::value MakeQuorumRead();

// Accessors for the gateway's JSON, which omits every default value. `pointer`
// is a JSON pointer such as "/header/revision".
std::string_view GetJsonString(const boost::json::value& message,
                               std::string_view pointer);
int64_t GetJsonInteger(const boost::json::value& message,
                       std::string_view pointer);
bool GetJsonBool(const boost::json::value& message, std::string_view pointer);
std::span<const boost::json::value> GetJsonArray(
    const boost::json::value& message, std::string_view pointer);

}  // namespace sivf
