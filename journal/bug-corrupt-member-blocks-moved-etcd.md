# One corrupt etcd database kept a moved cluster down

**Found by** an independent model-run test of the operator's tools.

**Symptom.** All hosts restarted at new addresses, and the member with the latest log had a truncated database. No node became ready. Release 0695b4c
passes.

**Cause.** That member records the exclusion of both others before it starts alone. Since [the exclusions of a refused log
count](bug-refused-etcd-log-hides-exclusion.md), no usable log remained.

**Fix.** If etcd exits without having appended an entry, the supervisor restores the previous record. By reading, the cluster still waits for
`--accept-data-loss` if the supervisor is killed between the two records, or if etcd fails only after it has removed the others from its log.

**Test.** `test_hosts_restart_at_new_addresses_although_the_latest_database_is_corrupt`.

**Still open.** An independent model-run test of the fix reproduced the second limit with two damaged bytes in a record. Comparing only the terms was not
adopted: that log already lacks the other members, so a later ordinary start would make it a second cluster.
`tests/known_bugs/operations/corrupt_etcd_value_blocks_restart_at_new_addresses.py`, expected to fail.
