# A lagging node answered 400 to valid requests, and to the retry of an applied write

Found by independent model-run tests of the log and of recorded histories (`stale_node_refuses_applied_write_with_400.py`,
`lagging_node_refuses_applied_write.py`). A node that had missed a drop and a recreation validated requests against the dropped collection.
400 means "no copy was applied", so a client could apply a write twice.

**Cause.** After a failed validation, the node asked the log for 200 ms whether the collection still existed, and ignored the failure of that check.

**Fix.** A refusal of an upsert, delete or search needs a fresh snapshot within the request's deadline, and otherwise becomes 503, over HTTP and
gRPC. The other calls read a fresh snapshot, or are validated by the log, before they refuse anything.

**Test.** `IncarnationSimulationTest.NodeThatMissedARecreationDoesNotCallValidRequestsInvalid`.

**Cost.** While a node reaches no quorum of a log, a request with a wrong dimension, attribute, filter or session waits for its deadline and gets 503
instead of 400. Malformed requests still get 400 at once.
