# The run on separate machines, repeated in network namespaces

## Problem

The only passing run on seven machines used the code of 0.1.0, and left out the nine faults of the client's link among which `DEADLINE` had failed
([fault-suite.md](fault-suite.md#runs)). Separate machines are no longer available. An independent model-run review wrote `tests/faults/namespace_run.py`.

## Reconstruction

The original driver was never committed. The 103 faults follow the table in docs/guarantees.md; the shares within its mix of 53, and most durations, are our choice.
For the nine, the history has "70 s of packet loss" in the mix of 62, a loss of 25% on four machines, and a 2 s partition that dropped everything a node
sent. They are therefore seven times 10 s in which four servers lose 25% of their packets to the client, and two such partitions. The loss is in one
direction, since both forms of `DEADLINE` skip a call while the probes have a gap. Run 4 tries both directions.

Faults are 1 to 4 s apart. Only the replacement of a machine waits for readiness, and no fault excuses an outage from `PROGRESS`.

| Not reproduced | Reason |
|---|---|
| A round trip of 2 ms or more, through tunnels of varying speed | The kernel has no `netem`. |
| A clock step of etcd | The offset comes from a preloaded library, which Go bypasses. All namespaces share the wall clock. |
| A pause of a whole machine | `SIGSTOP` stops its processes, but the kernel still acknowledges data. |
| Two cores per server | The nodes have `--threads=2`, on 32 cores that other work overloaded. |
| The latency and write cache of a disk | The images were in memory. A power loss shuts ext4 down without flushing its journal or dirty pages, and tears no block. |

## Runs

These are all runs, besides a check of the documented command that was ended unchecked after five faults. "Original" is the check before `c2f041e`, which equals the present one without the monitors' files.

| Run and seed | Code | Faults | Searches sent | Original `DEADLINE` | Present `DEADLINE` | Other violations |
|---|---|---|---|---|---|---|
| 1 | `0af7c4c` | All 112 | 84,017 | 23 | 0 | 0 |
| 2 | `449e77f` | All 112 | 83,287 | 17 | 0 | 0 |
| 3 | `449e77f` with the defect `respond-late` | The nine | 11,934 | 80 | 61 | 0 |
| 4 | `449e77f` | The nine, with the loss on all links of two servers, in both directions | 11,012 | 19 | 0 | 0 |

| Calls that the original check flags; those that the present one flags | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| A result whose node reported less than `timeout_ms` | 17; 0 | 16; 0 | 15; 0 | 10; 0 |
| A result whose node reported over 1.5 s | 0 | 0 | 60; 60 | 0 |
| A refusal, which reports no time | 0 | 0 | 0 | 6; 0 |
| No response within 2 s | 6; 0 | 1; 0 | 5; 1 | 3; 0 |

In runs 1, 2 and 4, packet loss on the client's link was the latest fault for each of these calls. The other 105 faults of runs 1 and 2 pass the original check too.
In those three runs, no result reported over 0.6 s for a timeout of 0.5 s, whatever the probes showed.
In run 3, 68 results reported over 1.5 s, so gaps of the probes hid 8 from both checks.

The static load had no wrong result, and no process exited by itself. In run 1, a power loss emptied an unsynced part of a restore, which
failed with "node n0 lost part 0 of the import; repeat the import" and imported nothing. That limit was known.

A power loss of all servers stopped requests for 9.7 and 9.9 s, against 3.4 s on separate machines. In run 1 the driver took 4.0 s of that to stop and
start the seven in turn. We did not separate the rest into the machine's load and the newer code.
