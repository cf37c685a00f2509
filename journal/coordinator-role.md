# The coordinator role

## Problem

`--roles coordinator` was accepted and discarded, and every node was listed as a coordinator. A client that spreads searches over 400 workers makes each of them
open a connection to every other, load the routing model, and send batches of one query. Few coordinators share messages and read indexes.

## Decision

The role is part of a node's registration and of `GET /v1/cluster`, and is among the defaults. Every node still answers the API, since imports upload to
workers and a client needs a fallback. The Python client with `discover_coordinators=True`, and `sivf bench --discover-coordinators`, ask a given endpoint for the
live, active coordinators and send their requests there. The Python client repeats that every minute, and returns to the given endpoints when all coordinators fail.

| Option | Verdict |
|---|---|
| Discover by default | Rejected. Behind a load balancer, a port forward or a NAT, the advertised addresses are unreachable, and each would cost a connection timeout. |
| A worker forwards searches to a coordinator | Rejected. It adds a hop and a failure mode, and hides a wrong configuration. |
| A worker refuses searches | Rejected. Clusters that name their roles without `coordinator` would stop answering. |
| **Discovery on request** | Chosen. |

A discovered endpoint must have the scheme of a given one, and passes the same check against sending the API key in cleartext.

**Tests.** `tests/test_coordinator_role.py`.
