# Audit of sizes, bounds and cleanups

## Problem

A checkpoint above 2 GiB was serialized as 0 bytes, because nobody checked protobuf's result. This audit looked for the same
kind of mistake outside the state machine and the log's checkpoint, at 3 billion rows of dimension 768, 20,000 segments,
1,000 workers, 65,536 lists and the API's limits. It is by reading and arithmetic; nothing ran at that size.

## Fixed

| Where | Fault | Now |
|---|---|---|
| RPCs, commands, etcd values, log records | Unchecked serialization. An RPC above 2 GiB became an empty, valid message. | `SerializeMessage`; `scripts/test names` refuses the unchecked calls. |
| Merge policy | It planned by `segment_rows`, up to 100M, while workers cut at 2 GiB: 697,234 rows. Their output looked small, and was merged forever. | Both use one limit. |
| Segment build | The 2 GiB limit ignored attributes, of up to 4 KiB per row. | They count. |
| Shuffle plan | Each task held its own list of sources: 20,000² = 400M messages on the controller. | Tasks share one list. |
| Shuffle's list counts | All responses were held at once: 512 MiB. A short one was read past its end. | Checked, and added on arrival. |
| Shard policy | It ignored the tail. While a flush lagged, upserts emptied the shards, and it dissolved them. | Rows of the tail, and of segments flushed meanwhile, count as belonging to any shard. |
| Training | It compared all segment IDs with all rebuilt ones on the event loop: 400M comparisons. | A set. |
| Backup | The holders of 1.5M parts were listed on the event loop. | On an executor. |
| Scrub | It unmapped a missing segment before it had another copy. | See [vanishing files](vanishing-files.md). |

For the shard policy, postponing each shuffle until the tail is empty was the alternative. Under steady writes it never is.

## Checked and sound

| What | Largest size | Limit |
|---|---|---|
| `get` response between nodes | 10,000 × 20 KiB = 205 MB | 256 MiB, checked before the read |
| Scan response | By queries and `k` | 256 MiB, checked before the scan |
| gRPC response | 102,400 hits with 4 KiB of attributes, 420 MB | 2 GiB |
| Tail assignment, sample, file chunk | 1M rows, 128 MiB, 1 MiB | 256 MiB |
| Import's hidden tail IDs | 24M × 8 bytes = 190 MB | 256 MiB |
| Import parts | 146,000 of 63 MiB | 1M |
| Model | 201 MB, copied in chunks | 2.5 GiB |
| Row counts and file offsets | 64 bits in every message; 32 only within a segment | 2³¹ rows per segment |
| Coordinator's caches; worker's tables of files, locks and errors | | Capped, or pruned with the manifest |

A segment, bitmap or model is loaded on each holder before the commit that replaces its predecessor, and a copy is renamed into
place only after its checksum matches. A backup requires an empty directory and writes its list of checksums last. A restore
verifies every file before it creates anything, and refuses a collection that has rows.

## Left

- A first shuffle reads from every segment in every task, so its messages are quadratic in the segments.
- Training at dimension 768 samples 873,000 rows, only 13 per list.
- A backup of that size has 1.5M files in one directory, and its list of holders is one response.
- A holder confirms a segment that it has loaded but, after a restart, not yet verified whole.
- A node looks for a new model on the other members in random order, which may take many calls among 1,000.
