# A stale read of etcd could deny a collection

**Symptom.** By reading: etcd 3.4.23 can serve a stale linearizable read after a pause (etcd issue 20418), and a 404 or a list rested on one such read. It was [not reproduced](catalog-leads.md) on etcd.

**Fix.** `ReadMode::kTransaction` sends the read as a transaction with a deletion in the branch that never runs. etcd orders it in its log, and adds no revision.
Every refresh of the catalog and each lookup of an unknown name use it. The periodic read stays an ordinary one, so it adds no write to an idle etcd; if its revision falls, a transaction repeats it.

**Cost.** One sync of etcd's log per such read. Requests for known collections read nothing.
In three alternating runs against `b5c54c8`, on three nodes of a heavily loaded machine, the median 404 took 3.0, 3.7 and 2.1 ms instead of 3.2, 1.9 and 1.1.
A creation and a drop took 100, 83 and 76 ms instead of 92, 67 and 56; that includes the other changes of this release.

**Tests.** `EtcdStoreTest.TransactionalReadIsLoggedButAddsNoRevision` on etcd, and `CatalogRecoveryTest.StaleReadsOfTheStoreDenyNoCollection` on a simulated store that serves stale reads.
