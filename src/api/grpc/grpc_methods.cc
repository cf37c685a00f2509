#include "api/grpc/grpc_methods.h"

#include <google/protobuf/arena.h>
#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <array>
#include <utility>

#include "api/grpc/grpc_decoding.h"
#include "api/grpc/grpc_encoding.h"
#include "api/http/routes.h"
#include "api/result_size.h"
#include "api/search_deadline.h"
#include "base/quoted_text.h"
#include "grpc/bounded_parsing.h"
#include "grpc/grpc_wire.h"

namespace sivf {
namespace {

using BoundGrpcCall = absl::StatusOr<GrpcServiceCall>;

// The element limit is also that of a request's rows and IDs. An attribute
// consists of a map entry and a Value.
constexpr ParsingLimits kParsingLimits = {
    .max_element_count = kMaxRowsPerRequest,
    .max_message_count = kMaxRowsPerRequest * 2 * (1 + kMaxAttributeCount)};
static_assert(kMaxFilterValueCount <= kMaxRowsPerRequest &&
              kMaxDimension <= kMaxRowsPerRequest);

// A message whose parts need no heap allocation while it is as small as a
// typical search request or response.
template <typename Message>
class StackMessage {
 public:
  Message& operator*() { return message_; }
  Message* operator->() { return &message_; }

 private:
  alignas(std::max_align_t) std::array<char, 8192> block_;
  google::protobuf::Arena arena_{block_.data(), block_.size()};
  Message& message_ = *google::protobuf::Arena::CreateMessage<Message>(&arena_);
};

// Only search responses report the server time.
void EncodeResult(const auto& result, Duration server_time, auto& message) {
  if constexpr (requires { EncodeMessage(result, server_time, message); }) {
    EncodeMessage(result, server_time, message);
  } else {
    EncodeMessage(result, message);
  }
}

// An *encoder* converts the result of a service call to a GrpcResponse.

// An error ends the call.
template <typename Message>
struct UnaryEncoder {
  GrpcResponse operator()(const auto& result, Duration server_time) const {
    SIVF_RETURN_IF_ERROR(result.status());
    StackMessage<Message> message;
    EncodeResult(*result, server_time, *message);
    return FrameGrpcMessage(*message);
  }
};

// An error is a response like any other.
struct StreamEncoder {
  template <typename T>
  GrpcResponse operator()(const absl::StatusOr<T>& result,
                          Duration server_time) const {
    StackMessage<v1::StreamResponse> message;
    message->set_request_id(request_id);
    if (!result.ok()) {
      EncodeMessage(result.status(), *message->mutable_error());
    } else if constexpr (std::is_same_v<T, LogIndex>) {
      EncodeMessage(*result, *message->mutable_write());
    } else {
      EncodeMessage(*result, server_time, *message->mutable_search());
    }
    return FrameGrpcMessage(*message);
  }

  uint64_t request_id = 0;
};

GrpcReply MakeFixedReply(GrpcResponse response) {
  return {[response = std::move(response)](Duration /*server_time*/) {
    return response;
  }};
}

GrpcServiceCall MakeFixedGrpcCall(GrpcResponse response) {
  return
      [response = std::move(response)](
          EventLoop& /*loop*/, Service& /*service*/,
          GrpcReplyCallback callback) { callback(MakeFixedReply(response)); };
}

// Returns the call of the member `method` of Service with `arguments`.
template <typename... Arguments>
GrpcServiceCall MakeCall(auto encoder, auto method, Arguments... arguments) {
  return [encoder, method, ... arguments = std::move(arguments)](
             EventLoop& loop, Service& service,
             GrpcReplyCallback callback) mutable {
    Spawn(loop, (service.*method)(std::move(arguments)...),
          [encoder, callback = std::move(callback)](auto result) mutable {
            GrpcReply reply{.is_large = IsLargeResult(result)};
            if (reply.is_large) {
              reply.refusable_bytes = EstimateRefusableBytes(result);
              reply.encode_refusal = [encoder](const absl::Status& error) {
                return encoder(decltype(result)(error), Duration::zero());
              };
            }
            reply.encode = [encoder, result = std::move(result)](
                               Duration time) { return encoder(result, time); };
            callback(std::move(reply));
          });
  };
}

// The same for a `method` whose first parameter is the collection's name.
BoundGrpcCall MakeCollectionCall(const auto& message, auto encoder, auto method,
                                 auto... arguments) {
  SIVF_RETURN_IF_ERROR(ValidateCollectionName(message.collection()));
  return MakeCall(encoder, method, message.collection(),
                  std::move(arguments)...);
}

BoundGrpcCall MakeUpsertCall(const v1::UpsertRequest& message, auto encoder) {
  SIVF_ASSIGN_OR_RETURN(WriteRequest write, DecodeMessage(message));
  return MakeCollectionCall(message, encoder, &Service::UpsertRows,
                            std::move(write.ids), std::move(write.vectors),
                            std::move(write.identity));
}

BoundGrpcCall MakeDeleteCall(const v1::DeleteRequest& message, auto encoder) {
  SIVF_ASSIGN_OR_RETURN(WriteRequest write, DecodeMessage(message));
  return MakeCollectionCall(message, encoder, &Service::DeleteRows,
                            std::move(write.ids), std::move(write.identity));
}

BoundGrpcCall MakeSearchCall(const auto& message, auto encoder,
                             const GrpcContext& context) {
  SIVF_ASSIGN_OR_RETURN(SearchRequest request, DecodeMessage(message));
  request.arrival_time = context.arrival_time;
  const MonotonicTime deadline = request.GetDeadline();
  SIVF_ASSIGN_OR_RETURN(GrpcServiceCall call,
                        MakeCollectionCall(message, encoder, &Service::Search,
                                           std::move(request)));
  return GrpcServiceCall(AddSearchDeadline(std::move(call), deadline));
}

BoundGrpcCall BindCreateCollection(const v1::CreateCollectionRequest& message,
                                   const GrpcContext& /*context*/) {
  SIVF_ASSIGN_OR_RETURN(const proto::CollectionSettings settings,
                        DecodeMessage(message.settings()));
  if (!message.session_id().empty()) {
    return MakeCollectionCall(message, UnaryEncoder<v1::Collection>(),
                              &Service::CreateSessionCollection, settings,
                              message.session_id());
  }
  return MakeCollectionCall(message, UnaryEncoder<v1::Collection>(),
                            &Service::CreateCollection, settings);
}

BoundGrpcCall BindGetCollection(const v1::CollectionRequest& message,
                                const GrpcContext& /*context*/) {
  return MakeCollectionCall(message, UnaryEncoder<v1::Collection>(),
                            &Service::DescribeCollection);
}

BoundGrpcCall BindListCollections(const v1::Empty& /*message*/,
                                  const GrpcContext& /*context*/) {
  return MakeCall(UnaryEncoder<v1::ListCollectionsResponse>(),
                  &Service::ListCollections);
}

BoundGrpcCall BindDeleteCollection(const v1::CollectionRequest& message,
                                   const GrpcContext& /*context*/) {
  SIVF_RETURN_IF_ERROR(ValidateCollectionName(message.collection()));
  return [name = message.collection(), session_id = message.session_id()](
             EventLoop& loop, Service& service, GrpcReplyCallback callback) {
    Spawn(loop,
          session_id.empty() ? service.DropCollection(name)
                             : service.DropSessionCollection(name, session_id),
          [callback = std::move(callback)](const absl::Status& status) mutable {
            callback(status.ok() ? MakeFixedReply(FrameGrpcMessage(v1::Empty()))
                                 : MakeFixedReply(status));
          });
  };
}

BoundGrpcCall BindCreateSession(const v1::CollectionRequest& message,
                                const GrpcContext& /*context*/) {
  return MakeCollectionCall(message, UnaryEncoder<v1::Session>(),
                            message.for_creation()
                                ? &Service::OpenCreationSession
                                : &Service::CreateSession);
}

BoundGrpcCall BindUpsert(const v1::UpsertRequest& message,
                         const GrpcContext& /*context*/) {
  return MakeUpsertCall(message, UnaryEncoder<v1::WriteResponse>());
}

BoundGrpcCall BindDelete(const v1::DeleteRequest& message,
                         const GrpcContext& /*context*/) {
  return MakeDeleteCall(message, UnaryEncoder<v1::WriteResponse>());
}

BoundGrpcCall BindGet(const v1::GetRequest& message,
                      const GrpcContext& /*context*/) {
  return MakeCollectionCall(
      message, UnaryEncoder<v1::GetResponse>(), &Service::GetRows,
      std::vector<RowId>(message.ids().begin(), message.ids().end()));
}

BoundGrpcCall BindSearch(const v1::SearchRequest& message,
                         const GrpcContext& context) {
  return MakeSearchCall(message, UnaryEncoder<v1::SearchResponse>(), context);
}

BoundGrpcCall BindSearchBatch(const v1::SearchBatchRequest& message,
                              const GrpcContext& context) {
  return MakeSearchCall(message, UnaryEncoder<v1::SearchBatchResponse>(),
                        context);
}

BoundGrpcCall BindStreamRequest(const v1::StreamRequest& message,
                                const GrpcContext& context) {
  const StreamEncoder encoder{message.request_id()};
  switch (message.request_case()) {
    case v1::StreamRequest::kSearch:
      return MakeSearchCall(message.search(), encoder, context);
    case v1::StreamRequest::kUpsert:
      SIVF_RETURN_IF_ERROR(context.write_access);
      return MakeUpsertCall(message.upsert(), encoder);
    case v1::StreamRequest::kDelete:
      SIVF_RETURN_IF_ERROR(context.write_access);
      return MakeDeleteCall(message.delete_(), encoder);
    default:
      return absl::InvalidArgumentError(
          "the request is empty, expected one of: search, upsert, delete");
  }
}

template <typename Message>
BoundGrpcCall ParseAndBind(BoundGrpcCall (*bind)(const Message&,
                                                 const GrpcContext&),
                           std::string_view bytes, const GrpcContext& context) {
  StackMessage<Message> message;
  SIVF_RETURN_IF_ERROR(ParseBoundedMessage(bytes, kParsingLimits, *message));
  return bind(*message, context);
}

template <auto kBind>
GrpcServiceCall BindUnary(std::string_view bytes, const GrpcContext& context) {
  BoundGrpcCall call = ParseAndBind(kBind, bytes, context);
  return call.ok() ? *std::move(call) : MakeFixedGrpcCall(call.status());
}

GrpcServiceCall BindStream(std::string_view bytes, const GrpcContext& context) {
  BoundGrpcCall call = ParseAndBind(BindStreamRequest, bytes, context);
  if (call.ok()) return *std::move(call);
  // Only a request without a readable ID ends the stream.
  const absl::StatusOr<uint64_t> request_id =
      ReadVarintField(bytes, v1::StreamRequest::kRequestIdFieldNumber);
  if (!request_id.ok()) return MakeFixedGrpcCall(request_id.status());
  return MakeFixedGrpcCall(StreamEncoder{*request_id}(
      absl::StatusOr<LogIndex>(call.status()), Duration::zero()));
}

using enum Permission;

constexpr auto kMethods = std::to_array<GrpcMethod>({
    {"Search", kRead, BindUnary<BindSearch>},
    {"Upsert", kWrite, BindUnary<BindUpsert>},
    {"Delete", kWrite, BindUnary<BindDelete>},
    {"Get", kRead, BindUnary<BindGet>},
    {"SearchBatch", kRead, BindUnary<BindSearchBatch>},
    {"Stream", kRead, BindStream, /*is_streaming=*/true},
    {"CreateSession", kWrite, BindUnary<BindCreateSession>},
    {"CreateCollection", kWrite, BindUnary<BindCreateCollection>},
    {"GetCollection", kRead, BindUnary<BindGetCollection>},
    {"ListCollections", kRead, BindUnary<BindListCollections>},
    {"DeleteCollection", kWrite, BindUnary<BindDeleteCollection>},
});

}  // namespace

absl::StatusOr<const GrpcMethod*> FindGrpcMethod(std::string_view path) {
  if (path.starts_with(kGrpcPathPrefix)) {
    const auto* const method = std::ranges::find(
        kMethods, path.substr(kGrpcPathPrefix.size()), &GrpcMethod::name);
    if (method != kMethods.end()) return method;
  }
  return absl::UnimplementedError(
      absl::StrFormat("the gRPC API has no method %s", QuoteText(path)));
}

bool IsSearchMessage(const GrpcMethod& method, std::string_view message) {
  if (!method.is_streaming) return method.name.starts_with("Search");
  // A StreamRequest has at most its ID before the operation.
  constexpr int kWireTypeBitCount = 3;
  google::protobuf::io::CodedInputStream input(
      reinterpret_cast<const uint8_t*>(message.data()),
      static_cast<int>(message.size()));
  uint32_t field_number = input.ReadTag() >> kWireTypeBitCount;
  if (uint64_t request_id = 0;
      field_number == v1::StreamRequest::kRequestIdFieldNumber &&
      input.ReadVarint64(&request_id)) {
    field_number = input.ReadTag() >> kWireTypeBitCount;
  }
  return field_number == v1::StreamRequest::kSearchFieldNumber;
}

}  // namespace sivf
