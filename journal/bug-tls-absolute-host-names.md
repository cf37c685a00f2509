# A secure cluster with absolute host names never becomes ready

**Found by** an independent model-run test of external assumptions.

**Symptom.** `sivf credentials` and the startup check accept names with a final dot, such as `h0.sivf.test.`. etcd then rejects the handshakes, and no
process exits.

**Cause.** The TLS client sends the dot in the server name indication. RFC 6066 forbids that, and Go refuses it.

**Fix.** The server name omits the dot. The certificate may name the host with or without it, so existing certificates remain valid.

**Cost.** None.

**Test.** `src/rpc/tls_session_test.cc`.
