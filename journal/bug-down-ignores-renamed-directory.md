# `sivf down` stops nothing after the cluster's directory was renamed

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a running cluster's directory is renamed, `sivf down` on the new path exits with 0, and all 6 processes keep running.

**Cause.** The nodes write their files again under the old path. The process table then takes the renamed directory for a copy of a live original, and
clears its start times.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/operations/down_ignores_processes_of_renamed_directory.py`, expected to fail.
