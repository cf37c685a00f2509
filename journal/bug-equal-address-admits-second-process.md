# An equal advertised address admits a second process with the same node ID

**Known from** [identity-review.md](identity-review.md), and reproduced by an independent model-run test.

**Symptom.** A second process with a running node's ID and advertised address takes over the registration at once. The healthy first process exits,
and the second never becomes ready.

**Cause.** `HasEnded` (`src/cluster/registration_claim.cc`) takes an equal address as proof that the former process has ended.

**Fix.** The registration has the instance ID, which identifies the listening socket on one boot of one machine. Unless it or the directory lock matches, the
process waits for the lease. After that, an equal address still counts as a restart, which needs no log write and so works on a full disk.

**Cost.** A process that starts on another boot or machine, or right after release 0.1.0, waits until its predecessor's lease of 3 s has expired.

**Test.** `RegistrationClaimTest.EqualAddressOnAnotherMachineAwaitsTheLease`.
