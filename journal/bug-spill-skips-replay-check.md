# An import lost rows if all its edits were in files

**Found by** a model-run test of [the spill of edits](bug-updates-fail-long-import.md), and by 2 of 200 new seeds of `ImportsOutlastTheEditHistoryAndReadRowsLater`. No release had it.

**Symptom.** A delete by filter matched nothing, an update then gave some rows the tested value, and the edits were spilled. An import of the updated rows succeeded without them, where it must be refused.

**Cause.** The coordinator skipped the check of a part while the edit history was empty. After a spill it can be empty although the record has edits.

**Fix.** Every part with rows is checked. The check itself returns at once if there is no write by filter.
The other readers of the history concern published segments, and each job that inherits a rank copies the whole record.

**Cost.** One more switch of threads per part.

**Test.** `test_later_rows_are_refused_once_all_ambiguous_edits_are_in_a_file`.
