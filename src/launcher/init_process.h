#pragma once

namespace sivf {

// Performs the duties of PID 1, to which the kernel delivers no signal with a
// default action and reparents all orphans. Runs this program again as a child
// with `arguments`, forwards termination signals to it, and reaps every child.
// Returns that child's exit code, or 128 plus the signal that ended it.
int RunInitProcess(char** arguments);

}  // namespace sivf
