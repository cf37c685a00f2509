# A disk whose syncs failed promptly was never replaced

Known from [stalled-disks.md](stalled-disks.md), and reproduced by `k20_failing_disk_is_never_replaced.py --case failing`: after ten repair
delays, the node was ready, a log replica and a holder.

**Cause.** The disk monitor measured only the duration of its probe, and discarded its status.

**Fix.** Six failed probes in a row are a stall. A full disk is not: its files are intact, and moving them would fill the other disks.

**Test.** `ReadinessTest.IdleReplicaWhoseSyncsFailIsUnreadyAndThenReplaced`. **Cost.** None on working disks.

## Syncs that take just under 5 s

`--case slow` delays each sync by 4 s. The node stayed a replica and a holder, and compactions took 10 to 15 s instead of 1 to 2 s.

**Cause.** The monitor judged each probe alone, and a lower threshold for one probe would move the data of disks that are merely busy.

**Fix.** A disk is also stalled once every probe has taken over 2 s for 20 s. One quicker probe ends that. As before, nothing moves and the nodes
stay ready if half of them stall. A disk whose syncs take up to 2 s is still kept.

**Test.** `ReadinessTest.DiskIsStalledOnceAllItsSyncsHaveBeenSlowForLong`.
