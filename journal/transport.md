# Transport

## Problem

A query sends a message to every worker that it probes, and every batch of queries asks two log replicas for a read index. A trial before the design measured 17 to 36 µs of server CPU per gRPC call, and 1.4 µs for protobuf frames on Asio with coalesced writes. That prototype had no deadlines, checksums, bounds or failure detection. The question was how much of its advantage survives adding them.

## Cost per call

`transport_benchmark`: 512-byte requests, client and server on one thread each, over loopback. AMD EPYC VM, 32 cores, load average 21 from other builds. CPU is the sum of both sides. Each cell lists three runs; the two variants of a row pair ran alternately.

| Outstanding calls | Response | Writes | CPU µs per call | Wall µs per call |
|---|---|---|---|---|
| 1 | 1 KiB | coalesced | 76, 70, 79 | 93, 86, 101 |
| 32 | 1 KiB | one per frame | 25.6, 25.4, 24.5 | 13.4, 14.5, 12.9 |
| 32 | 1 KiB | **coalesced** | 2.9, 3.4, 3.3 | 3.3, 4.0, 3.9 |
| 128 | 1 KiB | one per frame | 26.4, 26.8, 25.4 | 13.5, 13.8, 13.1 |
| 128 | 1 KiB | **coalesced** | 2.4, 1.9, 2.4 | 1.9, 1.7, 1.6 |
| 4 | 4 MiB | coalesced | 3,432, 3,146, 3,196 | 2,087, 1,877, 1,875 (2.0 to 2.2 GB/s) |

An earlier set of runs with 32 outstanding calls gave 3.8 to 4.2 µs. "One per frame" sets `kMaxWriteBufferBytes` to 1.

Coalescing alone cuts CPU time by a factor of 7 to 14. At 1.6 µs per side, the full transport is close to the prototype. A lone call costs about 38 µs per side, as in the prototype (37 µs): that is system calls and waking a sleeping virtual core, so only batching in the caller, or busy polling, can reduce it. Busy polling was not tried, because nodes share cores with scans.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| When to write | The first queued frame posts one write, which runs after the closures already posted. | A batching timer adds latency at low load. |
| Detecting a dead peer | Both ends send a heartbeat after 500 ms without a write. The caller closes after 3 s of silence (10 s for bulk). | `TCP_USER_TIMEOUT` and keepalive miss a paused process, whose kernel still acknowledges. A ping with a reply waits behind a large frame on a slow link, and would fail a healthy transfer. |
| Measuring silence | In heartbeat intervals that this process has seen. | By the clock, a process that resumes from a pause would close connections whose data waits in its own socket buffers. |
| Handshake | The listener states its node ID, and the caller sends nothing until it matches. | Pipelining requests behind the caller's greeting saves one round trip per connection, but pushes requests into the socket of a paused peer, where they cannot expire. |
| Deadlines | The remaining timeout is computed when a frame leaves the queue; expired frames are dropped there. | Absolute times need synchronized clocks. |
| Full queue | New calls fail at once. Only expired frames at the front are dropped to make room. | Scanning the whole queue on each refusal is quadratic during overload. |
| Failed connect | Calls fail at once for 10 ms. | Holding them for the next attempt delays failover to a replica. |
| Untrusted length | The header has its own checksum. The payload buffer grows by 4 times as bytes arrive, and all connections share a 1 GiB budget for incomplete requests. | Allocating the declared length lets 32 bytes reserve 256 MiB. |

The rejected options were reasoned about, not built.

## Limits

- Heartbeats cost each node up to 8 small writes per second and peer. That is negligible for 40 nodes; larger clusters [close idle bulk connections](large-fan-out.md#idle-connections).
- Time in a socket buffer does not count against a deadline, so a node that resumes from a pause handles a few requests whose callers have given up.
- Checksums are computed on the event loop, at most 256 MiB (an estimated 30 ms) at a time.

## A mistake

The HTTP client first parsed every response in Beast's eager mode. On a chunked stream, that mode keeps reading for the next chunk header before it reports the previous chunk, so an etcd watch would have delivered each event only with the next one. A test with a stream that stays open caught it.
