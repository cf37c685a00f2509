# A write without a nonce got 200 and was dropped

**Finder.** The remainder of [the nonces](bug-memory-snapshot-drops-writes.md), listed by a model-run reading of the journal.

**Symptom.** Two copies of a client share a session, and send different writes with one `sequence_number` and no `nonce`. The second gets 200, and is not applied.

**Cause.** Without a nonce, the session table compared only the number.

## Options

| Option | Verdict |
|---|---|
| Require the nonce | Exact, and two checks. But the OpenAPI file and the gRPC definition of 0.4.0 make it optional, so every write of a correct program that omits it would get 400. So would the clients of 0.3.0, and `sivf update` and `sivf delete` of 0.4.0. |
| Digest the log entry | An edit is compiled against the collection's state, so a retry can have other bytes. |
| **Digest the decoded request** | Chosen. It refuses no retry. |

**Fix.** The coordinator adds a CRC-32C of the request's IDs, vectors, attributes and filter to a command without a nonce. The session table uses it as the nonce, so another request gets 500 `UNKNOWN`.
Sessions in which an earlier release may have applied such a write keep the old rule, since their retries would find no digest.

**A regression.** The first digest followed the order of a row's attributes. A protobuf map has another order in each instance, so in an independent model-run test 50 of 60 identical gRPC retries got `UNKNOWN`.
The digest now ignores the order of attributes, of a clause's operators and of added attribute types.

**Cost.** One checksum per request without a nonce, not measured, and 9 bytes per entry. As with a nonce, a retry after more than 262,144 write requests gets `UNKNOWN`.

**What remains.** Two copies that send *equal* requests, with a change of the row between them. The node then receives the same bytes as for a retry of the first, which must get 200 and must not be applied.
So only a refusal of all requests without a nonce closes it. Two different requests also have equal digests once in 2^32 cases. `tests/known_bugs/test_writes_without_nonce.py` is expected to fail.

An independent model-run review refuted "only a refusal of all requests": 500 `UNKNOWN`, which means that this copy was not applied but an earlier one may have been, is true in both histories.
**Left to try:** return it for a duplicate without a nonce unless its rows are known to be unchanged since the first copy, at the cost that a real retry after such a change gets `UNKNOWN` instead of 200.

**Tests.** `tests/test_write_retries.py`, and `SessionTableTest.IgnoresContentDigestsInSessionsOfEarlierReleases`.
