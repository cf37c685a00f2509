# Commands exit with 0 although they could not write their result

**Found by** an independent model-run test of the clients.

**Symptom.** `sivf search --json`, `collection list` and `status`, redirected to a full disk, exit with 0 and report no error.

**Cause.** `main` returns without flushing standard output and checking it for errors.

**Fix.** `main` flushes standard output and fails if any write to it failed, for every command and for `--help`.

That made `sivf up >&-` exit 1, as a second test found. `main` now opens `/dev/null` for a closed standard stream, since the caller expects no output
(`test_up_succeeds_when_standard_output_is_closed`).

**Cost.** None. The changes that a command made remain, which the message states.

**Test.** `test_command_fails_when_standard_output_is_full` in `tests/test_command_failures.py`.
