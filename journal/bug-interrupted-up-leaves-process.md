# Ctrl-C during `sivf up` leaves an unrecorded process

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `sivf down` succeeds and leaves the process running. Later runs of `sivf up` fail with "Address already in use".

**Cause.** The launcher starts a process before it saves it in the process table.

**State.** Open. A fix was written, but never compiled or merged.

**Test.** `tests/known_bugs/operations/interrupted_up_leaves_unrecorded_process.py`, expected to fail.
