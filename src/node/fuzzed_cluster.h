// Fuzz support: simulated nodes that receive arbitrary internal requests.

#pragma once

#include <google/protobuf/text_format.h>

#include <cstdlib>
#include <iostream>
#include <string>
#include <string_view>

#include "base/message_generator.h"
#include "node/maintained_collection.h"
#include "rpc/rpc.h"

namespace sivf {

// Holds segments, a tail and an import with one part.
// SIVF_PRINT_REQUESTS=1 prints what it sends.
class FuzzedCluster {
 public:
  explicit FuzzedCluster(std::string_view input)
      : collection_({.node_count = 3, .segment_rows = 4}),
        nodes_(collection_.GetNodes()),
        generator_(input) {
    collection_.UpsertRows(0, 8);
    SIVF_CHECK(collection_.Compact().ok());
    collection_.UpsertRows(6, 4);
    SIVF_CHECK(
        collection_.UploadParts(0, {collection_.GenerateRows(0, 2)}).ok());
    nodes_.RunFor(10ms);
    const proto::Manifest& manifest = collection_.GetManifest();
    generator_.AddExample(manifest);
    generator_.AddExample(manifest.jobs().rbegin()->parts(0));
  }

  MaintainedCollection& GetCollection() { return collection_; }
  MessageGenerator& GetGenerator() { return generator_; }

  // `text` is in protobuf's text format.
  template <typename Message>
  void AddExample(const std::string& text) {
    Message message;
    SIVF_CHECK(google::protobuf::TextFormat::ParseFromString(text, &message));
    generator_.AddExample(message);
  }

  // Calls the chosen one of `methods` on a chosen node, while input remains.
  void SendRequests(auto... methods) {
    constexpr size_t kMaxRequestCount = 24;
    for (size_t i = 0; i < kMaxRequestCount && generator_.HasInput(); ++i) {
      size_t choice = generator_.ChooseIndex(sizeof...(methods));
      ((choice-- == 0 ? SendRequest(methods) : void()), ...);
    }
    nodes_.RunFor(1s);
  }

 private:
  template <typename Request, typename Response>
  void SendRequest(Method<Request, Response> method) {
    Request request;
    generator_.FillMessage(request);
    if constexpr (requires { request.collection_id(); }) {
      request.set_collection_id(collection_.GetCollection().GetId());
    }
    const NodeId node_id =
        nodes_.GetNodeId(generator_.ChooseIndex(nodes_.GetNodeCount()));
    if (std::getenv("SIVF_PRINT_REQUESTS") != nullptr) {
      std::cerr << node_id << ' ' << request.GetTypeName() << ' '
                << request.ShortDebugString() << '\n';
    }
    const NodeContext& caller = nodes_.GetContext(0);
    nodes_
        .RunTask(0, caller.GetRpc().Call(node_id, method, request,
                                         caller.loop.GetTime() + 200ms))
        .IgnoreError();
  }

  MaintainedCollection collection_;
  SimulatedNodes& nodes_;
  MessageGenerator generator_;
};

}  // namespace sivf
