# Returning nodes undid a forced recovery

Found by an independent model-run test of the log (`returning_nodes_undo_forced_recovery.py`): after the lost machines returned, writes
since the recovery vanished on some nodes, or the collection stopped.

**Cause.** The forced epoch was one above what etcd and the live nodes knew. The lost replicas had held further elections, which a restored
etcd did not know, and positions compare by epoch first.

**Fix.** A forced recovery adds 2^20 to the epoch, and stores its configuration in etcd before it acknowledges anything.

**Test.** `ForcedRecoveryTest.OutranksEpochsThatOnlyTheLostReplicasKnow`.

**Cost.** Versions and segment IDs start near 2^52 after a recovery; the API sends both as strings. A log permits 2,047 forced recoveries.
Two separate recoveries of one log, on two sides of a partition, are still ordered only by their epochs.
