# Handing over at SIGTERM

## Problem

SIGTERM ended a node like a crash. Its logs elected a leader after 700 ms, and excluded it after 3 to 4 s. If a second replica restarted before that, the log waited for the first.

## Decision

For up to 3 s, the node gives up the controller's role and marks its replicas as stopping. A stopping leader hands over as one that is replaced does. A leader treats a stopping follower as lost, and
so suspends and excludes it by the existing steps. The node exits once each of its logs has an excluded replica. No quorum rule changes, so a handover that fails is an ordinary crash.

| In the simulation, eight seeds | Crash | Handover |
|---|---|---|
| Slowest write when the leader stops | 795–807 ms | 188–202 ms |
| Another replica restarts at once | The log waits | The log serves |

The signal is awaited on its own thread, so a stalled event loop cannot prevent the exit. A second SIGTERM ends the process at once.

## Limits

- If all replicas stop together, none can be excluded, and each exits after 3 s.
- If two stop almost together, the first may be suspended but not excluded. It then counts again only when the second has returned.
- Requests in progress are not awaited; the clients retry them. An etcd member on the same machine does not hand over.

**Tests.** `HandoverTest` and `tests/test_termination.py`.
