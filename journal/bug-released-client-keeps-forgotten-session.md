# The client of 0.1.0 never replaces a forgotten session after the upgrade

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A session expires under 0.1.0, a checkpoint is written, and the servers are upgraded. Every upsert of that `Collection` object then fails
with 500 `UNKNOWN`.

**Cause.** The old client opens a new session only after a 400. The server no longer sends that for a forgotten session, since 400 means that the
write was not applied.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/operations/released_client_cannot_write_after_upgrade.py`, expected to fail.
