# A refused etcd log hid its exclusion

Found by an independent reading of the launcher's code; not reproduced on processes.

**Cause.** A member that exited without serving reported neither its position nor the member that it had excluded. If its partner was rolled back
to before the exclusion, the plan restarted the partner with the excluded member, and both lacked the later writes.

**Fix.** A refused log reports both. Its exclusion holds unless the excluded member has a later log, or the operator passes `--accept-data-loss`.

**Test.** `EtcdRecoveryPlanTest.HonorsTheExclusionOfARefusedLogUnlessRevoked`. **Cost.** The members wait in that case.
