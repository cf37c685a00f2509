# A disk that fails its reads, and copies that cannot be restored, looked healthy

**Found by** a model-run test of disk faults, and left open by the fixes for [read errors](bug-read-errors-fail-import.md) and [unrestorable copies](bug-unrestorable-copy.md).

| Symptom | Cause | Fix |
|---|---|---|
| A node whose disk failed every read stayed ready, and kept receiving tasks. | The probe only wrote and synced. | It also reads its byte past the page cache. Six failures in a row stall the disk. |
| `under_replicated_segment_count` was 0 while a segment had one intact copy. | It counted live holders. | Workers report such copies to all nodes but pure workers, not only to the controller. |

Counting read errors of data files had been rejected: a few bad sectors would remove a whole worker, and an idle disk has no read that ends the state.
The probe has neither problem, since it first overwrites its sector, and it runs each second.

**Cost.** One direct read per second and disk. A worker with a failed copy sends one message per second to each of those nodes. A repaired copy counts for 5 s longer.

**Tests.** `ReadinessTest.NodeIsUnreadyWhileItsDiskFailsOnlyReads`, and two more checks in `SingleFaultTest.ReplacesACopyThatItsHolderCannotRewrite`.
