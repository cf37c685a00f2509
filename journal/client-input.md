# Pairing client input

## Problem

Three faults stored wrong data without an error. `upsert(frame.id, vectors, frame.payload)` on a sorted DataFrame read IDs by
iteration and attributes by `attributes[index]`, which pandas resolves by label. `delete(frame.id == 2)` deleted IDs 0 and 1,
because `operator.index` accepts `bool`. The importer compared the last number of two file names, which is the shard count in
Hugging Face's names and a file counter in Spark's. Of the 47 test cases written for these, 46 fail on release 0.1.0.

## Containers

| Option | Verdict |
|---|---|
| `list(argument)` | Fixes the Series. A DataFrame yields its column labels, and a float32 Series widened floats. |
| `np.asarray` | Turns nullable int64 into float64, and drops masks. |
| `pyarrow.array` | Makes a large optional dependency mandatory. |
| Align Series by index | `reset_index` on one argument would silently change the pairing, and a NumPy matrix has no index. |
| Each library's `tolist`, with `np.asarray` only to detect narrow floats | Chosen. The libraries are found in `sys.modules`, so none is imported. |

## Narrow floats

The server stores float64. pandas compares a float32 column with 4.1 by narrowing the constant, which a server without a
float32 type cannot do. The client therefore stores the shortest decimal that identifies the float32. That alone would turn
2^30 into 1,073,741,800, so an integer whose shortest decimal has more digits than the type guarantees stays exact. A value
that the caller has already widened cannot be told from a true float64, and stays as it is.

## Shards

A list of naming schemes fails on the next one, such as `vit_l14_003_768d`. The key of a file is instead what differs between
it and the other files of its list; only shard counts, hashes and UUIDs are removed by pattern. A single pair has no such
difference, so there only the known schemes are compared. `sivf import --ids` keeps its documented pairing by position, and
refuses names that contradict it.

`pyarrow.dataset` parses the Hive partitions. Its discovery is not used, because it silently omits files that start with `_`
and fails on `.npy` shards or img2dataset's `.tar` files. Its type inference is not used either: `zip=007` would become 7.
