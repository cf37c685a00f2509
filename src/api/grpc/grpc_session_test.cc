#include "api/grpc/grpc_session.h"

#include <numeric>

#include "base/test_support.h"
#include "grpc/test_peer.h"
#include "sivf/v1/vector_search.pb.h"

namespace sivf {
namespace {

using enum absl::StatusCode;
using testing::IsEmpty;
using testing::SizeIs;

std::string RepeatBytes(const std::string& bytes, size_t count) {
  std::string result;
  for (size_t i = 0; i < count; ++i) result += bytes;
  return result;
}

class GrpcSessionTest : public testing::Test {
 protected:
  // Transfers bytes until both sides are quiet, and returns the new requests.
  std::vector<GrpcRequest> ExchangeBytes() {
    std::vector<GrpcRequest> requests;
    std::string input;
    std::string output;
    do {
      input = client_.TakeOutput();
      server_.Receive(input, now_);
      std::ranges::move(server_.TakeRequests(now_, memory_status_),
                        std::back_inserter(requests));
      server_.TakeOutput(output);
      client_.GetSession().Receive(output);
    } while (!input.empty() || !output.empty());
    return requests;
  }

  // Returns the status of a call that must yield no request.
  absl::Status GetRefusal(Http2StreamId stream_id) {
    EXPECT_THAT(ExchangeBytes(), IsEmpty());
    EXPECT_TRUE(client_.GetCall(stream_id).is_closed);
    EXPECT_EQ(server_.GetInFlightBytes() + server_.GetUnsentBytes(), 0);
    return client_.GetStatus(stream_id);
  }

  // Answers the only new request, and returns the client's record of the call.
  GrpcTestPeer::RecordedCall AnswerRequest(GrpcResponse response) {
    const GrpcRequestHandle handle = ExchangeBytes().at(0).handle;
    server_.CompleteRequest(handle, std::move(response));
    ExchangeBytes();
    return client_.GetCall(handle.stream_id);
  }

  Http2StreamId SendJsonRequest(std::string body) {
    const auto stream_id =
        client_.StartCall("Get", {{"content-type", "application/json"}});
    client_.GetSession().SendData(stream_id, std::move(body));
    client_.GetSession().SendTrailers(stream_id, {});
    return stream_id;
  }

  const std::string message_ = FrameBytes("request");
  MonotonicTime now_;
  absl::Status memory_status_;
  ApiKeys keys_;
  GrpcSession server_{keys_};
  GrpcTestPeer client_;
};

TEST_F(GrpcSessionTest, UnaryCallEndsWithItsResponseAndStatus) {
  const Http2StreamId stream_id = client_.SendCall("Get", message_);
  const auto call = AnswerRequest("response");
  EXPECT_EQ(call.body, "response");
  EXPECT_TRUE(call.is_closed);
  EXPECT_OK(client_.GetStatus(stream_id));
  EXPECT_EQ(server_.GetInFlightBytes(), 0);
}

TEST_F(GrpcSessionTest, TrailersOfTheLargestErrorFitIn8KiB) {
  std::vector<SegmentId> segment_ids(6000);
  std::iota(segment_ids.begin(), segment_ids.end(),
            10'000'000'000'000'000'000U);
  client_.SendCall("Search", message_);
  auto call = AnswerRequest(AttachMissingSegmentIds(
      absl::UnavailableError(std::string(9000, '\n')), segment_ids));
  EXPECT_THAT(
      call.headers["sivf-missing-segment-ids"],
      testing::StartsWith("10000000000000000000,10000000000000000001,"));
  size_t byte_count = 0;
  for (const auto& [name, value] : call.headers) {
    byte_count += name.size() + value.size() + 32;
  }
  EXPECT_LE(byte_count, 8192);
}

TEST_F(GrpcSessionTest, UnaryCallExecutesOnlyWithExactlyOneMessage) {
  EXPECT_THAT(GetRefusal(client_.SendCall("Delete", message_ + message_)),
              IsError(kInvalidArgument, "several request messages"));
  for (const size_t size : {0, 3, 7}) {
    EXPECT_THAT(
        GetRefusal(client_.SendCall("Delete", message_.substr(0, size))),
        IsError(kInvalidArgument, "without a complete message"));
  }
}

TEST_F(GrpcSessionTest, RefusesInvalidHeadersBeforeTheBody) {
  const auto refuse = [&](const std::string& method, Http2Headers headers) {
    return GetRefusal(client_.StartCall(method, std::move(headers)));
  };
  EXPECT_THAT(refuse("search", {}), IsError(kUnimplemented, "no method"));
  EXPECT_THAT(refuse("Get", {{"grpc-encoding", "gzip"}}),
              IsError(kUnimplemented, "'gzip'"));
  EXPECT_THAT(refuse("Get", {{"grpc-timeout", "soon"}}),
              IsError(kInvalidArgument, "'soon'"));
  EXPECT_THAT(refuse("Get", {{"padding", std::string(20'000, 'x')}}),
              IsError(kInvalidArgument, "metadata"));
}

TEST_F(GrpcSessionTest, JsonRequestSharesTheConnectionWithACall) {
  const std::string body(2 * size_t{Http2Session::kWindowBytes}, 'x');
  const auto stream_id = SendJsonRequest(body);
  const GrpcRequest request = ExchangeBytes().at(0);
  EXPECT_EQ(request.json_headers->method, "POST");
  EXPECT_TRUE(request.message == body);
  client_.SendCall("Search", message_);
  EXPECT_TRUE(AnswerRequest(FrameBytes("response")).is_closed);

  server_.CompleteJsonRequest(
      request.handle, {.status_code = 429, .headers = "Retry-After: 1\r\n"});
  EXPECT_THAT(ExchangeBytes(), IsEmpty());
  EXPECT_EQ(client_.GetCall(stream_id).headers[":status"], "429");
  EXPECT_EQ(client_.GetCall(stream_id).headers["retry-after"], "1");
  EXPECT_TRUE(client_.GetCall(stream_id).is_closed);
  EXPECT_EQ(server_.GetInFlightBytes(), 0);
}

TEST_F(GrpcSessionTest, JsonBodyIsRefusedBeyondTheLimitsOrWithoutAKey) {
  const auto get_status_code = [&](size_t body_bytes) {
    const auto stream_id = SendJsonRequest(std::string(body_bytes, 'x'));
    EXPECT_THAT(ExchangeBytes(), IsEmpty());
    EXPECT_EQ(server_.GetInFlightBytes() + server_.GetUnsentBytes(), 0);
    return client_.GetCall(stream_id).headers[":status"];
  };
  EXPECT_EQ(get_status_code(kMaxBodyBytes + 1), "413");
  memory_status_ = absl::ResourceExhaustedError("no memory");
  EXPECT_EQ(get_status_code(5 << 20), "429");
  ASSERT_OK(keys_.AddKeys("read-write-key-1", Permission::kWrite));
  EXPECT_EQ(get_status_code(1), "401");
}

TEST_F(GrpcSessionTest,
       UnfinishedJsonRequestCountsItsHeadersAndAwaitsTheClient) {
  client_.StartCall(std::string(15'000, 'a'), {{"content-type", "text/plain"}});
  EXPECT_THAT(ExchangeBytes(), IsEmpty());
  EXPECT_GE(server_.GetInFlightBytes(), 15'000);
  EXPECT_TRUE(server_.IsWaitingForClient());
}

TEST_F(GrpcSessionTest, ExecutesFewRequestsWithoutAKeyAtATime) {
  ASSERT_OK(keys_.AddKeys("read-write-key-1", Permission::kWrite));
  const auto send_requests = [&](const std::string& authorization) {
    for (int i = 0; i < 200; ++i) {
      client_.GetSession().SendTrailers(
          client_.StartCall("", {{"content-type", "text/plain"},
                                 {"authorization", authorization}}),
          {});
    }
    return ExchangeBytes();
  };
  const std::vector<GrpcRequest> requests = send_requests("none");
  EXPECT_THAT(requests, SizeIs(32));
  EXPECT_THAT(send_requests("Bearer read-write-key-1"), SizeIs(200));
  for (const GrpcRequest& request : requests) {
    server_.CompleteJsonRequest(request.handle, {.body = "{}"});
  }
  ExchangeBytes();
  EXPECT_THAT(send_requests("none"), SizeIs(32));
}

TEST_F(GrpcSessionTest, RefusedCallsReturnTheirReceiveWindow) {
  const std::string body =
      MakeGrpcPrefix(kMaxBodyBytes + 1) + std::string(3 << 20, 'x');
  for (int i = 0; i < 4; ++i) {
    EXPECT_THAT(GetRefusal(client_.SendCall("Upsert", body)),
                IsError(kInvalidArgument, "67108865 bytes"));
    EXPECT_THAT(GetRefusal(client_.SendCall("Absent", body)),
                IsError(kUnimplemented, ""));
  }
  client_.SendCall("Upsert", FrameBytes(std::string(9 << 20, 'x')));
  EXPECT_THAT(ExchangeBytes().at(0).message, SizeIs(9 << 20));
}

TEST_F(GrpcSessionTest, StreamRespondsWithHeadersBeforeItsFirstMessage) {
  const Http2StreamId stream_id = client_.StartCall("Stream");
  ExchangeBytes();
  EXPECT_EQ(client_.GetCall(stream_id).headers[":status"], "200");
  EXPECT_FALSE(client_.GetCall(stream_id).is_closed);
}

TEST_F(GrpcSessionTest, StreamEndsAfterItsLastResponseInAnyOrder) {
  const auto stream_id = client_.SendCall("Stream", RepeatBytes(message_, 3));
  const std::vector<GrpcRequest> requests = ExchangeBytes();
  for (const int index : {2, 0, 1}) {
    EXPECT_FALSE(client_.GetCall(stream_id).is_closed);
    server_.CompleteRequest(requests.at(index).handle, std::to_string(index));
    ExchangeBytes();
  }
  EXPECT_EQ(client_.GetCall(stream_id).body, "201");
  EXPECT_OK(client_.GetStatus(stream_id));
}

TEST_F(GrpcSessionTest, FastSenderWaitsForThePendingRequests) {
  const size_t request_count = 4 * GrpcSession::kMaxPendingRequestCount;
  const auto stream_id = client_.SendCall(
      "Stream", RepeatBytes(FrameBytes(std::string(1000, 'x')), request_count));
  std::vector<GrpcRequest> requests = ExchangeBytes();
  EXPECT_GT(client_.GetSession().GetUnsentBytes(), 0);
  EXPECT_FALSE(server_.IsWaitingForClient());
  for (int round = 0; round < 4; ++round, requests = ExchangeBytes()) {
    ASSERT_EQ(requests.size(), GrpcSession::kMaxPendingRequestCount);
    for (const GrpcRequest& request : requests) {
      server_.CompleteRequest(request.handle, "r");
    }
  }
  EXPECT_THAT(client_.GetCall(stream_id).body, SizeIs(request_count));
  EXPECT_OK(client_.GetStatus(stream_id));
}

TEST_F(GrpcSessionTest, ExecutesNothingWhileTheClientDoesNotRead) {
  const Http2StreamId stream_id = client_.StartCall("Stream");
  client_.GetSession().SendData(stream_id, message_);
  AnswerRequest(std::string(
      Http2Session::kWindowBytes + GrpcSession::kMaxUnsentBytes, 'x'));
  client_.GetSession().SendData(stream_id, message_);
  EXPECT_THAT(ExchangeBytes(), IsEmpty());
  EXPECT_TRUE(server_.IsWaitingForClient());
  client_.TakeBody(stream_id);
  EXPECT_THAT(ExchangeBytes(), SizeIs(1));
}

TEST_F(GrpcSessionTest, CancelledCallFreesItsBuffersAndDiscardsItsResponse) {
  const Http2StreamId stream_id = client_.StartCall("Stream");
  client_.GetSession().SendData(stream_id,
                                message_ + message_ + MakeGrpcPrefix(9));
  const std::vector<GrpcRequest> requests = ExchangeBytes();
  server_.CompleteRequest(requests.at(0).handle, std::string(5 << 20, 'x'));
  ExchangeBytes();
  client_.GetSession().CancelStream(stream_id);
  ExchangeBytes();
  server_.CompleteRequest(requests.at(1).handle, "late");
  EXPECT_EQ(server_.GetInFlightBytes(), 0);
  EXPECT_FALSE(server_.HasOutput());
}

TEST_F(GrpcSessionTest, EndsEachCallAtItsOwnDeadline) {
  const auto late_id =
      client_.SendCall("Get", message_, {{"grpc-timeout", "2S"}});
  const auto early_id =
      client_.SendCall("Get", message_, {{"grpc-timeout", "5m"}});
  EXPECT_THAT(ExchangeBytes(), SizeIs(2));
  EXPECT_EQ(server_.GetNextDeadline(), now_ + 5ms);
  server_.FinishExpiredCalls(now_ + 5ms);
  ExchangeBytes();
  EXPECT_THAT(client_.GetStatus(early_id),
              IsError(kDeadlineExceeded, "grpc-timeout"));
  EXPECT_FALSE(client_.GetCall(late_id).is_closed);
  EXPECT_EQ(server_.GetNextDeadline(), now_ + 2s);
}

TEST_F(GrpcSessionTest, RefusesOnlyLargeMessagesWithoutMemory) {
  memory_status_ = absl::ResourceExhaustedError("no memory");
  EXPECT_EQ(GetRefusal(client_.SendCall("Upsert",
                                        FrameBytes(std::string(5 << 20, 'x')))),
            memory_status_);
  client_.SendCall("Search", message_);
  EXPECT_THAT(ExchangeBytes(), SizeIs(1));
}

TEST_F(GrpcSessionTest, StreamContinuesAfterAMessageWithoutMemory) {
  memory_status_ = absl::ResourceExhaustedError("no memory");
  v1::StreamRequest large;
  large.set_request_id(UINT64_MAX);
  large.mutable_upsert()->set_collection(std::string(5 << 20, 'x'));
  const auto stream_id =
      client_.SendCall("Stream", message_ + FrameGrpcMessage(large) + message_);
  const std::vector<GrpcRequest> requests = ExchangeBytes();
  ASSERT_THAT(requests, SizeIs(2));
  v1::StreamResponse response;
  ASSERT_TRUE(response.ParseFromString(
      client_.GetCall(stream_id).body.substr(FrameBytes("").size())));
  EXPECT_EQ(response.request_id(), UINT64_MAX);
  EXPECT_EQ(response.error().code(), memory_status_.raw_code());
  for (const GrpcRequest& request : requests) {
    EXPECT_EQ(request.message, "request");
    server_.CompleteRequest(request.handle, "response");
  }
  EXPECT_OK(GetRefusal(stream_id));
}

TEST_F(GrpcSessionTest, StreamAnswersItsStartedRequestsBeforeItFails) {
  memory_status_ = absl::ResourceExhaustedError("no memory");
  for (const auto& [bytes, code] :
       {std::pair(FrameBytes(std::string(5 << 20, 'x')), kResourceExhausted),
        std::pair(MakeGrpcPrefix(kMaxBodyBytes + 1), kInvalidArgument)}) {
    const auto stream_id =
        client_.SendCall("Stream", message_ + bytes + message_);
    const std::vector<GrpcRequest> requests = ExchangeBytes();
    ASSERT_THAT(requests, SizeIs(1));
    server_.CompleteRequest(requests[0].handle, "response");
    EXPECT_EQ(GetRefusal(stream_id).code(), code);
    EXPECT_EQ(client_.GetCall(stream_id).body, "response");
  }
}

TEST_F(GrpcSessionTest, FinishesAfterAProtocolViolation) {
  ExchangeBytes();
  EXPECT_FALSE(server_.IsFinished());
  server_.Receive(std::string(100, '\xff'), now_);
  ExchangeBytes();
  EXPECT_TRUE(server_.IsFinished());
}

}  // namespace
}  // namespace sivf
