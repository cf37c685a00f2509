# An equal advertised address admits a second process with the same node ID

**Known from** [identity-review.md](identity-review.md), and reproduced by an independent model-run test.

**Symptom.** A second process with a running node's ID and advertised address takes over the registration at once. The healthy first process exits,
and the second never becomes ready.

**Cause.** `HasEnded` (`src/cluster/registration_claim.cc`) takes an equal address as proof that the former process has ended.

**State.** Open. No fix was attempted yet.

**Test.** `tests/known_bugs/known/k34_equal_address_admits_second_process.py`, expected to fail.
