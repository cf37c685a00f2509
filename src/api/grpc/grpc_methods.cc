#include "api/grpc/grpc_methods.h"

#include <google/protobuf/arena.h>
#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <array>
#include <functional>
#include <utility>

#include "api/grpc/grpc_decoding.h"
#include "api/grpc/grpc_encoding.h"
#include "api/http/routes.h"
#include "api/result_size.h"
#include "api/scoped_calls.h"
#include "api/search_deadline.h"
#include "base/quoted_text.h"
#include "grpc/bounded_parsing.h"
#include "grpc/grpc_wire.h"

namespace sivf {
namespace {

using BoundGrpcCall = absl::StatusOr<GrpcServiceCall>;

// The element limit is also that of a request's rows and IDs. The totals are
// far above those of a valid row or filter, which get more specific errors.
constexpr ParsingLimits kParsingLimits = {
    .max_element_count = kMaxRowsPerRequest,
    .max_message_count = 16 * kMaxRowsPerRequest,
    .max_value_count = 16 * kMaxRowsPerRequest,
    .deferred_field_name = "rows"};
static_assert(kMaxFilterValueCount <= kMaxRowsPerRequest &&
              kMaxDimension <= kMaxRowsPerRequest);

// A name is logged before it is validated.
constexpr size_t kMaxLoggedNameBytes = 64;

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

// A StreamRequest has at most its ID before the operation.
struct StreamRequestHead {
  std::optional<uint64_t> request_id;
  uint32_t field_number = 0;  // Of the operation.
};

StreamRequestHead ReadStreamRequestHead(std::string_view message) {
  constexpr int kWireTypeBitCount = 3;
  google::protobuf::io::CodedInputStream input(
      reinterpret_cast<const uint8_t*>(message.data()),
      static_cast<int>(message.size()));
  const uint32_t field_number = input.ReadTag() >> kWireTypeBitCount;
  uint64_t request_id = 0;
  if (field_number != v1::StreamRequest::kRequestIdFieldNumber ||
      !input.ReadVarint64(&request_id)) {
    return {.field_number = field_number};
  }
  return {request_id, input.ReadTag() >> kWireTypeBitCount};
}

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

// Returns the call of `method` with the Service and `arguments`.
template <typename... Arguments>
GrpcServiceCall MakeCall(auto encoder, auto method, Arguments... arguments) {
  return [encoder, method, ... arguments = std::move(arguments)](
             EventLoop& loop, Service& service,
             GrpcReplyCallback callback) mutable {
    Spawn(loop, std::invoke(method, service, std::move(arguments)...),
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

// For a DeleteRequest or an UpdateRequest.
BoundGrpcCall MakeChangeCall(const auto& message, auto encoder) {
  SIVF_ASSIGN_OR_RETURN(WriteRequest write, DecodeMessage(message));
  if (write.edit.has_value()) {
    return MakeCollectionCall(message, encoder, &Service::EditRows,
                              *std::move(write.edit),
                              std::move(write.identity));
  }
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
                                  const GrpcContext& context) {
  return MakeCall(UnaryEncoder<v1::ListCollectionsResponse>(),
                  ListCollectionsInScope, context.caller);
}

// For a `start` that takes the Service and returns a Task<absl::Status>.
GrpcServiceCall MakeEmptyResponseCall(auto start) {
  return [start](EventLoop& loop, Service& service,
                 GrpcReplyCallback callback) {
    Spawn(loop, start(service),
          [callback = std::move(callback)](const absl::Status& status) mutable {
            callback(status.ok() ? MakeFixedReply(FrameGrpcMessage(v1::Empty()))
                                 : MakeFixedReply(status));
          });
  };
}

BoundGrpcCall BindDeleteCollection(const v1::CollectionRequest& message,
                                   const GrpcContext& /*context*/) {
  SIVF_RETURN_IF_ERROR(ValidateCollectionName(message.collection()));
  return MakeEmptyResponseCall([name = message.collection(),
                                session_id =
                                    message.session_id()](Service& service) {
    return session_id.empty() ? service.DropCollection(name)
                              : service.DropSessionCollection(name, session_id);
  });
}

BoundGrpcCall BindAddAttributes(const v1::AddAttributesRequest& message,
                                const GrpcContext& /*context*/) {
  SIVF_ASSIGN_OR_RETURN(SettingsUpdate update, DecodeMessage(message));
  return MakeCollectionCall(message, UnaryEncoder<v1::Collection>(),
                            &Service::UpdateCollection, std::move(update));
}

std::optional<std::string> GetSessionId(const v1::AliasRequest& message) {
  if (message.session_id().empty()) return std::nullopt;
  return message.session_id();
}

BoundGrpcCall BindSetAlias(const v1::AliasRequest& message,
                           const GrpcContext& context) {
  SIVF_RETURN_IF_ERROR(ValidateCollectionName(message.alias()));
  SIVF_RETURN_IF_ERROR(ValidateCollectionName(message.collection()));
  SIVF_RETURN_IF_ERROR(context.caller.CheckScope(message.collection()));
  return MakeCall(UnaryEncoder<v1::Alias>(), &Service::SetAlias,
                  AliasDescription{message.alias(), message.collection()},
                  GetSessionId(message));
}

BoundGrpcCall BindGetAlias(const v1::AliasRequest& message,
                           const GrpcContext& /*context*/) {
  SIVF_RETURN_IF_ERROR(ValidateCollectionName(message.alias()));
  return MakeCall(UnaryEncoder<v1::Alias>(), &Service::GetAlias,
                  message.alias());
}

BoundGrpcCall BindDeleteAlias(const v1::AliasRequest& message,
                              const GrpcContext& /*context*/) {
  SIVF_RETURN_IF_ERROR(ValidateCollectionName(message.alias()));
  return MakeEmptyResponseCall(
      [alias = message.alias(), session_id = GetSessionId(message)](
          Service& service) { return service.DeleteAlias(alias, session_id); });
}

BoundGrpcCall BindCreateAliasSession(const v1::AliasRequest& message,
                                     const GrpcContext& /*context*/) {
  SIVF_RETURN_IF_ERROR(ValidateCollectionName(message.alias()));
  return MakeCall(UnaryEncoder<v1::Session>(), &Service::OpenAliasSession,
                  message.alias());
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
  return MakeChangeCall(message, UnaryEncoder<v1::WriteResponse>());
}

BoundGrpcCall BindUpdate(const v1::UpdateRequest& message,
                         const GrpcContext& /*context*/) {
  return MakeChangeCall(message, UnaryEncoder<v1::WriteResponse>());
}

BoundGrpcCall BindGet(const v1::GetRequest& message,
                      const GrpcContext& /*context*/) {
  return MakeCollectionCall(
      message, UnaryEncoder<v1::GetResponse>(), &Service::GetRows,
      std::vector<RowId>(message.ids().begin(), message.ids().end()));
}

BoundGrpcCall BindCount(const v1::CountRequest& message,
                        const GrpcContext& /*context*/) {
  SIVF_ASSIGN_OR_RETURN(std::optional<FilterExpression> filter,
                        DecodeMessage(message));
  return MakeCollectionCall(message, UnaryEncoder<v1::CountResponse>(),
                            &Service::CountRows, std::move(filter));
}

BoundGrpcCall BindScan(const v1::ScanRequest& message,
                       const GrpcContext& /*context*/) {
  SIVF_ASSIGN_OR_RETURN(ScanRequest request, DecodeMessage(message));
  return MakeCollectionCall(message, UnaryEncoder<v1::ScanResponse>(),
                            &Service::ScanRows, std::move(request));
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
      SIVF_RETURN_IF_ERROR(context.caller.CheckPermission(Permission::kWrite));
      return MakeUpsertCall(message.upsert(), encoder);
    case v1::StreamRequest::kDelete:
      SIVF_RETURN_IF_ERROR(context.caller.CheckPermission(Permission::kWrite));
      return MakeChangeCall(message.delete_(), encoder);
    case v1::StreamRequest::kUpdate:
      SIVF_RETURN_IF_ERROR(context.caller.CheckPermission(Permission::kWrite));
      return MakeChangeCall(message.update(), encoder);
    default:
      return absl::InvalidArgumentError(
          "the request is empty, expected one of: search, upsert, delete, "
          "update");
  }
}

bool IsAdministrative(const GrpcMethod& method) {
  return method.permission == Permission::kWrite && method.name != "Upsert" &&
         method.name != "Delete" && method.name != "Update" &&
         method.name != "CreateSession";
}

// Returns the collection or alias that a request concerns, if any.
std::optional<std::string_view> GetSubject(const auto& message) {
  return message.collection();
}
std::optional<std::string_view> GetSubject(const v1::Empty& /*message*/) {
  return std::nullopt;
}
std::optional<std::string_view> GetSubject(const v1::AliasRequest& message) {
  return message.alias();
}
std::optional<std::string_view> GetSubject(const v1::StreamRequest& message) {
  if (message.has_search()) return message.search().collection();
  if (message.has_upsert()) return message.upsert().collection();
  if (message.has_update()) return message.update().collection();
  // An empty request has the name "", which no limited key has in its scope.
  return message.delete_().collection();
}

template <typename Message>
BoundGrpcCall ParseAndBind(BoundGrpcCall (*bind)(const Message&,
                                                 const GrpcContext&),
                           std::string_view bytes, const GrpcContext& context) {
  StackMessage<Message> message;
  SIVF_RETURN_IF_ERROR(ParseBoundedMessage(bytes, kParsingLimits, *message));
  const std::optional<std::string_view> subject = GetSubject(*message);
  if (subject.has_value()) {
    SIVF_RETURN_IF_ERROR(context.caller.CheckScope(*subject));
  }
  context.caller.LogCall(context.method->name,
                         subject.value_or("").substr(0, kMaxLoggedNameBytes),
                         IsAdministrative(*context.method));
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
    {"Update", kWrite, BindUnary<BindUpdate>},
    {"Get", kRead, BindUnary<BindGet>},
    {"SearchBatch", kRead, BindUnary<BindSearchBatch>},
    {"Stream", kRead, BindStream, /*is_streaming=*/true},
    {"CreateSession", kWrite, BindUnary<BindCreateSession>},
    {"CreateCollection", kWrite, BindUnary<BindCreateCollection>},
    {"GetCollection", kRead, BindUnary<BindGetCollection>},
    {"ListCollections", kRead, BindUnary<BindListCollections>},
    {"DeleteCollection", kWrite, BindUnary<BindDeleteCollection>},
    {"Count", kRead, BindUnary<BindCount>},
    {"Scan", kRead, BindUnary<BindScan>},
    {"AddAttributes", kWrite, BindUnary<BindAddAttributes>},
    {"SetAlias", kWrite, BindUnary<BindSetAlias>},
    {"GetAlias", kRead, BindUnary<BindGetAlias>},
    {"DeleteAlias", kWrite, BindUnary<BindDeleteAlias>},
    {"CreateAliasSession", kWrite, BindUnary<BindCreateAliasSession>},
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
  return ReadStreamRequestHead(message).field_number ==
         v1::StreamRequest::kSearchFieldNumber;
}

std::optional<std::string> EncodeStreamRefusal(std::string_view prefix,
                                               const absl::Status& error) {
  const std::optional<uint64_t> request_id =
      ReadStreamRequestHead(prefix).request_id;
  if (!request_id.has_value()) return std::nullopt;
  return *StreamEncoder{*request_id}(absl::StatusOr<LogIndex>(error), {});
}

}  // namespace sivf
