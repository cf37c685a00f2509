# A joining node ended an unfinished upgrade

**Found by** an independent model-run test of the record of an upgrade's end.

**Symptom.** An older node was down while etcd lost its data, and a new node joined. The older node was then refused the logs.

**Cause.** The new node recorded the end from its first view. It learns of the members that etcd has lost only later, from its peers.

**Fix.** It records nothing until its peers have confirmed its catalog.

**Test.** `test_joining_node_ends_no_upgrade_after_etcd_has_lost_the_older_node`.
