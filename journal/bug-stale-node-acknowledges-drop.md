# A stale node acknowledged a drop that removed nothing

**Found by** seed 808830 of the cluster simulation, in a sweep of 10,000 new seeds.

**Symptom.** A node was cut off while a collection was dropped and created again, and etcd was then emptied. A drop without a session succeeded
through that node, and the rows stayed.

**Cause.** The node restored the earlier collection to etcd, resolved the name to it, and dropped it again.

**Fix.** A drop without a session first confirms the catalog with the other nodes.

**Cost.** Such a drop gets 503 whenever a listing does.

**Test.** `CatalogRecoveryTest.StaleNodeAcknowledgesNoDropOfAnEarlierCollection`, which fails for two of its three seeds without the fix. No script
shows it on real processes.
