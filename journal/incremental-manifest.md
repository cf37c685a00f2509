# The incremental manifest

## Problem

Every edit, even a progress report, copied the whole `proto::Manifest` and computed its serialized size, on every node, and each copy
was retained for 5 s. The brief's 3B rows give about 20,000 segments, and maintenance in small steps needs many edits per second.

## Options

| Option | Outcome |
|---|---|
| A new C++ class with per-shard objects, and jobs outside it | Not built. An earlier implementation, which is not in the repository, took 0.22 ms per edit this way. It changes the type in 111 files, and every new field needs a hand-written accessor. |
| Keep `proto::Manifest` for readers, and let versions share their submessages | Chosen. No reader changes, and neither do the checkpoint and the log. |
| Each version owns what its successor replaced, and points to that successor | Rejected: a backup's pinned snapshot would keep every later version alive. |
| One reference count per segment and version | Rejected: 20,000 atomic increments per edit. Chunks of 32 to 128 segments need about 300. |

An edit works on `ManifestContents`: a small header, and tables of immutable chunks. `AssembleManifest` then lends the segments, the import
parts and the calibration to a new `proto::Manifest` by `UnsafeArenaAddAllocated`, which protobuf documents for temporary ownership. The
deleter owns the tables and removes the pointers again. Only a const pointer leaves that function.

The cost is still linear, but in pointers, as in LevelDB's `VersionSet::Builder`: 8 bytes and 6 ns per segment. Each chunk caches its
serialized size, row counts, lowest base index and fingerprints. The size is exact, because the outcome of old log entries depends on it.

Equal addresses mean an unchanged segment. So `ComputeManifestDelta` compares any two versions without a history of deltas, and a consumer
may skip versions.

`manifest_benchmark`, one run on one core of a loaded machine:

| Segments | One deep copy with its size: an edit before | A begin and a commit, which are two edits | Delta |
|---|---|---|---|
| 200 | 0.098 ms | 0.014 ms | |
| 2,000 | 1.0 ms | 0.038 ms | |
| 20,000 | 13.0 ms | 0.28 ms | 0.019 ms |

## Consumers

- The reconciler, garbage collection and the memory locker keep their node's segments in `HeldSegments`. Garbage collection read every
  segment of every retained manifest whenever a file was about to be removed; it now reads the deltas between them.
- A search batch takes its row counts from `GetSegmentTotals`.
- The controller's policies still read every segment. Making each incremental would add state that must equal the manifest, to save little.
  Above 1,024 segments they run at most every 25 µs × the further segments, with jitter, and the three slowest leave the event loop.

`policy_benchmark`, at 1,000 workers, 4,000 shards and 20,000 segments, in ms:

| Rebalancing | Repairs | Merges | `NeedsShuffle` | Fold | Training | Building a `Placement` |
|---|---|---|---|---|---|---|
| 13.7, off the loop | 4.2, off the loop | 2.3, off the loop | 1.9 | 0.6 | 0.1 | 6.3, once per step |

Not bounded: a step that touches every segment, such as a fold of all of them, still copies their descriptions on the controller's loop.

## Models

All nodes were asked to install a new model at once, and each tried the members in random order until one had the file. So nearly all
copied it from its builder, after about half as many failed calls as there are members. Now six nodes do that, and each node that has
finished supplies one more node at a time. A node whose source fails falls back to the random order. The log's feed tree was not used: its
shape is fixed, so a slow relay would delay its whole subtree.
