# One corrupt etcd database kept a moved cluster down

**Found by** an independent model-run test of the operator's tools.

**Symptom.** All hosts restarted at new addresses, and the member with the latest log had a truncated database. No node became ready. Release 0695b4c
passes.

**Cause.** That member records the exclusion of both others before it starts alone. Since [the exclusions of a refused log
count](bug-refused-etcd-log-hides-exclusion.md), no usable log remained.

**Fix.** If etcd exits without having raised its term, it was never leader and took no write, so the supervisor restores the previous record. That log may already
lack the other members, and an ordinary start would make it a second cluster. The restored record therefore holds the log's previous end. The member reports
that position, and reports itself as moved, so every plan that could use its log lets exactly one member continue alone.

**Failed attempt.** The first fix restored the record only if the log had no new entry. An independent model-run test damaged two bytes of a record, which etcd
parses only after it has appended the removal of the others.

**Rejected.** Truncating the log could leave the database ahead of it. Marking the log as unusable for good would lose all three to a common, temporary cause.

**Remaining.** By reading, the cluster still waits for `--accept-data-loss` if the supervisor is killed between the two records.

**Test.** `test_hosts_restart_at_new_addresses_although_the_latest_database_is_corrupt`, with both kinds of damage.

**Cost.** One optional field in the membership record.
