# One node with an invalid certificate failed every command

**Found by** a model-run test of the clients.

**Cause.** The failed handshake has the code `UNAUTHENTICATED`, which `ClusterClient` took for the cluster's answer, although no node had answered.

**Fix.** The call moves on, and reports that code once all endpoints have given it, as the Python client does.

**Cost.** With a wrong `--ca-file` and one endpoint down, the error appears only at the deadline.

**Test.** `test_command_moves_on_from_an_invalid_certificate`.
