# A job or a repair fills the disks, and writes stay refused

**Found by** an independent model-run test of storage.

**Symptom.** A training on disks 55% full, or the repair after one node's loss on disks 73% full, leaves 0 bytes, and upserts get 429. After 200 s the
training had not failed, and its cancellation got 429 too.

**Cause.** Builds and copies may use the last byte, and `PlanRepairs` ignores free space. Ending a job or transaction needs a log append, and garbage
collection spares its files until then.

**State.** Open. No fix was attempted yet.

**Tests.** `tests/known_bugs/storage/job_that_fills_disks_blocks_writes_forever.py`,
`tests/known_bugs/storage/repair_fills_remaining_disks_and_stops_writes.py`, expected to fail.
