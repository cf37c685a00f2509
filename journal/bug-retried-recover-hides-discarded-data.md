# A retried `sivf node recover` hid what it had discarded

**Found by** an independent model-run test of the operator's tools (`retried_recover_hides_discarded_data.py`).

**Symptom.** The response of a recovery was lost. The command retried, printed "nothing to discard" and exited with 0, although all rows were gone.

**Cause.** The report existed only in the response.

**Fix.** Each loss is recorded by the write that causes it: a restart of the log in the log's configuration, a removal of segments in the manifest.
Every recovery reports the records as `earlier_losses`. The command prints them, and exits with 1 if it retried and any exist.

**Rejected.** A request ID would tell the attempts of one command from older ones, but not help an operator who repeats an interrupted command.

**Test.** `test_retried_recovery_reports_the_losses_of_its_first_attempt` in `tests/test_operations.py`.

**Cost.** Up to four records of each kind per collection. With a member of an older release there are none, and a retried command fails with a reference to the nodes' logs.
