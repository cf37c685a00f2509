# A drained log leader refused all writes while etcd was down

Found by an independent model-run test of the log (`drained_leader_stops_writes_without_etcd.py`): every write got 504 for 35 s while all nodes ran.

**Cause.** A leader that is being replaced refuses proposals, so that its successor can hold the whole log. The successor's election needs etcd.

**Fix.** It refuses them only while its last read of etcd succeeded. It reads every 2 s, and the handover resumes when etcd returns.

**Test.** `LogInterruptionTest.ReplacedLeaderAcceptsWritesWhileTheStoreIsDown`.

**Cost.** If only the leader lacks etcd, continuous writes can delay its handover.
