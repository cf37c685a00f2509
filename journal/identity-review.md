# Review of process identity, import rank and checkpoints

An independent review of [process-identity.md](process-identity.md), [import-rank.md](import-rank.md) and
[bounded-state.md](bounded-state.md). It found no lost write and no wrong answer.

## What did not hold

**An empty disk voted.** With the third replica excluded, one recovered holder of the exclusion could be elected with the
vote of a replica that had an empty disk. No counterexample was found, since the recovered one has every committed entry.
But the design lets two replicas proceed only if both disks hold the same record.

| Option | Outcome |
|---|---|
| Only remove the rule | A follower that returns rebooted and empty makes its leader resign, and both then wait. Release 0.1.0 recovered. |
| The leader admits the new instance in one step | Built, and it passed the scripted tests, but it needs a safety argument of its own. Removed. |
| **The leader resigns only once the new instance has recovered from it** | Both disks then hold the exclusion, and the existing election applies. |

The third option came from a failed assertion: a test of the second expected no election, and one seed had one. If the
*leader* of the pair returns empty, the log now waits for the third replica, as 0.1.0 did.

The two records were also compared only by node ID, so two different exclusions passed as one. They now carry an index.

**A rolling upgrade stalled.** Three nodes were upgraded from 0.1.0 in turn, with six clients that wrote and searched and
compared each answer with an oracle. Two orders passed. In the third, pauses moved the leadership to the upgraded node and
back. The old leader kept the configuration's instances as unknown fields and never admitted the next upgraded node, which was
still not ready after 60 s.

| Option | Outcome |
|---|---|
| A new protocol version, and no rolling upgrade | Clear, but the documents of 0.1.0 promise one. |
| Ask the registrations for each replica's release | The log would depend on a view that may be stale. |
| **The leader clears the instances while a replica reports none** | The same order passes, with each node ready within 1 s. |

**A new worker misread an old request.** An old coordinator asks for a scan of the outlier rows with a field that this release
has removed. The worker would have scanned the nearest lists instead, and the search would have missed those rows silently. This was found by
reading. A worker now refuses a scan with an unknown field. An old worker already refuses ranges of lists, because their
`probe_count` is 0. Both searches get 503.

**An old node that was down did not count.** Commands that 0.1.0 would ignore waited only for *live* old nodes. One that
returned later would have kept another state. This was found by reading. They now wait for every node that is not removed, and
the error names it.

## What held

On real processes:

| Scenario | Result |
|---|---|
| A paused leader or follower is replaced at another port, with an empty or a copied directory, and then resumes beside the third replica | Neither answers; the former process exits. |
| Two processes with one ID start at once | One exits, naming the other. |
| `sivf up` on an empty or older directory, of a leader or a follower, with and without an excluded third | The right rows, or 503 for an empty leader of a pair. |
| About 650 deletes and upserts during each of two imports of 100,000 rows, with a full compaction and a training | None was undone. |
| 2,502 writes with random sequence numbers, retried after a delete and a restart of all nodes | All get 200, and none applies twice. |

In the simulation, an import whose record has lost every copy fails and publishes nothing. So record files stay out of
`/readyz`: an import's parts have one copy anyway, and an unrecoverable record would keep a node unready until the job ends.

By reading only: the order of locks and snapshots in an import's publication, the registration under a regressed etcd, and the
removal of log files after a checkpoint.

## Remaining limits

- `/readyz` does not wait until etcd has the configuration that names a replacement. A rollback of another disk before that is a
  second loss.
- A registration takes an equal advertised address as proof that the former process has ended. A DNS name that moves to another host breaks
  that. The log still tells the two apart, and the former process exits once it reads the registration.

## Changed tests

| Test | Finding |
|---|---|
| The two scripted tests that now kill a follower instead of cutting its power | The rebooted follower had no test left. It now has two: it waits, unless the third replica is excluded. |
| The session table's test of forgotten numbers | Nothing checked any more that the numbers above the forgotten range stay known. Restored. |
| The test of an expired session, `AuditFiles`, the checker's import rule | At least as strict as before. |
| The random log simulation | Three new kinds of fault diluted the old ones. In 2,000 seeds, damaged disks fell from 1,411 to 1,225, regressions of etcd from 473 to 390, and replica replacements from 499 to 406. With 20 faults per seed instead of 14, they are 1,528, 475 and 558. |
