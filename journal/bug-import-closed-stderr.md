# `sivf-import 2>&-` imported nothing

**Found by** an independent model-run test of the clients.

**Symptom.** The command exited with 1.

**Cause.** Python sets `sys.stderr` to None then, and the progress display called it.

**Fix.** The output goes to a buffer.

**Test.** `test_import_succeeds_with_a_closed_output`.

**Cost.** None.
