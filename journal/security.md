# Access control and encryption

## Problem

Every port was open, and the sample configuration listened on all interfaces. Protection had to cover five ports per host, be
easy enough that it gets used, and leave the plaintext path and the coalescing of writes intact.

All figures are from a 32-core AMD EPYC VM at load averages of 45 to 110 from other builds. It has no cycle counters, so they
are CPU times of alternating runs, and differences below about 20% are noise.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| Configuration | One directory that secures every port | An option per file and port allows half-secured nodes. |
| Authorities | One, with one certificate per host | Separate ones for clients, nodes and etcd triple the files, and a node needs all of them anyway. Clients hold no certificate, so they cannot reach an internal port. |
| A peer's identity | The authority's signature; a caller also verifies the host name. | etcd's default check of the source address fails behind NAT, so it is off. |
| Comparing keys | Pad to 129 bytes with the length, and compare with every key in constant time. | Hashing each token also hides the length, with more work per request. |
| A route's permission | A field before the handler in the route table, so an omission does not compile. A test compares each route with `openapi.json`. | A default permission hides the decision. |
| Backups | Read-write key | A backup starts a job and pins files, which a read-only key should not do. |
| When to check | Before decoding, and for a body above 128 KiB before reading it | With a check after the body alone, 16 headers that announce 64 MiB would take the whole budget for large bodies. |
| Session resumption | Off | Connections are persistent, and a resumed session skips certificate verification. |
| A wrong certificate | The process runs a handshake with itself in memory at startup. | Otherwise the error appears only in other nodes' logs. |
| Reloading | By rolling restart | It already works without failed queries. |

## The stream

Asio's `ssl::stream` passes data through a buffer of 17 KiB, so it makes one system call per record. `TlsSession` instead
encrypts a whole write of up to 256 KiB in memory, and gathers small buffers into one record. The last column imitates Asio by
reducing this class's buffers to one record; `ssl::stream` itself was not measured.

`transport_benchmark`, CPU µs per call for both sides, median and range of five runs:

| Outstanding, response | Before | Plaintext | TLS | TLS, one record per system call |
|---|---|---|---|---|
| 1, 1 KiB | 27 (22–30) | 23 (21–42) | 29 (28–47) | 33 (28–93) |
| 32, 1 KiB | 2.1 (1.6–2.3) | 2.2 (1.6–3.1) | 4.0 (2.9–5.1) | 5.3 (3.7–5.7) |
| 128, 1 KiB | 2.0 (1.5–2.1) | 2.1 (1.5–2.7) | 3.8 (2.5–3.9) | 4.3 (3.1–6.3) |
| 4, 4 MiB | 4,771 (4,015–6,045) | 4,891 (4,452–6,075) | 9,539 (9,284–9,820) | 10,842 (8,676–12,297) |
| Bytes per send with 128 outstanding, by `strace` | 37,444 | 37,827 | 34,828 | 11,730 |

The best of five runs of `api_benchmark`, before and after: 6.06 and 5.99 µs to decode a search, 1.54 and 1.55 µs with base64,
and 2.85 and 2.88 µs to encode 50 hits. The worst runs on either side took up to 1.8 times as long.

## Cost per search

Three nodes, 1M rows of dimension 128, 3,000 searches/s for 20 s. Server CPU µs per search:

| Protocol | Plaintext | Secure |
|---|---|---|
| gRPC | 465, 417, 384 | 386, 438, 435 |
| HTTP | 462, 497, 488 | 519, 530, 502 |

The first comparison was invalid: the two clusters had trained their own models, and calibrated `nprobe` to 38 and 42. For
these runs, both restored one backup.

## A handshake storm

Two of the first three runs over HTTPS answered 0 and 1,510 searches/s. The client's pool opened a connection for each request
that found none idle. In plaintext that is cheap. With TLS, a stall caused handshakes, which prolonged the stall, and each
request that timed out closed a connection.

A handshake cost the node 2.6 to 3.6 ms. The wrong guess was that Debian's static OpenSSL lacks the assembly for P-256; it signs
in 21 µs, like the shared library. The host's OpenSSL configuration preferred P-384 for the key exchange. With a client that
offers X25519, a handshake takes 0.50 to 0.64 ms. The product leaves that choice to the host.

Searches answered per second, of 3,000 offered for 10 s:

| Pool | All nodes paused once for 1 s | Paused for 170 of every 200 ms, for 4 s |
|---|---|---|
| Plaintext, unbounded | 2,864, 2,696, 2,877 | 1,954, 1,935, 1,995 |
| TLS, unbounded | 1,412, 1,423, 2,772 | Not run |
| TLS, two handshakes at once, oldest waiter first | 2,746, 2,882, 2,896 | 756, 830, 1,383 |
| **TLS, two handshakes at once, newest waiter first** | 2,798, 2,732, 2,814 | 2,278, 2,149, 2,016 |

After the first column, the order seemed irrelevant and the fair one was kept. It then collapsed on the busy machine, which led
to the second experiment. Under sustained overload the oldest waiter has almost no time left, so it times out and closes the
connection that it just got.

That did not suffice for 20 endpoints. A load generator with 4 threads on 2 cores and 21 endpoints, offered 7,500 searches/s,
answered none in one run of 15 s and at most half in two shorter ones, and spent over 60% of its time in P-384 arithmetic. Once
behind schedule, it sent each search just before its deadline, so the timeout closed the connection again. It now counts a
search that is 500 ms overdue as failed without sending it, and its warm-up covers the first handshakes.

| Run after that change | p99, ms |
|---|---|
| 7,500/s, twice | 9.5; and infinite, after a stall of unknown cause in which 3,669 searches were not sent |
| 12,000/s | 70 |
| 7,500/s with all nodes paused for 200 ms, twice | 484 and 653 in that window of 5 s, and 8 and 10 in the next |
| The same, and a handshake keeps its slot for 4 times its duration; not kept | 447 and infinite, then 30 and 27 |

So the generator recovers, but handshakes still double or triple the effect of a stall.

A node has no such defense against other clients' handshakes.

## Server paths

No request field is a path. Below the data directory, names come from collection IDs, file keys and log file numbers, never
from a collection name or an attribute. The dashboard's files are a table in the binary. `tests/test_security.py` sends
relative, absolute and percent-encoded names to every route with a parameter.

## Not covered by tests

The three-step replacement of the authority ran once by hand, with the package's binary as an unprivileged user. The systemd
units pass `systemd-analyze verify`, and a test runs their commands, but they have not run under systemd.
