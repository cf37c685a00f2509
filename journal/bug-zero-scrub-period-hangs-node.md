# `--scrub-period-s 0` hangs the node

**Found by** an independent model-run test of storage.

**Symptom.** With that value, which `--help` lists as valid, `/livez` gets no response for 15 s after a collection is created.

**Cause.** The scrubber's loop never suspends if the period is 0 and the node has no file.

**State.** Open. A fix was written, but never compiled or merged.

**Test.** `tests/known_bugs/storage/zero_scrub_period_hangs_node.py`, expected to fail.
