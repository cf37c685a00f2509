# A divided tail scan returned garbage during an upgrade

**Found by** an independent model-run test of the core.

**Symptom.** Beside a node of 0695b4c and with a tail of 256 MiB, 60 of 60 searches returned IDs that were never written, as complete results. No release has this bug.

**Cause.** `ScanTailResponse` carried the raw bytes of `Candidate`, and the [fix of the probe rule](bug-emptied-lists-mislead-probe-rule.md) added a field to that struct.
No test of an upgrade had so long a tail.

**Fix.** The response has its own record of 24 bytes, with a `static_assert`. The other structs that are sent or stored as bytes exist only as formats.

**Test.** `TailFanoutTest.ReadsTheRecordsThatEarlierReleasesSend`.

**Cost.** One more copy of at most `k` rows per part and query.
