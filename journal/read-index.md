# Read index

## Problem

A query on any node must observe every acknowledged write, and keep its latency while any one replica is paused, the
leader included.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Ask the leader, which confirms with a quorum | Two round trips from another node, and no reads for the 0.8 s of a leader change. |
| Leases | No round trip, but correctness depends on clocks, and a write waits for a paused lease holder. |
| Highest last index of two replicas | One round trip, but that entry may be uncommitted, so the query waits for the next leader. |
| Highest commit index of two replicas | One round trip and no leader. A write must wait until two replicas know its commit. |

## Details that the simple rule misses

- **The extra wait is half a round trip.** A follower that hears of a commit from the leader knows that two replicas
  know it, and applies the entry at once. Applying only such stable entries also makes reads monotonic across nodes, and
  lets a proposer acknowledge a write as soon as it has applied it.
- **The leader can pause right after its response**, before any follower knows the commit that it reported. The reader
  therefore passes the position and its source with its fetch, and a replica that holds the entry commits it.
- **A restarted replica forgets commits.** It counts for reads only once its commit index reaches the last index that
  the confirmed leader had. That is later than the point at which it may acknowledge entries; with one threshold for both,
  a leader with two restarted followers could never commit. Without the second threshold, seed 4 found a stale read.
- **Replacement.** The responses must contain a quorum of the newest configuration that any of them reports. A
  configuration entry carries the commit index, so its holder covers the writes of the old replicas. Using the oldest
  reported configuration instead gave a stale read at seed 1124.

## Results

| Measurement | Result |
|---|---|
| Read index over loopback TCP, from a node that is no replica | 0.12 and 0.18 ms in two runs |
| Longest of 300 reads while the leader pauses under 1,000 writes/s (simulated, five seeds) | 10, 11, 12, 12 and 21 ms |

The longest read is one hedge delay, or two if the fetch also goes to the paused node. Later reads avoid that node and
probe it in the background.

## Hedging a congested feed

At 10,000 writes/s on 40 machines, the log once fell behind for 10 s, and 500,000 searches were refused. A node that waited 10 ms for an
index fetched it from one replica after another, each time with everything that it lacked. By arithmetic, 37 nodes then ask three replicas
for 590 MB/s, more than their links carry, so the lag sustains itself.

A larger fixed delay would slow every search behind a paused relay. A delay that grows with the size of any response diverges when the
parent is paused. So only the parent's response postpones hedges, by 0.5 ms per kB. In the next such run, 48 searches were refused. That
run also had fewer extra copies, so the two changes are not separated.

## Sharing reads

Each batch of searches had its own read. At 15,000 queries/s on 22 coordinators a batch has about two queries, so by arithmetic three event loops answer
15,000 status calls per second, and an alias adds two per request. On 400 workers at 1,000 queries/s the read index had p50 5.4 and p99 26 ms.

| Option | Assessment |
|---|---|
| Join the running read | Stale: a write may have been acknowledged after that read reached the replicas. |
| At most one read per 5 ms | A sequential client with searches of 1 ms would take five times as long. |
| One read at a time; later callers share the next | The rate falls by itself as the replicas slow down, but a paused replica costs two hedge delays. |
| **The same, but the next read starts after at most 5 ms, and its index also ends the earlier one** | Chosen. A lone caller never waits. |

A caller waits for at most one further round trip, which an [early search](early-search.md) overlaps with its scan. In `SharedReadIndexTest`, 4,000 calls per second
with round trips of up to 8 ms need fewer than a tenth as many reads.

The new timing made seed 2 of `TransactionOfTheFormerHistoryIsNotCommitted` fail, and 4 of 40 seeds in all. The test delayed only the first build. When its builder was cut off, the repeated
build ended at once, and its commit reached the surviving leader's log, which the recovery rightly keeps. The test now delays all builds until the recovery. It passes on 40 seeds, and fails on all 40 without
the check in `Term`.
