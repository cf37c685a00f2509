// The input is all that a client sends on a gRPC connection.

#include <google/protobuf/text_format.h>

#include "api/grpc/grpc_session.h"
#include "base/fuzz_support.h"
#include "grpc/test_peer.h"
#include "sivf/v1/vector_search.pb.h"

namespace sivf {
namespace {

template <typename Message>
std::string MakeSeed(const std::string& method, const std::string& text) {
  Message message;
  SIVF_CHECK(google::protobuf::TextFormat::ParseFromString(text, &message));
  GrpcTestPeer client;
  client.SendCall(method, FrameGrpcMessage(message), {{"grpc-timeout", "9m"}});
  client.SendCall(method, FrameGrpcMessage(message) + FrameBytes(""));
  return client.TakeOutput();
}

}  // namespace

std::vector<std::string> GenerateFuzzSeeds() {
  const std::string upsert = R"(collection: "c" identity {session_id: "1-2"}
      rows {id: 1 vector: [1, 2] attributes {key: "a" value {number: 1.5}}})";
  const std::string options = R"(collection: "c" options {k: 3 nprobe: 2
      filter {or {filters {not {field: "a" in {values {keyword: "x"}}}}
                  filters {field: "b" gt {integer: 1} lt {boolean: true}}}}})";
  return {MakeSeed<v1::CreateCollectionRequest>("CreateCollection",
                                                R"(collection: "c"
          settings {dimension: 2 attributes {key: "a" value: 3}})"),
          MakeSeed<v1::GetRequest>("Get", R"(collection: "c" ids: [1, 300])"),
          MakeSeed<v1::UpsertRequest>("Upsert", upsert),
          MakeSeed<v1::SearchBatchRequest>("SearchBatch",
                                           "vectors {values: 1} " + options),
          MakeSeed<v1::StreamRequest>("Stream", "upsert {" + upsert + "}"),
          MakeSeed<v1::StreamRequest>(
              "Stream", "request_id: 7 search {vector: 1 " + options + "}")};
}

void RunFuzzInput(std::string_view input) {
  SIVF_CHECK(DecodeGrpcStatusMessage(EncodeGrpcStatusMessage(input)) == input);
  constexpr size_t kReadBytes = 97;
  const ApiKeys keys;
  GrpcSession session(keys);
  MonotonicTime now;
  std::vector<GrpcRequest> requests;
  std::string output;
  while (!input.empty() || !requests.empty()) {
    session.Receive(input.substr(0, kReadBytes), now += 1ms);
    input.remove_prefix(std::min(kReadBytes, input.size()));
    // A request completes one read after it starts, so its call may have ended.
    for (const GrpcRequest& request : requests) {
      if (request.json_headers != nullptr) {
        session.CompleteJsonRequest(request.handle, {.body = request.message});
        continue;
      }
      request.Bind();
      session.CompleteRequest(request.handle,
                              request.message.size() % 2 == 0
                                  ? GrpcResponse(FrameBytes(request.message))
                                  : absl::NotFoundError(request.message));
    }
    requests = session.TakeRequests(now, absl::OkStatus());
    session.TakeOutput(output);
  }
  SIVF_CHECK(session.GetPendingRequestCount() == 0);
  // A counter that has underflowed would exceed this.
  SIVF_CHECK(session.GetInFlightBytes() < kMaxBodyBytes);
}

}  // namespace sivf
