# A backup during a rolling upgrade omits `target_recall`

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A collection with a `target_recall` of 0.99 is restored with 0.95.

**Cause.** `PUT` accepts the setting while a node has release 0.1.0. It lacks the upgrade check that `PATCH` has.

**Fix.** Creating a collection with a `target_recall` other than the default gets 503 until no node has release 0.1.0, over HTTP and gRPC.

**Cost.** Such a creation waits for the end of an upgrade from 0.1.0.

**Test.** `CreationTest.RefusesATargetRecallUntilAllNodesAreUpgraded`.
