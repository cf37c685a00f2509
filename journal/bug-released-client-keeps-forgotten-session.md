# The client of 0.1.0 never replaces a forgotten session after the upgrade

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A session expires under 0.1.0, a checkpoint is written, and the servers are upgraded. Every upsert of that `Collection` object then fails
with 500 `UNKNOWN`.

**Cause.** The old client opens a new session only after a 400. The server no longer sends that for a forgotten session, since 400 means that the
write was not applied.

**State.** Open; no code was tried. A checkpoint of 0.1.0 has no trace of an expired session, so the server cannot tell a retry from a new write. It may
therefore neither apply the write, nor acknowledge it, nor answer 400.

The first argument concluded that no fix exists. An independent model-run check refuted it with a proxy: after 410 with the code `INVALID_ARGUMENT`, the clients of all
three releases write in a new session, and still report an unknown outcome after a lost response. That answer is not used, because 0695b4c documents 500 `UNKNOWN`: a program
that reads only the code would take an applied write for unapplied, which is worse than this refusal.

No write is lost or misreported: each gets an error that says to open a new session. A new `Collection` object, or a restart of the program, ends it.

**State.** Not fixed. Clients of older releases are [no longer supported](one-release-at-a-time.md), so its test was removed.
