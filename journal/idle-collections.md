# Idle collections

All figures are from `bench/measure_idle_collections.py`, with three nodes on a loaded 32-core machine.

## Memory

A collection is trained at 20,000 rows or 64 MiB. Below that, every node holds all its rows in the tail forever.

| Ten collections of 10,000 × 1,536, per node | Anonymous MB | Mapped MB |
|---|---|---|
| Never trained | 788 to 790 | 15 |
| Trained after 5 idle minutes | 41 to 46 | 388 to 453 |

The first measurement read only the resident size, 801 against up to 556 MB, which hid most of the gain: a segment's pages stay mapped
until the kernel needs them.

| Option | Outcome |
|---|---|
| Lower the threshold for all collections | Rejected: a collection that is still being filled would get a model from its first few rows. |
| Train every idle tail | Rejected: a tiny collection would lose its exact answers to save kilobytes. |
| Train an idle tail of at least 8 MiB | Chosen. Its searches become approximate, at the target recall, as they would at 64 MiB. |

A collection with a `list_count` is exempt, since its model would never be retrained for growth. So is one without `auto_compaction`.

## CPU: not solved

The goal was a tenth of a core for 1,000 idle collections, or 100 µs per collection and second. They use 2.95 cores: 0.94, 0.55 and
0.50 on the nodes, and 0.97 in etcd, which uses 0.2 with ten collections.

In release 0.4.0, 200 idle collections used 0.86 cores and a single one 0.13, in one run of 20 s each on 2 cores. That is 3.7 ms per collection and second, so nothing has improved.

The first guess was the controller's activities, which poll every 250 ms. But one node runs all of them, and also led every log, and it
exceeds the others by only 0.4 cores. Waking them on events can therefore gain at most an eighth. The rest is periodic work per log:

| Work | Period | What depends on it |
|---|---|---|
| Heartbeats, and the timers of the candidate and the feed | 100 ms | Failover within 0.7 s |
| Each replica's read index | 1 s | `/readyz` noticing an exclusion |
| The leader's read of its epoch in etcd | 2 s | Restoring an etcd that lost data, and resigning to a later candidate |
| Checks of log files, the reconciler and garbage collection | 250 ms to 1 s | Noticing vanished files within a second |
| The feed's long poll, on nodes without a replica | 500 ms | Learning of configurations |

Longer periods would weaken each of those guarantees, so none was changed. Reaching the goal needs them per node instead of per log: one
heartbeat per pair of nodes that stands for all quiescent logs between them and carries the process's identity, one watch on the epochs'
prefix, and inotify for the files. A log would leave quiescence at a proposal, or when its peer's heartbeat fails or changes identity.
