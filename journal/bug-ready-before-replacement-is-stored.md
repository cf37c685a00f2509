# A replacement process is ready before etcd names it

**Known from** [identity-review.md](identity-review.md), and reproduced by an independent model-run test.

**Symptom.** A follower is replaced behind the same advertised address while the leader lacks etcd and the third replica is cut off. After `/readyz`
returned 200, the replacement crashed and one disk was rolled back; a get then returned 200 with none of 20 acknowledged rows.

**Cause.** The leader publishes log configurations to etcd asynchronously, and readiness ignores that record.

**Fix.** A process first becomes ready once etcd's record of each of its logs names no earlier instance of its node. The log already reported that,
but readiness did not use it. After the first success only `/readyz?for=restart` requires it, so that an outage of etcd just after a creation does
not make all nodes unready.

**Cost.** A rebooted replica stays unready while its log's leader cannot reach etcd. It serves requests meanwhile.

**Test.** `ReadinessTest.NewInstanceIsUnreadyUntilTheStoreNamesIt`.
