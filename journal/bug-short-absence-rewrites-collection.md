# A node's short absence rewrites the whole collection

**Found by** an independent model-run test of storage.

**Symptom.** One of three nodes is down for under 25 s. A shuffle rewrites all 300,000 rows of a collection with 16 lists onto the other two.

**Cause.** The shard count follows the number of live workers, instead of counting an absent worker until it is lost.

**Fix.** Shuffles and full compactions plan for every active worker that is not lost. A background shuffle starts only if it is necessary both with
and without the absent workers, because a controller that has just restarted takes a long-lost node for briefly absent.

**Cost.** A shuffle that only the absent worker makes necessary waits until it returns.

**Test.** `LayoutTest.ShortAbsenceOfAWorkerStartsNoShuffle`.
