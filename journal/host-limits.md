# PID 1, cgroups, name resolution and idle connections

Each problem was reproduced on release 0.1.0 by a test of `test_container_limits.py` or `test_hanging_resolver.py`.

## PID 1

The kernel drops signals with a default action that are sent to PID 1, so SIGTERM did nothing.

| Option | Outcome |
|---|---|
| Handlers that exit, and ignoring SIGCHLD | Rejected: `sivf etcd` needs its child's exit status, and each subcommand would need the handlers. |
| An init program in the image | Rejected: it helps only users of that image. |
| `main` forks when it is PID 1; the parent forwards signals and reaps | Chosen. The child calls `exec`, so that it starts with jemalloc's background thread. |

## Cgroups

The reader walks from `/sys/fs/cgroup` down the process's path and takes the lowest limits. That covers a cgroup namespace, and version 1
with the container's cgroup at the mount point, without parsing `mountinfo`. A real version 1 quota of 1.5 cores gave 2 threads on a
32-core machine. Version 2 and the memory limits were tested only with mock files.

No default had depended on memory. Four budgets now shrink below 8 GiB. The limits on tails, proposals and training samples stay: they decide
which requests succeed, so they must be equal on all nodes. A small container can therefore still run out of memory.

## Name resolution

Asio runs every `getaddrinfo` of a loop on one thread, and the call cannot be cancelled. A pool only raises the number of dead names that
stall it, and c-ares would bypass the system's name service. So each name in flight has one detached thread, which its callers share.
A node without a member of etcd also resolved the members' names in turn at its start; it now resolves them together, for at most 2 s.

With six nodes on three names, a zone was killed and its name made to hang, once per zone on a loaded machine. The longest gap between
writes was 0.77 s when the zone had the log's leader and 0.09 s otherwise, against 0.78 and 0.22 s when the name resolved.

## Idle connections

Capping connections at a quarter of the descriptor limit protects files and peers, but idle clients would then lock out new ones for the
10 minutes of the idle timeout. So a new connection evicts the longest idle one. A minimum idle time was rejected, since a burst of silent
connections would be unevictable for that long. The cost: when more clients than the limit are all active, one that is between two
requests may see its connection close instead of a 429. No request that the server has begun to read is affected.

A list ordered by use would take a lock per request. Each connection has an atomic time instead, and only an accept at the limit scans them.
With 1,100 silent connections and 1,024 descriptors, a new client's write took 37 ms on a loaded machine.
