# `sivf down` stops nothing after the cluster's directory was renamed

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a running cluster's directory is renamed, `sivf down` on the new path exits with 0, and all 6 processes keep running.

**Cause.** The nodes write their files again under the old path. The process table then takes the renamed directory for a copy of a live original, and
clears its start times.

**Fix.** A recorded process also belongs to the directory if it has an open file below it, which holds after a rename but not for a copy. `sivf up`
refuses the renamed directory until `sivf down` has run, because the processes still use the old path.

**Cost.** None. Files that the processes write after the rename remain under the old path.

**Test.** `test_down_stops_the_processes_of_a_renamed_directory` in `tests/test_command_failures.py`.
