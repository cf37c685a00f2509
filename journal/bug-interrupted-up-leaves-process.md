# Ctrl-C during `sivf up` leaves an unrecorded process

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `sivf down` succeeds and leaves the process running. Later runs of `sivf up` fail with "Address already in use".

**Cause.** The launcher starts a process before it saves it in the process table.

**Fix.** The child waits on a socket, and executes its program only after `cluster.json` records it. If the launcher ends first, even by SIGKILL, the
socket closes and the child exits.

**Cost.** A process starts one sync later.

**Test.** `test_down_leaves_no_process_of_a_killed_up` in `tests/test_command_failures.py`.
