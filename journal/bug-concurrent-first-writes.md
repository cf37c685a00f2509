# Concurrent first writes expired one another's sessions

Found by an independent model-run test of the clients (`concurrent_first_writes_expire_own_sessions.py`).

## Symptom

5,000 of 15,000 gathered upserts on a new `AsyncCollection` failed.

## Cause

Each opened a session, and a collection has 10,000. The expiry of a new session was not retried.

## Fix

A queued request for a session is dropped once another call has one. A write tries up to four sessions while its outcome is
known.

## Test

`test_concurrent_first_writes_share_sessions` in `tests/python_client/test_write_outcomes.py`.

## Cost

None.
