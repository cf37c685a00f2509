# `--scrub-period-s 0` hangs the node

**Found by** an independent model-run test of storage.

**Symptom.** With that value, which `--help` lists as valid, `/livez` gets no response for 15 s after a collection is created.

**Cause.** The scrubber's loop never suspends if the period is 0 and the node has no file.

**Fix.** The scrubber waits at least 0.1 s between passes. The duration options also refuse NaN, which passed their range check.

**Cost.** None.

**Test.** `test_nodes_serve_with_a_scrub_period_of_zero` and `test_serve_refuses_an_unusable_value` in `tests/test_command_failures.py`.
