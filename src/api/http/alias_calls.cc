// The functions of service_calls.h for aliases.

#include <utility>

#include "api/http/call_builders.h"
#include "api/http/request_decoding.h"
#include "api/http/response_encoding.h"
#include "api/http/service_calls.h"
#include "api/scoped_calls.h"

namespace sivf {

BoundCall BindListAliases(CallArguments arguments) {
  return MakeCall(
      [caller = std::move(arguments.caller)](Service& service) {
        return ListAliasesInScope(service, caller);
      },
      EncodeAliases);
}

BoundCall BindOpenAliasSession(CallArguments arguments) {
  SIVF_RETURN_IF_ERROR(DecodeEmptyRequest(arguments.body));
  return MakeCall(
      [alias = std::move(arguments.name)](Service& service) {
        return service.OpenAliasSession(alias);
      },
      [](const std::string& session_id) {
        return EncodeStringField("session_id", session_id);
      });
}

BoundCall BindSetAlias(CallArguments arguments) {
  SIVF_ASSIGN_OR_RETURN(const AliasRequest request,
                        DecodeAliasRequest(arguments.body));
  SIVF_RETURN_IF_ERROR(ValidateCollectionName(request.collection_name));
  SIVF_RETURN_IF_ERROR(arguments.caller.CheckScope(request.collection_name));
  return MakeCall(
      [alias = std::move(arguments.name), request](Service& service) {
        return service.SetAlias({alias, request.collection_name},
                                request.session_id);
      },
      EncodeAlias);
}

BoundCall BindGetAlias(CallArguments arguments) {
  return MakeCall([alias = std::move(arguments.name)](
                      Service& service) { return service.GetAlias(alias); },
                  EncodeAlias);
}

BoundCall BindDeleteAlias(CallArguments arguments) {
  SIVF_ASSIGN_OR_RETURN(const std::optional<std::string> session_id,
                        DecodeDropRequest(arguments.body));
  return MakeStatusCall(
      [alias = std::move(arguments.name), session_id](Service& service) {
        return service.DeleteAlias(alias, session_id);
      });
}

}  // namespace sivf
