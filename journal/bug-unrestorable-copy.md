# A copy that its holder cannot rewrite was never replaced

**Found by** a model-run test of disk faults.

**Symptom.** One bit flips in an ext4 directory block, in a segment's inode, or in a segment on a full disk. After 90 s, with a repair delay of 5 s, the segment
still has one intact copy although two workers have room. After a stop of the other holder, searches get 503.

**Cause.** The holder retried forever and told nobody. The controller counted each copy on a node that responded to pings.

**Fix.** While the load of an assigned segment fails, its holder names it to the controller once per second. After the repair delay, `PlanRepairs` treats that
holder as draining for the segment or its shard. The move confirms the remaining copies first, as every move does. Nothing moves unless another holder is live
and has not reported the segment, or if no other worker exists.

**Options.**

| Option | Why not |
|---|---|
| Count the whole node as absent | One bad inode would move all of its segments. A segment without any intact copy would make all of its holders absent. |
| Count the copy as lost, not as draining | If two segments of a shard fail on different holders, the shard would have no source. |
| A list in each ping | It is as good, but the report costs a healthy cluster nothing and takes the existing relays. |

**Cost.** One more RPC method, which a healthy worker never calls.

**Tests.** `SingleFaultTest.ReplacesACopyThatItsHolderCannotRewrite` and `RepairPolicyTest.ReplacesAFailedHolderGivenASourceAndADestination`.
