# A secure cluster with absolute host names never becomes ready

**Found by** an independent model-run test of external assumptions.

**Symptom.** `sivf credentials` and the startup check accept names with a final dot, such as `h0.sivf.test.`. etcd then rejects the handshakes, and no
process exits.

**Cause.** The TLS client sends the dot in the server name indication. RFC 6066 forbids that, and Go refuses it.

**State.** Open. A fix was written, but never compiled or merged.

**Test.** `tests/known_bugs/assumptions/tls_fails_with_absolute_host_names.py`, expected to fail.
