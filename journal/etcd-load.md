# etcd's load with hundreds of workers

## Problem

400 idle nodes kept etcd at 2.4 cores ([scaling](scaling.md)). Started at once as processes of one machine, they never became ready: in five minutes, etcd logged
57,000 slow or cancelled reads of `/sivf/cluster/` and used five cores, and 277 leases expired.

## Causes

We first blamed the lease renewals and watches, which are linear. Reading the code showed a worse path:

1. A node that is not yet registered confirms the catalog, and asked **every member** for that.
2. Each member that is asked reads the whole catalog through etcd's Raft log. N new nodes cause up to N² reads of 2N keys, and N² connections between workers.
3. A read that timed out after 2 s was repeated 50 ms later, while etcd still executed the first.
4. Renewals queued behind those reads. Each expired lease is a change, which makes every node replace its watch.

## Changes

| Change | Effect |
|---|---|
| Above 16 members, a confirmation asks only the voters, if enough of them are live and etcd was not emptied. | The condition for success is unchanged: it always was a quorum of voters. One new node among 40 causes 10 reads instead of 48. |
| A read that times out is retried after a random delay of up to 25 ms per node, above 16 nodes; on a pure worker up to at least 5 s. | Overload no longer sustains itself. Not measured alone. |
| A *pure worker*, whose only role is `worker`, has a lease of 12 s, renews it every 2 s, and keeps a watch for 8 s. | 37 idle pure workers and 3 controllers send 35 requests per second instead of 124. |
| A pure worker waits 4 ms per node between two watches, instead of 1 ms. | All of them together start at most 250 watches per second, at any size. |

The counts are from `StoreLoadTest`, in the simulation.

## Cost

- A dead pure worker stays live in etcd for up to 12 s. Searches avoid it after the first failure, and the controller after three pings.
- Its replacement at another address waits that long. A process whose node ID is taken gives up after 26 s instead of 8 s, if the cluster has a pure worker.
- A pure worker learns of a change up to 1.6 s late at 400 nodes, or 8 s if its etcd member is paused. It reads etcd when it meets an unknown collection.
- It distrusts its catalog after 6 s without a renewal instead of 1.5 s. A restart of etcd is still noticed by the lost connection.

## Not built

- **Intervals that grow with the cluster.** A lease is granted before the node knows the size, and other nodes must know its duration. The role is in the registration.
- **Distributing the membership through the log's feed tree.** Each change would no longer reach every node through etcd. That is the remaining quadratic term, with
  the reads at each node's start, but it is paid only while many nodes join or leave.
