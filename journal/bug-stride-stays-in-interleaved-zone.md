# The stride kept all attempts in a lost zone of an interleaved list

**Found by** a model-run test of [the fix for lists in blocks](bug-clients-give-up-in-lost-zone.md). No release had it.

**Symptom.** With 10 endpoints listed a, b, c, a, b, c and zone a cut off, five commands failed after 30 s, and so did 5 of 60 new Python clients. The commands of 0.4.0 succeeded.

**Cause.** The stride only had to be coprime to the length. It was a multiple of 3 for 85 of the lengths up to 400. The test sampled five lengths, and accepted a fourth attempt, which a command does not have.

**Fix.** The stride is the largest up to half of the length of which neither it nor its complement is a multiple of 3. It need not be coprime: after each cycle, the order shifts by one endpoint.

Only that option was built:

| Option | Verdict |
|---|---|
| Also require a coprime stride to be no multiple of 3 | None serves both layouts of 8 or 10 endpoints. |
| Alternate between the halves: 0, n/2, 1, n/2 + 1 | Costs a second timeout if n/2 is a multiple of 3, as for 6 or 12 interleaved endpoints. |
| The stride above | Chosen. For every length from 3 to 400 and every start, the second attempt leaves the zone in both layouts. For 5 and 7, where no stride can do that, the third does. |

**Limit.** Clients do not know the zones of their endpoints, so an irregular list can still put three attempts into one zone.

**Tests.** `EndpointOrderTest`, and `tests/python_client/test_endpoint_order.py`. Its exhaustive test replaces the one of five lengths, and allows fewer attempts.

**Result.** The finder's script passes. In one run against the same cluster, each of the five commands took 10 s, as those of 0.4.0 did.
