#pragma once

#include "base/event_loop.h"
#include "node/node.h"

namespace sivf {

// Makes the first SIGTERM run Node::HandOver for up to 3 s, and then end the
// process as that signal does by default. A second one ends it at once. Both
// arguments must live as long as the process.
void HandOverAtTermination(EventLoop& loop, Node& node);

}  // namespace sivf
