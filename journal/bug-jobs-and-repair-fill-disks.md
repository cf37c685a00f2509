# A job or a repair fills the disks, and writes stay refused

**Found by** an independent model-run test of storage.

**Symptom.** A training on disks 55% full, or the repair after one node's loss on disks 73% full, leaves 0 bytes, and upserts get 429. After 200 s the
training had not failed, and its cancellation got 429 too.

**Cause.** Builds and copies may use the last byte, and `PlanRepairs` ignores free space. Ending a job or transaction needs a log append, and garbage
collection spares its files until then.

**Fix.** Each write has a `DiskPriority` (`base/disk_budget.h`) and leaves a part of a reserve free; [docs/storage.md](../docs/storage.md#disk-space)
has the table. Growth stops first, then upserts, then the work that frees space, then deletes. Entries without rows may take the rest.

- A file checks its own directory's file system before each write, including the node's other writes in progress. A log reports its own directory's
  space to the leader, which refuses single proposals of a request, since a cancellation may share one with upserts.
- A merge or full compaction that does not fit rewrites one segment per commit, at the higher priority. Repair commits the copies that fit.
- Near the reserve, a log seals its file and writes a checkpoint. It otherwise shrinks only after 16 MiB of writes that it now refuses.
- `ReservingFileSystem` keeps up to 4 MiB per file system, and releases only what a failed log or catalog write needs. Releasing it whole would
  hand it to the program that is filling the disk.

**Rejected.** One uniform reserve blocks the flush that shrinks the log. A percentage without a maximum stops a large disk that has tens of GB free.
Giving every merge the higher priority lets one that cannot fit refuse upserts at each attempt.

**Failed attempts.** The first version set the priority in `Collection::Propose`, which client writes bypass. Both scripts passed nevertheless; the
simulated tests showed it. The early checkpoint first began at the reserve, when it no longer fitted; it now begins its own size earlier. A rewrite
failed while the previous inputs were still retained, so it now waits for garbage collection once.

**Result.** Beside the training, 1,094 of 1,094 upserts got 200, and the cancellation worked. Beside the repair, 10 of a burst of 16 upserts of 0.5 MB got
200 on disks of 100 MiB, and writes resumed after the early checkpoint.

**Cost.** Up to 1 GiB per file system is unavailable to imports and repair, and up to 512 MiB to upserts. Each file write and log record adds a `statvfs` and a `stat`
(not measured). Messages gain optional fields; nodes of earlier releases keep no reserve.

**Limits.** Repair may use all space up to the reserve, so new rows then stop after half of it. A rewrite needs space for one segment's remaining rows.
A log whose other two replicas have space still fills the third disk, so with five nodes two such logs can stop a third one until either is dropped.

**Tests.** `DiskSpaceTest`, `DiskAdmissionTest`, `test_full_disks.py`.
