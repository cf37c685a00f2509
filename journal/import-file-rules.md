# What the importers and the Python client accept

These rules stood in the manual at commit `dc660c7`. [Import](../docs/import.md) is the current, shorter description.
Parquet lists have become [array attributes](array-attributes.md) since.

## `sivf import`

```sh
sivf import --endpoint http://127.0.0.1:7400 --collection products --metric cosine \
    --ids ids-0.npy --ids ids-1.npy vectors-0.npy vectors-1.npy
```

Builds segments from vector files and returns when their rows are searchable. It checks every row before it creates the collection or uploads anything. An imported row replaces a row with the same ID, unless that ID was upserted or deleted [after the import began](../docs/api.md). If the collection was absent, and a client writes to it before the job exists, the import is refused. It also fails if another import has published one of its IDs meanwhile. Of two overlapping imports with default IDs, only one is published. One with default IDs also fails if any earlier import is published first.

After an error or Ctrl-C, it cancels the job and no row is published; a collection that it created stays, empty. If the cancellation cannot reach the cluster, the message names the job to check. If the command is killed or suspended, its job fails after 2 minutes.

| Option | Meaning |
|---|---|
| `--collection NAME` | Created if absent |
| `--ids FILE` | Row IDs, one file per vector file: an integer `.npy` of shape `(n,)` or `(n, 1)`. The last row of a repeated ID wins, and the reported count includes the others. They are paired by position, and refused if their names show another order or another shard, as for `ids-2.npy` with `vectors-10.npy` beside `vectors-2.npy`. If the names of both kinds are numbered, the numbers must be equal, or start at the same number and have the same order. If only one kind is, `10` must not precede `2`. A hash or UUID that both kinds have must be in the same pair. An order that matches the numbers by position is refused as ambiguous if a common word contradicts it, as for `gpu0/part_1.npy` with `part_0/chunk_1.npy`: use the same word before each number, or import one pair at a time. |
| `--first-id N` | Consecutive IDs from N. The default is 0, but a nonempty collection requires this option or `--ids`. |
| `--allow-missing-shards` | Accept an incomplete [set of shards](#sets-of-shards) |
| `--metric M` | `l2` (default), `cosine` or `dot`. It must match an existing collection. |
| `--list-count N` | Number of lists, if a model is trained |
| `--segment-rows N` | Maximum rows per segment |
| `--centroids FILE` | Routes these segments. It becomes the collection's model only if there is none. |

`--metric`, `--list-count` and `--segment-rows` become the settings of a new collection, and never change an existing one. Give every node as an endpoint to spread a large import over their disks.

### Sets of shards

Files or directories with names such as `train-00001-of-00003` or `part1of3`, counted from 0 or 1, form a set. Both importers refuse:

- Two counts, or two hashes for one index, among otherwise equal names in one directory.
- A set that lacks a shard, unless `--allow-missing-shards` is given. You may name a single shard, or some of a set that is complete on disk.
  A glob that matches one file counts as a single shard. An omitted directory counts only if it has a file named like the given ones.

### File formats

The extension, in any letter case, selects the format. Values are rounded to float32.

| Extension | Contents |
|---|---|
| `.npy` | Version 1, 2 or 3. Floating-point (float16 to x86 `longdouble`), integer or boolean; either byte order; C or Fortran order. Shape `(rows, dimension)`, or `(dimension,)` for one vector. |
| `.fvecs`, `.bvecs` | Per row: int32 dimension, then float32 or uint8 components |
| `.fbin`, `.f16bin`, `.u8bin`, `.i8bin` | uint32 row count, uint32 dimension, then float32, float16, uint8 or int8 components |

A file that is shorter or longer than its header declares is refused, as is one that is given twice, or modified or replaced before its rows are uploaded. Files without rows are skipped, but one file must have rows. For Parquet, HDF5 and attributes, use [`sivf-import`](../docs/import.md).

The upload of a part, also by `sivf restore`, moves to another node after 45 s without progress. Up to 16 parts share the link, and a node requires 64 KiB per 30 s of each.

## Files

A directory stands for all files below it, ordered by the numbers in their names. Their vectors must have one format. Hidden
files, Spark's `_SUCCESS`, `_metadata` and `_temporary`, and files without rows are omitted, and any other file that is not
imported is reported. These are refused:

- A Delta, Hudi or Iceberg table or a Spark stream's output, or any Parquet file of one, because its files contain deleted or uncommitted rows.
- A file, directory or HDF5 dataset that is reached twice, as through a link.
- An [incomplete or mixed set of shards](#sets-of-shards), among the vector or the metadata files.
- In a directory, a data file that looks like a backup or an unfinished copy: `a.parquet.bak`, `a.tmp`, `_staging/a.parquet`. Name such a file to import it.
- A file that is changed, replaced or linked while the import runs.

Directories named `KEY=VALUE` are Hive partitions, also if an argument names one of them, a file in it or a link to either. `KEY` becomes a
column: `integer` if all its values are integers without leading zeros, and otherwise `keyword`. A key further above the
arguments, as for `country=de/img_emb`, becomes a column if the collection declares it or `--attributes` names it.

| Extension | Vectors |
|---|---|
| `.npy` | A matrix of any real dtype, byte order and memory order |
| `.parquet`, or a Parquet file with any other name | The only column that is a list of numbers. A tensor column counts as one, and is refused. The other columns are metadata. |
| `.hdf5`, `.h5` | The dataset `train`. The attribute `distance` (`euclidean`, `angular` or `dot`) sets the metric. Virtual datasets, external storage and unwritten chunks are refused. Zstandard and other plugin filters need `HDF5_PLUGIN_PATH`. IDs are not read, so a file with a dataset `id` or `ids`, beside the vectors or with their row count, needs `--first-id` or an ID column in `--metadata`. |

| Option | Meaning |
|---|---|
| `--metadata PATH...` | One Parquet or [text](#text-metadata) file per vector file, with the same rows in the same order. See [pairing](#pairing). |
| `--vector-column NAME` | Another Parquet column or HDF5 dataset |
| `--id-column NAME` | Integers, decimals of scale 0 or decimal strings; also a whole float64 below 2⁵³, and text such as `101.0` of up to 15 digits. Default: `id` in any letter case, if it exists. A named pandas index counts as a column. |
| `--first-id N` | Consecutive IDs instead. Without an ID column the default is 0, which a nonempty collection refuses. |
| `--allow-repeated-ids` | Keep the last row of each ID. By default a repeated ID is refused, a check that takes 9 bytes of memory per row. |
| `--allow-missing-shards` | Accept an incomplete set of shards |
| `--attributes A,B` | The columns that become [attributes](../docs/filters.md); `''` for none. Default: all but the vectors, the IDs and an unnamed pandas index, from both files of a pair. The metadata file has precedence. |
| `--type COLUMN=TYPE` | An attribute's type, instead of the inferred one; repeatable. It must equal the declared one, if any. |
| `--time-zone ZONE` | Such as `UTC` or `Europe/Berlin`, for times without an offset, which a `timestamp` otherwise refuses. A time that the zone skips or repeats is refused. |
| `--metric`, `--list-count`, `--segment-rows` | As in `sivf import` |
| `--max-part-rows N` | Bounds a request, which otherwise has up to 24 MiB of vectors. Four are sent at a time. |
| `--state-file FILE` | Default: `sivf-import-COLLECTION.json` in the working directory, or `sivf-import-COLLECTION.HASH.json` while an import of other files has that name |
| `--api-key-file FILE`, `--ca-file FILE`, `--insecure` | [Credentials](../docs/security.md#clients) |

pandas saves equally spaced IDs in an index only as a range, unless `to_parquet` has `index=True`. A range that differs from the
row count is refused. If Arrow reorders such a file's rows, the file assigns other IDs to them, for pandas too.

An attribute has the type that the collection declares or `--type` gives, and otherwise the narrowest that fits all files. The
command prints the types. Null and NaN mean that the row lacks the attribute.

| Parquet column | Type |
|---|---|
| Strings, dates | `keyword`. Strings of which half are times are refused. |
| Integers, decimals of scale 0 | `integer` |
| float32, float16 | `float32`. A float16 0.3 is 0.300048828125, so filter it with `np.float16(0.3)`. |
| float64, other decimals, or numbers of different types in different files | `float`. An integer that it would round is refused. |
| Booleans | `bool` |
| Timestamps | `timestamp`. Spark's type `timestamp` is UTC. Other INT96 columns need `--type` for another zone. |

## Text metadata

`--metadata` also reads UTF-8 `.csv` and `.tsv` with a header line, and JSON Lines (`.jsonl`, `.ndjson`, Spark's
`part-*.json`). One such file at a time must fit in memory. A directory stands for its text files only if it has no Parquet file.
The delimiter is a comma in `.csv` and a tab in `.tsv`; if the header lacks it, it is the one of `,`, `;`, tab and `|` that the header has.

The `#` that `numpy.savetxt` writes before the header, as in `# id,price`, is removed if the first name then is `id`, or is given
to `--id-column` or `--attributes`, and no other column has it. Otherwise it is part of the name, as in `# reviews`. Write IDs with `fmt="%d"`.

Text is parsed as the attribute's type. A code such as `01067` is refused by a declared numeric type, unless `--type` repeats that type.

| Text | Without a declared or given type |
|---|---|
| Times with an offset, such as `2026-06-01 14:00:00+02`; with `--time-zone`, also those without | The column is `timestamp`. |
| Times without an offset and without `--time-zone` | Refused |
| Other dates; codes such as `007`, `+4915112` or `12E3` | The column is `keyword`. |
| Integers that neither `integer` nor `float` holds exactly | The column is `keyword`. |
| Other text in a column where half of the cells, or most distinct values, are numbers or timestamps | Refused, with the cell |
| Mostly numbers, of which some have a currency or a common unit, such as `$4` or `3 kg` | Refused, with the cell |
| Only integers and numbers such as `1.200`, in a file with semicolons | Refused, since the dot may separate thousands |
| Both `1.1` and `1.10` in a CSV column of numbers, in any of the files | Refused as ambiguous |

A CSV column of numbers with commas, such as `1,200` or `4,5`, is refused unless `--type` makes it a `keyword`. An empty CSV field is missing, as is `NA` or
`NaN` among numbers. Rows of empty fields after the last vector's row are omitted.

Quoting must follow RFC 4180, which doubles a quote within a quoted field. A file is refused, with the line, if text follows a
closing quote, or if it fits Spark's backslash escapes or TSV without quoting as well. In Spark, set the option `escape='"'`.

## Pairing

A vector file is paired with the metadata file of the same shard, in whatever order the files are given. A shard is identified
by the numbers and words in which a path differs from the others of its kind, without zero padding, shard counts, hashes and UUIDs.

| Vector file | Matches, for example |
|---|---|
| `img_emb_1.npy` | `metadata_1.parquet`, `00001.parquet`, `train-00001-of-00002.parquet`, `part-00001-UUID-c000.snappy.parquet` |
| `emb_test_0.npy`, beside `emb_train_0.npy` | `test-00000-of-00001.parquet`, beside `train-00000-of-00001.parquet` |

Numbers that follow the same word correspond, so `gpu0/batch1.npy` matches `batch1_gpu0.parquet`. A word before several
numbers, as in `part_0_1`, identifies none of them. Names that allow several pairings are refused unless the files are named one
by one, in the same order. Unless every number has a common word, the positions of the numbers count as a pairing too, as in
`gpu0/part_1.npy` with `part_0/chunk_1.parquet`. An order that a common word contradicts is refused even if the files are named
one by one, since a shell's glob gives that order too: use the same word before each number, or import one pair at a time.
A file without exactly one match is refused. Only files that are named one by one, and whose names have no words or numbers to
compare, are paired by position, and never in the order of a glob that puts `emb_10` before `emb_2`. The first pair is refused if a file whose path differs from one of its paths only in numbers has
the other's shard index.
A partition key that both paths have must be equal. If both files of a pair have the ID column, the IDs must be equal in every row.
With `--first-id`, that applies if `id` becomes an attribute.

## Input

The arguments of a call are paired by position, whatever their pandas index. pandas, Polars and Arrow are optional.

```python
frame = frame.sort_values("price")
products.upsert(frame.id, frame.embedding, frame[["price", "category"]])
products.delete(frame.id[frame.price > 100])
```

| Argument | Accepted | Refused |
|---|---|---|
| `ids` | Integers in any iterable or column, exact up to 2⁶⁴ − 1 | Booleans (a mask), floats, times, missing values, a string, bytes, a dict, a table; in `upsert`, a set |
| `vectors` | A matrix of any real dtype and memory order, a table of numbers, a column or generator of arrays. They are rounded to float32. `ml_dtypes.bfloat16` counts as real. | Missing, masked or infinite components |
| `attributes` | One mapping per row in any iterable or column, a DataFrame, an Arrow table, a column of structs, a structured array | A dict of rows or columns, repeated column names, infinity, `datetime64` |
| Values in a `filter` | As in `attributes`; for `in`, any iterable or column | Missing values, a table |

`None`, NaN, `NA`, `NaT`, null and a masked value mean that the row lacks the attribute.

A number means its exact value, in whatever container, and only the [attribute's type](../docs/filters.md#attributes) rounds it. Declare a
float32 column as `float32`, so that its 4.1 matches `eq` 4.1.

An aware `datetime`, also in a pandas, Polars or Arrow column, is sent in UTC, so that it is compared as an instant by a `timestamp`
and by a `keyword`. A `timestamp` refuses a naive one, and is returned as a string for `datetime.fromisoformat`. A date, a time of day
or a UUID is its string; a time of day with a zone or nanoseconds, and a pandas period, are refused. A member of an `Enum` or a combination of flags stands for its `value`.

## Batching

Large input becomes several requests, sent in order. Each request is atomic and reads one snapshot; the whole call is not.
For an atomic bulk load, [import](../docs/import.md).

| Call | One request has at most |
|---|---|
| `upsert` | 10,000 rows and 16 MiB, or about 4,000 rows of dimension 768. All rows are checked before the first is sent. |
| `delete`; `get` | 10,000 IDs; 1,000 IDs |
| `search_batch` | 1,024 queries and 102,400 hits |

## Retries and failover

Requests go to the endpoints in turn. After a retryable error or no response, the client tries the other nodes at once, and
then backs off from 50 ms to 2 s. After 429 it first waits for `Retry-After`. It starts no attempt later than
`retry_timeout_s` after the first failure; 0 disables retries. For a request without any response, this time restarts when
another request of the client completes a transfer that outlasted its timeout, since a saturated link starves some connections.

An attempt times out 1 s after the server's own deadline: `timeout_ms` for a search, and otherwise 10 s. A body may take
any time to send while it makes progress; a node requires 64 KiB per 30 s. On Linux, progress includes the bytes that leave the
socket's buffer. A connection that was idle for 10 s is not reused. Later requests avoid
a failed node for ten times as long as its attempt took, from 1 s to 2 minutes. `AsyncClient` sends up to 256 requests at a time,
divided among the endpoints; a waiting request changes to another node if its own fails.

Every write carries a [session and a sequence number](admission-rules.md#retrying-writes), so all its attempts apply once. The client
replaces a session that has expired or whose collection was dropped, unless an earlier attempt or batch of the same call may
have been applied. One call therefore changes one collection, even if its name is reused meanwhile; so does `drop_collection`.

Processes that resume from one memory snapshot share a session. A write whose number another of them has used raises `SivfError`
with the code `UNKNOWN`, and the next call opens a new session.

`create_collection`, `update_settings`, `compact` and `train` also [carry a session](../docs/api.md), so
a delayed attempt neither reverts a later change nor outlives a drop. A `get` or `search_batch` of several requests raises
`NotFoundError` if the collection is dropped during the call.
