# The HTTP and JSON path

## Problem

Every search and upsert arrives as JSON, at tens of thousands of requests per second per node. A node has one event loop, so any time spent there on text limits the whole node. Bodies reach 64 MiB. Stored vectors and distances must survive the trip bit for bit.

All figures are from a 32-core AMD EPYC VM that was compiling other code (load average 15 to 23), and are ranges over three runs unless stated. One earlier run at load 5 was up to 30% faster in some cases. `api_benchmark` reproduces the decoding table and the direct encoding; the other comparisons came from throwaway programs.

## Decoding

Boost.JSON 1.81 does not round numbers correctly. Of 1,000,000 normally distributed float64 values in shortest form, it parsed 11.8% to another float64. Rounding those on to float32 gave no wrong result, so random tests would not notice. Of 1,000,000 numbers next to a float32 midpoint, 47% differed from the correctly rounded float32.

| Option | Result |
|---|---|
| Boost.JSON document | Fastest for one search, but misrounds as above, silently keeps one of two repeated fields, and needs a 24-byte node for a 2-byte element such as `0,`: about 800 MB for one body (estimate). |
| simdjson | Not tried: Debian has no static archive. |
| Boost.JSON events, `strtof` on the text | Correct; the conversion takes 149–150 ns per number. |
| **Boost.JSON events, `std::from_chars` on the text** | Correct; the conversion takes 32–35 ns per number. Chosen. |
| The same, but using Boost's approximation when it is far from a midpoint | Not built. It would save at most those 32–35 ns, and depend on an error bound that the library does not document. |

| Search request, routed and decoded | Numbers with 17 digits | Base64 |
|---|---|---|
| 128 dimensions | 8.7–8.9 µs | 1.6–1.7 µs |
| 768 dimensions | 49–50 µs | 4.1 µs |
| Baseline: only building the document, 128 dimensions | 3.6 µs | 0.3 µs, not decoded |
| Baseline, 768 dimensions | 24 µs | 0.65 µs, not decoded |

An upsert costs 7.2–7.4 µs per 128-dimensional row as numbers and 0.65–0.67 µs as base64.

The wrong guess was that avoiding the document would be faster. It is about twice as slow, because each number is converted twice: the parser's own conversion cannot be switched off. What it gains is exactness, memory of 4 bytes per component, and refusal at the first element beyond a limit. A client that needs the time sends base64.

Two details needed tests. `from_chars` reports underflow and overflow alike, so `strtof` decides on that path. And rounding through float64 is wrong even for a shortest float32 text: `7.038531e-26` changes by one bit.

## Encoding

Fifty hits take 17–18 µs through a document and 4.0 µs appended with `to_chars`. Only searches and rows are written that way.

`get` prints each component as the shortest float64 (`0.10000000149011612`, not `0.1`). That is longer, but most clients parse into float64, and the text is then exact in either precision. Whole numbers get `.0`, because Python reads `-0` as the integer 0.

## Threads

Socket threads parse and encode. Bodies over 128 KiB and large results go to a separate pool. The event loop runs only the service call.

CPU time of the socket thread per search (128 dimensions, k = 50, a real node, `schedstat`):

| Connections | Base64 | Numbers |
|---|---|---|
| 64 | 27–31 µs | 26–42 µs |
| 1 | 103–150 µs | 109–119 µs |

With 64 connections, `perf` put 54% in the kernel; the largest user function was the shortest float64 conversion, at 8%. One connection costs more because every request wakes the thread twice. The Python client and the node reached 21,000 to 29,000 requests per second through one socket thread.

Search latency on one connection while another posted 64 MiB bodies to the same socket thread:

| Other connection | p99 | Maximum |
|---|---|---|
| None | 0.9–1.2 ms | 2–12 ms |
| Body refused by the decoder at its last field | 1.5–2.3 ms | 5–8 ms |
| Body decoded, then refused by the service | 2.5–4.9 ms | 52–57 ms |

Each such request takes 0.7 s, so the pool isolates decoding. The last row is a cost that arises after decoding. The likely cause, not yet confirmed by a profile, is that the service copies the 38 MB of vectors into the log command on the event loop.

## Import

`sivf import` reads every file twice, so that an invalid last row fails before anything is created. The checking pass over 1,000,000 rows of 128 dimensions in the page cache takes 0.20–0.24 s for float32, float16 and Fortran order alike. In one import of those rows into three nodes, checking and uploading took about 2 s of 23 s.

Most of the client's CPU time is in the kernel, because jemalloc returns buffers of 8 MiB or more at once and each 16 MiB part faults its pages in again. `MALLOC_CONF=oversize_threshold:0` cut a checking pass over 1 GB from 0.47–0.50 s to 0.24–0.34 s. It was [adopted later](import-speed.md), once its effect on the memory of servers was measured. Parts below 8 MiB would avoid the threshold but more than double the log entries of an import.
