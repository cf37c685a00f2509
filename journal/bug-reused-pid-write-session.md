# A forked process with an ancestor's PID lost acknowledged writes

Found by an independent model-run test of the clients (`reused_pid_continues_session_and_loses_write.py`).

## Symptom

Workers of a daemon that got the PID of the exited first process continued its session, each from the same sequence number.

## Cause

The owner of a session, and of the blocking client's connections, was identified by its PID alone.

## Fix

The identity is the PID and the fork depth, which `os.register_at_fork` counts. `AsyncClient` had no such check at all; it
now keeps one connection pool per process identity and event loop, which also mends the `RuntimeError` of a second
`asyncio.run` on an unclosed client.

## Test

`test_forked_process_with_the_pid_of_its_ancestor_opens_a_session` and
`test_unclosed_async_client_works_in_another_event_loop` in `tests/python_client/test_write_outcomes.py`.

## Cost

None.
