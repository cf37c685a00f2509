# Read errors on one worker failed an import into shards

**Found by** a model-run test of disk faults.

**Symptom.** One of four workers fails its reads with `EIO`, while its writes succeed. After about 150 repeated partitions, the import fails with "cannot read a run".

**Cause.** An unreadable run was created again on the same worker. And each failed build revealed only one such run, which used up the builders' attempts.

**Fix.** One lost run discards all runs of its worker. Runs go only to the workers that have lost runs least often in this partition, so no count of losses leaves none.

Marking the disk as stalled after some read errors was considered and not built. A few bad sectors, which repair overwrites, would take a whole worker out of service, and an idle disk has no read that ends the state.
The segments that such a worker cannot load now [move away](bug-unrestorable-copy.md).

**Cost.** One corrupt run repeats the partitioning of one worker's share, instead of that run alone.

**Test.** `SingleFaultTest.ImportsAlthoughOneWorkerCanReadNoRun`.
