# The commands and the Python client gave up inside a lost zone

**Found by** a model-run test of the clients.

**Symptom.** With endpoints listed zone by zone and the first zone lost, most commands failed at every repetition, and 17 of 100 new Python clients did, although two zones served.

**Cause.** A call tried neighbors in the list, and three or four timeouts exhausted its deadline. A node that was cut off answered 503 after 10 s, and was not avoided afterwards.

**Fix.** Both clients advance by a stride near 0.382 of the list's length, and coprime to it. The commands also avoid an endpoint after a 5xx, for ten times its duration.
That stride [had a bug](bug-stride-stays-in-interleaved-zone.md), and was replaced.

Only that option was built:

| Option | Verdict |
|---|---|
| A random order | Three attempts stay in a lost third in up to 3.7% of the calls. |
| Halving: 0, n/2, n/4, 3n/4 | Stays in one zone if 12 endpoints are listed a, b, c, a, b, c. |
| Select by a race of a call that needs a quorum | Searches must work without etcd, and the loss may follow the selection. |
| Try all endpoints before the deadline counts | A call could take an hour with 400 endpoints. |

**Cost.** A call still waits for one timeout in the lost zone.

**Tests.** `ClusterClientTest.SecondAttemptLeavesTheZoneOfTheFirstEndpoint` and `tests/python_client/test_endpoint_order.py`.
