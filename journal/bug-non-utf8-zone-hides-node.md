# A node whose `--zone` is not UTF-8 is ready, but counts as down

**Found by** an independent model-run test of external assumptions.

**Symptom.** After a rolling restart with Latin-1 zones, every `/readyz` is 200, no node is live, and a compaction of one row gets no response in 20
s.

**Cause.** The option is not validated. Protobuf serializes an invalid `string` but does not parse it, so readers ignore the node's registration.

**Fix.** `sivf serve` refuses a node ID, zone, host or address that is not UTF-8. `sivf up` does the same for the values that it stores in
`cluster.json`.

**Cost.** None.

**Test.** `test_serve_refuses_an_unusable_value` and `test_up_refuses_values_that_are_not_utf8` in `tests/test_command_failures.py`.
