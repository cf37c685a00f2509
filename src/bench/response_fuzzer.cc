// The input is the body of a response, as the command line and the benchmark
// parse it: JSON, a gRPC status message, or the bytes of a gRPC stream.

#include <tuple>

#include "base/fuzz_support.h"
#include "bench/messages.h"
#include "client/cluster_client.h"
#include "client/json_fields.h"
#include "grpc/grpc_wire.h"

namespace sivf {
namespace {

void ReadFieldsAsEachType(const boost::json::value& object) {
  for (const auto& field : object.get_object()) {
    GetStringField(object, field.key());
    GetCountField(object, field.key());
    GetNumberField(object, field.key());
    GetBoolField(object, field.key());
    JoinStringsField(object, field.key());
  }
}

void ParseAsJson(std::string_view input) {
  for (const int status_code : {400, 503}) {
    SIVF_CHECK(
        !ExtractBody(HttpResponse{status_code, std::string(input)}).ok());
  }
  if (const auto body = ParseResponseBody(input); body.ok()) {
    ReadFieldsAsEachType(*body);
  }
  std::ignore = ParseAnswer(input);
  std::ignore = ParseRowIds(input);
  std::ignore = ParseSessionId(input);
  std::ignore = ParseIntegerField(input, "snapshot_version");
}

void ParseAsGrpc(std::string_view input) {
  DecodeGrpcStatusMessage(input);
  SIVF_CHECK(DecodeGrpcStatusMessage(EncodeGrpcStatusMessage(input)) == input);
  GrpcMessageReader reader;
  reader.Append(input);
  v1::StreamResponse response;
  while (const auto message =
             reader.TakeMessage(input.size()).value_or(std::nullopt)) {
    if (response.ParseFromString(*message)) std::ignore = ParseAnswer(response);
  }
}

}  // namespace

std::vector<std::string> GenerateFuzzSeeds() {
  v1::StreamResponse response;
  response.mutable_search()->add_ids(7);
  response.mutable_search()->add_distances(0.5);
  response.mutable_search()->mutable_stats()->set_nprobe(4);
  const std::string answer =
      R"({"hits":[{"id":"7","distance":5e-1}],"partial":false,)"
      R"("missing_segment_ids":["3"],"snapshot_version":"9",)"
      R"("stats":{"nprobe":4,"scanned_row_count":8,"tail_row_count":0,)"
      R"("worker_count":1}})";
  return {answer, R"({"rows":[{"id":7}],"session_id":"1-2","row_count":1.0})",
          R"({"error":{"code":"UNAVAILABLE","message":"50%25"}})",
          FrameGrpcMessage(response) + FrameGrpcMessage(response)};
}

void RunFuzzInput(std::string_view input) {
  const google::protobuf::LogSilencer silencer;
  ParseAsJson(input);
  ParseAsGrpc(input);
}

}  // namespace sivf
