# Commands exit with 0 although they could not write their result

**Found by** an independent model-run test of the clients.

**Symptom.** `sivf search --json`, `collection list` and `status`, redirected to a full disk, exit with 0 and report no error.

**Cause.** `main` returns without flushing standard output and checking it for errors.

**State.** Open. A fix was written, but never compiled or merged.

**Test.** `tests/known_bugs/clients/search_command_ignores_failed_output.py`, expected to fail.
