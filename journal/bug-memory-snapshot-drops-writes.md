# A client that resumed twice from one memory snapshot got 200 for dropped writes

## Symptom and cause

Both copies have the same session, counter and PID. The log took the second copy's writes for retries of the first's.

## Options

None but the last was built.

| Option | Verdict |
|---|---|
| Flag duplicates in the response, and fail if the first attempt is one | Misses the copy whose first attempt timed out: its retry is a duplicate either way. |
| Compare a digest of the request | Misses an equal write that the other copy has since undone, as in upsert, delete, upsert. |
| A nonce per write, kept until the client reports the write as answered | Exact, but needs a second field and a set of pending writes in every client |
| A nonce per write, kept for the collection's latest writes | Chosen |

## Fix

Each write draws a nonce from the kernel, mixed with the time, since a virtual machine's snapshot may include the generator. The session
table keeps a digest of session, number and nonce for the latest 262,144 writes, also in checkpoints. An applied number without its
digest gets 500 `UNKNOWN`. The digests decide only the answer, never whether a write is applied, so older logs replay unchanged.

The Python client raises that error and discards its session. It does not resend, because it cannot tell a copy from a forgotten nonce.

## Cost

At most 2 MiB per collection, in memory and in each checkpoint; 9 bytes per log entry; 0.8 µs per write in Python (measured). A duplicate
scans the digests from the newest. A retry that comes more than 262,144 write requests late gets `UNKNOWN` instead of 200.

A client that sends no nonce got [a weaker protection later](bug-write-without-nonce-is-dropped.md).
A reading of the code found that `sivf update` and `sivf delete` sent none. They do since 0.5.0 (`test_edit_command_sends_a_nonce`).

## Test

`tests/python_client/test_memory_snapshots.py` rewinds the counter, with and without a lost first response. On `b5c54c8`, all 16 such
cases fail. `SessionTableTest` covers expiry, checkpoints and the limit.
