# The record of a restoring collection

**Problem.** `Manifest.is_restoring` lasted until a publication, but the record of the writes since its start belonged to a job. That job could expire, be cancelled, or fail at a limit,
and only a restore of the same backup inherited it. [Five bugs](bug-restore-outlives-its-record.md) had this root.

| Option | Verdict |
|---|---|
| Store the index at which restoring began, and refuse a restore whose record is lost | Safe, but the collection must then lose either the acknowledged writes or the backup's rows. It remains for collections whose record release 0.4.0 has already discarded. |
| A placeholder that never expires, and that attempts take over and hand back | Every path that ends a job must hand the record back, which is the mistake of the bugs. Two competing restores cannot both own it. |
| A new field of the manifest | Spills, repair, drains, garbage collection and the retention of both histories find records by their jobs. Each would need a second case. |
| **A hidden job that exists exactly while `is_restoring`; each attempt starts with a copy** | Chosen. No end of an attempt touches it. |

**Rules** (`metadata/restore_edits.h`)

- The record's job has ID 1, since the entry that starts the state already gives its index to the first attempt. The API neither lists nor ends it.
- Only three things end the state: a restore's success, `PATCH`, and the refusal of the first attempt before another one has joined.
- An ordinary import fails at a limit of its record. Here the write gets 429 instead, and an import whose IDs do not fit fails.
- A restore does not add its own IDs to the record or to competing attempts, which its publication ends.

**Older logs** must apply as before, on nodes that replay them from different checkpoints. The rules therefore depend on the presence of the record's job, which only new fields create: of the catalog entry,
of `SubmitJob`, and of `ClaimCollection`. The first claim after an upgrade adopts the earliest placeholder or attempt. If none is left, the record is marked `lacks_earlier_writes`, and restores are refused if the collection was ever written or has imported rows.

**Costs.** While an attempt runs, a spill is written twice, once per million written IDs. A restore that nobody repeats keeps up to 64 MB of updates and 1,024 files until it is abandoned; before, they expired after an hour.
Writes to other collections test one more flag.

**A wrong guess.** The first version took every backup to precede the record. An independent model-run test of the fix repeated a broken pipe, which takes a new backup, beside dual writes.
A delete by filter was replayed on rows that a later update had made match, and 100 of 950 rows were lost. The record now names its first backup. Any other one has the [check of an import](model-switch.md),
for the writes before its job. That can also refuse an older backup, since nothing relates a backup's version to this log.
`test_newer_backup_is_refused_only_if_a_filter_could_select_other_rows` shows it, and `ImportReplayTest` no longer exempts every restore.

**A trap.** The record's job must not count as an owner of unpublished files, or the drain of a dead node would wait forever for a job that nobody can cancel.
