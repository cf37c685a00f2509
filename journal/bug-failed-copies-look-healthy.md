# A disk that fails its reads looked healthy

**Found by** a model-run test of disk faults, and left open by the fix for [read errors](bug-read-errors-fail-import.md).

**Symptom.** A node whose disk failed every read stayed ready, and kept receiving tasks.

**Cause.** The probe only wrote and synced.

**Fix.** It also reads its byte past the page cache. Six failures in a row stall the disk.
Counting read errors of data files had been rejected: a few bad sectors would remove a whole worker, and an idle disk has no read that ends the state.
The probe has neither problem, since it first overwrites its sector, and it runs each second.

**Cost.** One direct read per second and disk.

**Test.** `ReadinessTest.NodeIsUnreadyWhileItsDiskFailsOnlyReads`.
