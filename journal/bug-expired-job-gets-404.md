# A job that succeeded is reported as 404

**Found by** an independent model-run test of recorded histories.

**Symptom.** `POST /train` gets 404, which means not applied, if 128 other jobs finish while its node is paused.

**Cause.** A collection keeps 128 finished jobs, and the waiting call passes on the NotFound for an evicted one.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/history/awaited_job_gets_404_after_succeeding.py`, expected to fail.
