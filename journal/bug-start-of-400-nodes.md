# 400 nodes that start together overload etcd

**How it showed.** 400 workers, 5 other nodes and three members of etcd were started at once on one machine, which other work kept busy.
No node became ready.

**Cause.** A new node reads all keys several times, and so does each node that it asks for a confirmation. Once etcd was slow, three
things multiplied the load: the gateway sent a copy of each call every 250 ms, every failure was retried after 50 ms, and so was a failed
confirmation, which reads twice. Before the controller has chosen voters, a confirmation also asks every member.

| Version, one run each | Cores, shared | Calls per second to etcd | Ready |
|---|---|---|---|
| 96f0844 | 32 | Not counted; etcd used 5 cores | Not in 300 s |
| Long leases, confirmations by voters, spread retries of timed-out reads | 6 | Not counted | Not in 80 s |
| Also: wait for the first voters, and spread the retries of confirmations | 10 | About 3,500, of which 600 grant leases | Not in 60 s |
| Also: pure workers hedge after 1.5 s, and spread all retries | 10 | About 700, of which 30 grant leases | Not in 60 s; etcd got only 0.7 cores |
| Also: control nodes first, then one worker per 75 ms, at `nice` | 14 | | After 69 s, with no expired lease |

The first guess was the confirmations alone. In the simulation, whose store never slows down, that change only lowers the reads of 160
nodes from 3,142 to 2,553. etcd's own counters then showed the repeated grants and renewals.

**Fix.** All of the above. `scripts/scale_benchmark.py` starts a cluster in that order.

**Open.** A simultaneous start of 400 nodes has not succeeded on one machine, where the workers take etcd's CPU time. There is no automatic
test, since the simulated store has no capacity limit.
