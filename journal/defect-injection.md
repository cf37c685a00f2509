# Can the checks fail?

## Problem

The simulations passed thousands of seeds, which proves nothing unless they fail on a wrong system. The cluster
simulation also lost no message, corrupted no byte, lost no node, never trimmed its log, and accepted any subset of the
rows as a partial result.

## Options

| Option | Result |
|---|---|
| Defect switches in the production code | Not built: one build serves all defects, but the defects ship. |
| Random mutation of the sources | Not built: at about 20 s per build and minutes per surviving mutant, too slow (estimate). |
| **One patch per defect, applied to a copy** | 12 patches of a few lines. A patch needs an update when its code changes. |

docs/testing.md has the current results. In the first run, where numbers are the first failing seeds:

| Defect | Unit tests | Log simulation | Cluster simulation | `tests/faults` (schedule) |
|---|---|---|---|---|
| `acknowledge-one-copy` | caught | 2 | 0 | caught as an outage (`combinations`) |
| `skip-log-fsync` | caught | 0 | 1 | not run: a kill loses no write |
| `skip-segment-fsync` | caught | – | 2 | not run: a kill loses no write |
| `drop-segment-reply` | missed | – | 4 | caught (`pauses`) |
| `understate-missing-segments` | caught | – | 10 | missed (`pauses`) |
| `forget-delete-in-merge` | caught | – | 0 | caught (`kills`) |
| `skip-epoch-fencing` | caught | missed | missed | missed (`pauses`) |
| `skip-token-fencing` | caught | – | missed | missed (`pauses`) |
| `skip-restart-fence` | caught | – | missed | missed (`node_disks`) |
| `skip-read-index` | caught | – | 0 | caught (`pauses`) |
| `apply-retry-twice` | caught | – | 14 | caught (`pauses`) |
| `trust-restarted-disk` | caught | 1 | 20 | caught (`combinations`) |

## What the defects showed

- The cluster simulation catches 9 of 12, each within its first 21 seeds.
- **The first regression test of the restart fence passed without the fence.** It wiped the node at the instant at which
  it paused the controller, and stored one segment. It now lets the node confirm its files first, and spreads five
  segments over the nodes. Without the fence it fails for a wipe 165 ms into the flush. No other check catches this
  defect.
- **Only unit tests catch the two fencing defects.** Our explanation, not verified: each has a second defence. A deposed
  leader resigns at the first response with a later epoch, and a new controller's claim aborts all transactions.
- `drop-segment-reply` passes all unit tests of its module, because `FanoutDriver` has none.
- The cluster simulation catches `understate-missing-segments` because it now reads the files of the named segments. Only
  3,183 of 7.7 million reads were such audited partial reads, yet seed 10 has one.

## Catching the fencing defects

The explanation above was only half right: the second defences leave a window, which random faults miss.

| Defect | Window | Simulation that aims at it | First failing seed |
|---|---|---|---|
| `skip-epoch-fencing` | From a replica's vote to the successor's first commit | Pause the leader, and resume it within 15 ms of the next claim of an epoch | 0 |
| `skip-token-fencing` | The controller is paused just before a proposal | Pause it at a random step, let its successor finish, resume it, and require an unchanged manifest | 0 |

`skip-log-fsync` now also fails a black-box test, because writes must be refused while syncs fail.

Two of the twelve patches had stopped applying after a rewrite of the fan-out.

## Failing seeds of the stronger simulation

Both kinds were errors in the new fault model, which exceeded one failure at a time.

1. Seed 4, and about one in eight: a log replica was lost for good, and a second one restarted. The log waited and named
   `sivf node recover --accept-data-loss`. That is specified: the restarted replica cannot know that its disk is current.
   The cost is real, though: **between the loss of a replica and its replacement, a plain restart of another replica
   stops the collection until an operator acts.** The simulation now awaits the replacement before a restart.
2. Seed 496: one copy of a segment was corrupted, and the other 3 s later, before a scrub. The wait for the first repair
   had examined only the files in that node's manifest. It now covers every corrupted file.

An independent review of that change found no hidden defect, but the change excluded more than its two reasons required:

| Part | Verdict | Now |
|---|---|---|
| No restart while a log replica is lost | Correct: a restarted replica must not trust its disk. But no test asserted it, and the guarantees did not list it. | `LogWaitsAfterLeaderRestartsBesideALostReplica` and docs/guarantees.md |
| No crash or restart while *any* node is lost | Too wide: a node that holds only segments must not stop the log. | Restored, unless the lost node is a log replica |
| Waiting until every corrupted file is repaired | Correct: two corrupt copies exceed one failure at a time. | Kept |
| No corruption of temporary files | Too wide: they only escaped the wait by being renamed. | Restored. Random times hit 9 in 1,000 seeds, so the fault now waits for one, and hits 95. |
| A shorter sweep in the restart fence test | Weaker, and already reverted. | |

Seeds 0 to 999 pass with the restored faults.

The later change of `NoSearchLacksASegmentWhoseSlowMoveIsAborted` was reviewed too. Its audit of the files against the
manifest is stricter than the file count that it replaced.

Message loss needed a model: a call whose request, response or server is lost now fails after the silence timeout of the
TCP transport (3 s, or 10 s for bulk calls). Before, it waited for its deadline, which is at least a minute for a task.

## Long runs

| Simulation | Seeds | Failures | Reached |
|---|---|---|---|
| Log, before the model of lost calls and the request validation | 0 to 999,999 | 0 | 45.7 million acknowledged appends, 706,130 damaged disks, 241,006 replacements |
| Cluster, before the request validation | 0 to 19,999 | 0 | 3.5 million writes, 7.7 million reads, 8,189 replaced nodes, 107,709 corrupt files |
| Cluster, with the request validation and log scrubbing | 20,000 to 47,999 | 0 | |
| Log, with random faults and with resumed leaders | 1,000,000 to 1,049,999 each | 0 | |
| Cluster, with backups and the controller's pings, before the block codes | 100,000 to 119,999 | 0 | |
| Cluster at `c2f041e` | 200,000 to 204,799 and 300,000 to 304,899 | 0 | See docs/guarantees.md |
| Log at `c2f041e`, with random faults and with resumed leaders | 2,000,000 to 2,075,999 each | 0 | See docs/guarantees.md |

The first two took about 12 minutes each on 8 cores of a loaded machine.

## What the fuzzers found

All but the last within 25 s. The parsers of client input had no finding.

| Target | Finding | Fix |
|---|---|---|
| `log_files_fuzzer` | A configuration with an index after its entry: read out of bounds | `log/validation.h` |
| `log_rpc_fuzzer` | An empty replica set: abort | `log/validation.h` |
| `worker_rpc_fuzzer` | A reversed list range in a request: undefined behaviour | The range comes from the model |
| `log_rpc_fuzzer` | A forged append puts a follower ahead of its leader: abort | The leader ignores that follower |

The model file's target first ran 1.2 million inputs and reached only 64 edges, because it computed the wrong kind of
checksum. With the right one it reaches 455. A passing fuzzer says little without its coverage.

The two request targets start a cluster per input, and so run only 6 to 8 inputs per second, of up to 24 requests each.
They generate requests, but no malformed responses.
