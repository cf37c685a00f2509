# Segment format 3

## Problem

The codes of versions 1 and 2 needed a query preparation per layout and an exact centroid distance per list, and their rows were
always float32. The codec (`codec.md`) replaces the codes. It left five things to the segment: rows on disk, identical rows,
the promise that a stored vector finds itself, filters and deletes, and old files.

## Decisions

**One opaque block of codes per list.** The segment knows a list's rows and the bytes of its codes, and nothing of local or fine lists.
A scan looks up the probed lists in all of a worker's segments, and gives them to one `CodeScan` with one prepared query. The fixed cost
of a (segment, list) pair is a directory lookup and a prefetch: 0.3% of the query threads' time in a profile of four nodes.

**A hash index finds a stored vector.** The prototype found 98% of them on one dataset, because a row's own bound can exceed the
distance of another row. The options were:

| Option | Why not, or cost |
|---|---|
| No bounds in the query's nearest list | Refines 1,000 to 55,000 rows more. A worker does not know which list is the nearest. Not built. |
| No bound for a fine list whose centroid is nearer than its farthest row | In high dimensions that holds for most near lists. Not built. |
| **A hash table from vector bits to positions** | 5.3 resident bytes per row, and one prefetched cache miss per segment and query |

The equal row gets its distance as its key, whatever its codes say, and only in the call that probes its list. So the result still does not
depend on how lists are divided among calls.

**Identical rows share one code.** The writer keeps the row with the lowest ID in the codes, and puts the others at the end of the list by ascending ID.
A scan reads one record, and then only IDs until it has k live ones. Before, all 30,000 copies of a placeholder were read for each query.
A filter that matches a copy but not the original marks the original for the code scan only. The exact scan still reads every row.

**float16 per segment, when no bit changes.** One inexact component keeps the whole segment in float32. A type per row would need an offset per row.

**No direct reads for narrow filters.** Versions 1 and 2 read the matches without codes below one match in 64 rows. A read now costs about 1 µs, and the
fine codes of a list about 0.2 ns per row, so by that estimate direct reads would win only below one match in several thousand rows. That path, its four
thresholds and its second kind of key are gone. A list without a match is skipped.

**The scan sets a candidate's list.** The worker used to record every live row in a hash map, to find the lists of the kept ones afterwards.

**Steps are charged with their real reads.** A quantized step has at most four queries, and the rows that it read count against the time slice.
Estimates by code bytes had let a batch with many ties hold a thread for seconds.

**Old files keep their row readers.** They are scanned exactly. The manifest marks current segments with `has_current_format`, so the merge policy and `/compact` find the others.
Their centroid checksum covers the principal axes of the old codes, so `CodeBasis` still computes those; everything else of the old codes is deleted.
A segment whose codec ID differs from its model's is scanned exactly too, but is not rewritten for that reason.

## Measurements

`segment_benchmark DIRECTORY 100000 768 316 2 30 lists` (`catalog`, float32), on one core of a heavily loaded machine:

| | |
|---|---|
| Scan of 30 lists, k = 50, AVX2, three runs | 153, 167, 191 µs |
| Rows read per query, at a recall of 0.9996 within those lists | 108 |
| Writing, without assignment | 21.5 µs per row |
| Resident, at 316 rows per list | 170.6 bytes per row |

At 128 dimensions, a row takes 63.1 to 63.8 resident bytes in lists of 200 rows or more, and 72 in lists of 8 rows, which are padded to cache lines.
Version 2 took at most 48.

On four nodes with 400,000 `embedding` rows, a default query read 169 rows over all workers. Copying, checksumming, widening and measuring them took 170 of the 1,300 µs of the query threads.

## Wrong guesses

- The first plan had the scan loops here and only kernels in the codec. Every constant of a bound would then have had two owners.
- With `key = max(distance, bound)`, 40 near copies share a bound far above their distances, and would be ordered by ID. `CodeCandidate::ComputeKey` keeps their order.
