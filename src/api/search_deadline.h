#pragma once

#include <utility>

#include "base/event_loop.h"
#include "service/service.h"

namespace sivf {

// Wraps a ServiceCall or GrpcServiceCall so that its reply has `deadline`.
template <typename Call>
auto AddSearchDeadline(Call call, MonotonicTime deadline) {
  return [call = std::move(call), deadline](EventLoop& loop, Service& service,
                                            auto callback) mutable {
    call(loop, service,
         [callback = std::move(callback), deadline](auto reply) mutable {
           reply.search_deadline = deadline;
           callback(std::move(reply));
         });
  };
}

}  // namespace sivf
