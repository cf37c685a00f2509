# An export is quadratic, and a count grows with workers × lists

**Found by** a model-run review of the design, and reproduced by a model-run test of limits.

## Export

**Symptom.** A page of 5,000 rows took 17 ms of CPU time at 1M rows and 144 ms at 20M. On 400 workers with 300M rows it took 0.8 s, so an export would have taken 14 hours.

**Causes.** Every segment of a shard spans nearly all IDs.

1. The lookup of a page's rows sent all of its IDs to all workers, which searched every segment for them, or read all of a segment's IDs if that was cheaper.
2. Every worker listed a whole page of IDs, of which the coordinator kept one part in the worker count.
3. On a worker, the first segments each offered a whole page, which the later ones displaced: a page times the logarithm of the segment count.

**Fix.** The listing returns each ID's segment, and the lookup searches only that one. A worker first lists three times its share of the page, plus 16 IDs.
Only a worker whose answer ends within the page is asked again. Without a filter, a worker likewise takes each segment's share first.

| CPU time of three nodes per page, 8 dimensions, on a loaded machine | 1M rows | 20M rows |
|---|---|---|
| Before | 17 ms | 144 ms |
| Causes 1 and 2 removed | 14 ms | 40 ms |
| All three removed | 11 ms | 22 ms |

**Cost.** If consecutive IDs share a worker, as with `layout: row_range`, the listing takes a second round on clusters of over three workers. A page still costs one binary search in every segment, since the server keeps no cursor.
That is 48 searches per worker at 3 billion rows.

**Tests.** `ReadCostTest.NoWorkerSendsOrReceivesAllIdsOfAPage` and `ScanIsCompleteIfConsecutiveIdsShareAWorker`; `SegmentReaderTest.LooksUpEachIdOnlyInItsListedSegment`.

## Count

**Symptom.** With 12 workers and 1,048,576 lists, a count of 24,000 rows took 140 to 165 ms of the coordinator's event loop.

**Cause.** A count was a description of the collection. Each worker visited every list for every segment and sent a value per list, and the event loop summed those.

**Fix.** A count asks for no list. For a description, workers send only their non-empty lists, and over 8,192 values are summed off the loop. The reproduction now measures under 10 ms, which is its clock's resolution.

**Test.** `ReadCostTest.CountSendsNoListAndDescriptionOnlyThoseWithRows`.

**Unexplained.** In one of four runs of the reproduction, with 16 nodes on three cores of an overloaded machine, counts got 504 for a minute. The calibration of the million lists was probably occupying each worker's only query thread; the logs were not kept.
