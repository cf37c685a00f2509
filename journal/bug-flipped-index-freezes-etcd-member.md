# One flipped bit freezes an etcd member that still votes

**Found by** an independent model-run test of the fixes to etcd.

**Symptom.** With a high bit of `consistent_index` flipped in its database, a member skips every later entry, answers reads from its frozen state, and
passes `sivf ready`. Of 160 starts with random damage, 8 left the member diverged. No wrong answer of sivf's API was seen.

**Cause.** etcd 3.4 has no checksum of its database, and the supervisor and the nodes accept any successful read.

**Fix.** `etcd_integrity.cc` has two checks, which the supervisor, `sivf up` and every join use.

- A member is frozen if three writes through a peer are acknowledged, its applied index rises each time, and its revision does not. That needs no majority: no
  healthy member can show it, and a slow one only times out. A sole member writes through itself, and there the writes time out.
- Two stores differ if their revisions are not linearizable, or their hashes at one revision differ, three times in succession. A member stops only if both others agree, so
  they keep the quorum.

After a power loss only two members start, so a difference has no majority. A learner cannot decide, since a corrupt leader may send it a snapshot. But one of
the two has the damaged directory, so the third is intact, and may start with its own log.

The first version refused every learner while two stores differed. After a forced restart by release 0.1.0, the first learner's store differed from the sole member's, and the
third never joined. A learner now joins if no snapshot exists, since it then replays the log, which has checksums.

| Option | Verdict |
|---|---|
| etcd's own corruption check | It skips a lagging member, and a frozen one looks like that. |
| A nonce in every round | It raises the revision of an idle store, by which nodes notice a rollback. Writes occur only at a start, a join or a difference. |
| Treat the lower revision as corrupt | A flipped revision is as likely to be higher, and the healthy member would stop. |
| `/v3/maintenance/hash` | The first version. On 3.4.23 that path is `Hash`, which ignores the revision, and `HashKV` has none. The peers' `/members/hashkv` is used. |

**Remaining.** A wrong value is served for up to 5 s, or, after etcd's first snapshot, until it is overwritten if its member continued alone or [nothing decides](bug-etcd-checks-block-joins.md) between two members. Leases are outside the hash.
Under `sivf up`, nothing checks a running member.

**Cost.** A frozen member stops even if the third machine is down, and etcd then waits for that machine or for consent. Three alternating runs on three cores of a
machine with a load average of 90, with a nearly empty store, showed no cost above the noise:

| | Before | After |
|---|---|---|
| A restarted member votes, in s | 0.46, 0.61, 0.55 | 0.58, 0.52, 0.57 |
| `sivf up` after `sivf down`, in s | 0.20, 0.27, 0.31 | 0.25, 0.26, 0.30 |
| Idle CPU time of three members in 10 s, in s | 1.00, 1.10, 1.15 | 1.14, 1.28, 0.89 |

One run of 67 random pauses and restarts, under 16,991 writes and compactions, found no member corrupt and lost no write.

**Tests.** `EtcdIntegrityTest`, `FlippedBitTest` and `tests/test_etcd_members.py`.
`tests/known_bugs/test_etcd_without_majority.py` shows the copied value, and is expected to fail.
