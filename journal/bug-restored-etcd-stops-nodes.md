# All nodes exit when etcd is restored after it was emptied

**Found by** independent model-run tests of the log and of recorded histories.

**Symptom.** The cluster runs on an emptied etcd, which then restarts on its former directories. Each node exits, reporting that the process at its
own address has replaced it. No data is lost.

**Cause.** A registration's generation came only from etcd, so it restarted at 1. The restored registration of the previous process then looked like a
successor.

**Fix.** A claim also exceeds the generation in the node's `catalog` file. A takeover adds 2^20, so that a start on the replaced directory cannot
supersede the replacement in an emptied etcd. `IsReplacement` now depends on a stored predecessor, not on the generation, so that an ordinary restart
still needs no log write.

An independent model-run test of this fix found that an empty directory at the same address added only 1, and so tied with the replaced one.
It now counts as a takeover too. A replacement that 0695b4c made still added only 1.

**Rejected.** Ignoring a successor with an equal address lets two processes overwrite each other's registration forever.

**Limit.** A node that lost its `catalog` file together with etcd's data, or never saved its previous registration, can still exit once.

**Tests.** `ClusterDirectoryTest.KeepsProcessesWhenAnEmptiedStoreIsRestored`, `ReplacedDirectoryDoesNotWinAnEmptiedStore` and
`DiskReplacedAtOneAddressDoesNotWinAnEmptiedStore`.
