#include "node/node.h"

#include <functional>
#include <utility>
#include <vector>

#include "metadata/state_version.h"

namespace sivf {
namespace {

Task<absl::StatusOr<std::vector<NeighborList>>> FindNeighbors(
    Coordinator* coordinator, std::shared_ptr<Collection> collection,
    RowBatch queries, uint32_t k, uint32_t probe_count) {
  const SearchOptions options{.k = k,
                              .probe_count = probe_count,
                              .timeout = kMaxSearchTimeout,
                              .is_calibration = true};
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::vector<SearchResult> results,
      co_await coordinator->SearchCollection(std::move(collection),
                                             queries.GetVectors(), options));
  std::vector<NeighborList> lists;
  for (const SearchResult& result : results) {
    lists.push_back({.is_widened = result.stats.probe_count > probe_count});
    for (const Hit& hit : result.hits) {
      lists.back().neighbors.push_back({hit.id, hit.distance});
    }
  }
  co_return lists;
}

proto::NodeRegistration MakeRegistration(const NodeOptions& options) {
  proto::NodeRegistration registration = options.registration;
  registration.set_state_version(kStateVersion);
  return registration;
}

LogOptions MakeLogOptions(const NodeOptions& options) {
  LogOptions log_options = options.log;
  log_options.scrub_period = options.worker.scrub_period;
  return log_options;
}

}  // namespace

Node::Node(const NodeContext& context, const NodeOptions& options)
    : directory_(ClusterDirectory::Start(context, MakeRegistration(options))),
      registry_(context, *directory_, MakeLogOptions(options)),
      worker_(Worker::Start(context, *directory_, registry_, options.worker)),
      coordinator_(context, *directory_, registry_, *worker_, *worker_,
                   std::bind_front(&Worker::CheckReadiness, worker_.get()),
                   options.coordinator),
      controller_(Controller::Start(
          context, *directory_, registry_,
          std::bind_front(FindNeighbors, &coordinator_), options.controller)) {}

}  // namespace sivf
