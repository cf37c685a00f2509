# Fault runs and outage times of earlier releases

Each run names its commit. [The manual](../docs/testing.md#fault-suite) says how to repeat them.

## Outages

An outage is the longest time in which no node acknowledged a new write, or returned a complete search, from the start of a
fault to the next fault. The load alone leaves gaps of about 0.1 s. Requests to the failed node itself fail or time out, so
clients need several endpoints. The collection has 9,984 rows of dimension 16; recovery of larger ones takes longer.

### Zones and hosts

These figures are from real processes on one loaded machine, with one sequential writer and one searcher, and one run per zone.
No request failed.

| Fault | Writes | Searches |
|---|---|---|
| Kill of one of three zones: two of six nodes and an etcd member | 0.78 s with the log leader, else 0.22 s | 0.05 s |
| The same, while its host name hangs in the resolver | 0.77 s with the log leader, else 0.09 s | 0.04 s |
| 1,100 idle connections to a node with 1,024 file descriptors | A new client's write took 37 ms | Not measured |

In the simulation's virtual time, one cut link to the log leader delays a write by under 4 s, and two replicas that restart without an
excluded third serve reads within 2 s.

### One machine

**These figures are from the code of release 0.1.0.** Five nodes and three etcd members on a 32-core AMD EPYC virtual machine, with a load average of 60 to 80 from other work. Each
figure is the worst of 10 faults per kind, which last 0.2 to 4.5 s. Commit `809f930` recorded the outages, and `915a336` the
repairs.

| Fault | Writes | Searches |
|---|---|---|
| Kill of the log leader, the controller or a random node | 0.81 s | 0.21 s |
| Pause of one of them | 0.83 s | 0.19 s |
| Partition of one node, or of two replicas from each other | 1.00 s | 1.48 s |
| Partition of one node in one direction | 1.66 s | 0.42 s |
| Wiped, rolled-back or corrupt node directory | 0.88 s | 0.35 s |
| Any of these but a partition, on one etcd member; kill or pause of all three | 0.27 s | 0.24 s |
| Pause of two log replicas, for 4.5 s | 4.62 s | 4.62 s |
| Pause of both holders of a segment, for 4.5 s | 0.59 s | 4.87 s |
| Kill of all nodes and etcd, restarted after 4.5 s | 5.21 s | 5.21 s |
| Kill of the log leader, with etcd paused for 4.5 s more | 4.96 s | 0.86 s |

That run on one machine, the second command under [Fault suite](promise-tests.md#fault-suite), had 403 faults and no violation. It predates the `identity` and `catalog` schedules.

A restart of each of three nodes in turn, in `test_rolling_restart_causes_no_long_outage`, stopped writes for at most 0.80 s
and searches for 0.22 s.

| Repair, worst of three runs | Time |
|---|---|
| A lost node's segments and log replica, with `--repair-delay-s 3` | 6.1 s, including the expiry of its lease |
| Eight files with a flipped byte, with `--scrub-period-s 1` | 1.0 s |

`PYTHONPATH=tests .cache/venv/bin/python bench/measure_repair.py` kills one of three nodes under 300 searches per second on 1
million rows of dimension 128. The others rebuild its 388 MB in 4.0 s. These latencies, which include a Python client, are from the
least disturbed of [three runs](fault-suite.md#latency-during-a-repair) on the loaded machine. [Benchmarks](earlier-benchmarks.md#faults-overload-and-bursts)
has a repair on 40 machines at 80,000 queries/s.

| Phase | p50 | p99 |
|---|---|---|
| All nodes | 2.0 ms | 7.8 ms |
| One node down | 2.0 ms | 5.5 ms |
| Repair | 1.9 ms | 6.4 ms |
| Repaired | 2.0 ms | 2.7 ms |

### Separate machines

**This run is from the code of release 0.1.0, and has not been repeated since.** It covers no later change, such as the fencing of
replaced processes, exclusions, the catalog's recovery, zones, admission by work or the probe rule.

Seven AMD EPYC virtual machines of 2 cores and one client, with a round trip of at least 2 ms through tunnels whose speed
varies. Three also run `sivf etcd`. The servers ran commit `07074f0` with TLS and `--repair-delay-s 15 --scrub-period-s 30`,
under the extended and the static load, which used 60 to 70% of their CPU. The seventh node joined under load. A power
loss drops unsynced writes.

| Fault | Count | Writes | Searches |
|---|---|---|---|
| Power loss of one machine | 7 | 0.38 s | 0.42 s |
| Kill of one machine's processes, or of the log leader | 5 | 0.77 s | 0.35 s |
| Pause of one machine, the log leader or the controller | 15 | 0.86 s | 0.26 s |
| Partition of one machine | 3 | 0.79 s | 0.21 s |
| Partition into three and four machines, or of two in one direction, for 3 s | 5 | 0.16 s | 3.24 s |
| Loss of 25% of one server's packets | 7 | 0.38 s | 0.32 s |
| Clock step | 3 | 0.37 s | 0.25 s |
| Full disk on the log leader, the controller or two log replicas, for 4 s | 3 | 3.74 s | 0.24 s |
| Power loss of all, restarted after 1 s | 1 | 3.44 s | 3.43 s |
| A destroyed and replaced machine with an etcd member | 1 | 0.34 s | 0.23 s |
| A mix, 1 to 4 s apart: power losses, pauses, leader kills, partial and one-way partitions, clock steps of up to 30 days | 53 | 3.99 s | 3.14 s |

| Completed during these 103 faults, in 7.5 minutes | Count |
|---|---|
| Acknowledged writes | 30,805 |
| Searches and batches; those over gRPC | 91,077; 68,966 |
| Queries with a filter; with mixed fingerprints; with a partial result | 22,806; 9,300; 160 |
| Results compared across nodes | 33,372 |
| Imports; compactions; trainings; drains | 63; 92; 30; 32 |
| Backups that were restored and compared, of 68 attempted | 68 |
| Searches of the tail backlog; of the hot shard while it had an extra copy | 36,403; 33,012 |
| Searches of projected codes; compactions and trainings of those codes | 44,735; 107 |
| Predicted thresholds that sufficed; that were too low. From `/metrics` of all nodes but the controller, which also counts calibration. | 26,503; 22 |

During these 103 faults, no answer was wrong, no write was lost, and no search failed `DEADLINE` or needed the allowance for
[retransmissions](promise-tests.md#late-responses). Another 3,526 searches and batches were refused or unanswered.

**This run left out nine faults of the client's link, among which an earlier run on these machines failed `DEADLINE` twice. Those
nine faults have not been repeated.** In that run of 111 faults, 13 searches took 1.6 to 2.1 s, and recorded retransmissions explain 11.
For the other two, the node reported 0.1 and 0.4 s. The monitor of that run missed some retransmissions, which is the likely but
unconfirmed cause. Three runs before it also failed `DEADLINE`, 17 times, 4 times and once; the [journal](fault-suite.md#late-responses) has each.

Only tests on one machine check the later changes, and these promises:

- Recovery from rolled-back or corrupt disks and from failed syncs, and `--accept-data-loss`.
- Service during a long outage of etcd.
- A short absence moves no data, and a killed job leaves no files.
- The handling of overload, expired sessions, malformed input and missing credentials, and the memory bound of searches.
- Equal results across instruction sets, and the isolation of a batch's queries from a silent worker.

### Network namespaces

`tests/faults/namespace_run.py` repeats that run on one machine, with the same options and loads, 103 faults of the same kinds, and nine faults of
the client's link. Each of the seven servers and the client has a network namespace, and each server an ext4 file system in a loop device. A power
loss discards its unsynced writes and its TCP state. The run takes about 13 minutes, and needs root:

```sh
PYTHONPATH=tests PATH=$PWD/build/release:$PATH unshare --net --pid --mount-proc --fork --kill-child \
    .cache/venv/bin/python tests/faults/namespace_run.py /dev/shm/fault-run --seed 1
```

| Commit | Faults | Acknowledged writes | Searches and batches | `DEADLINE` | `DEADLINE` without the allowance for [retransmissions](promise-tests.md#late-responses) | Other violations |
|---|---|---|---|---|---|---|
| `0af7c4c` | 112 | 30,715 | 82,204 | 0 | 23 | 0 |
| `449e77f` | 112 | 30,317 | 81,484 | 0 | 17 | 0 |

All 40 late searches occurred during or just after a loss of 25% of the packets to the client. For 33, the node reported under 0.1 s. The other 7 got no response
within the client's 2 s, so the record cannot show that their node was prompt. One of 116 restores failed without importing a row, because a power loss took one of its parts.

| Longest outage, at a load average of 78 to 341 on 32 cores | Writes | Searches |
|---|---|---|
| Any fault of one machine, or of the client's link | 1.37 s | 0.47 s |
| Partitions that affect several machines, for up to 3 s | 3.22 s | 3.22 s |
| Full disks on two log replicas, for 4 s | 4.55 s | 0.22 s |
| Power loss of all, including about 4 s until the last one starts | 9.90 s | 9.88 s |

The links have no added delay, a pause leaves the kernel running, and a clock step does not reach etcd. The original order of the faults and the exact nine were not recorded. The
[journal](namespace-run.md) has their reconstruction and two shorter runs.

## Simulations

`scripts/test` runs the [simulations](promise-tests.md#simulations) of the log, of clusters of 3 to 5 nodes, and of large clusters of 8 to 40.
Their [faults](promise-tests.md#faults-of-the-cluster-simulations) include second processes of a node, cut links, vanishing files, an empty etcd, racing
imports, recreated collections and full change histories. Runs with these faults found [five defects](simulation-gaps.md#defects-that-the-new-checks-found-in-the-fixed-code),
all fixed. The longest recorded run, 2,500 seeds of the cluster and 60 of large clusters, passed before the last two fixes, with the checks for those two defects narrowed.
The log passed [20,000 seeds](process-identity.md) of random faults, and 4,000 each of replacements and exclusions, before the last changes to its exclusion rule.

The following runs are from the code of release 0.1.0, commit `c2f041e`, and lack those faults. No seed failed. The
[journal](defect-injection.md#long-runs) lists the runs on earlier code, including a million seeds of the log.

| Simulation | Seeds | Reached |
|---|---|---|
| Log, with random faults and with resumed leaders | 76,000 each | 3.5 million acknowledged appends, 53,640 damaged disks, 18,149 replaced replicas |
| Cluster | 9,700 | 1.8 million writes, 4.0 million reads, 3,978 replaced nodes, 51,881 corrupt files |
