# A copy of a Python collection lost acknowledged writes

Found by an independent model-run test of the clients (`copied_async_collection_loses_writes.py`).

## Symptom

After `copy.deepcopy` or a pickle round trip of an `AsyncCollection`, the copy's upsert and delete were acknowledged and not
applied.

## Cause

The session was copied with its counter, so both objects sent the same sequence numbers, and the server took the second use
for a retry.

## Fix

A copy or pickle of a session is `None`, so the copy opens its own.

Not covered: a process that is restored twice from one memory snapshot, which neither the PID nor a fork hook shows. That
needs a digest of each write's payload in the server's session table, which stores only ranges of numbers.

## Test

`test_writes_of_a_copied_collection_are_applied` in `tests/python_client/test_write_outcomes.py`.

## Cost

None.
