# A replacement process is ready before etcd names it

**Known from** [identity-review.md](identity-review.md), and reproduced by an independent model-run test.

**Symptom.** A follower is replaced behind the same advertised address while the leader lacks etcd and the third replica is cut off. After `/readyz`
returned 200, the replacement crashed and one disk was rolled back; a get then returned 200 with none of 20 acknowledged rows.

**Cause.** The leader publishes log configurations to etcd asynchronously, and readiness ignores that record.

**State.** Open. A fix that makes readiness wait for the record was written, but never compiled or merged.

**Test.** `tests/known_bugs/known/k03_ready_before_replacement_is_recorded.py`, expected to fail.
