# A disk whose syncs failed promptly was never replaced

Known from [stalled-disks.md](stalled-disks.md), and reproduced by `k20_failing_disk_is_never_replaced.py --case failing`: after ten repair
delays, the node was ready, a log replica and a holder.

**Cause.** The disk monitor measured only the duration of its probe, and discarded its status.

**Fix.** Six failed probes in a row are a stall. A full disk is not: its files are intact, and moving them would fill the other disks.

**Test.** `ReadinessTest.IdleReplicaWhoseSyncsFailIsUnreadyAndThenReplaced`. **Cost.** None on working disks.

## Still open: syncs that take just under 5 s

`--case slow` delays each sync by 4 s, and expects a replacement. The documented threshold is 5 s, and any threshold has a slower disk just
below it. The node answers rightly and stores what it acknowledges; compactions take 10 to 15 s instead of 1 to 2 s. A lower threshold
would move the data of nodes whose disks are merely busy with an import. Comparing a node with its peers over minutes could work, and was not attempted.
