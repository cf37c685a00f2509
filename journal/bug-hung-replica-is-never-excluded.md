# A log replica whose syncs hung was never excluded

**Finder.** A model-run test of replication under faults.

**Symptom.** One follower's syncs stopped returning. Any later restart of another replica stopped all writes until that disk responded.

**Cause.** The follower answered each append without an error, and the leader counted only errors and silence as failures.

**Fix.** A replica reports how long its pending write has lasted. From a delay of 1 s, no change of the configuration relies on it, and from 5 s it is excluded. A hung disk probe makes an idle log write.
The delay excludes twice the leader's own last write. With a fixed limit, three equally slow disks would exclude whichever finishes last, and each exclusion is another slow write.

At first, the excluded node's `/readyz` named only its exclusion, which failed `test_nodes_stay_ready_while_all_disks_are_slow`. It now names the stalled write.

**Result.** On three local nodes, writes resumed 0.1 to 0.8 s after the restart, instead of not within 30 s.

**Cost.** After one sync of over 5 s, the log needs both other replicas until that sync returns.

**Tests.** `ExcludesAReplicaWhileItsSyncHangs` and `ConfigurationSettlesWhileAllDisksAreSlow`.
