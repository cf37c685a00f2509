# One rule for the memory of tails

## Problem

`TailBudget` had two limits and five exemptions, each added for one refusal. An independent model-run test of b5c54c8, with a budget of 768 MiB, found what they left:

| Trigger | Result | Cause |
|---|---|---|
| Twelve trained collections are loaded in turn | 429 for over 30 s | A refusal started trainings, but no flush |
| One node is down beside `replication_factor` 3 | A collection with factor 2 gets 429 for 74 of 88 upserts | Trained tails counted as flushable without their workers |
| Upserts during a first import | A tail of 840 MiB at a limit of 192 | The target's own untrained tail was exempt |
| 40 collections get one write per 20 s | 1,300 MiB per node | Log entries had a limit per log only |

## Options

The first four were rejected by calculation, and not built.

| Option | Why not |
|---|---|
| One sum, with an equal share for each collection | With 1,000 collections a share is 200 KB, so tails that are never freed still stop every bulk load. |
| A dynamic threshold per collection: it may hold as much as is free | Tails that are never freed take half of the rest each. After ten, 0.4 MB is free. |
| Detect blocked tails only by a timeout | The same series, since each is admitted until its timeout. The known causes must count at once. |
| Request a flush as a compact job, as early trainings were | It waits behind a running import or training, calibrates unpaced, and expires the users' finished jobs. |
| Flush to two workers while `replication_factor` is 3 | It would end every refusal with one node down, but publishes segments with fewer copies than the user has set, which only a full disk permits. |
| **Two groups, each with a dynamic threshold against the other** | Chosen |

## Rule

Every tail counts, in the group of the flushable or of the blocked ones. With `L` a quarter of the budget:

    limit = L - other_group / 2
    own   = max(the collection's tail, min(32 * upsert, limit / 2))
    admit while 3 * group + own < 4 * limit

A lone tail stops at `L`, as before. Bulk loads into many tails stop at 7/6 of the limit and small writes at 4/3, so both groups together stay below 2 `L`,
apart from the upserts in flight. A refusal implies `group > limit`, and from there an upsert appends `RequestFlush` to the logs of the largest flushable tails, until the rest hold
half of the limit. At half, the formula admits every upsert, so one refused call starts all the work that ends the refusal. The request is in the manifest, so the
other coordinators do not repeat it, and a controller with a larger budget still acts.

Log entries use the same threshold among the logs of a node (`EntryRetention`). Equal shares would give a busy log 64 KB beside 1,000 that hold one entry each.
Spare entries have their own sum: otherwise one lagging log would leave the others none, and every change of a leader would cost a checkpoint.

## Measured

One run each, with three nodes on three cores of a loaded machine. The figures of b5c54c8 are above.

| Trigger | Result |
|---|---|
| Twelve collections in turn, 490 MB of tails | 25 s in all; the slowest upsert takes 5 s |
| One node down | 14 of 86 upserts get 429; at most 8 s between two successes |
| Upserts during a first import | The tail stops at 192 MiB; the node uses 357 MiB |
| 40 collections with rare writes | 99 to 103 MiB per node |

## Cost

- Flushed rows are retained for 5 s, so a load that is faster than a limit per 6 s still gets 429. Release 0695b4c, which had no limit, loads the twelve collections in 7 s.
- Upserts into an untrained collection wait for its first import once they fill the limit.
- Each upsert iterates over the node's collections: 9.5 µs for 300 with tail rows, on a simulated clock.
- Beside many written collections, a node that returns from a pause needs checkpoints sooner.

## Open

Blocked tails are bounded, so their upserts are refused in the end: with one of three nodes down and `replication_factor` 3, bulk loads at 7/6 of the limit and
small writes at 4/3. [The flush to fewer workers](bug-absent-worker-refuses-writes.md) has since ended that.
