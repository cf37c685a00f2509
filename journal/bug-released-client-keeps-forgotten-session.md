# The client of 0.1.0 never replaces a forgotten session after the upgrade

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A session expires under 0.1.0, a checkpoint is written, and the servers are upgraded. Every upsert of that `Collection` object then fails
with 500 `UNKNOWN`.

**Cause.** The old client opens a new session only after a 400. The server no longer sends that for a forgotten session, since 400 means that the
write was not applied.

**State.** Open, by this argument; no code was tried.

A checkpoint of 0.1.0 has no trace of an expired session. Take two histories in which a session applies number 1 and later expires under 0.1.0. In A it
also applied number 2, whose response was lost, and another client then overwrote that row. In B, a request without a session made the same write. Both end in
the same checkpoint. After the upgrade the same request with number 2 arrives: a retry in A, a new write in B. It gets the same answer in both.

| Answer | Effect |
|---|---|
| 200, applied | A applies the write twice, and undoes the later one. |
| 200, not applied | B loses an acknowledged write. |
| 400 | In A an applied write gets 400, which [the API](../docs/api.md#retrying-writes) defines as "no copy was applied". A client that follows it applies the write again in a new session. |
| 500 with the code `INVALID_ARGUMENT` | The Python clients and gRPC read only the code, so this is the 400 above, and the API promises `UNKNOWN`. |
| Any other | The client of 0.1.0 keeps its session: `_write` replaces it only after an `InvalidArgumentError`. |

A 400 would be safe for that one client, which remembers whether an earlier attempt may have been applied. But it sets no header or field that would
distinguish it from later clients and other programs.

No write is lost or misreported: each gets an error that says to open a new session. A new `Collection` object, or a restart of the program, ends it.

**Test.** `tests/known_bugs/operations/released_client_cannot_write_after_upgrade.py`, expected to fail.
