# An import cannot publish while one node is down, and each retry leaves another copy

**Found by** an independent model-run test of storage.

**Symptom.** The import's IDs lie between existing ones, one worker is down, and another node starts during the job. After 40 s the import was still
rebuilding, with 360 to 438 segment files instead of 40.

**Cause.** As found, the import updated every overlapping segment, and its confirmation asked all their holders without replacing an absent one. The
job owns the output of every attempt, so none is collected.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/storage/import_repeats_and_fills_disks_while_one_node_is_down.py`, expected to fail.
