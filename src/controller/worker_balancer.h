#pragma once

#include <map>
#include <memory>

#include "controller/term.h"

namespace sivf {

// Moves the segments of small collections so that the workers store similar
// numbers of bytes. Moves one segment at a time, since all collections would
// choose the same destination. Use it on the event loop.
class WorkerBalancer {
 public:
  explicit WorkerBalancer(EventLoop& loop);

  // Includes the term's collection until the term ends.
  void AddTerm(const std::shared_ptr<Term>& term);

 private:
  Task<> RunMoves();

  // Yields whether a segment has moved.
  Task<bool> MoveNextSegment();

  EventLoop& loop_;
  std::map<CollectionId, std::weak_ptr<Term>> terms_;
  CollectionId last_collection_id_ = 0;  // Of the last attempted move.
};

}  // namespace sivf
