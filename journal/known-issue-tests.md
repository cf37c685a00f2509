# The tests of known issues

**Problem.** `tests/known_bugs` had 26 scripts on seven harnesses of 134 to 434 lines, each with its own cluster, HTTP client and runner. The
pytest wrapper turned any failure of a script's setup into a skip. When mixed releases were refused, two scripts lost their setup, and the stage would have stayed green.

**Decision.** Plain pytest files on `tests/support`. Only `KnownIssueError` is an expected failure, so a broken setup fails.

| Need | Options | Choice |
|---|---|---|
| Start one process, without a wait for readiness | `sivf up` waits, and runs etcd without `sivf etcd`, which excludes members. | `Deployment`, moved to `tests/support` |
| A node that accepts no calls | A packet filter needs root and namespaces. `PartitionProxy` holds the bytes instead, so a TCP handshake still succeeds. | The proxy. Both gave 504 on both replicas. |
| Slow syncs of segment files | A third preload, or a delay and a path in the flag file of `hanging_sync.cc` | The flag file |
| A disk that fills between the leader's check, once per second, and an upsert | A preload with a stale `statvfs` would change the trigger. | Repeat the setup while the upsert gets 429 |
| A pass by chance | A strict marker fails the run if load lets an exclusion or a lease expiry precede the second fault. | Strict only where the test can wait for the state before its trigger |

The triggers, workloads and timeouts of the symptoms are those of the scripts. A request's own timeout is now that of `tests/support`, 120 s.

**Results.** Ten of the eleven ported cases fail as expected on 0.3.0 and on this release, and all pass without their triggers. The eleventh, the silent
etcd member, guards a [fixed bug](bug-silent-etcd-member-excluded-late.md): the script and its port each passed six of six runs on 0.3.0.
I guessed that it needed the silent member to be etcd's leader; it passed six of six that way too.

**A race in a setup.** The test of a false `--nodes-are-stopped` failed once in five runs, because the recovery needed no such flag. In 4 of 12 starts of five nodes,
the voters were still changing when `sivf up` and a creation had returned. Two nodes can then be half of the earlier voters. The test now waits until all five vote.
