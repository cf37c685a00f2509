# Large log entries

## Problem

One write may have 170 MB. The first design sent it as one entry on the bulk connection, with heartbeats on the
interactive one, and assumed that a few copies of 170 MB would fit in the failure timeout of 700 ms. The simulation
charges no time for copies, so it agreed.

On real sockets (`log_benchmark`), one such write took 11.5 s and caused four elections in a row. The leader's loop
parsed the entry once and copied and serialized it for each follower. Each new leader inherited the entry and stalled in
the same way.

## Options

| Option | Assessment |
|---|---|
| A longer failure timeout | Lengthens every outage, and depends on the machine. Not built. |
| Serialize and parse off the loop | The transport still copies and checksums on the loop, and a parent holds two copies per child. Not built. |
| Split the payload into entries of 1 MiB | 1.8 s per write on average (two writes, the slower 2.4 s), with no election. It also removed the bulk variants of the append and fetch calls. |

## Consequences

- Fragments are consecutive in one epoch. Each is applied as an empty entry and the last one delivers the payload, so
  reads do not wait for the transfer. The first entry of a later epoch discards an incomplete payload.
- A checkpoint cannot hold half a payload. Empty entries change no state, so the checkpoint takes the index before the
  first fragment.
- A node that fetches 1 MiB per round trip can lag by more than the 32 MiB that its parent retains. If it is the
  proposer, a checkpoint would hide the outcome of its write. Each fetch therefore pins the later entries for one second.
- The proposal is still one message, and the state machine still applies the payload in one call. All replicas stall at
  the same time for that, so a replica no longer counts a stall of its own loop against the leader.
