# `sivf import` waited for a silent node once per part

Found by an independent model-run test of the clients (`native_import_retries_silent_node_per_part.py`).

## Symptom

With one node paused, 205 MB took 144 s instead of 8 s.

## Cause

`ClusterClient` remembered no failure.

## Fix

Calls with an attempt timeout start elsewhere for ten times as long as the unanswered attempt took. The import now took 53.5
s, with one timeout of 45 s (one run).

## Test

`LaterCallsAvoidAnEndpointThatDidNotAnswer` in `src/client/cluster_client_test.cc`.

## Cost

None.
