# The gRPC API and the multiplexed client

## Problem

On the test cluster a packet costs each side about 60 µs of CPU time, plus 4 ns per byte. With HTTP/1.1, every search is
one packet in each direction, so 100,000 searches/s would take 12 of the 160 server cores before any decoding. A
request must still carry one query. What can be shared is the packet, the wake-up and the coordinator's batch.

All figures below are from loopback on a 32-core AMD EPYC virtual machine at a load average of about 100, caused by
builds. They are CPU times from alternating runs. Latencies there mostly show the scheduler. The gain on the tunneled
network was not measured for this entry.

## Library

| Option | Outcome |
|---|---|
| grpc++ | Rejected on the earlier trial ([transport](transport.md)): 17 to 36 µs per call, and ThreadSanitizer reports from the uninstrumented library. It also brings its own threads, port and TLS. |
| The nodes' own frame protocol, made public | Not built. It would be as cheap as the stream, but no stock client speaks it. |
| HTTP/2 written here | Not built: HPACK, flow control and the known flooding attacks are not particular to this product. |
| **nghttp2 without its I/O, on the existing socket threads** | Chosen. It is a static C archive without threads, so the server side is a state machine that tests and a fuzzer drive with bytes. |

## Port

A port of its own needs an option, an advertised address, discovery in clients, and changes to deployment. Instead a
connection that starts with the HTTP/2 preface is handed to the gRPC code. The accept loop, TLS, keys, limits and the
loopback rule then exist once. Under TLS the node prefers `http/1.1`, so browsers and curl, which offer both, get JSON.

The cost: a connection beyond the limit is now refused after its first bytes, because the refusal depends on the
protocol. And a gRPC client that also offered `http/1.1` would fail; grpcio works.

## CPU time per search

`protocol_benchmark`: a real server with a fixed result of 50 hits, 128 dimensions, jemalloc. Three runs, in µs.

| Searches sent together | 1 | 8 | 32 |
|---|---|---|---|
| Server, HTTP | 38, 44, 37 | 26, 28, 21 | 20, 31, 17 |
| Server, unary gRPC | 29, 86, 32 | 5.7, 6.4, 6.9 | 8.8, 9.2, 5.9 |
| Server, stream | 38, 32, 28 | 9.9, 4.8, 6.4 | 5.4, 3.6, 4.4 |
| Client, HTTP | 31, 35, 31 | 25, 28, 20 | 20, 30, 17 |
| Client, stream | 21, 17, 14 | 4.9, 3.3, 4.5 | 4.2, 2.9, 2.8 |

Protobuf in place of JSON gains little by itself: see the first column. The gain comes from sharing system calls and
wake-ups. The requests of one read reach the event loop in one closure. The first reply posts a closure behind the
other searches of its batch, so all of them return in one closure and one write, without a timer or a lock.

The wrong guess was that unary calls would cost several times as much as the stream. When they share a write, the
difference is within the noise at 8 and a factor of two at 32.

## Linger

Multiplexing alone shares nothing: a thread that sends 12,500 searches/s to 40 endpoints has one request per connection
every 3 ms. So the client collects the calls of a *linger* interval and sends all of them to one endpoint. A call after
an idle interval starts at once. For the same reason, the generator now uses only as many threads as the rate needs.

Four nodes, 5,000 rows, 12,500 searches/s, no writes. CPU time per query in µs, search included, three runs:

| Client | Servers | Generator |
|---|---|---|
| HTTP, two threads | 139, 169, 161 | 55, 70, 64 |
| Stream, no linger | 139, 136, 139 | 33, 34, 37 |
| Stream, 0.5 ms | 121, 128, 125 | 22, 20, 23 |
| **Stream, 2 ms** | 92, 102, 109 | 18, 18, 19 |
| The same with a timer per arrival | 82, 88, 95 | 32, 32, 35 |

The servers save more than the protocol costs in the first table, probably because a group also fills a batch.

The last row was the first version. Over a quarter of its profile was context switches: the generator woke for each
Poisson arrival, only to let the request wait for its group. It now sleeps until the next group. Latency still counts
from the scheduled time, but the reported send delay includes the linger. The servers were 10 to 14 µs cheaper before
that change. The likely cause, not confirmed, is that the interval then began after a late timer, which enlarged groups.

## A paused or dead coordinator

A paused node keeps its outstanding count, and so gets few further groups. But after the 1 s timeout the count is zero
again. A stream therefore counts as *stalled* from a timeout without any input until its next input, and is avoided. It
reconnects after 5 s, in case the peer is gone.

One run at 8,000 searches/s on four nodes, with a node that is no log replica paused for 12 s and later killed: no
failed search, and a p99 of 20, 20, 22, 20, 17, 19 and 19 ms in the 5-second windows.

## Bounds

- Ceasing to read the socket cannot be the backpressure, because responses need the client's `WINDOW_UPDATE` frames. The
  session withholds its receive window instead, while too many requests are pending or too many response bytes unsent.
- An empty row is 2 bytes on the wire and about 100 in memory, so a 64 MiB message could take 3 GB (an estimate).
  Protobuf has no limit for this. A pass over the wire format counts elements before parsing. It also refuses unknown
  fields, as the JSON decoder does: a node that ignored a newer client's filter would give a wrong answer.

## Deadlines

gRPC's protocol document says that a server should reset an expired call with `CANCEL`. That was the first version. On
loopback the reset beat the client's own timer, and grpcio reported `CANCELLED`, which is not retryable. The node now
sends the status `DEADLINE_EXCEEDED`.

`grpc-timeout` does not shorten a search's `timeout_ms`. Searches share a batch only if their options are equal, and the
remaining time differs in every call.
