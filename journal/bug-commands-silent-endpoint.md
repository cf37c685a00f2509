# Node commands and `sivf retrain` never left a silent endpoint

Found by an independent model-run test of operations (`node_commands_do_not_fail_over.py`).

## Symptom

Each spent its 30 s on the first endpoint, and failed.

## Cause

Their calls had no attempt timeout. Neither did `CallCluster`, whose calls may rightly take minutes.

## Fix

While such a call waits, `ClusterClient` probes `/livez` every 5 s, and moves on if a probe has no answer in 5 s. A default
attempt timeout was rejected, since it would repeat long calls on healthy nodes.

## Test

`LeavesASilentEndpointWithoutAnAttemptTimeout` in `src/client/cluster_client_test.cc`.

## Cost

None.
