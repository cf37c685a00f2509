# Assumptions about etcd, protocols, libraries and file formats

## Problem

A test written with the code shares its author's reading of a specification. So a model that had not written the code read it
against external sources, and sent requests and files to a local cluster of three nodes. "Observed" below means a run against
the installed version. Documents and source files of etcd, gRPC, OpenSSL and Prometheus were stored copies, not necessarily of
that version. The RFCs were read as quoted excerpts.

## Mismatches that were fixed

Each has a test. The first two gave wrong IDs without an error.

| Assumption | Source | Behavior before | Now |
|---|---|---|---|
| Every pandas column is a Parquet column | pyarrow's `pandas_compat.py`; observed with pandas 3.1.2 | `set_index("id")` turns equally spaced IDs into a `RangeIndex`, which is saved only in the schema's metadata. IDs 100, 101, 102 were read as 0, 1, 2, while 100, 101, 105 were right. | A named range is a column. One whose length differs from the row count is refused; pyarrow ignores it, which would lose the IDs again. |
| The ID column is spelled `id` | Observed | `ID` became an attribute, and the IDs counted from 0. | Any letter case. Two spellings are refused as ambiguous. |
| Beast refuses a transfer coding that it cannot decode | `basic_parser.ipp` of Boost 1.81; RFC 9112, 6.3 | With `Transfer-Encoding: gzip`, the call ran with an empty body, and the body ran as the next request. | 400, and the connection closes. |
| The request target is a path | RFC 9112, 3.2.2 | `GET http://host/livez` got 404. | Routed by its path. |
| A request starts with its method | RFC 9112, 2.2 | An empty line between two requests got 400. | Skipped. |
| A failed gRPC call has `grpc-status` | gRPC's `PROTOCOL-HTTP2.md` and `http-grpc-status-mapping.md` | The client ignored `:status`, so a proxy's 401 became the retryable "the stream has ended". | gRPC's mapping. A 200 that ends without a status stays `UNAVAILABLE`, like a lost connection. |
| A compression flag without `grpc-encoding` is `INVALID_ARGUMENT` | gRPC's `compression.md`, test case 6 | | `INTERNAL` |

## Assumptions that hold

| Area | Assumption | Source |
|---|---|---|
| etcd 3.4.23 | The gateway writes 64-bit integers as strings. Renewing an absent lease gives 200 without `TTL`. A put with an absent lease, or removing an absent member, gives 404 with `error`. A lease of 3 s is granted as such. | Observed |
| etcd | A range response may exceed gRPC's default limit of 4 MiB | Observed with 6 MB |
| etcd 3.4.23 | A learner refuses linearizable reads and writes. `--force-new-cluster` keeps the entries up to an appended `HardState`, and keeps the member's old peer URL until it is updated. A limited range sets `more`. A transaction takes 128 deletions. | Observed in the tests; `isRPCSupportedForLearner` as quoted in etcd-defrag's issue 26; excerpts of `encodeFrameSize` |
| etcd | The flags for pre-vote, reconfiguration, compaction, peer verification and a forced new cluster | `etcd --help` |
| etcd | An `ETCD_` variable that repeats a flag is fatal | `pkg/flags/flag.go` |
| etcd | A WAL frame has a 56-bit length and padding to 8 bytes; checksums chain across records | `wal/decoder.go`, excerpts of `decodeFrameSize` |
| gRPC | Message prefix, `grpc-timeout`, percent-encoding, trailers-only responses, 415, a reset after early trailers, trailers below 8 KiB, `UNIMPLEMENTED` for compression | `PROTOCOL-HTTP2.md`, `compression.md` |
| nghttp2 1.52 | `mem_recv` consumes all input; the result of `mem_send` lasts until the next call; `consume` releases both windows; the read callback may submit trailers; `resume_data` without deferred data only returns an error | `nghttp2.h` |
| Beast | An eager parser stops at `body_limit` in the header. `Upgrade: h2c` may be ignored. | `basic_parser.ipp`; observed |
| OpenSSL | `SSL_get_error` needs an empty error queue. The selected ALPN name must outlive the handshake, and the server's order decides. | `SSL_get_error(3)`, `SSL_CTX_set_alpn_select_cb(3)` |
| Prometheus | Content type, label escapes, one group per family, cumulative buckets up to `+Inf` | `exposition_formats.md`; `promtool check metrics` 2.42 accepts a scrape of 366 lines |
| `.npy` | Versions 1 to 3, any key order, both memory orders | NumPy's `_format_impl.py`; observed with a big-endian, column-major long double array |
| `.fvecs`, `.bvecs`, `.fbin`, `.u8bin` | A 32-bit dimension per row, or a header of row count and dimension that determines the file size | `dataset_io.py` of big-ann-benchmarks |
| HDF5 | The dataset `train` and the attribute `distance` | `datasets.py` of ann-benchmarks. `lastfm-64-dot` states `angular`, and cosine is right for its augmented vectors. |
| The HTTP API and `sivf import` | Empty requests, repeated `PUT`, extreme IDs, components and attributes in the tail and in segments, filter depth, reordered and repeated sequence numbers, import options on an existing collection, failed imports | Observed |

## Deviations that stay

| Deviation | Reason |
|---|---|
| etcd can drop a delete event from a watch that starts at the compacted revision (etcd-io/etcd#18089; not reproduced here) | The watch must be 1,000 revisions behind, and the next periodic read corrects the view. |
| nghttp2 ends a connection after a burst of 1,000 stream resets, replenished at 33 per second | It protects the node. A client that cancels more calls has to reconnect; a timeout inside `Stream` resets nothing. |
| An expired `grpc-timeout` gets trailers instead of a reset | See `GrpcSession::FinishExpiredCalls`. |
| TLS connections close without `close_notify` | Every response has a length. A client that instead reads to the end of the stream gets an error from OpenSSL 3. |
| A request may lack `Host`, and paths are not percent-decoded | There are no virtual hosts. Valid names have only unreserved characters, and an encoded one gets a 400 that quotes it. |
| `null` for an optional field, `1.0` for `k` and `2.5` as the bound of an integer attribute are refused | The message names the field and the expected type. |
| Arrow reads the ID string `0x10` as 16 | It is not ambiguous. |

## Wrong guesses

- That the gateway limits a range response to 4 MiB, so that the tombstones of dropped collections would one day block every read.
- That Beast's eager mode overwrites the `body_limit` error when body bytes arrive with the header.
- That a `max_list_row_count` of 0 in a collection of 2,500 rows was a defect. All its segments had other centroids than the
  collection's model. The API reference now defines the field.

## Not checked

etcd's behavior during membership changes, and the record types and field numbers of its WAL, were not read in its source; the
launcher's tests run them against the real binary. The API's promises under faults belong to `tests/faults`.
