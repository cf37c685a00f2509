# An import through one node fills that node's disk

**Found by** a model-run reading of the upload, while checking the import's disk space. On [400 workers](time-on-400-workers.md), that had peaked at 2.3 times the final size.

**Symptom.** In a simulation of 12 workers, an import of 94 KB through one node put 112 KB of parts and runs on that node. The mean was 25 KB.

**Cause.** A node that was a worker stored every part that it received. With one endpoint, its disk had to hold the whole import. The manual only advised giving all endpoints.

**Fix.** The node passes parts on to a random worker while it holds 1.5 times its share of the job's last 4,096 parts, plus 16. The same import then peaks at 37 KB on any worker.

**Cost.** Such a part is sent once more. Clusters of three workers, and uploads through all nodes, are unaffected.

**Test.** `ImportCostTest.PeakDiskSpaceIsBoundedOnEachWorker`.

## What did not change

**The total remains five times the rows' bytes,** as docs/capacity.md says: two copies of the parts, the runs, and two copies of the segments. The upgrade steps from 0.3.0 now mention it.

| Option | Why not |
|---|---|
| Removing runs as the builds pass their lists | It saves at most a fifth, and needs all workers to build in one order of lists. |
| Removing a part's second copy once it has a run | A run ends with its process, so one restart would leave a single copy of acknowledged rows. |
| Removing parts before the publication | Each part has rows of nearly all segments. |

**A flush still writes a segment per shard.** The 1,604 further segments on 400 workers came from the first flush. Later ones rewrite those instead of adding more, and a shard merges above three small segments, which a test of `FlushPolicyTest` counts.
One segment for all of a flush's rows would make every query ask its holders.
